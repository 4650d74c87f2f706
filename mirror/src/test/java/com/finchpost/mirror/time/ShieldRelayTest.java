package com.finchpost.mirror.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.finchpost.mirror.repair.FleetTestBase;
import com.finchpost.mirror.repair.TestMirror;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.Delegation;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Response;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("integration")
class ShieldRelayTest extends FleetTestBase {
    private static final Hash NONCE = new Hash(1, 0, 0, 0);
    private static final String TIME_TARGET = "/v1/time?nonce=" + BinaryParameters.encode(NONCE.toByteArray());

    private TestMirror shield;
    private TestMirror mirror;
    private volatile boolean originHasRecovered;

    @BeforeEach
    void startFleet() throws Exception {
        serveGrants(origin, () -> originHasRecovered);
        sealVersion(List.of(), true);
        shield = startShield("shield-near", "europe");
        mirror = startMirror("mirror", "europe", List.of());
    }

    private static void serveGrants(TestOrigin node, BooleanSupplier hasRecovered) {
        node.getServer()
                .getHttpServer()
                .getRouter()
                .get(DelegationGrant.PATH, TrafficClass.SYNC, Handler.ofImmediate(request -> {
                    if (hasRecovered.getAsBoolean()) {
                        SigningKey key = TestNetwork.deriveKey("recovered");
                        return Response.ofBinary(new DelegationGrant(
                                        Delegation.sign(TestNetwork.NETWORK_ID, 2, 0, 1, key.getVerifierKey(), key),
                                        TestOrigin.signTime(NONCE).join())
                                .encode());
                    }
                    TimeProof proof = TestOrigin.signTime(BinaryParameters.requireHash(request, "nonce"))
                            .join();
                    return Response.ofBinary(new DelegationGrant(
                                    createDelegation(
                                            FeedCredential.parseRequest(request).mirrorId(),
                                            TestOrigin.NETWORK.onlineKey(),
                                            proof.time().timestampMillis()),
                                    proof)
                            .encode());
                }));
    }

    @Test
    void onlyRequestsThatAcceptItGetADelegatedProof() throws Exception {
        waitForProof(mirror, AcceptedProofs.ORIGIN_OR_DELEGATED, true);
        long shieldRequestCount = shield.server().countRequests(ReadPaths.TIME);

        waitForProof(shield, AcceptedProofs.ORIGIN, false);
        waitForProof(mirror, AcceptedProofs.ORIGIN, false);
        assertThat(shield.server().countRequests(ReadPaths.TIME))
                .as("the origin's proof comes through the shield")
                .isGreaterThanOrEqualTo(shieldRequestCount + 2);
    }

    @Test
    void nonceOfALookupGetsOnlyAProofThatItsRequestAccepts() throws Exception {
        Query query = Query.of(KeyRange.ofPoint(TestOrigin.createKey(0, 0)));
        String parameter = "&nonce=" + BinaryParameters.encode(NONCE.toByteArray());
        await().atMost(TIMEOUT).until(() -> {
            String header = shield.server()
                    .sendLookup(query, parameter + "&delegated=1")
                    .join()
                    .getHeader(TimeProof.HEADER_NAME);
            return header != null
                    && TimeProof.decode(BinaryParameters.decode("header", header))
                            .isDelegated();
        });

        waitForProof(shield, AcceptedProofs.ORIGIN, false);
    }

