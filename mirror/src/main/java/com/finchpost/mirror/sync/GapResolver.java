package com.finchpost.mirror.sync;

import static java.util.Objects.requireNonNull;

import com.finchpost.mirror.storage.SavedVersions;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import java.time.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Moves a topic past versions that no upstream retains. A shard skips them. The global topic restarts at a checkpoint,
 * which is any newer manifest with a valid signature; that also covers start-up and a recovery that voids the head.
 * It also restarts when the versions are retained but arrive too slowly to meet the {@link RootDeadline}.
 */
final class GapResolver {
    /** A gap must last this long, so that one peer with a short history cannot force a repair. */
    private static final long GLOBAL_GAP_DELAY_MILLIS = 1_500;

    /** Longer, so that the search reaches more holders and the origin first. */
    private static final long SHARD_GAP_DELAY_MILLIS = 4_000;

    /** How long an upstream that still offers the missing versions may take to close the gap. It may be stalling. */
    private static final long MAX_CATCH_UP_MILLIS = 8_000;

    /** Lets several upstreams answer before the newest is chosen. */
    private static final long START_DELAY_MILLIS = 200;

    /** For this long after start-up, peers with an old root are ignored in favour of searching for a current one. */
    private static final long CURRENT_PEER_SEARCH_MILLIS = 8_000;

    private static final long CURRENT_ROOT_AGE_MILLIS = 8_000;
    private static final long HEDGE_DELAY_MILLIS = 600;
    private static final long TIMEOUT_MILLIS = 10_000;

    /** Uses the version that the upstream must then prove, so that a false claim gains nothing. */
    private final Comparator<Upstream> checkpointOrder = Comparator.<Upstream>comparingLong(
                    upstream -> requireNonNull(upstream.getAnnouncement()).keyEpoch())
            .thenComparingLong(this::selectCheckpointVersion);

    private final VersionChain chain;
    private final @Nullable SavedVersions saved;
    private final Clock wallClock;
    private final Map<Integer, Long> gapStartMillis = new HashMap<>();
    private final RootDeadline rootDeadline = new RootDeadline();
    private final Set<Upstream> checkpointSources = new HashSet<>();
    private long nextCheckpointMillis = START_DELAY_MILLIS;
    private Map<Integer, Long> previousNextVersions = Map.of();
    private boolean deadlineExpired;

    GapResolver(VersionChain chain, @Nullable SavedVersions saved, Clock wallClock) {
        this.saved = saved;
        this.chain = chain;
        this.wallClock = wallClock;
    }

    void resolveGaps(List<Upstream> upstreams, @Nullable SignedRoot ownRoot, long now) {
        checkpointSources.removeIf(Upstream::isClosed);
        if (chain.getHead() == null) {
            requestCheckpoint(
                    upstreams.stream()
                            .filter(upstream -> isInitialSource(upstream, now))
                            .toList(),
                    now);
            return;
        }
        deadlineExpired =
                rootDeadline.checkExpired(listOriginRoots(upstreams), ownRoot == null ? null : ownRoot.header(), now);
        requestCheckpoint(
                upstreams.stream().filter(this::isReservedForCheckpoint).toList(), now);

        // No source proves a shard's gap, so its timer applies to one missing version.
        gapStartMillis
                .keySet()
                .removeIf(topic -> topic != Topics.GLOBAL
                        && !Objects.equals(
                                previousNextVersions.get(topic),
                                chain.getNextVersions().get(topic)));
        previousNextVersions = Map.copyOf(chain.getNextVersions());
        previousNextVersions.forEach((topic, nextVersion) -> {
            List<Upstream> sources = findSourcesBeyondGap(upstreams, topic, nextVersion);
            if (sources.isEmpty()) {
                gapStartMillis.remove(topic);
                return;
            }
            long gapMillis = now - gapStartMillis.computeIfAbsent(topic, _ -> now);
            if (gapMillis < MAX_CATCH_UP_MILLIS
                    && upstreams.stream().anyMatch(upstream -> upstream.offersVersion(topic, nextVersion))) {
                return;
            }
            if (topic == Topics.GLOBAL && gapMillis >= GLOBAL_GAP_DELAY_MILLIS) {
                requestCheckpoint(sources, now);
            } else if (topic != Topics.GLOBAL && gapMillis >= SHARD_GAP_DELAY_MILLIS) {
                gapStartMillis.remove(topic);
                chain.skipToVersion(topic, listRanges(sources, topic).getFirst().first());
            }
        });
    }

    /**
     * Only a checkpoint can follow a head of a superseded key epoch. An origin node queues one request per mirror, so a
     * download from it would replace the request for a checkpoint.
     */
    boolean isReservedForCheckpoint(Upstream upstream) {
        if (chain.isHeadEpochSuperseded()) {
            return upstream.getRange(Topics.GLOBAL) != null;
        }
        return deadlineExpired
                && upstream.isOrigin()
                && upstream.getRange(Topics.GLOBAL) != null
                && selectCheckpointVersion(upstream)
                        > requireNonNull(chain.getHead()).getVersion();
    }

