package com.finchpost.checker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The derived records of docs/formats/records.md, recomputed from all of a company's reviews. It assumes that no
 * backfill runs.
 */
final class IndexReplay {
    static final String REVIEW_PREFIX = "review/";
    static final String DERIVED_PREFIX = "r\u00ff";
    static final String SUMMARY_KEY = DERIVED_PREFIX + "c";

    private static final String NO_FACETS = "\0\0\0";
    private static final Value EMPTY = Value.of(new byte[0]);

    private final Map<String, String> facetsByDigest = new HashMap<>();

    IndexReplay(History history) {
        for (Event.Facets facets : history.listEvents(Event.Facets.class)) {
            String language = facets.language().isEmpty() ? "\0\0" : facets.language();
            facetsByDigest.put(facets.digest(), (char) facets.rating() + language);
        }
    }

    /** Returns the derived records by key. A company keeps its index until it has no review. */
    Map<String, Value> deriveRecords(Map<String, Value> reviews, boolean hasIndex) {
        long valueBytes = reviews.values().stream().mapToLong(Value::length).sum();
        if (reviews.isEmpty() || !(hasIndex || reviews.size() >= 20 || valueBytes >= 160 * 1024)) {
            return Map.of();
        }
        Map<String, Value> records = new HashMap<>();
        NavigableMap<String, Integer> counts = new TreeMap<>();
        reviews.forEach((key, value) -> {
            String facets = facetsByDigest.getOrDefault(value.digest(), NO_FACETS);
            counts.merge(facets, 1, Integer::sum);
            for (String filter : List.of(facets, facets.charAt(0) + "\0\0", "\0" + facets.substring(1))) {
                if (!filter.equals(NO_FACETS)) {
                    records.put(DERIVED_PREFIX + "i" + filter + key.substring(REVIEW_PREFIX.length()), EMPTY);
                }
            }
        });
        StringBuilder summary = new StringBuilder("\1\0");
        counts.forEach((facets, count) -> summary.append(facets).append(encodeVarint(count)));
        records.put(SUMMARY_KEY, Value.of(summary.toString().getBytes(ISO_8859_1)));
        return records;
    }

    private static String encodeVarint(int value) {
        return value < 0x80 ? String.valueOf((char) value) : (char) (0x80 | (value & 0x7F)) + encodeVarint(value >> 7);
    }
}
