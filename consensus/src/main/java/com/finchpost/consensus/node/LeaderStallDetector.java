package com.finchpost.consensus.node;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/**
 * Recognises a leader whose log or store has stopped, or whose log is slow, while a majority without it is further
 * ahead. Work that delays every node is no stall. No I/O. Call the checks and {@link #reset} from one thread.
 */
final class LeaderStallDetector {
    /** About 10 s. Counted in checks, because a pause of the process is no stall. */
    static final int MAX_LAGGING_CHECK_COUNT = 200;

    record Indexes(long flushed, long applied) {}

    private final Map<String, Indexes> indexesByPeerId = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> reachableIdsByPeerId = new ConcurrentHashMap<>();
    private final IndexWatch flushWatch = new IndexWatch(Indexes::flushed);
    private final IndexWatch applyWatch = new IndexWatch(Indexes::applied);
    private SlowFlushDetector slowFlushDetector = new SlowFlushDetector();
    private volatile boolean stalled;
    private volatile boolean slow;

    private final class IndexWatch {
        private final ToLongFunction<Indexes> selector;
        private long lastIndex = -1;
        private long laggingCheckCount;

        IndexWatch(ToLongFunction<Indexes> selector) {
            this.selector = selector;
        }

        long countLaggingChecks(Indexes own, List<String> memberIds) {
            long index = selector.applyAsLong(own);
            long aheadCount = memberIds.stream()
                    .map(indexesByPeerId::get)
                    .filter(Objects::nonNull)
                    .filter(peer -> selector.applyAsLong(peer) > index)
                    .count();
            laggingCheckCount = index == lastIndex && aheadCount > memberIds.size() / 2 ? laggingCheckCount + 1 : 0;
            lastIndex = index;
            return laggingCheckCount;
        }
    }

    void recordPeer(String peerId, Indexes indexes) {
        indexesByPeerId.put(peerId, indexes);
    }

    void recordPeerLinks(String peerId, Set<String> reachableIds) {
        reachableIdsByPeerId.put(peerId, reachableIds);
    }

    void removePeer(String peerId) {
        indexesByPeerId.remove(peerId);
        reachableIdsByPeerId.remove(peerId);
    }

    /** Returns the peers that answered this node's last ping. */
    Set<String> getReachableIds() {
        return Set.copyOf(indexesByPeerId.keySet());
    }

    /** Call every 50 ms while this node leads. */
    void checkProgress(Indexes own, List<String> memberIds) {
        stalled = Math.max(flushWatch.countLaggingChecks(own, memberIds), applyWatch.countLaggingChecks(own, memberIds))
                > MAX_LAGGING_CHECK_COUNT;
    }

    /** Call every 50 ms while this node leads. The result lasts until {@link #reset}, since no entries are sent then. */
    void checkFlushDuration(long sentIndex, long flushedIndex, List<String> memberIds) {
        // A slow leader still commits, so it stays unless one candidate reaches the whole fast majority.
        long majorityIndex = memberIds.stream()
                .mapToLong(candidateId -> computeMajorityIndex(candidateId, memberIds))
                .max()
                .orElse(-1);
        if (slowFlushDetector.countSlowChecks(sentIndex, flushedIndex, majorityIndex) > MAX_LAGGING_CHECK_COUNT) {
            slow = true;
        }
    }

    /** Returns the highest index that a majority of {@code candidateId} and the peers that it reaches has flushed, or -1. */
    private long computeMajorityIndex(String candidateId, List<String> memberIds) {
        Set<String> reachableIds = reachableIdsByPeerId.getOrDefault(candidateId, Set.of());
        return memberIds.stream()
                .filter(id -> id.equals(candidateId) || reachableIds.contains(id))
                .map(indexesByPeerId::get)
                .filter(Objects::nonNull)
                .map(Indexes::flushed)
                .sorted(Comparator.reverseOrder())
                .skip(memberIds.size() / 2)
                .findFirst()
                .orElse(-1L);
    }

    /** Call while this node does not lead. */
    void reset() {
        slowFlushDetector = new SlowFlushDetector();
        slow = false;
        flushWatch.laggingCheckCount = 0;
        applyWatch.laggingCheckCount = 0;
        stalled = false;
    }

    boolean isStalled() {
        return stalled || slow;
    }
}
