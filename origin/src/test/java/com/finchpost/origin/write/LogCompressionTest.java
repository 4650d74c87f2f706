package com.finchpost.origin.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.consensus.LogStatus;
import com.finchpost.consensus.Member;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.origin.state.EncodedTransaction;
import com.finchpost.origin.state.LogEntry;
import com.finchpost.origin.time.ClusterClock;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class LogCompressionTest {
    private static final LogEntry.Transactions LARGE_ENTRY = new LogEntry.Transactions(
            "token",
            List.of(EncodedTransaction.of(
                    "id", Transaction.of(Operation.ofPut("shop.example", "score", "x".repeat(100_000))))));

    private final List<Member> members =
            new ArrayList<>(List.of(new Member("a", "a.test:1"), new Member("b", "b.test:1")));
    private final Map<String, UnaryOperator<byte[]>> runningMembers =
            new HashMap<>(Map.of("a", UnaryOperator.identity()));
    private final LogCompression compression = new LogCompression(
            Reflection.newProxy(
                    ReplicatedLog.class,
                    (_, method, arguments) -> method.getName().equals("getStatus")
                            ? new LogStatus("a", 1, "a", members, 0, 0, LogStatus.GateState.OPEN, null)
                            : CompletableFuture.completedFuture((byte[]) arguments[1])
                                    .thenApply(request -> requireNonNull(runningMembers.get(arguments[0]))
                                            .apply(request))),
            () -> 16);

    @Test
    void entriesAreCompressedOnlyWhileEveryMemberIsKnownToApplyThem() {
        assertThat(isCompressedAfterProbe()).as("b has never replied").isFalse();
        runningMembers.put("b", _ -> Json.encode(new ClusterClock.Report(1, null)));
        assertThat(isCompressedAfterProbe()).as("b runs an old release").isFalse();
        runningMembers.put("b", UnaryOperator.identity());
        assertThat(isCompressedAfterProbe()).as("b is upgraded").isTrue();
        runningMembers.remove("b");
        assertThat(isCompressedAfterProbe()).as("b is stopped").isTrue();
        members.add(new Member("c", "c.test:1"));
        assertThat(isCompressedAfterProbe()).as("c has joined").isFalse();
    }

    private boolean isCompressedAfterProbe() {
        compression.probeMembers();
        return !Arrays.equals(compression.encodeEntry(LARGE_ENTRY), LARGE_ENTRY.encode());
    }
}
