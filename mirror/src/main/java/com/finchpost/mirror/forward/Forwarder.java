package com.finchpost.mirror.forward;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.mirror.peer.Hedger;
import com.finchpost.mirror.peer.HolderTable;
import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.Query;
import com.finchpost.replica.lookup.SectionBase;
import com.finchpost.replica.lookup.SectionDifference;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.replica.lookup.SectionSource;
import com.finchpost.server.Metrics;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests sections by bucket hash: from nearby ready holders, then distant ones, then a shield, then the origin. Thread-safe. */
public final class Forwarder implements SectionSource {
    private static final String BYTES_METRIC = "finchpost_forwarded_bytes_total";
    private static final int MAX_MIRROR_REQUESTS = 6;
    private static final int MAX_ORIGIN_REQUESTS = 2;
    private static final int MAX_REQUESTS = MAX_MIRROR_REQUESTS + MAX_ORIGIN_REQUESTS;

    /** Replaces {@link #MAX_REQUESTS} while no origin node is ready. It covers every candidate of one search. */
    private static final int MAX_REQUESTS_WITHOUT_ORIGIN = HolderTable.MAX_SEARCHED_COUNT + MAX_ORIGIN_REQUESTS;

    /** Holders share the load if their latency is within a third, plus this margin, of the lowest. */
    private static final long LATENCY_MARGIN_NANOS = MILLISECONDS.toNanos(3);

    private final HolderTable holders;
    private final HolderExclusions exclusions;
    private final Hedger requester;
    private final LongAdder sectionBytes;
    private final LongAdder differenceBytes;

    public Forwarder(HolderTable holders, HolderExclusions exclusions, HttpTransport transport, Metrics metrics) {
        this.exclusions = exclusions;
        this.holders = holders;
        this.requester = new Hedger("section", transport, holders.getScheduler(), metrics);
        String help = "Bytes of the verified responses to section requests, by encoding.";
        sectionBytes = metrics.registerCounter(BYTES_METRIC, help, "encoding", "section");
        differenceBytes = metrics.registerCounter(BYTES_METRIC, help, "encoding", "difference");
    }

    @Override
    public CompletableFuture<byte[]> fetchSection(
            BucketQuery bucket,
            Hash bucketHash,
            byte @Nullable [] outdatedSection,
            @Nullable String relayOperator,
            MemoryAccount memory) {
        var plan = new SectionPlan(
                bucket.query(), bucketHash, outdatedSection, exclusions.findExcludedUrls(relayOperator), memory);
        CompletableFuture<byte[]> section = requester.requestFirst(plan);
        var _ = section.whenComplete((_, failure) -> {
            if (failure != null && plan.searchExhausted) {
                holders.moveSearchWindow(plan.shard);
            }
        });
        return section;
    }

    static int getShard(HolderTable holders, Query subQuery) {
        return holders.getShard(
                subQuery.ranges().getFirst().partitionHash().getBucketIndex(Limits.MAX_BUCKET_BITS),
                1 << Limits.MAX_BUCKET_BITS);
    }

    private final class SectionPlan implements Hedger.Plan<byte[]> {
        private final Query subQuery;
        private final Hash bucketHash;
        private final MemoryAccount memory;
        private final MemoryAccount baseMemory;
        private final @Nullable SectionBase base;
        private final int shard;
        private final List<Peer> requested = new ArrayList<>();
        private final Set<String> excludedUrls;
        private int originRequestCount;
        private boolean hasAskedShield;

        /** Whether every candidate was asked while no origin node was ready. */
        private volatile boolean searchExhausted;

        SectionPlan(
                Query subQuery,
                Hash bucketHash,
                byte @Nullable [] outdatedSection,
                Set<String> excludedUrls,
                MemoryAccount memory) {
            this.memory = memory;
            this.subQuery = subQuery;
            this.bucketHash = bucketHash;
            shard = getShard(holders, subQuery);
            this.excludedUrls = excludedUrls;
            baseMemory = memory.fork();
            base = outdatedSection == null ? null : SectionBase.fromSection(outdatedSection, subQuery, baseMemory);
        }

