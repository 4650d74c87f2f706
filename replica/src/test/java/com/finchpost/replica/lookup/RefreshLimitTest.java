package com.finchpost.replica.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Calculates the local share that the refresh limit allows a small mirror at its peak and 60M records. A refreshed key
 * always hits, and any other cached key if it was read since its bucket last changed. Both are Poisson processes.
 */
class RefreshLimitTest {
    private static final int COMPANY_COUNT = 6_000_000;
    private static final int COMPANIES_PER_BUCKET = 6;
    private static final int CACHED_KEY_COUNT = 500_000;
    private static final double LOOKUP_RATE = 134;
    private static final double FORWARDED_SHARE = 15.0 / 16;

    /** Keys of adjacent ranks. The rates are per key and second. */
    private record KeyGroup(double readRate, double changeRate, int keyCount) {}

    @Test
    void limitAllowsALocalShareOf72PercentAt300Edits() {
        assertThat(computeLocalShare(300)).isGreaterThan(0.72);
    }

    /** Expected failure: journal/mirror-at-peak.md. */
    @Test
    void knownIssueLimitAllowsALocalShareOf60PercentAt3000Edits() {
        double localShare = computeLocalShare(3000);

        assertThat(localShare).isGreaterThan(0.5);
        assertThrows(AssertionError.class, () -> assertThat(localShare).isGreaterThan(0.6));
    }

    private static double computeLocalShare(int editRate) {
        List<KeyGroup> groups = listCachedGroups(editRate);
        double budget = Refresher.REFRESHES_PER_READ
                * groups.stream()
                        .mapToDouble(group -> group.readRate() * group.keyCount())
                        .sum();
        double hitRate = 0;
        for (KeyGroup group : groups) {
            budget -= group.changeRate() * group.keyCount();
            double hitShare = budget >= 0 ? 1 : group.readRate() / (group.readRate() + group.changeRate());
            hitRate += hitShare * group.readRate() * group.keyCount();
        }
        return 1 - FORWARDED_SHARE * (1 - hitRate / LOOKUP_RATE);
    }

    /** Returns the most read keys first. A quarter of each rank's reads are for an absent company. */
    private static List<KeyGroup> listCachedGroups(int editRate) {
        var random = new Random(1);
        List<KeyGroup> groups = new ArrayList<>();
        for (int rank = 0; rank < COMPANY_COUNT; rank += Math.max(1, rank / 500)) {
            int count = Math.max(1, rank / 500);
            double readRate =
                    LOOKUP_RATE * Math.log1p(count / (rank + 0.5)) / Math.log(2.0 * COMPANY_COUNT + 1) / count;
            double neighbourShare = random.ints(COMPANIES_PER_BUCKET, 0, COMPANY_COUNT)
                    .mapToDouble(RefreshLimitTest::computeEditShare)
                    .sum();
            double editShare = neighbourShare + computeEditShare(rank);
            groups.add(new KeyGroup(0.75 * readRate, -Math.expm1(-editShare * editRate), count));
            groups.add(new KeyGroup(0.25 * readRate, -Math.expm1(-neighbourShare * editRate), count));
        }
        groups.sort(Comparator.comparingDouble(KeyGroup::readRate).reversed());
        int groupCount = 0;
        for (int keyCount = 0; keyCount < CACHED_KEY_COUNT; groupCount++) {
            keyCount += groups.get(groupCount).keyCount();
        }
        return groups.subList(0, groupCount);
    }

    /** Edits follow the records: one score per company, and reviews that fall as rank^-0.85. */
    private static double computeEditShare(int rank) {
        double reviewShare = (Math.pow(2.0 * rank + 3, 0.15) - Math.pow(2.0 * rank + 1, 0.15))
                / (Math.pow(2.0 * COMPANY_COUNT + 1, 0.15) - 1);
        return 0.1 / COMPANY_COUNT + 0.9 * reviewShare;
    }
}
