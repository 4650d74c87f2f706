package com.finchpost.checker;

import static java.util.stream.Collectors.groupingBy;

import com.finchpost.checker.RootRegistry.Answer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Traces each write through the accepted answers. The workload makes every written value unique. */
record WriteChecks(History history, RootRegistry roots, Replay replay, FreshnessCheck freshness) {
    /** Cluster time comes from samples whose round trip takes at most this long. */
    private static final long CLUSTER_TIME_ERROR_MICROS = 2_000_000;

    /** A record that an answer covers, and whether the answer shows the last write to it. */
    private record Effect(String writeId, String company, String key, boolean visible) {}

    private record RefusedPut(Event.Write write, String key, Value value) {}

    Findings checkAtomicity() {
        Findings findings = new Findings(Promise.ATOMIC);
        for (Answer answer : roots.getAnswers()) {
            listEffects(answer).stream().collect(groupingBy(Effect::writeId)).forEach((writeId, effects) -> {
                long visibleCount = effects.stream().filter(Effect::visible).count();
                findings.addChecks(effects.size() > 1 ? 1 : 0);
                if (visibleCount > 0 && visibleCount < effects.size()) {
                    findings.addViolation("%s shows %d of %d records of %s"
                            .formatted(history.describeLookup(answer.lookup()), visibleCount, effects.size(), writeId));
                }
            });
        }
        for (Event.Write write : replay.listWrites(Event.Outcome.ACKNOWLEDGED)) {
            findings.addCount("preconditions evaluated", write.preconditions().size());
        }
        for (Event.Write write : replay.getWritesWithUnmetConditions()) {
            findings.addViolation(write.id() + " was acknowledged although a precondition is not met");
        }
        return findings;
    }

    Findings checkSavedWrites() {
        Findings findings = new Findings(Promise.SAVED);
        Set<String> auditedIds = new HashSet<>();
        Set<String> missingIds = new HashSet<>();
        for (Answer answer : roots.getAnswers()) {
            for (Effect effect : listEffects(answer)) {
                if (effect.visible() && answer.lookup().audit()) {
                    auditedIds.add(effect.writeId());
                } else if (!effect.visible() && missingIds.add(effect.writeId())) {
                    findings.addViolation("%s, version %d, lacks the acknowledged write %s"
                            .formatted(
                                    history.describeLookup(answer.lookup()),
                                    answer.root().version(),
                                    effect.writeId()));
                }
            }
        }
        findings.addChecks(auditedIds.size());
        checkSigningTimes(findings);
        checkSubmissionTimes(findings);
        new RestoreCheck(history, roots, replay).checkRestores(findings);
        for (Event.Write write : replay.listWrites(Event.Outcome.ACKNOWLEDGED)) {
            findings.addCount("acknowledged writes", 1);
            if (!auditedIds.contains(write.id()) && !missingIds.contains(write.id())) {
                findings.addViolation("the final audit does not confirm the acknowledged write " + write.id());
            }
        }
        findings.addCount(
                "writes that stayed unknown",
                replay.listWrites(Event.Outcome.UNKNOWN).size());
        return findings;
    }

    /** A second application that reports the first one's version shows as a difference from the replay instead. */
    Findings checkRepeatedWrites() {
        Findings findings = new Findings(Promise.AT_MOST_ONCE);
        for (Event.Reply reply : history.listValidReplies()) {
            Event.Reply first = replay.findDecision(reply.id());
            if (reply.outcome() == Event.Outcome.UNKNOWN) {
                findings.addCount("unknown outcomes", 1);
            } else if (first != null && !first.equals(reply)) {
                findings.addChecks(1);
                if (first.outcome() != reply.outcome() || first.version() != reply.version()) {
                    findings.addViolation("%s was %s (version %d), then %s (version %d) at %s"
                            .formatted(
                                    reply.id(),
                                    first.outcome(),
                                    first.version(),
                                    reply.outcome(),
                                    reply.version(),
                                    history.formatTime(reply.end())));
                }
            }
        }
        return findings;
    }

    Findings checkRefusedWrites() {
        Findings findings = new Findings(Promise.REFUSED);
        Map<String, List<RefusedPut>> putsByCompany = new HashMap<>();
        for (Event.Write write : replay.listWrites(Event.Outcome.REFUSED)) {
            findings.addCount("refused writes", 1);
            for (Event.Operation operation : write.operations()) {
                if (operation.key() != null && operation.value() != null) {
                    putsByCompany
                            .computeIfAbsent(operation.company(), _ -> new ArrayList<>())
                            .add(new RefusedPut(write, operation.key(), operation.value()));
                }
            }
        }
        Set<String> readIds = new HashSet<>();
        Set<String> visibleIds = new HashSet<>();
        for (Answer answer : roots.getAnswers()) {
            for (Event.Range range : answer.lookup().ranges()) {
                for (RefusedPut put : putsByCompany.getOrDefault(range.company(), List.of())) {
                    String id = put.write().id();
                    if (answer.lookup().end() > put.write().time() && coversKey(range, put.key())) {
                        readIds.add(id);
                        if (put.value().equals(findValue(range, put.key())) && visibleIds.add(id)) {
                            findings.addViolation(
                                    history.describeLookup(answer.lookup()) + " shows the refused write " + id);
                        }
                    }
                }
            }
        }
        findings.addChecks(readIds.size());
        return findings;
    }

