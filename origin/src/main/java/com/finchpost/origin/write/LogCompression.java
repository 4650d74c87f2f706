package com.finchpost.origin.write;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.state.EncodedTransaction;
import com.finchpost.origin.state.LogEntry;
import com.finchpost.origin.state.ShardedTransactions;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;

/** Compresses large log entries, unless a member runs a release that could not apply them. Thread-safe. */
public final class LogCompression {
    public static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    /** A peer request that a member echoes if it applies {@link ShardedTransactions}. Others reply with their clock. */
    private static final byte[] PROBE = {2};

    /** With this request, release 0.3.0 asks about its own compressed form. */
    private static final byte[] PREVIOUS_PROBE = {1};

    /** A smaller entry costs little more than its fsync. */
    private static final int MIN_ENTRY_BYTES = 64 << 10;

    /** Shorter fragments compress badly, so a smaller entry is not divided by shard. */
    private static final int MIN_SHARD_BYTES = 32 << 10;

    private final ReplicatedLog log;
    private final IntSupplier shardCount;
    private final Map<String, Boolean> supportByMemberId = new ConcurrentHashMap<>();

    public LogCompression(ReplicatedLog log, IntSupplier shardCount) {
        this.log = log;
        this.shardCount = shardCount;
    }

    public static boolean isProbe(byte[] message) {
        return Arrays.equals(message, PROBE) || Arrays.equals(message, PREVIOUS_PROBE);
    }

    /** Asks every member, without waiting. For a member that does not reply, its previous reply counts. */
    public void probeMembers() {
        for (Member member : log.getStatus().members()) {
            var _ = log.sendRequest(member.id(), PROBE, PROBE_INTERVAL)
                    .thenAccept(reply -> supportByMemberId.put(member.id(), Arrays.equals(reply, PROBE)));
        }
    }

    byte[] encodeEntry(LogEntry.Transactions entry) {
        int entryBytes = EncodedTransaction.sumEncodedBytes(entry.transactions());
        boolean compressed = entryBytes >= MIN_ENTRY_BYTES
                && log.getStatus().members().stream()
                        .allMatch(member -> supportByMemberId.getOrDefault(member.id(), false));
        int fragmentCount = entryBytes / MIN_SHARD_BYTES >= shardCount.getAsInt() ? shardCount.getAsInt() : 1;
        return compressed ? ShardedTransactions.of(entry, fragmentCount).encode() : entry.encode();
    }
}
