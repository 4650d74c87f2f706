package com.finchpost.replica.lookup;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.protocol.proof.AnswerEncoder;
import com.finchpost.protocol.proof.BucketQuery;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.PublishedVersion;
import com.finchpost.replica.Replica;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.transport.MemoryAccount;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves {@code /v1/lookup} or {@code /v1/directory}. Every section of an answer belongs to one pinned version. */
public final class LookupHandler implements Handler {
    /** Longer waits are useless, because the client has hedged to another mirror by then. */
    private static final Duration MIN_VERSION_TIMEOUT = Duration.ofMillis(200);

    /** A node that is further behind {@code min_version} cannot reach it within the timeout. */
    private static final int MAX_AWAITED_VERSIONS = 2;

    /** Holders that lack the newest state of a bucket may have the previous one. Older states must be local. */
    private static final int MAX_FORWARDED_VERSIONS = 2;

    /** The heap of a sub-query, its futures and its request to a holder. */
    private static final int PENDING_LOAD_BYTES = 2048;

    private static final Response NO_FRESH_ROOT = Response.ofRetryAfter(503, 1, "node has no fresh signed root");
    private static final Response NO_SOURCE = Response.ofRetryAfter(503, 1, "node has no source for a queried bucket");

    private final TreeId tree;
    private final Replica replica;
    private final SectionLoader sections;
    private final Executor eventLoops;
    private final LookupMetrics metrics;
    private final AnswerCache answers = new AnswerCache();

    /** The parameters of one request. A gateway sets {@code relayOperator}, which restricts that request only. */
    private record Lookup(
            Request request,
            String encodedQuery,
            long minVersion,
            @Nullable String relayOperator,
            LookupMetrics.Measurement measurement) {}

    public LookupHandler(TreeId tree, Replica replica, SectionLoader sections, Executor eventLoops, Metrics metrics) {
        this.tree = tree;
        this.replica = replica;
        this.sections = sections;
        this.eventLoops = eventLoops;
        this.metrics = new LookupMetrics(metrics);
    }

    @Override
    public CompletableFuture<Response> handle(Request request) {
        String encodedQuery = request.requireParameter("q");
        long minVersion = request.getLongParameter("min_version", 0);
        var lookup = new Lookup(
                request,
                encodedQuery,
                minVersion,
                request.getHeader(PrivateLookup.OPERATOR_HEADER),
                metrics.new Measurement());
        if (!hasActiveVersion(minVersion) && activateClientRoot(request, minVersion) && !hasActiveVersion(minVersion)) {
            lookup.measurement().markRemote();
            return replica.waitUntil(() -> hasActiveVersion(minVersion), MIN_VERSION_TIMEOUT)
                    .thenComposeAsync(_ -> answerQuery(lookup), eventLoops);
        }
        return answerQuery(lookup);
    }

    static Query decodeQuery(String encodedQuery) {
        try {
            return Query.decode(BinaryParameters.decode("q", encodedQuery));
        } catch (VerificationException e) {
            throw new HttpException(400, "parameter q: " + e.getMessage());
        }
    }

    private boolean hasActiveVersion(long minVersion) {
        PublishedVersion active = replica.getActive();
        return active != null && active.getVersion() >= minVersion;
    }

    /** Returns whether the request has a valid root, whose version is therefore active or about to be published. */
    private boolean activateClientRoot(Request request, long minVersion) {
        String encodedRoot = request.getParameter("root");
        if (encodedRoot == null || minVersion - MAX_AWAITED_VERSIONS > replica.getLatestVersion()) {
            return false;
        }
        try {
            replica.activate(SignedRoot.decode(BinaryParameters.decode("root", encodedRoot)));
            return true;
        } catch (VerificationException e) {
            if (e.getReason().provesMisbehavior()) {
                throw new HttpException(400, "parameter root: " + e.getMessage());
            }
            // The key epochs differ, which the client learns from the root in the 409 response.
            return false;
        }
    }

