package com.finchpost.mirror.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.mirror.repair.FleetTestBase;
import com.finchpost.mirror.repair.TestMirror;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.Replica;
import com.finchpost.replica.testing.TestOrigin;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.Metrics;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.transport.HttpResponse;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("integration")
class TimeRelayTest extends FleetTestBase {
    @ParameterizedTest
    @EnumSource(names = {"STALL", "TAMPER", "BUSY"})
    void faultyOriginNodeIsBypassed(TestServer.Fault fault) throws Exception {
        TestOrigin faulty = closeAfterTest(new TestOrigin(directory.resolve("faulty"), runtime));
        faulty.sealVersion(List.of());
        addOriginEntry(faulty);
        sealVersion(List.of(), true);
        TestMirror mirror = startMirror("mirror", "europe", List.of());

        for (int index = 0; index < 20; index++) {
            faulty.getServer().setFault(index < 10 ? TestServer.Fault.NONE : fault);
            Hash nonce = new Hash(index, 0, 0, 0);
            TimeProof proof = TimeProof.decode(requestTime(mirror, nonce).body());
            assertThat(TestOrigin.NETWORK.trustRoot().verifyTime(proof, nonce)).isPositive();
        }
    }

    @Test
    void unavailableOriginYieldsStatus429() throws Exception {
        sealVersion(List.of(), true);
        TestMirror mirror = startMirror("mirror", "europe", List.of());
        origin.getServer().close();

        assertThat(requestTime(mirror, new Hash(1, 0, 0, 0)).status()).isEqualTo(429);
    }

    @Test
    void mirrorWithoutAnOriginRelaysThroughUpstreamsAndNotInACycle() throws Exception {
        sealVersion(List.of(), true);
        TestMirror connected = startMirror("connected", "europe", List.of());
        TestMirror first = startMirror("first", "europe", List.of());
        TestMirror second = startMirror("second", "europe", List.of());
        List<TestMirror> isolated = List.of(first, second);
        isolated.forEach(mirror -> mirror.peers().setDirectory(mirror.peers().getMirrors(), List.of()));
        Hash nonce = new Hash(1, 0, 0, 0);

        await().atMost(TIMEOUT).until(() -> {
            first.time().probeRoutes(List.of("connected", "second"));
            second.time().probeRoutes(List.of("first"));
            return requestTime(second, nonce).status() == 200;
        });
        TimeProof proof = TimeProof.decode(requestTime(second, nonce).body());
        assertThat(TestOrigin.NETWORK.trustRoot().verifyTime(proof, nonce)).isPositive();

        connected.server().setFault(TestServer.Fault.TAMPER);
        long previousCount = first.server().countRequests("/v1/time");
        assertThat(requestTime(second, nonce).getBodyText()).contains("no signer");
        // Its own route, its search of the upstreams, and probes that were still in flight.
        assertThat(first.server().countRequests("/v1/time") - previousCount).isLessThan(6);
    }

    @Test
    void mirrorWithoutASignerAsksNobodyUntilAProbeSucceeds() throws Exception {
        sealVersion(List.of(), true);
        TestMirror mirror = startMirror("mirror", "europe", List.of());
        Hash nonce = new Hash(1, 0, 0, 0);
        origin.getServer().setFault(TestServer.Fault.STALL);
        assertThat(requestTime(mirror, nonce).status()).isEqualTo(429);
        long requestCount = origin.getServer().countRequests("/v1/time");

        assertThat(requestTime(mirror, nonce).status()).isEqualTo(429);
        assertThat(origin.getServer().countRequests("/v1/time")).isEqualTo(requestCount);

        origin.getServer().setFault(TestServer.Fault.NONE);
        mirror.time().probeRoutes(List.of());
        await().atMost(TIMEOUT).until(() -> requestTime(mirror, nonce).status() == 200);
    }

    @Test
    void upstreamThatForgesATimeProofIsBanned() throws Exception {
        sealVersion(List.of(), true);
        TestMirror forger = startMirror("forger", "europe", List.of());
        TestMirror isolated = startMirror("isolated", "europe", List.of());
        isolated.peers().setDirectory(isolated.peers().getMirrors(), List.of());
        forger.server()
                .rewriteBodies(
                        "/v1/time",
                        _ -> TestOrigin.signTime(new Hash(0, 0, 0, 0)).join().encode());

        await().atMost(TIMEOUT).until(() -> {
            isolated.time().probeRoutes(List.of("forger"));
            return isolated.peers().getPeer(forger.entry()).isBanned();
        });
    }

    @Test
    void timeProofWithAnAppendedSignatureIsNotRelayed() throws Exception {
        sealVersion(List.of(), true);
        TestMirror mirror = startMirror("mirror", "europe", List.of());
        TimeRelay relay = createRelay(mirror, mirror.replica());
        Hash nonce = new Hash(1, 0, 0, 0);
        SignedTime time = TestOrigin.signTime(nonce).join().time();
        var padded = new SignedTime(
                time.networkId(),
                time.keyEpoch(),
                time.timestampMillis(),
                nonce,
                time.note().addSignature(TestNetwork.deriveKey("other")));

        assertThatThrownBy(() -> relay.verifyUpstreamProof("", new TimeProof(padded, List.of()).encode(), nonce))
                .hasMessageContaining("more than one signature");
    }

    @Test
    void proofOfAnEarlierKeyEpochThanTheRootIsNotRelayedAndBansNobody() throws Exception {
        sealVersion(List.of(), true);
        TestMirror mirror = startMirror("mirror", "europe", List.of());
        TestMirror upstream = startMirror("upstream", "europe", List.of());
        TestNetwork rotated = TestNetwork.createEpoch(2, false);
        Replica replica = closeAfterTest(
                new Replica(List.of(TestOrigin.NETWORK.trustRoot(), rotated.trustRoot()), InstantSource.system()));
        TimeRelay relay = createRelay(mirror, replica);
        Hash nonce = new Hash(1, 0, 0, 0);
        byte[] proof = TestOrigin.signTime(nonce).join().encode();
        assertThat(relay.verifyProof(proof, nonce).time().keyEpoch()).isEqualTo(1);

        StoreSnapshot snapshot = origin.getStore().openSnapshot();
        TopTree topTree = snapshot.getTopTree(TreeId.DATA);
        var header = new VersionHeader(
                TestNetwork.NETWORK_ID,
                2,
                100,
                System.currentTimeMillis(),
                TestOrigin.BUCKET_BITS,
                topTree.getRootHash(),
                snapshot.getBucketHash(TreeId.DIRECTORY, 0));
        replica.publish(header, topTree, snapshot);
        replica.activate(SignedRoot.sign(header, rotated.onlineKey()));

        assertThatThrownBy(() -> relay.verifyProof(proof, nonce)).hasMessageContaining("retired key epoch 1");
        assertThatThrownBy(() -> relay.verifyUpstreamProof(upstream.entry().url(), proof, nonce))
                .hasMessageContaining("retired key epoch 1");
        assertThat(mirror.peers().getPeer(upstream.entry()).isBanned()).isFalse();
    }

    private static TimeRelay createRelay(TestMirror mirror, Replica replica) {
        return new TimeRelay(
                AcceptedProofs.ORIGIN,
                mirror.peers(),
                mirror.holders(),
                replica,
                mirror.server().getTransport(),
                new Metrics());
    }

    private static HttpResponse requestTime(TestMirror mirror, Hash nonce) {
        return mirror.server()
                .sendGet("/v1/time?nonce=" + BinaryParameters.encode(nonce.toByteArray()))
                .join();
    }
}
