package com.finchpost.mirror.peer;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.ReadyShards;
import com.finchpost.transport.HttpTransport;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps warm connections to a few ready holders of every shard, and to the shields or else the origin nodes. Background probes find and
 * replace dead holders, so that lookups rarely meet one. Thread-safe and non-blocking.
 */
public final class HolderTable implements AutoCloseable {
    /** Selects mirrors by their top tree and directory, which all of them hold. */
    public static final int ANY_SHARD = -1;

    /** One for the request, one for the hedge, and one more while a failed holder is being replaced. */
    public static final int WARM_HOLDER_COUNT = 3;

    private static final int MIN_REGIONAL_HOLDERS = 2;
    /** The candidates in other regions with which a mirror exchanges buckets while both are unready. */
    private static final int REMOTE_UNREADY_CANDIDATE_COUNT = 3;

    // A search covers the first candidates and a window that moves through the rest while no holder is usable. That
    // bounds the connections of a fleet in which nobody is ready yet, and still finds a single honest holder.
    private static final int PREFERRED_CANDIDATE_COUNT = 8;
    private static final int SEARCH_WINDOW_SIZE = 4;

    /** The most candidates that one search covers, in this region and in the others. */
    public static final int MAX_SEARCHED_COUNT = 2 * (PREFERRED_CANDIDATE_COUNT + SEARCH_WINDOW_SIZE);

    /** While the origin can supply the data, the search is not urgent. */
    private static final Duration SLOW_SEARCH_INTERVAL = Duration.ofSeconds(15);

    private static final Duration FAST_SEARCH_INTERVAL = Duration.ofMillis(500);

    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

    private final PeerTable peers;
    private final Prober prober;
    private final HttpTransport transport;

    private final Map<Integer, SearchWindow> searchWindows = new ConcurrentHashMap<>();
    private volatile boolean closed;
    private volatile HolderRanking ranking;

    @GuardedBy("this")
    private long rankedRevision;

    // Used only by refreshHolders.
    private int lastWarmedShard;
    private int remainingProbeCount;

    /** The usable holders that a search found, and the candidates whose first probe has not ended. */
    public record Selection(List<Peer> usable, List<Peer> unprobed) {}

    private record SearchWindow(int offset, long movedNanos) {}

    public HolderTable(PeerTable peers, LongSupplier latestVersion, HttpTransport transport) {
        this.peers = peers;
        this.transport = transport;
        prober = new Prober(peers, latestVersion, transport);
        rankedRevision = peers.getRevision();
        ranking = new HolderRanking(peers);
        var _ = getScheduler().scheduleTask(this::refreshHolders, 0);
    }

    public Scheduler getScheduler() {
        return peers.getScheduler();
    }

    /** Returns the shard, as this table numbers them, that contains part {@code index} of {@code partCount}. */
    public int getShard(int index, int partCount) {
        return (int) ((long) index * ranking.getShardCount() / partCount);
    }

    /** Returns up to {@code count} ready holders that pass {@code filter}, from shields and other regions only if necessary. */
    public Selection selectHolders(int shard, int count, Predicate<Peer> filter) {
        Selection selection = new Selection(new ArrayList<>(count), new ArrayList<>());
        HolderRanking.Candidates candidates = ranking.getCandidates(shard);
        searchCandidates(candidates.regional(), shard, count, filter, selection);
        if (selection.usable().size() < Math.min(count, MIN_REGIONAL_HOLDERS)
                && selection.unprobed().isEmpty()) {
            addReadyShield(shard, entry -> entry.region().equals(peers.getOwnRegion()), filter, selection);
        }
        if (selection.usable().size() < Math.min(count, MIN_REGIONAL_HOLDERS)
                && selection.unprobed().isEmpty()) {
            searchCandidates(candidates.remote(), shard, count, filter, selection);
        }
        if (selection.usable().isEmpty() && selection.unprobed().isEmpty()) {
            addReadyShield(shard, _ -> true, filter, selection);
        }

        return selection;
    }

    /** Returns every origin node: the responsive ones first, each group by ascending latency. */
    public List<Peer> listOrigins() {
        return sortByLatency(
                peers.getOrigins().stream().map(this::probeIfDue).toList(),
                origin -> origin.hasVersion() && origin.acceptsRequests(Service.LOOKUP) && isResponsive(origin));
    }

