package com.finchpost.mirror.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import com.finchpost.server.Metrics;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.google.common.primitives.Ints;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;

/**
 * Downloads each announced payload from one upstream, and from another if the first is slow. An upstream has one
 * download at a time, which covers every topic that it can advance. The payloads of an origin slot are requested
 * before they exist, which saves a round trip between regions.
 */
final class PayloadDownloader {
    /** Exceeds two round trips between regions, which a download on a new connection takes. */
    private static final long MIN_HEDGE_DELAY_MILLIS = 350;

    private static final long MAX_HEDGE_DELAY_MILLIS = 5_000;

    /** How long a push may trail another upstream's announcement before the payload is pulled from there. */
    private static final long PUSH_GRACE_MILLIS = 50;

    /** A download may take its known size at 32 Mbit/s uncompressed before it is hedged, and at 2 Mbit/s in all. */
    private static final long EXPECTED_BYTES_PER_MILLI = 4_000;

    private static final long MIN_BYTES_PER_MILLI = 250;
    private static final long BASE_TIMEOUT_MILLIS = Announcement.POLL_TIMEOUT_MILLIS + 5_000;

    /** The limit where no manifest gives the size yet. It admits a summary of 500,000 buckets. */
    static final int MAX_UNKNOWN_PAYLOAD_BYTES = 16 * 1024 * 1024;

    private static final int FRAMING_ALLOWANCE_BYTES = 64;
    private static final int MAX_LATENCY_SAMPLE_BYTES = 32 * 1024;

    /** {@code hedgeMillis} is {@link Long#MAX_VALUE} for a push of payloads that no upstream has announced yet. */
    private record Download(
            PayloadQuery query, long hedgeMillis, Set<Integer> slotTopics, Upstream.PendingRequest request) {}

    /** An unverified delta that an origin node pushed before the meshes delivered its manifest. */
    private record EarlyDelta(Upstream upstream, Payload payload) {}

    private final VersionChain chain;
    private final SyncExecutor executor;
    private final int pushUpstreamCount;
    private final LongAdder receivedBytes;
    private final LongAdder overtakenDownloads;
    private final Map<Upstream, Download> downloads = new HashMap<>();

    /**
     * By topic and version. The origin sends a slot's delta only once, so none may be discarded. A topic that has one is
     * not requested, which limits the table to the batches that were in flight.
     */
    private final Table<Integer, Long, EarlyDelta> earlyDeltas = TreeBasedTable.create();

    private long hedgeDelayMillis = MIN_HEDGE_DELAY_MILLIS;

    PayloadDownloader(VersionChain chain, SyncExecutor executor, int pushUpstreamCount, Metrics metrics) {
        this.chain = chain;
        this.executor = executor;
        this.pushUpstreamCount = pushUpstreamCount;
        receivedBytes =
                metrics.registerCounter(Synchronizer.RECEIVED_BYTES_METRIC, "Bytes of downloaded payload batches.");
        overtakenDownloads = metrics.registerCounter(
                "finchpost_sync_overtaken_downloads_total", "Downloads cancelled because a hedge finished first.");
    }

