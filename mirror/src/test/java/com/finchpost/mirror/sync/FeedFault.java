package com.finchpost.mirror.sync;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.Response;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Ways in which an upstream lies, with the reason for which its subscriber must drop it. */
enum FeedFault {
    FORGED_DELTA(DropReason.INVALID),
    FORGED_SUMMARY(DropReason.INVALID),
    FORGED_MANIFEST(DropReason.INVALID),
    FORGED_SPLIT(DropReason.INVALID),
    FORGED_ROOT(DropReason.INVALID),
    EMPTY_BATCH(DropReason.WITHHELD),
    INVENTED_EPOCH(DropReason.WITHHELD),
    INVENTED_VERSION(DropReason.LAGGING);

    final DropReason expectedReason;

    FeedFault(DropReason expectedReason) {
        this.expectedReason = expectedReason;
    }

    private interface Rewrite<T, R> {
        R apply(T original) throws VerificationException;
    }

    HandlerDecorator createDecorator() {
        SigningKey wrongKey = TestNetwork.deriveKey("attacker");
        return switch (this) {
            case FORGED_DELTA ->
                rewritePayloads(
                        false,
                        payload -> Payload.ofDelta(
                                payload.topic(),
                                payload.version(),
                                new ShardDelta(List.of(FeedNetwork.createEdit(0, 0)))));
            case FORGED_SUMMARY ->
                rewritePayloads(
                        true,
                        payload -> Payload.ofSummary(
                                payload.decodeManifest(),
                                new VersionSummary(Map.of(0, VersionManifest.NO_PREVIOUS), List.of())));
            case FORGED_MANIFEST ->
                rewritePayloads(true, payload -> {
                    VersionManifest real = payload.decodeManifest();
                    return Payload.ofSummary(
                            VersionManifest.sign(
                                    real.header(), real.previousHash(), real.summary(), real.shardDeltas(), wrongKey),
                            new VersionSummary(Map.of(), List.of()));
                });
            case FORGED_SPLIT ->
                rewritePayloads(true, payload -> {
                    VersionManifest real = payload.decodeManifest();
                    var deltas = Collections.nCopies(2 * real.shardDeltas().size(), ShardDelta.EMPTY_DIGEST);
                    return Payload.ofSummary(
                            VersionManifest.sign(real.header(), real.previousHash(), real.summary(), deltas, wrongKey),
                            new VersionSummary(Map.of(), List.of()));
                });
            case FORGED_ROOT ->
                rewriteAnnouncements(real -> new Announcement(
                        real.keyEpoch(), SignedRoot.sign(real.root().header(), wrongKey), real.ranges()));
            case EMPTY_BATCH -> rewriteBodies(PayloadQuery.PATH, _ -> Payload.encodeBatch(List.of()));
            case INVENTED_EPOCH -> rewriteAnnouncements(real -> new Announcement(9, real.root(), real.ranges()));
            case INVENTED_VERSION ->
                rewriteAnnouncements(real -> new Announcement(
                        real.keyEpoch(), real.root(), Map.of(Topics.GLOBAL, new VersionRange(1_000_000, 1_000_009))));
        };
    }

    /** Claims every version that could exist, and never answers a download. */
    static HandlerDecorator claimEverythingAndStall() {
        HandlerDecorator claim = rewriteAnnouncements(real -> new Announcement(
                real.keyEpoch(),
                real.root(),
                Maps.transformValues(real.ranges(), _ -> new VersionRange(1, 1_000_000))));
        return (route, handler) -> route.path().equals(PayloadQuery.PATH)
                ? _ -> new CompletableFuture<>()
                : claim.decorate(route, handler);
    }

    /** Announces every shard's topic as the single version {@code versionOffset} after its real newest one. */
    static HandlerDecorator claimShardGap(long versionOffset) {
        return rewriteAnnouncements(real -> new Announcement(
                real.keyEpoch(),
                real.root(),
                Maps.transformEntries(
                        real.ranges(),
                        (topic, range) -> topic == Topics.GLOBAL
                                ? range
                                : new VersionRange(range.last() + versionOffset, range.last() + versionOffset))));
    }

    /** Sends one version per second. */
    static HandlerDecorator throttleDownloads() {
        HandlerDecorator truncation = rewriteBodies(PayloadQuery.PATH, body -> {
            List<Payload> batch = Payload.decodeBatch(body);
            return Payload.encodeBatch(batch.stream()
                    .filter(payload -> payload.version() == batch.getFirst().version())
                    .toList());
        });
        return (route, handler) -> !route.path().equals(PayloadQuery.PATH)
                ? handler
                : request -> truncation
                        .decorate(route, handler)
                        .handle(request)
                        .thenApplyAsync(response -> response, CompletableFuture.delayedExecutor(1, SECONDS));
    }

    /** Announces the root alone, as a mirror does that restarted on its saved version. */
    static HandlerDecorator hideAllTopics() {
        return rewriteAnnouncements(real -> new Announcement(0, real.root(), Map.of()));
    }

    static HandlerDecorator hideShard(int shard) {
        return rewriteAnnouncements(real -> new Announcement(
                real.keyEpoch(), real.root(), Maps.filterKeys(real.ranges(), topic -> topic != Topics.ofShard(shard))));
    }

    private static HandlerDecorator rewriteAnnouncements(Rewrite<Announcement, Announcement> rewrite) {
        return rewriteBodies(
                Announcement.PATH,
                body -> List.of(rewrite.apply(Announcement.decode(body)).encode()));
    }

    private static HandlerDecorator rewritePayloads(boolean global, Rewrite<Payload, Payload> rewrite) {
        return rewriteBodies(PayloadQuery.PATH, body -> {
            List<Payload> payloads = new ArrayList<>();
            for (Payload payload : Payload.decodeBatch(body)) {
                payloads.add((payload.topic() == Topics.GLOBAL) == global ? rewrite.apply(payload) : payload);
            }
            return Payload.encodeBatch(payloads);
        });
    }

    private static HandlerDecorator rewriteBodies(String path, Rewrite<byte[], List<byte[]>> rewrite) {
        return (route, handler) -> !route.path().equals(path)
                ? handler
                : request -> handler.handle(request).thenApply(response -> {
                    try {
                        return Response.ofBinary(rewrite.apply(response.getBody()));
                    } catch (VerificationException e) {
                        throw new AssertionError(e);
                    }
                });
    }
}
