package com.finchpost.checker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.finchpost.checker.RootRegistry.Answer;
import com.finchpost.checker.RootRegistry.Observation;
import com.finchpost.checker.RootRegistry.Root;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares accepted answers and signed roots with the replay. */
record ContentChecks(History history, RootRegistry roots, Replay replay, StolenKeyCheck stolenKeys) {
    Findings checkAuthenticity() {
        Findings findings = new Findings(Promise.AUTHENTIC);
        for (Event.Lookup lookup : roots.getUnsignedLookups()) {
            findings.addViolation(history.describeLookup(lookup) + " has a root that the origin did not sign");
        }
        stolenKeys.checkForgedAnswers(findings);
        var directory = new DirectoryCheck(history);
        for (Answer answer : roots.getAnswers()) {
            if (answer.fromDirectory()) {
                directory.checkAnswer(answer, findings);
            } else {
                compareAnswer(answer, findings);
            }
        }
        return findings;
    }

    Findings checkOneHistory() {
        Findings findings = new Findings(Promise.ONE_HISTORY);
        findings.addCount("signed roots observed", roots.getObservations().size());
        findings.addCount("key epochs", roots.getEpochCount());
        Collection<List<Observation>> versions = roots.getObservations().stream()
                .collect(groupingBy(observation -> observation.root().version(), TreeMap::new, toList()))
                .values();
        for (List<Observation> observations : versions) {
            findings.addChecks(1);
            Observation first = observations.getFirst();
            observations.stream()
                    .filter(other -> !other.root().equals(first.root()))
                    .findFirst()
                    .ifPresent(other -> findings.addViolation("version %d has two roots: '%s' on %s and '%s' on %s"
                            .formatted(
                                    first.root().version(),
                                    first.root().text(),
                                    first.node(),
                                    other.root().text(),
                                    other.node())));
        }
        if (!versions.isEmpty() && history.isExclusive()) {
            recomputeRoots(
                    versions.stream().map(group -> group.getFirst().root()).toList(), findings);
        }
        return findings;
    }

    private void compareAnswer(Answer answer, Findings findings) {
        long version = answer.root().version();
        if (!answer.lookup().ranges().stream().allMatch(range -> replay.isCertain(range.company(), version))) {
            findings.addCount("answers skipped because a write stayed unknown or was lost", 1);
            return;
        }
        findings.addChecks(1);
        for (Event.Range actual : answer.lookup().ranges()) {
            findings.addCount("records compared", actual.rows().size());
            findings.addCount("absences compared", actual.rows().isEmpty() ? 1 : 0);
            boolean isDerived = actual.low().startsWith(IndexReplay.DERIVED_PREFIX);
            findings.addCount(
                    "index records compared", isDerived ? actual.rows().size() : 0);
            Event.Range expected = replay.evaluateRange(actual, version);
            if (!expected.equals(actual)) {
                findings.addViolation("%s, version %d, %s: %s"
                        .formatted(
                                history.describeLookup(answer.lookup()),
                                version,
                                actual.company(),
                                describeDifference(expected, actual)));
            }
        }
    }

    private void recomputeRoots(List<Root> ascendingRoots, Findings findings) {
        ReplayTree tree = new ReplayTree(ascendingRoots.getFirst().bucketBits());
        var journal = new JournalReplay(history);
        Queue<Replay.Change> pending = Stream.concat(replay.getChanges().stream(), journal.getChanges().stream())
                .sorted(Comparator.comparingLong(Replay.Change::version))
                .collect(Collectors.toCollection(ArrayDeque::new));
        for (Root root : ascendingRoots) {
            while (!pending.isEmpty() && pending.element().version() <= root.version()) {
                Replay.Change change = pending.remove();
                tree.setRecord(change.company(), change.key(), change.value());
            }
            if (replay.isCertain(root.version()) && journal.isComplete(root.version())) {
                findings.addCount("data roots recomputed", 1);
                if (!tree.computeRoot().equals(root.dataRoot())) {
                    findings.addViolation("version %d has data root %s; the acknowledged writes give %s"
                            .formatted(root.version(), root.dataRoot(), tree.computeRoot()));
                }
            }
        }
    }

    private static String describeDifference(Event.Range expected, Event.Range actual) {
        for (int index = 0;
                index < Math.max(expected.rows().size(), actual.rows().size());
                index++) {
            if (!describeRow(actual, index).equals(describeRow(expected, index))) {
                return "row " + index + " is " + describeRow(actual, index) + ", expected "
                        + describeRow(expected, index);
            }
        }
        return "the cursor is " + actual.cursor() + ", expected " + expected.cursor();
    }

    private static String describeRow(Event.Range range, int index) {
        return index < range.rows().size() ? range.rows().get(index).toString() : "absent";
    }
}