    /** Starts the downloads that are due, and returns when the next hedge is. */
    long scheduleDownloads(List<Upstream> upstreams) {
        long now = executor.getNowMillis();
        cancelObsoleteDownloads(now);
        hedgeDelayMillis = computeHedgeDelayMillis(upstreams);
        // An origin node takes the first hedge; each further withholding mirror would cost another hedge delay.
        for (Upstream upstream : upstreams) {
            if (upstream.isOrigin()) {
                startDownload(
                        upstream,
                        false,
                        (topic, version) -> upstream.offersVersion(topic, version) && isOverdue(topic, version, now));
            }
        }
        for (Upstream upstream : sortByLatency(upstreams)) {
            startDownload(
                    upstream,
                    false,
                    (topic, version) -> upstream.offersVersion(topic, version) && !isAwaited(topic, version, now));
        }
        for (Upstream upstream : upstreams) {
            if (!upstream.getSlotTopics().isEmpty()) {
                startDownload(
                        upstream,
                        true,
                        (topic, version) -> isUpcoming(upstream, topic, version) && !isRequested(topic));
            }
        }
        if (pushUpstreamCount > 0) {
            upstreams.stream()
                    .filter(upstream -> !upstream.isOrigin() && upstream.getRange(Topics.GLOBAL) != null)
                    .sorted(Comparator.comparingLong(Upstream::getLastUsefulMillis)
                            .reversed())
                    .limit(pushUpstreamCount)
                    .forEach(upstream ->
                            startDownload(upstream, true, (topic, version) -> isUpcoming(upstream, topic, version)));
        }
        return downloads.values().stream()
                .mapToLong(Download::hedgeMillis)
                .filter(hedgeMillis -> hedgeMillis > now)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Uses the median upstream, so that a slow one cannot lengthen the wait for itself. */
    private static long computeHedgeDelayMillis(List<Upstream> upstreams) {
        long[] delays = upstreams.stream()
                .mapToLong(upstream -> upstream.getPeer().getHedgeDelayNanos())
                .sorted()
                .toArray();
        long medianNanos = delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
        return Math.clamp(NANOSECONDS.toMillis(2 * medianNanos), MIN_HEDGE_DELAY_MILLIS, MAX_HEDGE_DELAY_MILLIS);
    }

    private static List<Upstream> sortByLatency(List<Upstream> upstreams) {
        return HolderTable.sortByLatency(upstreams, Upstream::getPeer, peer -> !peer.isOrigin());
    }

    private static boolean isUpcoming(Upstream upstream, int topic, long version) {
        VersionRange range = upstream.getRange(topic);
        return range != null && range.last() < version;
    }

    private boolean isRequested(int topic) {
        return downloads.values().stream()
                .anyMatch(download -> download.query().firstVersions().containsKey(topic));
    }

    /** Returns whether a mirror's download of a payload has passed its hedge delay. */
    private boolean isOverdue(int topic, Long version, long now) {
        return downloads.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().isOrigin()
                        && entry.getValue().hedgeMillis() <= now
                        && version.equals(
                                entry.getValue().query().firstVersions().get(topic)));
    }

    private void cancelObsoleteDownloads(long now) {
        downloads.entrySet().removeIf(entry -> {
            Upstream upstream = entry.getKey();
            Download download = entry.getValue();
            if (upstream.isClosed()) {
                return true;
            }
            if (download.query().longPoll() && !download.slotTopics().equals(upstream.getSlotTopics())) {
                upstream.cancelRequest(download.request());
                return true;
            }
            if (download.query().longPoll()
                    || download.query().firstVersions().entrySet().stream()
                            .anyMatch(chain.getNextVersions().entrySet()::contains)) {
                return false;
            }
            overtakenDownloads.increment();
            upstream.cancelRequest(download.request());

            if (now >= download.hedgeMillis()) {
                upstream.recordLostHedge();
            }
            return true;
        });
    }

    /** Returns whether a download of an announced payload is within its hedge delay, which starts now for a push. */
    private boolean isAwaited(int topic, Long version, long now) {
        boolean awaited = false;
        for (Map.Entry<Upstream, Download> entry : downloads.entrySet()) {
            Download download = entry.getValue();
            if (version.equals(download.query().firstVersions().get(topic))) {
                if (download.hedgeMillis() == Long.MAX_VALUE) {
                    entry.setValue(new Download(
                            download.query(), now + PUSH_GRACE_MILLIS, download.slotTopics(), download.request()));
                }
                awaited |= entry.getValue().hedgeMillis() > now;
            }
        }
        return awaited;
    }