    private CompletableFuture<Response> answerQuery(Lookup lookup) {
        Request request = lookup.request();
        long minVersion = lookup.minVersion();
        PublishedVersion version = replica.selectVersion(minVersion);
        if (version == null || !replica.isFresh(version)) {
            return NO_FRESH_ROOT.toFuture();
        }
        if (version.getVersion() < minVersion) {
            return Response.ofText(
                            409, requireNonNull(version.root()).getEncoded().toUtf8())
                    .toFuture();
        }
        Response answer = answers.findAnswer(version, lookup.encodedQuery());
        if (answer != null) {
            sections.recordCacheHit();
            lookup.measurement().recordAnswer();
            return answer.toFuture();
        }
        List<BucketQuery> buckets = decodeQuery(lookup.encodedQuery())
                .splitByBucket(version.header().getBucketBits(tree));
        List<@Nullable List<byte[]>> cached = findCachedSections(lookup, version, buckets);
        int missCount = Collections.frequency(cached, null);
        if (missCount == 0) {
            answer = encodeAnswer(lookup, version, buckets, Lists.transform(cached, Objects::requireNonNull));
            if (buckets.size() == 1) {
                answers.offerAnswer(version, lookup.encodedQuery(), answer);
            }
            return answer.toFuture();
        }
        request.memory().charge((long) missCount * PENDING_LOAD_BYTES);
        return sections.getLoadQuota()
                .admitRequest(
                        request.clientAddress(), missCount, () -> answerAtVersion(lookup, version, buckets, cached, 0));
    }

    private List<@Nullable List<byte[]>> findCachedSections(
            Lookup lookup, PublishedVersion version, List<BucketQuery> buckets) {
        List<@Nullable List<byte[]>> cached = new ArrayList<>(buckets.size());
        for (BucketQuery bucket : buckets) {
            cached.add(sections.findCachedSection(
                    tree,
                    bucket,
                    version.getBucketHash(tree, bucket.bucketIndex()),
                    lookup.relayOperator(),
                    lookup.request().memory()));
        }
        return cached;
    }

    private CompletableFuture<Response> answerAtVersion(
            Lookup lookup,
            PublishedVersion version,
            List<BucketQuery> buckets,
            List<@Nullable List<byte[]>> cached,
            int attemptIndex) {
        MemoryAccount memory = lookup.request().memory();
        List<CompletableFuture<List<byte[]>>> loads = new ArrayList<>(buckets.size());
        for (BucketQuery bucket : buckets) {
            List<byte[]> section = cached.get(loads.size());
            loads.add(
                    section != null
                            ? CompletableFuture.completedFuture(section)
                            : sections.loadSection(
                                    tree,
                                    bucket,
                                    version.getBucketHash(tree, bucket.bucketIndex()),
                                    lookup.relayOperator(),
                                    attemptIndex < MAX_FORWARDED_VERSIONS ? lookup.measurement()::markRemote : null,
                                    memory));
        }
        return CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new))
                .handle((_, error) -> error == null)
                .thenCompose(complete -> {
                    if (complete) {
                        return encodeAnswer(lookup, version, buckets, Lists.transform(loads, CompletableFuture::join))
                                .toFuture();
                    }
                    for (CompletableFuture<List<byte[]>> load : loads) {
                        if (load.isCompletedExceptionally() && MemoryAccount.isRefusal(load.exceptionNow())) {
                            return CompletableFuture.failedFuture(load.exceptionNow());
                        }
                    }
                    PublishedVersion older = findOlderVersion(version, buckets, loads);
                    return older == null || older.getVersion() < lookup.minVersion()
                            ? NO_SOURCE.toFuture()
                            : answerAtVersion(
                                    lookup,
                                    older,
                                    buckets,
                                    findCachedSections(lookup, older, buckets),
                                    attemptIndex + 1);
                });
    }

    /**
     * Returns the newest version before {@code failed} that needs none of the bucket states that failed, and is servable or
     * the last complete one.
     */
    private @Nullable PublishedVersion findOlderVersion(
            PublishedVersion failed, List<BucketQuery> buckets, List<CompletableFuture<List<byte[]>>> loads) {
        int[] failedBuckets = IntStream.range(0, buckets.size())
                .filter(index -> loads.get(index).isCompletedExceptionally())
                .map(index -> buckets.get(index).bucketIndex())
                .toArray();
        PublishedVersion complete = replica.getLastComplete();
        return replica.getVersions().stream()
                .filter(version -> version.getVersion() < failed.getVersion() && version.root() != null)
                .filter(version ->
                        version.header().keyEpoch() == failed.header().keyEpoch())
                .filter(version -> replica.isServable(version)
                        || (complete != null && version.getVersion() == complete.getVersion()))
                .filter(version -> Arrays.stream(failedBuckets)
                        .noneMatch(bucketIndex -> version.getBucketHash(tree, bucketIndex)
                                .equals(failed.getBucketHash(tree, bucketIndex))))
                .findFirst()
                .orElse(null);
    }

    private Response encodeAnswer(
            Lookup lookup, PublishedVersion version, List<BucketQuery> buckets, List<List<byte[]>> encodedSections) {
        lookup.measurement().recordAnswer();
        return Response.ofBinary(AnswerEncoder.encodeParts(
                requireNonNull(version.root()), tree, version.topTree(), buckets, encodedSections));
    }
}
