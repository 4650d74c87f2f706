package com.finchpost.mirror.sync;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.FeedServer;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Maps;
import com.google.common.collect.RangeSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a mirror's {@link FeedLog}, from which payloads are both relayed and applied. A manifest enters the
 * log only with a valid signature, and a summary or delta only with the digest that its manifest names.
 */
final class VersionChain {
    private final FeedLog log;
    private final TrustChainStore trustStore;

    /** Receives the head and a verified manifest of the next version that does not continue it. */
    private final BiConsumer<VersionManifest, VersionManifest> discontinuityListener;

    /** The next version that each followed topic needs. */
    private final Map<Integer, Long> nextVersions = new TreeMap<>();

    private DeltaCursors cursors = DeltaCursors.EMPTY;
    private Map<Integer, RangeSet<Long>> neededVersions = Map.of();
    private volatile ShardHistory shardHistory = ShardHistory.of(1);
    private @Nullable VersionManifest head;
    private @Nullable VersionManifest lastDecoded;
    private long revision;

    VersionChain(
            FeedLog log,
            TrustChainStore trustStore,
            BiConsumer<VersionManifest, VersionManifest> discontinuityListener) {
        this.discontinuityListener = discontinuityListener;
        this.log = log;
        this.trustStore = trustStore;
    }

    /** Returns the newest manifest. */
    @Nullable
    VersionManifest getHead() {
        return head;
    }

    /** Returns whether a later key epoch than the head's is adopted, so that the next manifests may not be verifiable. */
    boolean isHeadEpochSuperseded() {
        return head != null && head.header().keyEpoch() < trustStore.getKeyEpoch();
    }

    /** Returns the number of shards in the newest manifest. */
    int getShardCount() {
        return shardHistory.periods().getLast().shardCount();
    }

    /** Covers every manifest in the log. Thread-safe. */
    ShardHistory getShardHistory() {
        return shardHistory;
    }

    /** Returns a number that increases with each change to the log. */
    long getRevision() {
        return revision;
    }

    /** Returns a live view, which is empty until there is a head. */
    Map<Integer, Long> getNextVersions() {
        return nextVersions;
    }

    /** Returns the manifest of the next payload of {@code topic}, or null if the topic has reached the head. */
    @Nullable
    VersionManifest getPendingManifest(int topic) {
        Long version = nextVersions.get(topic);
        if (head == null || version == null || version > head.getVersion()) {
            return null;
        }
        if (version == head.getVersion()) {
            return head;
        }
        if (lastDecoded == null || lastDecoded.getVersion() != version) {
            try {
                lastDecoded =
                        requireNonNull(log.getPayload(Topics.GLOBAL, version)).decodeManifest();
            } catch (VerificationException e) {
                throw new IllegalStateException("the logged manifest of version " + version + " is malformed", e);
            }
        }
        return lastDecoded;
    }

    @Nullable
    PayloadDigest getPendingDigest(int topic) {
        VersionManifest manifest = getPendingManifest(topic);
        return manifest == null ? null : manifest.shardDeltas().get(Topics.toShard(topic));
    }

    /** Follows exactly the topics that carry the deltas from {@code newCursors} on, as far as the log reaches. */
    void followShards(DeltaCursors newCursors) {
        if (head != null && !newCursors.equals(cursors)) {
            cursors = newCursors;
            updateTopics();
        }
    }

    /** Continues a shard's topic at {@code version}. Bucket repair replaces the skipped deltas. */
    void skipToVersion(int topic, long version) {
        long nextVersion =
                Math.clamp(version, getOldestVersion(), requireNonNull(head).getVersion() + 1);
        log.resetTopic(topic, nextVersion);
        setNextVersion(topic, nextVersion);
        revision++;
        appendEmptyDeltas(topic);
    }

    /** Returns whether {@code payload} is a delta beyond the head, of a topic that has every delta up to the head. */
    boolean isAwaitingManifest(Payload payload) {
        Long nextVersion = nextVersions.get(payload.topic());
        return payload.topic() != Topics.GLOBAL
                && nextVersion != null
                && payload.version() >= nextVersion
                && getPendingManifest(payload.topic()) == null;
    }

    private boolean isNextPayload(Payload payload) {
        Long nextVersion = nextVersions.get(payload.topic());
        return nextVersion != null && payload.version() == nextVersion;
    }

