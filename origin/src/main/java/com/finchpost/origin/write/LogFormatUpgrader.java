package com.finchpost.origin.write;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.log.LogFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Raises the {@link LogFormat} by one step once every member runs a release that applies the next one. */
public final class LogFormatUpgrader {
    public static final Duration INTERVAL = Duration.ofSeconds(1);

    /** Precedes a format in a peer request, which a member echoes if it applies that format. Others reply with their clock. */
    private static final byte PROBE_TAG = 3;

    private final ReplicatedState state;

    public LogFormatUpgrader(ReplicatedState state) {
        this.state = state;
    }

    public static boolean isProbe(byte[] message) {
        return message.length == 2 && message[0] == PROBE_TAG && message[1] <= LogFormat.LATEST;
    }

    /** All members must reply in one round: an earlier reply may be from a node that has been downgraded since. */
    public void upgradeIfSupported() throws InterruptedException {
        ReplicatedLog log = state.log();
        int nextFormat = state.machine().getLogFormat() + 1;
        if (!log.isLeader() || nextFormat > LogFormat.LATEST) {
            return;
        }
        List<Member> members = log.getStatus().members();
        byte[] probe = {PROBE_TAG, (byte) nextFormat};
        boolean supported = members.stream()
                .map(member ->
                        log.sendRequest(member.id(), probe, INTERVAL).handle((reply, _) -> Arrays.equals(reply, probe)))
                .allMatch(CompletableFuture::join);
        if (supported && members.equals(log.getStatus().members())) {
            state.commitEntry(new LogEntry.FormatUpgrade(nextFormat));
        }
    }
}
