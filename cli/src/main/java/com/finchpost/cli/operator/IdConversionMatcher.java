package com.finchpost.cli.operator;

import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups the two differences that convert a stored review's id: the delete of its old key and the put of its new one. Apart,
 * they would count as a takedown and its reversal. It holds the unconverted keys of one company. Not thread-safe.
 */
final class IdConversionMatcher {
    private final GroupConsumer consumer;

    /** The differences whose counterpart may follow, by converted key. */
    private final Map<String, RecordComparison.Difference> unmatched = new LinkedHashMap<>();

    private @Nullable CompanyId company;

    interface GroupConsumer {
        /** Gets one difference, or the two of a conversion. */
        void acceptGroup(List<RecordComparison.Difference> group) throws IOException, InterruptedException;
    }

    IdConversionMatcher(GroupConsumer consumer) {
        this.consumer = consumer;
    }

    /** Differences must arrive in key order. */
    void addDifference(RecordComparison.Difference difference) throws IOException, InterruptedException {
        if (!difference.company().equals(company)) {
            finishCompany();
            company = difference.company();
        }
        String key = difference.key();
        boolean isOldKey = difference.dumpValue() == null && AscendingIds.isConvertible(key);
        boolean isNewKey = difference.storedValue() == null && AscendingIds.isConverted(key);
        String convertedKey = isOldKey ? AscendingIds.complementKey(key) : key;
        RecordComparison.Difference counterpart = unmatched.remove(convertedKey);
        if (counterpart != null) {
            consumer.acceptGroup(List.of(counterpart, difference));
        } else if (isOldKey) {
            // A delete does not need the stored value.
            unmatched.put(convertedKey, new RecordComparison.Difference(difference.company(), key, "", null));
        } else if (isNewKey && AscendingIds.listForms(key).getLast().compareTo(key) > 0) {
            unmatched.put(convertedKey, difference);
        } else {
            consumer.acceptGroup(List.of(difference));
        }
    }

    void finishCompany() throws IOException, InterruptedException {
        for (RecordComparison.Difference difference : unmatched.values()) {
            consumer.acceptGroup(List.of(difference));
        }
        unmatched.clear();
    }
}
