package com.finchpost.origin.time;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.state.OnlineSigner;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.transport.MemoryAccount;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DelegationEndpointTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final long STALE_AGE_MILLIS = DelegationEndpoint.MAX_SEAL_AGE_MILLIS + 1;

    private final SigningKey shieldKey = SigningKey.generate("shield");
    private final DirectoryEntry shield = new DirectoryEntry(
                    "shield",
                    "europe",
                    "https://shield.example",
                    0,
                    DirectoryEntry.Status.ONLINE,
                    shieldKey.getVerifierKey().toString(),
                    "finchpost",
                    1,
                    List.of(0))
            .toShield();
    private final CompletableFuture<Boolean> barrier = new CompletableFuture<>();
    private ControlState control = ControlState.EMPTY.withMirrors(Map.of("shield", MirrorRecord.ofListed(shield, 0)));

    @Test
    void currentNodeGrantsWithoutABarrier() throws VerificationException {
        assertThat(requestGrant(DelegationEndpoint.MAX_SEAL_AGE_MILLIS)
                        .resultNow()
                        .getStatus())
                .isEqualTo(200);
    }

    @Test
    void nodeWithAnOldVersionGrantsAfterABarrier() throws VerificationException {
        CompletableFuture<Response> response = requestGrant(STALE_AGE_MILLIS);
        assertThat(response).isNotDone();

        barrier.complete(true);

        assertThat(response.resultNow().getStatus()).isEqualTo(200);
    }

    @Test
    void stalledNodeGrantsNothing() throws VerificationException {
        barrier.complete(false);

        assertThat(requestGrant(STALE_AGE_MILLIS).exceptionNow()).hasMessageContaining("may be behind");
    }

    @Test
    void revocationThatTheBarrierRevealsHolds() throws VerificationException {
        CompletableFuture<Response> response = requestGrant(STALE_AGE_MILLIS);

        control = ControlState.EMPTY;
        barrier.complete(true);

        assertThat(response.exceptionNow()).hasMessageContaining("does not list shield");
    }

    private CompletableFuture<Response> requestGrant(long sealAgeMillis) throws VerificationException {
        var signer = new OnlineSigner("test", 1, SigningKey.generate("test"));
        var endpoint = new DelegationEndpoint(
                () -> control, () -> NOW_MILLIS, () -> signer, () -> NOW_MILLIS - sealAgeMillis, () -> barrier);
        var credential = FeedCredential.sign("test", "shield", FeedCredential.ORIGIN_AUDIENCE, shieldKey);
        return endpoint.handleRequest(new Request(
                "GET",
                DelegationGrant.PATH,
                "nonce=" + BinaryParameters.encode(new byte[32]),
                Map.of(FeedCredential.HEADER, credential.formatHeaderValue())::get,
                new byte[0],
                InetAddress.getLoopbackAddress(),
                Map.of(),
                MemoryAccount.UNLIMITED));
    }
}
