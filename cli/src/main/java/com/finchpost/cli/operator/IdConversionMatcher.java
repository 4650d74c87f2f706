package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Groups the differences that convert a stored review's id: the deletes of its old keys, such as those of 7 and 007, and
 * the put of its new one. Apart, they would count as a takedown and its reversal. It holds the added and deleted review
 * keys of one company. Not thread-safe.
 */
final class IdConversionMatcher implements AutoCloseable {
    private final boolean allowsReverseConversion;
    private final GroupConsumer consumer;

    /** The differences whose counterpart may follow, by converted key. */
    private final ListMultimap<String, RecordComparison.Difference> unmatched =
            MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

    /** The unconverted keys that the dump adds, and the converted ones that it deletes. */
    private final Set<String> reverseKeys = new HashSet<>();

    /** The values of the unmatched puts of unconverted keys, which can be all of a company's reviews. */
    private final RandomAccessFile spillFile;

    private final Map<String, FileRange> spilledRangesByKey = new HashMap<>();

    private @Nullable CompanyId company;

    private record FileRange(long offset, int length) {}

    interface GroupConsumer {
        /** Gets one difference, or those of one id. */
        void acceptGroup(List<RecordComparison.Difference> group) throws IOException, InterruptedException;
    }

    IdConversionMatcher(boolean allowsReverseConversion, Path spillPath, GroupConsumer consumer) throws IOException {
        spillFile = new RandomAccessFile(spillPath.toFile(), "rw");
        this.allowsReverseConversion = allowsReverseConversion;
        this.consumer = consumer;
    }

    /** Differences must arrive in key order. */
    void addDifference(RecordComparison.Difference difference) throws IOException, InterruptedException {
        if (!difference.company().equals(company)) {
            finishCompany();
            company = difference.company();
        }
        if (!allowsReverseConversion) {
            checkDirection(difference);
        }
        String key = difference.key();
        if (difference.dumpValue() == null && (AscendingIds.isConvertible(key) || AscendingIds.isConverted(key))) {
            // The delete of a converted key waits for checkDirection of later keys.
            unmatched.put(
                    AscendingIds.isConverted(key) ? key : AscendingIds.complementKey(key),
                    difference.toDigestedDelete());
        } else if (difference.storedValue() == null && AscendingIds.isConverted(key)) {
            unmatched.put(key, difference);
            if (AscendingIds.listForms(key).getLast().compareTo(key) < 0) {
                emitGroup(unmatched.removeAll(key));
            }
        } else if (allowsReverseConversion
                && difference.storedValue() == null
                && difference.dumpValue() != null
                && AscendingIds.isConvertible(key)) {
            spillValue(key, difference.dumpValue());
            unmatched.put(
                    AscendingIds.complementKey(key),
                    new RecordComparison.Difference(difference.company(), key, null, ""));
        } else {
            consumer.acceptGroup(List.of(difference));
        }
    }

    void finishCompany() throws IOException, InterruptedException {
        for (List<RecordComparison.Difference> group :
                Multimaps.asMap(unmatched).values()) {
            emitGroup(group);
        }
        unmatched.clear();
        reverseKeys.clear();
        if (!spilledRangesByKey.isEmpty()) {
            spilledRangesByKey.clear();
            spillFile.setLength(0);
        }
    }

    @Override
    public void close() throws IOException {
        spillFile.close();
    }

    private void spillValue(String key, String value) throws IOException {
        byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
        long offset = spillFile.length();
        spillFile.seek(offset);
        spillFile.write(encoded);
        spilledRangesByKey.put(key, new FileRange(offset, encoded.length));
    }

    private void emitGroup(List<RecordComparison.Difference> group) throws IOException, InterruptedException {
        List<RecordComparison.Difference> loaded = new ArrayList<>();
        for (RecordComparison.Difference difference : group) {
            FileRange range = spilledRangesByKey.get(difference.key());
            loaded.add(
                    range == null
                            ? difference
                            : new RecordComparison.Difference(
                                    difference.company(), difference.key(), null, readValue(range)));
        }
        consumer.acceptGroup(loaded);
    }

    private String readValue(FileRange range) throws IOException {
        byte[] encoded = new byte[range.length()];
        spillFile.seek(range.offset());
        spillFile.readFully(encoded);
        return new String(encoded, StandardCharsets.UTF_8);
    }

    /** A forgotten {@code --ascending-ids} must not convert every id back. */
    private void checkDirection(RecordComparison.Difference difference) {
        String key = difference.key();
        if ((difference.storedValue() == null && AscendingIds.isConvertible(key))
                || (difference.dumpValue() == null && AscendingIds.isConverted(key))) {
            checkArgument(
                    AscendingIds.listForms(key).stream().noneMatch(reverseKeys::contains),
                    "the network stores '%s' of %s with a converted id, but the dump's id is unconverted; pass --ascending-ids",
                    key,
                    difference.company());
            reverseKeys.add(key);
        }
    }
}
