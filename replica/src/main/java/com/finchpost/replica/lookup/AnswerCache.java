package com.finchpost.replica.lookup;

import com.finchpost.replica.PublishedVersion;
import com.finchpost.server.Response;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The first distinct answers of the version that a busy node serves, by encoded query. Popular queries arrive first, so
 * that needs no eviction, and each new version discards everything. Thread-safe.
 */
final class AnswerCache {
    /**
     * A version's first answers are not kept. So a node far from its processors' limit keeps none, and the page file sees
     * all the reads by which it decides what to refresh.
     */
    static final int UNCACHED_ANSWER_COUNT = 512;

    private static final int MAX_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 64, 0, 32 << 20);

    /** Holds a page of 20 reviews. */
    private static final int MAX_ENTRY_BYTES = 32 * 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private static final class Generation {
        final @Nullable PublishedVersion version;
        final Map<String, Response> answers = new ConcurrentHashMap<>();
        final AtomicInteger offeredCount = new AtomicInteger();
        final AtomicInteger byteCount = new AtomicInteger();

        Generation(@Nullable PublishedVersion version) {
            this.version = version;
        }

        /** Compares identities, because a key recovery uses version numbers again. */
        @SuppressWarnings("ReferenceEquality")
        boolean belongsTo(PublishedVersion other) {
            return version == other;
        }
    }

    private volatile Generation generation = new Generation(null);

    @Nullable
    Response findAnswer(PublishedVersion version, String encodedQuery) {
        Generation current = generation;
        return current.belongsTo(version) ? current.answers.get(encodedQuery) : null;
    }

    void offerAnswer(PublishedVersion version, String encodedQuery, Response answer) {
        Generation current = generation;
        if (!current.belongsTo(version)) {
            current = new Generation(version);
            generation = current;
        }
        int entryBytes = ENTRY_OVERHEAD_BYTES + encodedQuery.length() + answer.getContentLength();
        if (entryBytes <= MAX_ENTRY_BYTES
                && current.byteCount.get() < MAX_BYTES
                && current.offeredCount.incrementAndGet() > UNCACHED_ANSWER_COUNT
                && current.answers.putIfAbsent(encodedQuery, answer) == null) {
            current.byteCount.addAndGet(entryBytes);
        }
    }
}
