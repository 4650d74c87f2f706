package com.finchpost.replica.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.server.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NonceBatcherTest {
    @Test
    void burstIsSentAtOnceAndTheExcessSharesOneBatch() throws Exception {
        AtomicInteger batchCount = new AtomicInteger();
        TimeSource source = new TimeSource() {
            @Override
            public CompletableFuture<TimeProof> prove(Hash batchRoot) {
                batchCount.incrementAndGet();
                return TestOrigin.signTime(batchRoot);
            }

            @Override
            public double getMaxBatchesPerSecond() {
                return 0.001;
            }
        };
        List<Runnable> timers = new ArrayList<>();
        try (var scheduler = new ScheduledThreadPoolExecutor(1) {
            @Override
            public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
                timers.add(task);
                return null;
            }
        }) {
            NonceBatcher batcher = new NonceBatcher(source, scheduler, new Metrics());
            List<Hash> nonces = IntStream.range(0, 100)
                    .mapToObj(index -> new Hash(index, 0, 0, 0))
                    .toList();
            List<CompletableFuture<TimeProof>> proofs =
                    nonces.stream().map(batcher::proveNonce).toList();
            assertThat(proofs.stream().filter(CompletableFuture::isDone)).hasSize(NonceBatcher.BURST_SIZE);

            timers.forEach(Runnable::run);

            assertThat(batchCount).hasValue(NonceBatcher.BURST_SIZE + 1);
            for (int index = 0; index < nonces.size(); index++) {
                assertThat(TestOrigin.NETWORK
                                .trustRoot()
                                .verifyTime(proofs.get(index).join(), nonces.get(index)))
                        .isPositive();
            }
        }
    }
}