    /** Verifies and appends {@code payload} if it is the next of its topic, and otherwise ignores it. */
    void acceptPayload(Payload payload, List<TrustRoot> candidateTrustRoots) throws VerificationException {
        if (head == null || !isNextPayload(payload)) {
            return;
        }
        if (payload.topic() == Topics.GLOBAL) {
            VersionManifest manifest = verifyGlobalPayload(payload, candidateTrustRoots);
            if (manifest.previousHash().equals(head.computeHash())) {
                appendManifest(manifest, payload);
            } else {
                discontinuityListener.accept(head, manifest);
                restartChain(manifest, payload);
            }
            return;
        }
        PayloadDigest digest = getPendingDigest(payload.topic());
        if (digest != null) {
            payload.verifyContent(digest);
            appendPayload(payload);
            appendEmptyDeltas(payload.topic());
        }
    }

    /** Restarts the chain at a global payload, if its manifest is newer than the head. */
    void acceptCheckpoint(Payload payload, List<TrustRoot> candidateTrustRoots) throws VerificationException {
        VersionManifest manifest = verifyGlobalPayload(payload, candidateTrustRoots);
        if (head == null || FeedServer.VERSION_ORDER.compare(manifest.header(), head.header()) > 0) {
            restartChain(manifest, payload);
        }
    }

    private VersionManifest verifyGlobalPayload(Payload payload, List<TrustRoot> candidateTrustRoots)
            throws VerificationException {
        VersionManifest manifest = payload.decodeManifest();
        if (manifest.getVersion() != payload.version()) {
            throw VerificationException.badProof("payload of version " + payload.version()
                    + " has the manifest of version " + manifest.getVersion());
        }
        TrustChain successors = trustStore.verifyManifest(manifest, candidateTrustRoots);
        payload.verifyContent(manifest.summary());
        trustStore.adoptSuccessors(successors);
        return manifest;
    }

    private void restartChain(VersionManifest manifest, Payload payload) {
        log.removeAllTopics();
        nextVersions.clear();
        lastDecoded = null;
        shardHistory = ShardHistory.of(manifest.shardDeltas().size());
        log.resetTopic(Topics.GLOBAL, payload.version());
        appendManifest(manifest, payload);
    }

    private void appendManifest(VersionManifest manifest, Payload payload) {
        head = manifest;
        shardHistory = shardHistory.withVersion(
                manifest.getVersion(), manifest.shardDeltas().size());
        appendPayload(payload);
        updateTopics();
    }

    private void updateTopics() {
        neededVersions = cursors.findNeededVersions(shardHistory);
        log.getRanges().forEach((topic, range) -> {
            if (topic != Topics.GLOBAL && !neededVersions.containsKey(topic)) {
                nextVersions.remove(topic);
                // Until their eviction, the payloads serve subscribers that are behind.
                if (range.first() > range.last()) {
                    log.removeTopic(topic);
                    revision++;
                }
            }
        });
        neededVersions.forEach((topic, versions) -> {
            VersionRange range = log.getRange(topic);
            long firstVersion = Math.max(versions.span().lowerEndpoint(), getOldestVersion());
            if (range == null || range.last() + 1 < firstVersion) {
                skipToVersion(topic, firstVersion);
            } else {
                setNextVersion(topic, range.last() + 1);
                appendEmptyDeltas(topic);
            }
        });
    }

    /** Stops following {@code topic} at a split after which it carries a shard that is not owned. */
    private void setNextVersion(int topic, long version) {
        if (topic == Topics.GLOBAL
                || neededVersions.getOrDefault(topic, ImmutableRangeSet.of()).contains(version)) {
            nextVersions.put(topic, version);
        } else {
            nextVersions.remove(topic);
        }
    }

    private void appendEmptyDeltas(int topic) {
        while (ShardDelta.EMPTY_DIGEST.equals(getPendingDigest(topic))) {
            appendPayload(Payload.ofEmptyDelta(topic, requireNonNull(nextVersions.get(topic))));
        }
    }

    private void appendPayload(Payload payload) {
        log.appendPayload(payload);
        setNextVersion(payload.topic(), payload.version() + 1);
        revision++;
        // A delta cannot be verified after the eviction of its manifest.
        long oldestVersion = getOldestVersion();
        List.copyOf(Maps.filterValues(nextVersions, version -> version < oldestVersion)
                        .keySet())
                .forEach(topic -> skipToVersion(topic, Long.MAX_VALUE));
    }

    private long getOldestVersion() {
        return requireNonNull(log.getRange(Topics.GLOBAL)).first();
    }
}
