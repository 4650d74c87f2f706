package com.finchpost.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides which of a history's roots the origin signed, by following the trust chain from the configured roots. */
final class RootRegistry {
    private static final int NETWORK_LINE = 1;
    private static final int ONLINE_KEY_LINE = 3;
    private static final int DATA_ROOT_LINE = 3;

    private final Map<Long, Note> trustRootByEpoch = new HashMap<>();
    private final Map<String, Optional<Root>> rootByNote = new HashMap<>();
    private final List<Answer> answers = new ArrayList<>();
    private final List<Observation> observations = new ArrayList<>();

    /** An authentic signed root. {@code text} is everything that was signed. */
    record Root(long version, long timestampMicros, int bucketBits, String dataRoot, String text) {}

    /** A lookup whose root is authentic. */
    record Answer(Event.Lookup lookup, Root root) {}

    /** {@code node} had served {@code root} by {@code time}. */
    record Observation(Root root, String node, long time) {}

    RootRegistry(History history) {
        List<Note> configured = history.listEvents(Event.Start.class).stream()
                .map(start -> Note.parse(start.trustRoot()))
                .toList();
        List<String> networkIds = configured.stream()
                .map(note -> note.listLines().get(NETWORK_LINE))
                .distinct()
                .toList();
        if (networkIds.size() > 1) {
            throw new IllegalArgumentException("the files are from different networks: " + networkIds);
        }
        configured.forEach(note -> trustRootByEpoch.put(parseEpoch(note), note));
        history.listEvents(Event.Trust.class).stream()
                .map(trust -> Note.parse(trust.note()))
                .sorted(Comparator.comparingLong(RootRegistry::parseEpoch))
                .forEachOrdered(this::adoptTrustRoot);
        for (Event.Lookup lookup : history.listEvents(Event.Lookup.class)) {
            findRoot(lookup.root()).ifPresent(root -> {
                answers.add(new Answer(lookup, root));
                observations.add(new Observation(root, lookup.node(), lookup.end()));
            });
        }
        for (Event.Probe probe : history.listEvents(Event.Probe.class)) {
            findRoot(probe).ifPresent(root -> observations.add(new Observation(root, probe.node(), probe.end())));
        }
    }

    Optional<Root> findRoot(String note) {
        return rootByNote.computeIfAbsent(note, _ -> verifyRoot(Note.parse(note)));
    }

    Optional<Root> findRoot(Event.Probe probe) {
        return Optional.ofNullable(probe.root()).flatMap(this::findRoot);
    }

    List<Answer> getAnswers() {
        return answers;
    }

    List<Observation> getObservations() {
        return observations;
    }

    int getEpochCount() {
        return trustRootByEpoch.size();
    }

    private void adoptTrustRoot(Note next) {
        Note previous = trustRootByEpoch.get(parseEpoch(next) - 1);
        if (previous != null && meetsThreshold(next, previous) && meetsThreshold(next, next)) {
            trustRootByEpoch.putIfAbsent(parseEpoch(next), next);
        }
    }

    private Optional<Root> verifyRoot(Note note) {
        for (Note trustRoot : trustRootByEpoch.values()) {
            List<String> policy = trustRoot.listLines();
            String expectedPrefix =
                    "finchpost root 1\n" + policy.get(NETWORK_LINE) + "\n" + parseEpoch(trustRoot) + " ";
            if (note.text().startsWith(expectedPrefix) && note.isSignedBy(policy.get(ONLINE_KEY_LINE))) {
                return Optional.of(new Root(
                        Long.parseLong(note.getField(1)),
                        Long.parseLong(note.getField(2)) * 1000,
                        Integer.parseInt(note.getField(3)),
                        note.listLines().get(DATA_ROOT_LINE),
                        note.text()));
            }
        }
        return Optional.empty();
    }

    private static boolean meetsThreshold(Note signed, Note trustRoot) {
        long signerCount = trustRoot.listLines().stream()
                .skip(ONLINE_KEY_LINE + 1)
                .filter(signed::isSignedBy)
                .count();
        return signerCount >= Integer.parseInt(trustRoot.getField(2));
    }

    private static long parseEpoch(Note note) {
        return Long.parseLong(note.getField(0));
    }
}