        @Override
        public @Nullable Peer selectNext(Hedger.Stage stage) {
            boolean allowsCostlyNode = stage != Hedger.Stage.HEDGE;
            boolean originIsDue = stage == Hedger.Stage.LAST_RESORT && originRequestCount == 0;
            Peer next = !originIsDue && requested.size() - originRequestCount < MAX_MIRROR_REQUESTS
                    ? selectMirror(holder -> holder.acceptsRequests(Service.LOOKUP))
                    : null;
            if (next == null && allowsCostlyNode && !hasAskedShield) {
                hasAskedShield = true;
                next = holders.listReadyShields(Service.LOOKUP).stream()
                        .filter(this::mayAsk)
                        .findFirst()
                        .orElse(null);
            }
            if (next == null && allowsCostlyNode && originRequestCount < MAX_ORIGIN_REQUESTS) {
                next = holders.listOrigins().stream()
                        .filter(this::mayAsk)
                        .findFirst()
                        .orElse(null);
                originRequestCount++;
            }
            if (next == null && allowsCostlyNode && holders.listReadyOrigins().isEmpty()) {
                next = requested.size() < MAX_REQUESTS_WITHOUT_ORIGIN ? selectRemainingHolder() : null;
                searchExhausted = next == null;
            }
            if (next == null && allowsCostlyNode && requested.size() < MAX_REQUESTS) {
                // An outage of this mirror's own link penalises honest holders too.
                next = selectMirror(_ -> true);
            }
            if (next != null) {
                requested.add(next);
            }
            return next;
        }

        @Override
        public HttpRequest createRequest(String baseUrl) {
            return SectionHandler.createRequest(baseUrl, subQuery, bucketHash, base)
                    .withMemory(memory);
        }

        @Override
        public byte[] verifyResponse(byte[] body) throws VerificationException {
            try (MemoryAccount workingMemory = memory.fork()) {
                byte[] section = base == null ? body : base.decodeResponse(body, workingMemory);
                // The decompressed content, and first the values that are copied from it, then the new frame.
                workingMemory.charge(2L * CompressedBlock.readContentLength(section, subQuery.getMaxAnswerBytes()));
                byte[] content = CompressedBlock.decode(section, subQuery.getMaxAnswerBytes());
                BucketSection.verifyContent(content, subQuery, bucketHash);
                (SectionDifference.isDifference(body) ? differenceBytes : sectionBytes).add(body.length);
                // Decoders differ in which malformed frames they accept, so no client gets the peer's frame.
                return CompressedBlock.encode(content);
            }
        }

        @Override
        public void releaseMemory() {
            baseMemory.close();
        }

        private boolean mayAsk(Peer peer) {
            return !requested.contains(peer) && !excludedUrls.contains(peer.getUrl());
        }

        /** Includes unready holders, because a mirror that restarted without the origin has data but no ready shard. */
        private @Nullable Peer selectRemainingHolder() {
            Predicate<Peer> filter = holder -> holder.acceptsRequests(Service.LOOKUP);
            Peer ready = selectMirror(filter);
            return ready != null
                    ? ready
                    : holders.listUnreadyHolders(shard).stream()
                            .filter(holder -> filter.test(holder) && mayAsk(holder))
                            .findFirst()
                            .orElse(null);
        }

        private @Nullable Peer selectMirror(Predicate<Peer> filter) {
            // While warm holders remain, asking for only that many opens no further connection.
            HolderTable.Selection selection = holders.selectHolders(
                    shard,
                    Math.max(1, HolderTable.WARM_HOLDER_COUNT - requested.size()),
                    holder -> filter.test(holder) && mayAsk(holder));
            if (selection.usable().isEmpty()) {
                if (requested.isEmpty() && selection.unprobed().isEmpty()) {
                    holders.moveSearchWindow(shard);
                }
                return selection.unprobed().isEmpty()
                        ? null
                        : selection.unprobed().getFirst();
            }
            if (!requested.isEmpty()) {
                return HolderTable.sortByLatency(selection.usable(), Peer::isReliable)
                        .getFirst();
            }
            List<Peer> sorted = HolderTable.sortByLatency(selection.usable(), holders::isResponsive);
            long maxLatencyNanos = sorted.getFirst().getLatencyNanos() * 4 / 3 + LATENCY_MARGIN_NANOS;
            Peer random = sorted.get(ThreadLocalRandom.current().nextInt(sorted.size()));
            return random.getLatencyNanos() <= maxLatencyNanos && holders.isResponsive(random)
                    ? random
                    : sorted.getFirst();
        }
    }
}
