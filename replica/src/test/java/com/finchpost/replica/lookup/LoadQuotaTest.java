package com.finchpost.replica.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.Limits;
import com.finchpost.server.HttpException;
import com.finchpost.server.Response;
import com.google.common.net.InetAddresses;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadQuotaTest {
    private final LoadQuota quota = new LoadQuota();
    private final CompletableFuture<Response> pendingLoad = new CompletableFuture<>();

    @Test
    void clientWithManyBatchesLeavesCapacityForOthers() {
        long admittedCount = IntStream.range(0, 100)
                .filter(_ -> tryAdmit(0, Limits.MAX_QUERY_RANGES))
                .count();

        assertThat(admittedCount * Limits.MAX_QUERY_RANGES).isBetween(LoadQuota.CAPACITY / 2L, LoadQuota.CAPACITY - 1L);
        // A few addresses may share the first client's slot.
        assertThat(IntStream.rangeClosed(1, 50)
                        .filter(address -> tryAdmit(address, 1))
                        .count())
                .isGreaterThan(40);
    }

    @Test
    void failedLoadsReleaseTheirCapacity() {
        pendingLoad.completeExceptionally(new HttpException(404, "not found"));

        for (int index = 0; index < 100; index++) {
            assertThat(quota.admitRequest(InetAddresses.fromInteger(0), Limits.MAX_QUERY_RANGES, () -> pendingLoad))
                    .isCompletedExceptionally();
        }
    }

    private boolean tryAdmit(int address, int sectionCount) {
        return !quota.admitRequest(InetAddresses.fromInteger(address), sectionCount, () -> pendingLoad)
                .isDone();
    }
}