    /** A removal binds every answer of that version or later, and every client that has returned such an answer. */
    Findings checkRemovedRecords(VersionFloors floors) {
        Findings findings = new Findings(Promise.REMOVED);
        for (Answer answer : roots.getAnswers()) {
            Event.Lookup lookup = answer.lookup();
            long version = Math.max(answer.root().version(), floors.getFloorBefore(lookup.client(), lookup.received()));
            for (Event.Range range : lookup.ranges()) {
                for (Replay.Change change :
                        replay.listLatestChanges(range.company(), range.low(), range.high(), version)) {
                    if (change.value() == null
                            && coversKey(range, change.key())
                            && replay.isCertain(range.company(), version)) {
                        findings.addChecks(1);
                        if (findValue(range, change.key()) != null) {
                            findings.addViolation("%s shows %s of %s, which version %d removed"
                                    .formatted(
                                            history.describeLookup(lookup),
                                            change.key(),
                                            range.company(),
                                            change.version()));
                        }
                    }
                }
            }
        }
        return findings;
    }

    private void checkSigningTimes(Findings findings) {
        Map<Long, RootRegistry.Root> rootByVersion = new HashMap<>();
        roots.getObservations()
                .forEach(observation -> rootByVersion.put(observation.root().version(), observation.root()));
        for (Event.Reply reply : history.listEvents(Event.Reply.class)) {
            RootRegistry.Root root = rootByVersion.get(reply.version());
            if (reply.outcome() == Event.Outcome.ACKNOWLEDGED && root != null) {
                findings.addCount("acknowledgements compared with their version's timestamp", 1);
                long delayMicros = -freshness.computeAgeMicros(root, reply.end());
                if (delayMicros > CLUSTER_TIME_ERROR_MICROS + freshness.getToleranceMicros()) {
                    findings.addViolation("version %d was signed %d ms after %s was acknowledged in it"
                            .formatted(root.version(), delayMicros / 1000, reply.id()));
                }
            }
        }
    }

    /** An acknowledged version is signed, so it cannot gain a later write. This needs no observation of its root. */
    private void checkSubmissionTimes(Findings findings) {
        Map<Long, Long> acknowledgementTimeByVersion = new HashMap<>();
        Map<String, Long> versionById = new HashMap<>();
        for (Event.Reply reply : history.listEvents(Event.Reply.class)) {
            if (reply.outcome() == Event.Outcome.ACKNOWLEDGED) {
                acknowledgementTimeByVersion.merge(reply.version(), reply.end(), Math::min);
                versionById.put(reply.id(), reply.version());
            }
        }
        for (Event.Write write : history.listEvents(Event.Write.class)) {
            Long version = versionById.get(write.id());
            Long acknowledgementTime = acknowledgementTimeByVersion.get(version);
            if (acknowledgementTime != null && write.time() > acknowledgementTime + freshness.getToleranceMicros()) {
                findings.addViolation("%s is in version %d, which was acknowledged before that write was sent"
                        .formatted(write.id(), version));
            }
        }
    }

    private Set<Effect> listEffects(Answer answer) {
        Set<Effect> effects = new LinkedHashSet<>();
        long version = answer.root().version();
        for (Event.Range range : answer.lookup().ranges()) {
            for (Replay.Change change : replay.listLatestChanges(range.company(), range.low(), range.high(), version)) {
                if (change.writeId() != null && coversKey(range, change.key())) {
                    boolean visible = Objects.equals(change.value(), findValue(range, change.key()));
                    if (visible || replay.isCertain(range.company(), version)) {
                        effects.add(new Effect(change.writeId(), range.company(), change.key(), visible));
                    }
                }
            }
        }
        return effects;
    }

    /** Returns whether the result of {@code range} claims either a value or an absence for {@code key}. */
    private static boolean coversKey(Event.Range range, String key) {
        return key.compareTo(range.low()) >= 0
                && key.compareTo(range.high()) <= 0
                && (range.cursor() == null || key.compareTo(range.cursor()) < 0);
    }

    private static @Nullable Value findValue(Event.Range range, String key) {
        for (Event.Row row : range.rows()) {
            if (row.key().equals(key)) {
                return row.value();
            }
        }
        return null;
    }
}
