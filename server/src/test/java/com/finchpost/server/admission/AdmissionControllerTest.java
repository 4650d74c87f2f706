package com.finchpost.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.write.WriteRequest;
import com.google.common.net.InetAddresses;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    @Test
    void oneClientCanHoldTheLargestWriteRequestWithASmallHeap() {
        MemoryBudget budget = new MemoryBudget(AdmissionController.computeWriteMemoryBytes(1L << 30));

        assertThat(budget.new Pool().openAccount(0).tryCharge(WriteRequest.MAX_BODY_BYTES + 64 * 1024))
                .isTrue();
    }

    @Test
    void floodingAddressTakesNoOtherAddressesQuota() {
        ClientKey key = new ClientKey();
        FairQuota quota = new FairQuota(100);
        assertThat(quota.tryAcquire(key.computeKey(InetAddresses.fromInteger(0)), 80))
                .isTrue();
        List<Integer> refusedAddresses = new ArrayList<>();
        for (int address = 1; address <= 20_000; address++) {
            int clientKey = key.computeKey(InetAddresses.fromInteger(address));
            if (quota.tryAcquire(clientKey, 1)) {
                quota.release(clientKey, 1);
            } else {
                refusedAddresses.add(address);
            }
        }
        assertThat(refusedAddresses).isEmpty();
    }
}