    private static List<VersionHeader> listOriginRoots(List<Upstream> upstreams) {
        return upstreams.stream()
                .filter(Upstream::isOrigin)
                .map(Upstream::getAnnouncement)
                .filter(Objects::nonNull)
                .map(Announcement::root)
                .filter(Objects::nonNull)
                .map(SignedRoot::header)
                .toList();
    }

    private boolean isInitialSource(Upstream upstream, long now) {
        VersionRange range = upstream.getRange(Topics.GLOBAL);
        // Following a peer that is behind the store would undo versions, of which this may be the last copy.
        if (range == null || range.last() < getSavedVersion(upstream, SavedVersions::applied)) {
            return false;
        }
        SignedRoot root = requireNonNull(upstream.getAnnouncement()).root();
        return now >= CURRENT_PEER_SEARCH_MILLIS
                || (root != null && wallClock.millis() - root.header().timestampMillis() <= CURRENT_ROOT_AGE_MILLIS);
    }

    /** Returns the upstreams that are ahead but no longer offer {@code nextVersion}. */
    private List<Upstream> findSourcesBeyondGap(List<Upstream> upstreams, int topic, long nextVersion) {

        VersionHeader head = requireNonNull(chain.getHead()).header();
        long headEpoch = head.keyEpoch();
        return upstreams.stream()
                .filter(upstream -> {
                    VersionRange range = upstream.getRange(topic);
                    return range != null
                            && (topic == Topics.GLOBAL || range.first() <= head.version() + 1)
                            && (range.first() > nextVersion
                                    || (topic == Topics.GLOBAL
                                            && range.last() < nextVersion
                                            && requireNonNull(upstream.getAnnouncement())
                                                            .keyEpoch()
                                                    > headEpoch));
                })
                .toList();
    }

    private static List<VersionRange> listRanges(List<Upstream> upstreams, int topic) {
        return upstreams.stream()
                .map(upstream -> upstream.getRange(topic))
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(VersionRange::first))
                .toList();
    }

    private void requestCheckpoint(List<Upstream> sources, long now) {
        Upstream source = sources.stream()
                .filter(upstream -> !checkpointSources.contains(upstream))
                .max(checkpointOrder)
                .orElse(null);
        if (source == null || now < nextCheckpointMillis) {
            return;
        }
        nextCheckpointMillis = now + HEDGE_DELAY_MILLIS;
        checkpointSources.add(source);
        var query = new PayloadQuery(Map.of(Topics.GLOBAL, selectCheckpointVersion(source)), false);
        var _ = source.sendRequest(
                query.formatTarget(),
                TIMEOUT_MILLIS,
                PayloadDownloader.MAX_UNKNOWN_PAYLOAD_BYTES,
                body -> acceptCheckpoint(source, query, body));
    }

    /** Prefers the version of the released root, which the mirror can serve as soon as it has the top tree. */
    private long selectCheckpointVersion(Upstream source) {
        Announcement announcement = requireNonNull(source.getAnnouncement());
        VersionRange range = requireNonNull(source.getRange(Topics.GLOBAL));
        SignedRoot root = announcement.root();
        return root != null && root.header().keyEpoch() == announcement.keyEpoch() && range.contains(root.getVersion())
                ? Math.max(root.getVersion(), Math.min(range.last(), getSavedVersion(source, SavedVersions::served)))
                : range.last();
    }

    /** Returns 0 if {@code upstream} announces a later key epoch, whose version numbers may be lower. */
    private long getSavedVersion(Upstream upstream, Function<SavedVersions, VersionHeader> selector) {
        VersionHeader header = saved == null ? null : selector.apply(saved);
        return header != null
                        && header.keyEpoch()
                                >= requireNonNull(upstream.getAnnouncement()).keyEpoch()
                ? header.version()
                : 0;
    }

    private void acceptCheckpoint(Upstream source, PayloadQuery query, byte[] body) throws VerificationException {
        checkpointSources.remove(source);
        long revision = chain.getRevision();
        List<Payload> batch = Payload.decodeBatch(body);
        if (!batch.isEmpty() && query.startsWith(batch.getFirst())) {
            chain.acceptCheckpoint(batch.getFirst(), source.getCandidateTrustRoots());
        }
        if (chain.getRevision() == revision) {
            source.close(DropReason.LAGGING, "no newer manifest for " + query.formatTarget());
            return;
        }
        gapStartMillis.clear();
        source.recordDelivery(body.length);
        for (Payload payload : batch) {
            chain.acceptPayload(payload, source.getCandidateTrustRoots());
        }
    }
}