    @Test
    void delegatedProofsContinueWithoutTheOrigin() {
        origin.getServer().close();

        assertThat(mirror.server().sendGet(TIME_TARGET).join().status()).isEqualTo(429);
        waitForProof(mirror, AcceptedProofs.ORIGIN_OR_DELEGATED, true);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL", "TAMPER", "BUSY"})
    void faultyShieldIsReplacedByAnotherAndThenByTheOrigin(TestServer.Fault fault) throws Exception {
        TestMirror remote = startShield("shield-remote", "asia");

        shield.server().setFault(fault);
        waitForProof(mirror, AcceptedProofs.ORIGIN_OR_DELEGATED, true);
        remote.server().setFault(fault);
        waitForProof(mirror, AcceptedProofs.ORIGIN_OR_DELEGATED, false);
    }

    @Test
    void proofUnderASelfSignedDelegationIsNotForwarded() {
        SigningKey key = TestNetwork.deriveKey("shield-near");
        shield.server()
                .rewriteBodies(
                        ReadPaths.TIME,
                        _ -> createDelegation("shield-near", key, 0)
                                .signTime(0, NONCE, key)
                                .encode());

        waitForProof(mirror, AcceptedProofs.ORIGIN_OR_DELEGATED, false);
    }

    @Test
    void authenticDelegatedProofIsNotForwardedToARequestForTheOrigins() {
        byte[] delegated =
                shield.server().sendGet(TIME_TARGET + "&delegated=1").join().body();
        shield.server().rewriteBodies(ReadPaths.TIME, _ -> delegated);

        waitForProof(mirror, AcceptedProofs.ORIGIN, false);
    }

    @Test
    void shieldThatRelaysThroughAMirrorRefusesThatMirrorsRequests() {
        shield.peers().setDirectory(List.of(shield.entry(), mirror.entry()), List.of());

        await().atMost(TIMEOUT).until(() -> {
            shield.time().probeRoutes(List.of("mirror"));
            return shield.server().sendGet(TIME_TARGET).join().status() == 200;
        });
        assertThat(shield.server().sendGet(TIME_TARGET + "&relayed=1").join().status())
                .isEqualTo(429);
    }

    @Test
    void shieldWhoseDirectoryHidesARecoveryStopsConfirmingItsRoot() {
        assertThat(shield.time().serveConfirmedRoot().getBody())
                .isEqualTo(origin.getReplica().getActiveRoot().getEncoded().array());
        assertThatThrownBy(mirror.time()::serveConfirmedRoot).hasMessageContaining("no shield");

        shield.peers().setDirectory(List.of(shield.entry()), List.of());
        originHasRecovered = true;

        await().atMost(TIMEOUT).untilAsserted(() -> {
            shield.time().renewDelegation();
            assertThatThrownBy(shield.time()::serveConfirmedRoot).hasMessageContaining("no shield");
        });
    }

    @Test
    void compromisedOriginNodeCannotHideARecoveryThatAnotherShows() throws Exception {
        TestOrigin honest = closeAfterTest(new TestOrigin(directory.resolve("honest"), runtime));
        var hasRecovered = new AtomicBoolean();
        serveGrants(honest, hasRecovered::get);
        addOriginEntry(honest);
        TestMirror eclipsed = startShield("shield-eclipsed", "europe");
        hasRecovered.set(true);

        await().atMost(TIMEOUT).untilAsserted(() -> {
            eclipsed.time().renewDelegation();
            assertThatThrownBy(eclipsed.time()::serveConfirmedRoot).hasMessageContaining("no shield");
        });
        honest.getServer().close();
        long grantCount = origin.getServer().countRequests(DelegationGrant.PATH);
        await().atMost(TIMEOUT).until(() -> {
            assertThat(eclipsed.time().findShieldStatus().orElseThrow().signing())
                    .isFalse();
            eclipsed.time().renewDelegation();
            return origin.getServer().countRequests(DelegationGrant.PATH) >= grantCount + 3;
        });
    }

    /** An expected failure of docs/known-issues.md: a refusal shows no key epoch. */
    @Test
    void compromisedOriginNodeStillRenewsAShieldThatTheOthersRefuse() throws Exception {
        TestOrigin honest = closeAfterTest(new TestOrigin(directory.resolve("honest"), runtime));
        serveGrants(honest, () -> {
            throw new HttpException(403, "the shield is revoked");
        });
        addOriginEntry(honest);
        TestMirror revoked = startShield("shield-revoked", "europe");
        await().atMost(TIMEOUT).until(() -> {
            revoked.time().renewDelegation();
            return honest.getServer().countRequests(DelegationGrant.PATH) > 0;
        });

        assertThrows(AssertionError.class, () -> assertThatThrownBy(revoked.time()::serveConfirmedRoot));
    }

    private TestMirror startShield(String id, String region) throws Exception {
        TestMirror started = startMirror(id, region, ALL_SHARDS);
        await().atMost(TIMEOUT).until(() -> {
            started.time().renewDelegation();
            return started.time().findShieldStatus().orElseThrow().signing();
        });
        return started;
    }

    /** Fails at once on a proof that does not verify, or that {@code accepted} excludes. */
    private static void waitForProof(TestMirror node, AcceptedProofs accepted, boolean expectsDelegated) {
        await().atMost(TIMEOUT).pollDelay(Duration.ZERO).until(() -> {
            HttpResponse response = node.server()
                    .sendGet(TIME_TARGET + accepted.formatQuerySuffix())
                    .join();
            if (response.status() != 200) {
                node.time().probeRoutes(List.of());
                return false;
            }
            TimeProof proof = TimeProof.decode(response.body());
            assertThat(TestOrigin.NETWORK.trustRoot().verifyTime(proof, NONCE, accepted))
                    .isPositive();
            return proof.isDelegated() == expectsDelegated;
        });
    }

    private static Delegation createDelegation(String shieldId, SigningKey signer, long startMillis) {
        return Delegation.sign(
                TestNetwork.NETWORK_ID,
                1,
                startMillis,
                startMillis + 720_000,
                TestNetwork.deriveKey(shieldId).getVerifierKey(),
                signer);
    }
}
