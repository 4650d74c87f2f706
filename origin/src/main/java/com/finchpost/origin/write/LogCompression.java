package com.finchpost.origin.write;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.state.EncodedTransaction;
import com.finchpost.origin.state.LogEntry;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Compresses large log entries, unless a member runs a release that could not apply them. Thread-safe. */
public final class LogCompression {
    public static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    /** A peer request that a member echoes if it applies compressed entries. Older releases reply with their clock. */
    private static final byte[] PROBE = {1};

    /** A smaller entry costs little more than its fsync. */
    private static final int MIN_ENTRY_BYTES = 64 << 10;

    private final ReplicatedLog log;
    private final Map<String, Boolean> supportByMemberId = new ConcurrentHashMap<>();

    public LogCompression(ReplicatedLog log) {
        this.log = log;
    }

    public static boolean isProbe(byte[] message) {
        return Arrays.equals(message, PROBE);
    }

    /** Asks every member, without waiting. For a member that does not reply, its previous reply counts. */
    public void probeMembers() {
        for (Member member : log.getStatus().members()) {
            var _ = log.sendRequest(member.id(), PROBE, PROBE_INTERVAL)
                    .thenAccept(reply -> supportByMemberId.put(member.id(), isProbe(reply)));
        }
    }

    byte[] encodeEntry(LogEntry.Transactions entry) {
        boolean compressed = EncodedTransaction.sumEncodedBytes(entry.transactions()) >= MIN_ENTRY_BYTES
                && log.getStatus().members().stream()
                        .allMatch(member -> supportByMemberId.getOrDefault(member.id(), false));
        return compressed ? entry.encodeCompressed() : entry.encode();
    }
}