    /** Returns the origin nodes that had a recent version when last probed, in the order of {@link #listOrigins}. */
    public List<Peer> listReadyOrigins() {
        return listOrigins().stream().filter(Peer::hasVersion).toList();
    }

    /** Returns the other shields that are neither banned nor known to be unreachable, by ascending latency. */
    public List<DirectoryEntry> listShields() {
        return sortByLatency(
                peers.getShields().stream()
                        .filter(entry -> {
                            Peer shield = probeIfDue(entry);
                            return !shield.isBanned() && (shield.isReachable() || !shield.isProbed());
                        })
                        .toList(),
                peers::getPeer,
                _ -> true);
    }

    /** Returns the shields that have a recent version and all their shards, and accept {@code service}, by ascending latency. */
    public List<Peer> listReadyShields(Service service) {
        return listShields().stream()
                .map(peers::getPeer)
                .filter(shield -> shield.isReady() && shield.acceptsRequests(service))
                .toList();
    }

    /** Returns whether {@code holder} has a warm connection and no overdue request. */
    public boolean isResponsive(Peer holder) {
        return !holder.hasOverdueRequest() && transport.isConnected(holder.getUrl());
    }

    /** Sorts the holders that pass {@code preferred} before the others, on values that cannot change meanwhile. */
    public static List<Peer> sortByLatency(List<Peer> holders, Predicate<Peer> preferred) {
        return sortByLatency(holders, Function.identity(), preferred);
    }

    public static <T> List<T> sortByLatency(List<T> items, Function<T, Peer> toPeer, Predicate<Peer> preferred) {
        record Keyed<T>(T item, boolean demoted, long latencyNanos) {}
        return items.stream()
                .map(item -> new Keyed<>(
                        item,
                        !preferred.test(toPeer.apply(item)),
                        toPeer.apply(item).getLatencyNanos()))
                .sorted(Comparator.comparing(Keyed<T>::demoted).thenComparingLong(Keyed::latencyNanos))
                .map(Keyed::item)
                .toList();
    }

    /** Returns how many online holders of {@code shard} in this region precede this mirror in an order that all share. */
    public int getSeedingRank(int shard) {
        return ranking.getCandidates(shard).predecessors().size();
    }

    /** Returns whether every holder of a lower {@link #getSeedingRank rank} is unreachable or penalised. */
    public boolean isFirstInRegion(int shard) {
        return ranking.getCandidates(shard).predecessors().stream()
                .map(this::probeIfDue)
                .noneMatch(holder -> !holder.isProbed() || (holder.isReachable() && holder.isHealthy()));
    }

    /** Returns the reachable ones among the preferred holders of {@code shard} that have not claimed to be ready. */
    public List<Peer> listUnreadyHolders(int shard) {
        if (shard == ANY_SHARD) {
            return List.of();
        }
        HolderRanking.Candidates candidates = ranking.getCandidates(shard);
        return Stream.concat(
                        candidates.regional().stream().limit(PREFERRED_CANDIDATE_COUNT),
                        candidates.remote().stream().limit(REMOTE_UNREADY_CANDIDATE_COUNT))
                .map(this::probeIfDue)
                .filter(holder -> holder.isReachable() && !isReady(holder, shard))
                .toList();
    }

    /** Counts the mirrors that answered their last probe but had no recent version. */
    public long countMirrorsWithoutVersion() {
        return peers.getMirrors().stream()
                .map(peers::findPeer)
                .filter(holder -> holder != null && holder.isReachable() && !holder.hasVersion())
                .count();
    }

