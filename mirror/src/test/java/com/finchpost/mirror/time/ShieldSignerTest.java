package com.finchpost.mirror.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.server.Metrics;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ShieldSignerTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final SigningKey KEY = TestNetwork.deriveKey("shield");
    private static final Hash NONCE = new Hash(1, 2, 3, 4);

    private long monotonicMillis = 5_000;
    private long rawMillis = 7_000;
    private long wallMillis = START_MILLIS;
    private long keyEpoch = 1;
    private final ShieldSigner signer =
            new ShieldSigner(KEY, this::readClocks, epoch -> epoch == keyEpoch, new Metrics());

    @Test
    void signsNothingBeforeItsFirstGrant() {
        assertThat(signer.prove(NONCE)).isCompletedExceptionally();
    }

    @Test
    void slowWallClockAndSlowResponseCannotLowerTheTime() throws Exception {
        wallMillis -= 3_600_000;
        ShieldSigner.ClockReadings requestedAt = readClocks();
        advanceClocks(1_500);
        signer.acceptGrant(createGrant(720_000), requestedAt);
        advanceClocks(98_500);

        assertThat(signTime()).isEqualTo(START_MILLIS + 100_050);
    }

    @Test
    void slewedClocksCannotLowerTheTime() throws Exception {
        signer.acceptGrant(createGrant(720_000), readClocks());
        advanceClocks(90_000);
        rawMillis += 10_000;

        assertThat(signTime()).isGreaterThanOrEqualTo(START_MILLIS + 100_000);
    }

    @Test
    void holdoverEndsAfterTenMinutes() throws Exception {
        signer.acceptGrant(createGrant(720_000), readClocks());
        advanceClocks(600_000);
        assertThat(signTime()).isGreaterThanOrEqualTo(START_MILLIS + 600_000);

        advanceClocks(1);
        assertThat(signer.prove(NONCE)).isCompletedExceptionally();
    }

    @Test
    void signsNoTimeAfterItsDelegation() {
        signer.acceptGrant(createGrant(1_000), readClocks());
        advanceClocks(1_001);

        assertThat(signer.prove(NONCE)).isCompletedExceptionally();
    }

    @Test
    void divergingClocksEndTheHoldoverUntilTheNextGrant() throws Exception {
        signer.acceptGrant(createGrant(720_000), readClocks());
        wallMillis += 2_001;
        assertThat(signer.prove(NONCE)).isCompletedExceptionally();
        wallMillis -= 2_001;
        assertThat(signer.prove(NONCE)).isCompletedExceptionally();

        signer.acceptGrant(createGrant(720_000), readClocks());
        assertThat(signTime()).isEqualTo(START_MILLIS);
    }

    @Test
    void newKeyEpochEndsTheDelegation() {
        signer.acceptGrant(createGrant(720_000), readClocks());
        keyEpoch++;

        assertThat(signer.prove(NONCE)).isCompletedExceptionally();
    }

    @Test
    void laterEpochOfAnOriginNodeExcludesEarlierGrantsForOneHoldover() {
        signer.observeLaterEpoch(2);
        advanceClocks(600_000);
        signer.acceptGrant(createGrant(720_000), readClocks());
        assertThat(signer.prove(NONCE)).isCompletedExceptionally();

        advanceClocks(1);
        signer.acceptGrant(createGrant(720_000), readClocks());
        assertThat(signer.prove(NONCE)).isCompleted();
    }

    @Test
    void grantForAnotherNonceOrKeyIsRejected() throws Exception {
        DelegationGrant grant = DelegationGrant.decode(createGrant(720_000).encode());
        TrustRoot trustRoot = TestOrigin.NETWORK.trustRoot();

        grant.verify(trustRoot, NONCE, KEY.getVerifierKey());
        assertThatThrownBy(() -> grant.verify(trustRoot, new Hash(0, 0, 0, 0), KEY.getVerifierKey()))
                .hasMessageContaining("another nonce");
        assertThatThrownBy(() -> grant.verify(
                        trustRoot, NONCE, TestNetwork.deriveKey("other").getVerifierKey()))
                .hasMessageContaining("the delegation is for");
    }

    private long signTime() throws VerificationException {
        return TestOrigin.NETWORK
                .trustRoot()
                .verifyTime(signer.prove(NONCE).join(), NONCE, AcceptedProofs.ORIGIN_OR_DELEGATED);
    }

    private ShieldSigner.ClockReadings readClocks() {
        return new ShieldSigner.ClockReadings(monotonicMillis, wallMillis, rawMillis);
    }

    private void advanceClocks(long millis) {
        monotonicMillis += millis;
        rawMillis += millis;
        wallMillis += millis;
    }

    private static DelegationGrant createGrant(long intervalMillis) {
        SigningKey onlineKey = TestOrigin.NETWORK.onlineKey();
        return new DelegationGrant(
                Delegation.sign(
                        TestNetwork.NETWORK_ID,
                        1,
                        START_MILLIS,
                        START_MILLIS + intervalMillis,
                        KEY.getVerifierKey(),
                        onlineKey),
                new TimeProof(SignedTime.sign(TestNetwork.NETWORK_ID, 1, START_MILLIS, NONCE, onlineKey), List.of()));
    }
}
