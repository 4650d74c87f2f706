package com.finchpost.origin.archive;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one node has heard from the archivers of one credential. An entry counts as archived once every archive that has
 * reported has it, or a majority of the members says so. Not thread-safe.
 */
final class ReportedProgress {
    /** Stands for the id that an archiver of release 0.6.0 does not send. */
    private static final String UNKNOWN_ID = "";

    private static final int MAX_ARCHIVE_COUNT = 16;

    private final Map<String, ArchiveApi.Progress> progressByArchive = new HashMap<>();
    private final Map<String, ArchiveApi.Progress> progressByMember = new HashMap<>();
    private ArchiveApi.Progress majorityProgress = ArchiveApi.Progress.NONE;
    private ArchiveApi.Progress progress = ArchiveApi.Progress.NONE;

    void recordReport(@Nullable String archiveId, ArchiveApi.Progress reported) {
        // An upgraded or downgraded archiver replaces its predecessor.
        progressByArchive.keySet().removeIf(id -> id.equals(UNKNOWN_ID) != (archiveId == null));
        String id = archiveId == null ? UNKNOWN_ID : archiveId;
        if (progressByArchive.size() < MAX_ARCHIVE_COUNT || progressByArchive.containsKey(id)) {
            progressByArchive.merge(id, reported, ArchiveApi.Progress::mergeWith);
        }
        updateProgress();
    }

    void recordPeerReply(String memberId, Set<String> memberIds, ArchiveApi.Progress reported) {
        progressByMember.put(memberId, reported);
        progressByMember.keySet().retainAll(memberIds);
        majorityProgress = majorityProgress.mergeWith(
                ArchiveApi.Progress.selectRank(progressByMember.values(), memberIds.size() / 2 + 1));
        updateProgress();
    }

    ArchiveApi.Progress getProgress() {
        return progress;
    }

    int getArchiveCount() {
        return progressByArchive.size();
    }

    private void updateProgress() {
        progress = ArchiveApi.Progress.selectRank(progressByArchive.values(), getArchiveCount())
                .mergeWith(majorityProgress);
    }
}
