package com.finchpost.protocol.trust;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that depend on a sequence of answers. Single answers are covered by the test vectors. */
class AcceptanceRulesTest {
    private static final long NOW = 1_000_000;
    private static final TestNetwork NETWORK = TestNetwork.create();
    private static final TestNetwork RECOVERED = TestNetwork.createEpoch(2, true);
    private static final TrustChain RECOVERY_CHAIN = new TrustChain(List.of(RECOVERED.trustRoot()));
    private static final ReferenceTree TREE = new ReferenceTree(0, Map.of());
    private static final Query QUERY = CompanyKeys.createPageQuery(RecordKey.hashPartition("shop.example"), 20);

    private final AcceptanceRules rules = new AcceptanceRules(
            new TrustState(NETWORK.trustRoot(), null), InstantSource.fixed(Instant.ofEpochMilli(NOW)));

    @Test
    void answerOvertakenAfterVerificationIsRejected() throws VerificationException {
        VerifiedAnswer older = verifyVersion(NETWORK, 1, NOW);
        rules.acceptRoot(verifyVersion(NETWORK, 2, NOW));

        assertThatThrownBy(() -> rules.acceptRoot(older)).hasMessage("version 1 is below the floor 2");
        assertThat(rules.getState().getFloorVersion()).isEqualTo(2);
    }

    @Test
    void rejectedAnswerDoesNotRaiseTheFloor() throws VerificationException {
        VerifiedAnswer futureDated = verifyVersion(NETWORK, 9, NOW + 60_000);
        assertThatThrownBy(() -> rules.acceptRoot(futureDated)).hasMessageContaining("in the future");

        assertThat(rules.acceptRoot(verifyVersion(NETWORK, 3, NOW)).getFloorVersion())
                .isEqualTo(3);
    }

    @Test
    void forgedVersionVerifiedBeforeARecoveryCannotBecomeTheFloor() throws VerificationException {
        VerifiedAnswer forged = verifyVersion(NETWORK, Long.MAX_VALUE, NOW);
        rules.adoptChain(RECOVERY_CHAIN, RECOVERED.signRoot(5, NOW, TREE));

        assertThatThrownBy(() -> rules.acceptRoot(forged)).hasMessage("key epoch is 1, expected 2");
        assertThat(rules.acceptRoot(verifyVersion(RECOVERED, 5, NOW)).getFloorVersion())
                .isEqualTo(5);
    }

    @Test
    void replayedRecoveryKeepsTheNewFloor() throws VerificationException {
        rules.adoptChain(RECOVERY_CHAIN, RECOVERED.signRoot(5, NOW, TREE));
        rules.acceptRoot(verifyVersion(RECOVERED, 9, NOW));

        assertThat(rules.adoptChain(RECOVERY_CHAIN, RECOVERED.signRoot(5, NOW, TREE))
                        .getFloorVersion())
                .isEqualTo(9);
    }

    @Test
    void epochThatHasSignedNothingIsNotAdopted() throws VerificationException {
        assertThat(rules.adoptChain(RECOVERY_CHAIN, NETWORK.signRoot(1, NOW, TREE))
                        .trustRoot())
                .isEqualTo(NETWORK.trustRoot());
    }

    @Test
    void verifiedRootIsRejectedWithAnotherSignatureOrTrustRoot() throws VerificationException {
        VerifiedAnswer genuine = verifyVersion(NETWORK, 7, NOW);
        TestNetwork forger = new TestNetwork(NETWORK.trustRoot(), RECOVERED.onlineKey());

        for (int repetition = 0; repetition < 2; repetition++) {
            assertThatThrownBy(() -> verifyVersion(forger, 7, NOW)).hasMessageContaining("0 trusted signatures");
        }
        assertThatThrownBy(() -> RECOVERED.trustRoot().verifyRoot(genuine.root()))
                .hasMessage("key epoch is 1, expected 2");
    }

    private VerifiedAnswer verifyVersion(TestNetwork signer, long version, long timestampMillis)
            throws VerificationException {
        return rules.verifyAnswer(
                TreeId.DATA,
                QUERY,
                Answer.decode(TREE.encodeAnswer(signer.signRoot(version, timestampMillis, TREE), TreeId.DATA, QUERY)));
    }
}
