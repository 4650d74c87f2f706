package com.finchpost.replica.feed;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The verified payloads of recent versions, in memory. Each topic holds consecutive versions, and no topic is ahead of
 * the global one. Thread-safe.
 */
public final class FeedLog {
    /** Retained up to {@link #hardLimitBytes}, so that one huge version does not force every subscriber into repair. */
    private static final int MIN_RETAINED_VERSIONS = 4;

    private static final class TopicLog {
        final List<Payload> payloads = new ArrayList<>();
        long lastVersion;

        VersionRange getRange() {
            return new VersionRange(lastVersion - payloads.size() + 1, lastVersion);
        }
    }

    private final int maxVersions;
    private final long maxBytes;

    /** Only the newest version is retained beyond this size. */
    private final long hardLimitBytes;

    private final Map<Integer, TopicLog> topics = new TreeMap<>();
    private long retainedBytes;
    private long appendedBytes;

    public FeedLog(int maxVersions, long maxBytes) {
        this(maxVersions, maxBytes, Math.max(maxBytes, Runtime.getRuntime().maxMemory() / 6));
    }

    FeedLog(int maxVersions, long maxBytes, long hardLimitBytes) {
        this.hardLimitBytes = hardLimitBytes;
        this.maxVersions = maxVersions;
        this.maxBytes = maxBytes;
    }

    /** Empties {@code topic} and lets it continue at {@code nextVersion}. */
    public synchronized void resetTopic(int topic, long nextVersion) {
        removeTopic(topic);
        TopicLog log = new TopicLog();
        log.lastVersion = nextVersion - 1;
        topics.put(topic, log);
    }

    public synchronized void removeTopic(int topic) {
        TopicLog removed = topics.remove(topic);
        if (removed != null) {
            retainedBytes -= Payload.sumLengths(removed.payloads);
        }
    }

    public synchronized void removeAllTopics() {
        topics.clear();
        retainedBytes = 0;
    }

    /** Appends the next version of an existing topic, and evicts the versions beyond the retention limits. */
    public synchronized void appendPayload(Payload payload) {
        TopicLog log = requireNonNull(topics.get(payload.topic()));
        checkArgument(
                payload.version() == log.lastVersion + 1,
                "version %s does not follow version %s",
                payload.version(),
                log.lastVersion);
        log.payloads.add(payload);
        log.lastVersion++;
        retainedBytes += payload.getLength();
        appendedBytes += payload.getLength();
        evictOldVersions();
    }

    public synchronized @Nullable Payload getPayload(int topic, long version) {
        TopicLog log = topics.get(topic);
        if (log == null) {
            return null;
        }
        VersionRange range = log.getRange();
        return range.contains(version) ? log.payloads.get((int) (version - range.first())) : null;
    }

    public synchronized @Nullable VersionRange getRange(int topic) {
        TopicLog log = topics.get(topic);
        return log == null ? null : log.getRange();
    }

    public synchronized Map<Integer, VersionRange> getRanges() {
        Map<Integer, VersionRange> ranges = new TreeMap<>();
        topics.forEach((topic, log) -> ranges.put(topic, log.getRange()));
        return ranges;
    }

    public synchronized long getRetainedBytes() {
        return retainedBytes;
    }

    /** Returns the size of one copy of everything appended since the log was created. */
    public synchronized long getAppendedBytes() {
        return appendedBytes;
    }

    /** Returns the oldest requested non-empty payloads that fit in {@code maxBatchBytes}, or else the first alone. */
    public synchronized List<Payload> readBatch(Map<Integer, Long> firstVersions, int maxBatchBytes) {
        PriorityQueue<Payload> heads = new PriorityQueue<>(Payload.BATCH_ORDER);
        firstVersions.forEach((topic, version) -> addIfRetained(heads, topic, version));
        List<Payload> batch = new ArrayList<>();
        long batchBytes = 0;
        while (!heads.isEmpty()) {
            Payload payload = heads.remove();
            if (payload.getLength() > 0) {
                batchBytes += Payload.HEADER_BYTES + (long) payload.getLength();
                if (batchBytes > maxBatchBytes && !batch.isEmpty()) {
                    break;
                }
                batch.add(payload);
            }
            addIfRetained(heads, payload.topic(), payload.version() + 1);
        }
        return batch;
    }

    private void addIfRetained(PriorityQueue<Payload> heads, int topic, long version) {
        Payload payload = getPayload(topic, version);
        if (payload != null) {
            heads.add(payload);
        }
    }

    private void evictOldVersions() {
        List<Payload> global = requireNonNull(topics.get(Topics.GLOBAL)).payloads;
        while (global.size() > MIN_RETAINED_VERSIONS
                ? global.size() > maxVersions || retainedBytes > maxBytes
                : global.size() > 1 && retainedBytes > hardLimitBytes) {
            long evictedVersion = global.getFirst().version();
            for (TopicLog log : topics.values()) {
                while (!log.payloads.isEmpty() && log.payloads.getFirst().version() <= evictedVersion) {
                    retainedBytes -= log.payloads.removeFirst().getLength();
                }
            }
        }
    }
}
