package com.finchpost.origin.write;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.consensus.ReplicatedLog;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class LinkProbeTest {
    private final LinkProbe probe = new LinkProbe();
    private final Queue<CompletableFuture<Boolean>> results = new ArrayDeque<>();
    private final ReplicatedLog log = Reflection.newProxy(
            ReplicatedLog.class, (_, method, _) -> method.getName().equals("hasQuorum") ? true : results.remove());

    @Test
    void linkIsSlowFromATimeoutUntilASuccess() throws InterruptedException {
        results.addAll(List.of(failedFuture(new TimeoutException()), completedFuture(true)));

        probe.probeIfDue(log);
        assertThat(probe.isSlow()).isTrue();

        await().atMost(Duration.ofMinutes(1)).until(() -> {
            probe.probeIfDue(log);
            return !probe.isSlow();
        });
        assertThat(results).isEmpty();
    }

    @Test
    void unreachableMembersDoNotMakeALinkSlow() throws InterruptedException {
        results.add(completedFuture(false));

        probe.probeIfDue(log);

        assertThat(results).isEmpty();
        assertThat(probe.isSlow()).isFalse();
    }
}