    private void startDownload(Upstream upstream, boolean push, BiPredicate<Integer, Long> isNeeded) {
        if (upstream.isClosed() || downloads.containsKey(upstream)) {
            return;
        }
        Map<Integer, Long> firstVersions = new HashMap<>();
        long knownBytes = 0;
        for (Map.Entry<Integer, Long> next : chain.getNextVersions().entrySet()) {
            int topic = next.getKey();
            PayloadDigest digest = chain.getPendingDigest(topic);
            // A mirror's delta that overtook its manifest would be discarded. The global topic comes first in this
            // loop.
            boolean verifiable = topic == Topics.GLOBAL
                    || digest != null
                    || firstVersions.containsKey(Topics.GLOBAL)
                    || (push && upstream.isOrigin());
            if (verifiable
                    && upstream.isTopicAllowed(topic)
                    && !earlyDeltas.containsRow(topic)
                    && isNeeded.test(topic, next.getValue())) {
                firstVersions.put(topic, next.getValue());
                knownBytes += digest == null ? 0 : digest.length();
            }
        }
        if (firstVersions.isEmpty()) {
            return;
        }
        PayloadQuery query = new PayloadQuery(firstVersions, push);
        long now = executor.getNowMillis();
        int batchLimit = firstVersions.containsKey(Topics.GLOBAL) ? MAX_UNKNOWN_PAYLOAD_BYTES : Payload.MAX_BATCH_BYTES;
        Upstream.PendingRequest request = upstream.sendRequest(
                query.formatTarget(),
                BASE_TIMEOUT_MILLIS + knownBytes / MIN_BYTES_PER_MILLI,
                Ints.saturatedCast(Math.max(batchLimit, knownBytes) + FRAMING_ALLOWANCE_BYTES),
                body -> acceptBatch(upstream, query, now, body));
        long hedgeMillis = now + hedgeDelayMillis + knownBytes / EXPECTED_BYTES_PER_MILLI;
        downloads.put(
                upstream, new Download(query, push ? Long.MAX_VALUE : hedgeMillis, upstream.getSlotTopics(), request));
    }

    private void acceptBatch(Upstream upstream, PayloadQuery query, long startMillis, byte[] body)
            throws VerificationException {
        downloads.remove(upstream);
        receivedBytes.add(body.length);
        long elapsedMillis = executor.getNowMillis() - startMillis;
        List<Payload> batch = Payload.decodeBatch(body);
        // A push starts after the requested version if that version's delta is empty.
        if ((query.longPoll() && upstream.isOrigin())
                ? batch.isEmpty()
                : batch.stream().noneMatch(query::startsWith)) {
            if (!query.longPoll() || elapsedMillis < Announcement.POLL_TIMEOUT_MILLIS / 2) {
                upstream.close(DropReason.WITHHELD, "no payload for " + query.formatTarget());
            }
            return;
        }
        // The origin queues downloads, and a large one measures the bandwidth.
        if (!query.longPoll() && !upstream.isOrigin() && body.length <= MAX_LATENCY_SAMPLE_BYTES) {
            upstream.getPeer().recordLatency(MILLISECONDS.toNanos(elapsedMillis));
        }
        long revision = chain.getRevision();
        for (Payload payload : batch) {
            chain.acceptPayload(payload, upstream.getCandidateTrustRoots());
            if (upstream.isOrigin() && chain.isAwaitingManifest(payload)) {
                earlyDeltas.put(payload.topic(), payload.version(), new EarlyDelta(upstream, payload));
            }
        }
        if (chain.getRevision() != revision) {
            upstream.recordDelivery(body.length);
        }
        earlyDeltas.values().removeIf(this::tryAcceptEarlyDelta);
    }

    /** Returns false while the delta's manifest is missing. */
    private boolean tryAcceptEarlyDelta(EarlyDelta delta) {
        try {
            chain.acceptPayload(delta.payload(), List.of());
            return !chain.isAwaitingManifest(delta.payload());
        } catch (VerificationException e) {
            delta.upstream().close(DropReason.INVALID, e.getMessage());
            return true;
        }
    }
}