    /** Applies a change of the peer table now rather than at the next refresh. */
    public synchronized void updateRanking() {
        if (rankedRevision != peers.getRevision()) {
            rankedRevision = peers.getRevision();
            ranking = new HolderRanking(peers);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void refreshHolders() {
        if (closed) {
            return;
        }
        var _ = getScheduler().scheduleTask(this::refreshHolders, REFRESH_INTERVAL.toNanos());
        updateRanking();
        // Otherwise the origin's load would grow with the number of mirrors.
        if (listShields().isEmpty() || peers.hasShieldRole()) {
            peers.getOrigins().forEach(this::probeIfDue);
        }
        remainingProbeCount = prober.takeRoundBudget();
        for (int count = 0; count < ranking.getShardCount() && remainingProbeCount > 0; count++) {
            lastWarmedShard = (lastWarmedShard + 1) % ranking.getShardCount();
            HolderRanking.Candidates candidates = ranking.getCandidates(lastWarmedShard);
            int regionalCount = warmCandidates(candidates.regional(), WARM_HOLDER_COUNT);
            if (regionalCount < MIN_REGIONAL_HOLDERS) {
                warmCandidates(candidates.remote(), WARM_HOLDER_COUNT - regionalCount);
            }
        }
    }

    /**
     * Keeps up to {@code count} candidates connected, and returns how many. One that is not ready yet counts too;
     * otherwise every mirror of a new fleet would connect to every candidate.
     */
    @CanIgnoreReturnValue
    private int warmCandidates(List<DirectoryEntry> candidates, int count) {
        int warmCount = 0;
        for (int index = 0;
                index < Math.min(candidates.size(), PREFERRED_CANDIDATE_COUNT) && warmCount < count;
                index++) {
            DirectoryEntry entry = candidates.get(index);
            Peer holder = peers.getPeer(entry);
            if (remainingProbeCount > 0 && prober.probeIfDue(entry, holder)) {
                remainingProbeCount--;
            }
            if (holder.isHealthy() && (holder.isReachable() || !holder.isProbed())) {
                warmCount++;
            }
        }
        return warmCount;
    }

    /** Lets later selections try other candidates, after one found nothing. Rate-limited. */
    public void moveSearchWindow(int shard) {
        boolean isUrgent = listReadyOrigins().isEmpty();
        Duration interval = isUrgent ? FAST_SEARCH_INTERVAL : SLOW_SEARCH_INTERVAL;
        long nowNanos = getScheduler().getNowNanos();
        SearchWindow updated = searchWindows.merge(
                shard,
                new SearchWindow(0, nowNanos),
                (window, _) -> nowNanos - window.movedNanos() < interval.toNanos()
                        ? window
                        : new SearchWindow(window.offset() + SEARCH_WINDOW_SIZE, nowNanos));
        if (isUrgent && updated.movedNanos() == nowNanos) {
            // A failure of this mirror's own link or resolver also makes every node appear unreachable.
            Stream.concat(peers.getMirrors().stream(), peers.getOrigins().stream())
                    .map(peers::findPeer)
                    .filter(Objects::nonNull)
                    .forEach(Peer::limitUnreachableProbeDelay);
        }
    }

    /** A shield's weight ranks it after all volunteers, where a search of a large region would not reach it. */
    private void addReadyShield(
            int shard, Predicate<DirectoryEntry> entryFilter, Predicate<Peer> filter, Selection selection) {
        listShields().stream()
                .filter(entryFilter)
                .map(peers::getPeer)
                .filter(shield -> isReady(shield, shard)
                        && filter.test(shield)
                        && !selection.usable().contains(shield))
                .findFirst()
                .ifPresent(selection.usable()::add);
    }

    private void searchCandidates(
            List<DirectoryEntry> candidates, int shard, int count, Predicate<Peer> filter, Selection selection) {
        SearchWindow window = searchWindows.get(shard);
        int windowOffset = window == null ? 0 : window.offset();
        int searchedCount = Math.min(candidates.size(), PREFERRED_CANDIDATE_COUNT + SEARCH_WINDOW_SIZE);
        for (int position = 0;
                position < searchedCount
                        && selection.usable().size() + selection.unprobed().size() < count;
                position++) {
            int index = position < PREFERRED_CANDIDATE_COUNT
                    ? position
                    : PREFERRED_CANDIDATE_COUNT
                            + Math.floorMod(
                                    position - PREFERRED_CANDIDATE_COUNT + windowOffset,
                                    candidates.size() - PREFERRED_CANDIDATE_COUNT);
            Peer holder = probeIfDue(candidates.get(index));
            if (isReady(holder, shard)) {
                if (filter.test(holder)) {
                    selection.usable().add(holder);
                }
            } else if (!holder.isProbed() && filter.test(holder)) {
                selection.unprobed().add(holder);
            }
        }
    }

    @CanIgnoreReturnValue
    private Peer probeIfDue(DirectoryEntry entry) {
        Peer holder = peers.getPeer(entry);
        prober.probeIfDue(entry, holder);
        return holder;
    }

    private boolean isReady(Peer holder, int shard) {
        ReadyShards ready = holder.getReadyShards();
        return ready != null && (shard == ANY_SHARD || ready.containsShard(shard, ranking.getShardCount()));
    }
}
