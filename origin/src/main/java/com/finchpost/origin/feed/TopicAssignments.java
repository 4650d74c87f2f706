package com.finchpost.origin.feed;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.feed.Topics;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits a mirror's downloads to the topics that it follows. Its earlier assignments are not stored, so any topic is
 * allowed up to its last reassignment or split. Thread-safe.
 */
final class TopicAssignments {
    /** A mirror applies a new assignment about 2 s after its version, and downloads later versions meanwhile. */
    private static final int GRACE_VERSIONS = 5;

    private record Assignment(DirectoryEntry mirror, long lastUnrestrictedVersion) {}

    private Map<String, Assignment> assignmentsByMirror = Map.of();

    /** Sets the assignments of the version after {@code newestVersion}. */
    synchronized void setMirrors(List<DirectoryEntry> mirrors, long newestVersion) {
        Map<String, Assignment> assignments = new HashMap<>();
        for (DirectoryEntry mirror : mirrors) {
            Assignment previous = assignmentsByMirror.get(mirror.id());
            boolean isUnchanged = previous != null
                    && previous.mirror().shardCount() == mirror.shardCount()
                    && previous.mirror().shards().equals(mirror.shards());
            assignments.put(
                    mirror.id(), isUnchanged ? previous : new Assignment(mirror, newestVersion + GRACE_VERSIONS));
        }
        assignmentsByMirror = assignments;
    }

    /** Returns the entries of {@code firstVersions}, by topic, that {@code mirrorId} can need. */
    synchronized Map<Integer, Long> filterTopics(String mirrorId, Map<Integer, Long> firstVersions) {
        Assignment assignment = assignmentsByMirror.get(mirrorId);
        if (assignment == null) {
            return firstVersions;
        }
        DirectoryEntry mirror = assignment.mirror();
        return Map.copyOf(Maps.filterEntries(
                firstVersions,
                first -> first.getValue() <= assignment.lastUnrestrictedVersion()
                        || first.getKey() == Topics.GLOBAL
                        || mirror.shards().contains(Topics.toShard(first.getKey()))));
    }
}
