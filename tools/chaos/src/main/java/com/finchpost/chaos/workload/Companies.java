package com.finchpost.chaos.workload;

import com.finchpost.checker.Event;
import com.finchpost.protocol.Limits;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The companies of one workload, and queries on them. Each ordered writer edits its own <i>shops</i>. Every transaction
 * also puts one record, which nothing overwrites, in a <i>ledger</i> company. Thread-safe.
 */
public final class Companies {
    static final int ORDERED_WRITER_COUNT = 4;
    static final int SHOPS_PER_WRITER = 3;
    static final int REVIEWS_PER_SHOP = 40;

    private static final int TRANSACTIONS_PER_LEDGER = 40;
    private static final String LAST_KEY_BYTE = "\u00ff";

    /** Random, so that several workloads can share a network. */
    private final String workloadId = "r" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());

    private final CopyOnWriteArrayList<String> ledgers = new CopyOnWriteArrayList<>();

    static Event.Range createAuditRange(String company, String low) {
        return createRange(company, low, LAST_KEY_BYTE, Limits.MAX_QUERY_RECORDS);
    }

    static String formatReviewKey(int index) {
        return "review/" + index;
    }

    String formatTransactionId(int writerIndex, long sequence) {
        return workloadId + "-" + writerIndex + "-" + sequence;
    }

    String formatShop(int writerIndex, int shopIndex) {
        return "shop-" + writerIndex + "-" + shopIndex + "." + workloadId + ".example";
    }

    String registerLedger(int writerIndex, long sequence) {
        String ledger =
                "ledger-" + writerIndex + "-" + sequence / TRANSACTIONS_PER_LEDGER + "." + workloadId + ".example";
        ledgers.addIfAbsent(ledger);
        return ledger;
    }

    List<String> listCompanies() {
        List<String> companies = new ArrayList<>(ledgers);
        for (int index = 0; index < ORDERED_WRITER_COUNT * SHOPS_PER_WRITER; index++) {
            companies.add(formatShop(index / SHOPS_PER_WRITER, index % SHOPS_PER_WRITER));
        }
        return companies;
    }

    /** Divides one query's record limit among the directory's partitions, because the checker skips an answer with a cursor. */
    static List<Event.Range> createDirectoryQuery(int mirrorCount) {
        // A range that reaches its limit has a cursor, even if no record follows.
        int mirrorLimit = Math.clamp(mirrorCount + 1L, 112, 121);
        int lostVersionsLimit = Math.max(1, 120 - mirrorLimit);
        return List.of(
                createRange("origin", "", LAST_KEY_BYTE, Limits.MAX_QUERY_RECORDS - mirrorLimit - lostVersionsLimit),
                createRange("mirror", "", LAST_KEY_BYTE, mirrorLimit),
                createRange("lost-versions", "", LAST_KEY_BYTE, lostVersionsLimit));
    }

    /** Returns a page, a later page with and without a filter, an absent company, a ledger, or a batch that shows one writer's transactions whole. */
    public List<Event.Range> generateQuery(RandomGenerator random) {
        int writerIndex = random.nextInt(ORDERED_WRITER_COUNT);
        String shop = formatShop(writerIndex, random.nextInt(SHOPS_PER_WRITER));
        return switch (random.nextInt(8)) {
            case 0 -> createPageRanges(formatShop(writerIndex, random.nextInt(SHOPS_PER_WRITER, 1_000_000)), 20);
            case 1 -> createLaterPageRanges(shop, formatReviewKey(random.nextInt(REVIEWS_PER_SHOP)), random);
            case 2 -> List.of(createAuditRange(selectRecentLedger(random), ""));
            case 3, 4 ->
                IntStream.range(0, SHOPS_PER_WRITER)
                        .mapToObj(index -> createPageRanges(formatShop(writerIndex, index), 3))
                        .flatMap(List::stream)
                        .toList();
            default -> createPageRanges(shop, 20);
        };
    }

    private String selectRecentLedger(RandomGenerator random) {
        int count = ledgers.size();
        return count == 0 ? registerLedger(0, 0) : ledgers.get(random.nextInt(Math.max(0, count - 16), count));
    }

    /** Has the index summary, a filter's entries and reviews at one version, like the last query of a filtered page. */
    private static List<Event.Range> createLaterPageRanges(String company, String low, RandomGenerator random) {
        String entries = "r\u00ffi" + ReviewValues.drawFilter(random);
        return List.of(
                createReviewRange(company, low, 5),
                createRange(company, "r\u00ffc", "r\u00ffc", 1),
                createRange(company, entries, entries + LAST_KEY_BYTE, 5));
    }

    private static List<Event.Range> createPageRanges(String company, int reviewCount) {
        return List.of(createRange(company, "score", "score", 1), createReviewRange(company, "review/", reviewCount));
    }

    private static Event.Range createReviewRange(String company, String low, int limit) {
        return createRange(company, low, "review/" + LAST_KEY_BYTE, limit);
    }

    private static Event.Range createRange(String company, String low, String high, int limit) {
        return new Event.Range(company, low, high, limit, List.of(), null);
    }
}
