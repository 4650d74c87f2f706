package com.finchpost.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every version's records, from the imports and the acknowledged writes alone. No answer influences it. */
final class Replay {
    private static final int BUDGET_BYTES_PER_ROW = 8192;
    private static final int MAX_KEY_BYTES = 255;

    private final History history;
    private final List<Event.Write> writes;
    private final IndexReplay index;
    private final Map<String, Event.Reply> decisionById = new HashMap<>();
    private final Map<String, NavigableMap<String, NavigableMap<Long, Change>>> changesByCompany = new HashMap<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<Event.Write> writesWithUnmetConditions = new ArrayList<>();
    private final Map<String, Long> lastCertainVersionByCompany = new HashMap<>();

    /** One record's new {@code value}, null for a deletion. {@code writeId} is null for an import or a derived record. */
    record Change(
            long version,
            String company,
            String key,
            @Nullable Value value,
            @Nullable String writeId) {}

    Replay(History history) {
        this.history = history;
        index = new IndexReplay(history);
        writes = history.listEvents(Event.Write.class);
        for (Event.Reply reply : history.listValidReplies()) {
            if (reply.outcome() != Event.Outcome.UNKNOWN) {
                decisionById.putIfAbsent(reply.id(), reply);
            }
        }
        for (Event.Import record : history.listEvents(Event.Import.class)) {
            addChange(new Change(0, record.company(), record.key(), record.value(), null));
        }
        deriveRecords(0, 0);
        // The writes of one version keep their file order.
        listWrites(Event.Outcome.ACKNOWLEDGED).stream()
                .collect(Collectors.groupingBy(this::getVersion, TreeMap::new, Collectors.toList()))
                .forEach((version, versionWrites) -> {
                    int firstChangeIndex = changes.size();
                    versionWrites.forEach(this::applyWrite);
                    deriveRecords(version, firstChangeIndex);
                });
        listWrites(Event.Outcome.UNKNOWN).forEach(this::markUncertain);
    }

    /** Returns the writes whose first final reply is {@code outcome}; for {@code UNKNOWN}, those without one. */
    List<Event.Write> listWrites(Event.Outcome outcome) {
        return writes.stream()
                .filter(write -> {
                    Event.Reply decision = findDecision(write.id());
                    return outcome == (decision == null ? Event.Outcome.UNKNOWN : decision.outcome());
                })
                .toList();
    }

    Event.@Nullable Reply findDecision(String writeId) {
        return decisionById.get(writeId);
    }

    /** Returns all changes in the order in which they apply. */
    List<Change> getChanges() {
        return changes;
    }

    List<Event.Write> getWritesWithUnmetConditions() {
        return writesWithUnmetConditions;
    }

    /** Returns whether {@code version} was not lost, and no write that stayed unknown can have changed {@code company} by then. */
    boolean isCertain(String company, long version) {
        return !history.isLostVersion(version)
                && version <= lastCertainVersionByCompany.getOrDefault(company, Long.MAX_VALUE);
    }

    boolean isCertain(long version) {
        return !history.isLostVersion(version)
                && lastCertainVersionByCompany.values().stream().allMatch(last -> version <= last);
    }

