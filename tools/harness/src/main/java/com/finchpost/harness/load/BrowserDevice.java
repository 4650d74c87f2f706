package com.finchpost.harness.load;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.transport.HttpRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A browser's two clocks, and the ageing of its time proof. Skipped time cannot advance these clocks, because every
 * real root would then have expired. So the device applies the two limits of docs/time.md to the proof's age itself.
 */
final class BrowserDevice implements DeviceClock, SimulatedClient.IdleTimeSkipper {
    /** From this age, a lookup renews the proof in the background. */
    private static final Duration RENEWAL_AGE = Duration.ofSeconds(270);

    /** From this age, the slew allowance makes a lookup wait for a new proof. */
    private static final Duration MAX_PROOF_AGE = Duration.ofMinutes(22);

    /** A divergence of the two clocks that voids the client's proof. */
    private static final long JUMP_MILLIS = 3_000;

    private final BrowserTransport transport;
    private final LoadRecorder recorder;
    private volatile long monotonicOffsetMillis;

    // Confined to the scheduling thread.
    private Duration proofAge = Duration.ZERO;
    private boolean isRenewalDue;

    BrowserDevice(BrowserTransport transport, LoadRecorder recorder) {
        this.transport = transport;
        this.recorder = recorder;
    }

    @Override
    public long readMonotonicMillis() {
        return SYSTEM.readMonotonicMillis() + monotonicOffsetMillis;
    }

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the scheduling thread writes.
    public ClientClass skipIdleTime(Duration gap) {
        proofAge = proofAge.plus(gap);
        if (proofAge.compareTo(RENEWAL_AGE) > 0) {
            isRenewalDue = proofAge.compareTo(MAX_PROOF_AGE) <= 0;
            monotonicOffsetMillis += isRenewalDue ? 0 : JUMP_MILLIS;
            proofAge = Duration.ZERO;
        }
        return transport.skipIdleTime(gap);
    }

    /** Returns {@code lookup}. If a renewal is due, the node that answers gets its request. */
    CompletableFuture<CompanyPage> observeLookup(CompletableFuture<CompanyPage> lookup) {
        if (isRenewalDue) {
            isRenewalDue = false;
            var _ = lookup.thenAccept(page -> requestProof(page.servedBy().url()));
        }
        return lookup;
    }

    private void requestProof(String nodeUrl) {
        byte[] nonce = new byte[Hash.BYTES];
        ThreadLocalRandom.current().nextBytes(nonce);
        recorder.addCount(LoadCounter.TIME_ATTEMPTS, 1);
        var _ = transport.send(HttpRequest.get(nodeUrl + ReadPaths.TIME + "?nonce="
                + Base64.getUrlEncoder().withoutPadding().encodeToString(nonce)));
    }
}
