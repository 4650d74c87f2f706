package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Groups the differences that convert a stored review's id: the deletes of its old keys, such as those of 7 and 007, and
 * the put of its new one. Apart, they would count as a takedown and its reversal. It holds the added and deleted integer
 * keys of one company. Not thread-safe.
 */
final class IdConversionMatcher {
    private final boolean allowsReverseConversion;
    private final GroupConsumer consumer;

    /** The differences whose counterpart may follow, by converted key. */
    private final ListMultimap<String, RecordComparison.Difference> unmatched =
            MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

    /** The unconverted keys that the dump adds, and the converted ones that it deletes. */
    private final Set<String> reverseKeys = new HashSet<>();

    private @Nullable CompanyId company;

    interface GroupConsumer {
        /** Gets one difference, or those of one id. */
        void acceptGroup(List<RecordComparison.Difference> group) throws IOException, InterruptedException;
    }

    IdConversionMatcher(boolean allowsReverseConversion, GroupConsumer consumer) {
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
            // A delete does not need the stored value. That of a converted key waits for checkDirection of later keys.
            unmatched.put(
                    AscendingIds.isConverted(key) ? key : AscendingIds.complementKey(key),
                    new RecordComparison.Difference(difference.company(), key, "", null));
        } else if (difference.storedValue() == null && AscendingIds.isConverted(key)) {
            unmatched.put(key, difference);
            if (AscendingIds.listForms(key).getLast().compareTo(key) < 0) {
                consumer.acceptGroup(unmatched.removeAll(key));
            }
        } else {
            consumer.acceptGroup(List.of(difference));
        }
    }

    void finishCompany() throws IOException, InterruptedException {
        for (List<RecordComparison.Difference> group :
                Multimaps.asMap(unmatched).values()) {
            consumer.acceptGroup(group);
        }
        unmatched.clear();
        reverseKeys.clear();
    }

    /** A conversion's delete counts as a takedown of the old key, so its reversal would delete the review and put nothing. */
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