    /** Returns, in key order, the last change up to {@code version} of each key from {@code low} to {@code high}. */
    List<Change> listLatestChanges(String company, String low, String high, long version) {
        return getKeys(company).subMap(low, true, high, true).values().stream()
                .map(changeByVersion -> changeByVersion.floorEntry(version))
                .filter(Objects::nonNull)
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns {@code query} with the rows and the cursor that it must have at {@code version}. */
    Event.Range evaluateRange(Event.Range query, long version) {
        List<Event.Row> rows = new ArrayList<>();
        String cursor = null;
        long valueBytes = 0;
        for (Change change : listLatestChanges(query.company(), query.low(), query.high(), version)) {
            if (change.value() == null) {
                continue;
            }
            rows.add(new Event.Row(change.key(), change.value()));
            valueBytes += change.value().length();
            if (rows.size() == query.limit() || valueBytes >= (long) query.limit() * BUDGET_BYTES_PER_ROW) {
                cursor = change.key().equals(query.high()) ? null : computeSuccessor(change.key());
                break;
            }
        }
        return new Event.Range(query.company(), query.low(), query.high(), query.limit(), rows, cursor);
    }

    private static String computeSuccessor(String key) {
        if (key.length() < MAX_KEY_BYTES) {
            return key + '\0';
        }
        String stem = key.replaceFirst("\\xFF+\\z", "");
        int lastIndex = stem.length() - 1;
        return stem.substring(0, lastIndex) + (char) (stem.charAt(lastIndex) + 1);
    }

    private void applyWrite(Event.Write write) {
        long version = getVersion(write);
        if (!write.preconditions().stream().allMatch(this::isMet)) {
            writesWithUnmetConditions.add(write);
        }
        for (Event.Operation operation : write.operations()) {
            List<String> keys = operation.key() == null
                    ? List.copyOf(getKeys(operation.company()).keySet())
                    : List.of(operation.key());
            for (String key : keys) {
                if (operation.value() != null || findCurrentValue(operation.company(), key) != null) {
                    addChange(new Change(version, operation.company(), key, operation.value(), write.id()));
                }
            }
        }
    }

    /** Updates the derived records of the companies that the changes from {@code firstChangeIndex} affect. */
    private void deriveRecords(long version, int firstChangeIndex) {
        List<String> companies = changes.subList(firstChangeIndex, changes.size()).stream()
                .filter(change -> change.key().startsWith(IndexReplay.REVIEW_PREFIX))
                .map(Change::company)
                .distinct()
                .toList();
        for (String company : companies) {
            Map<String, Value> stored = readCurrentRecords(company, IndexReplay.DERIVED_PREFIX);
            Map<String, Value> expected = index.deriveRecords(
                    readCurrentRecords(company, IndexReplay.REVIEW_PREFIX),
                    stored.containsKey(IndexReplay.SUMMARY_KEY));
            Stream.concat(stored.keySet().stream(), expected.keySet().stream())
                    .distinct()
                    .filter(key -> !Objects.equals(stored.get(key), expected.get(key)))
                    .forEach(key -> addChange(new Change(version, company, key, expected.get(key), null)));
        }
    }

    private Map<String, Value> readCurrentRecords(String company, String prefix) {
        Map<String, Value> records = new HashMap<>();
        for (Change change : listLatestChanges(company, prefix, prefix + "\u00ff", Long.MAX_VALUE)) {
            if (change.value() != null) {
                records.put(change.key(), change.value());
            }
        }
        return records;
    }

    private boolean isMet(Event.Condition condition) {
        return Objects.equals(condition.value(), findCurrentValue(condition.company(), condition.key()));
    }

    private @Nullable Value findCurrentValue(String company, String key) {
        NavigableMap<Long, Change> changeByVersion = getKeys(company).get(key);
        return changeByVersion == null
                ? null
                : changeByVersion.lastEntry().getValue().value();
    }

    /** A write cannot be in a version that was acknowledged before the write was first sent. */
    private void markUncertain(Event.Write write) {
        long lastCertainVersion = decisionById.values().stream()
                .filter(reply -> reply.end() < write.time())
                .mapToLong(Event.Reply::version)
                .max()
                .orElse(0);
        for (Event.Operation operation : write.operations()) {
            lastCertainVersionByCompany.merge(operation.company(), lastCertainVersion, Math::min);
        }
    }

    private void addChange(Change change) {
        changes.add(change);
        changesByCompany
                .computeIfAbsent(change.company(), _ -> new TreeMap<>())
                .computeIfAbsent(change.key(), _ -> new TreeMap<>())
                .put(change.version(), change);
    }

    private NavigableMap<String, NavigableMap<Long, Change>> getKeys(String company) {
        return changesByCompany.getOrDefault(company, Collections.emptyNavigableMap());
    }

    private long getVersion(Event.Write write) {
        return Objects.requireNonNull(findDecision(write.id())).version();
    }
}
