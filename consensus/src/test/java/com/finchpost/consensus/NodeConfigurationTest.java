package com.finchpost.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.TestGroup.Node;
import com.finchpost.consensus.peer.Futures;
import com.finchpost.consensus.peer.PeerClient;
import com.finchpost.consensus.peer.PeerCredentials;
import com.finchpost.consensus.peer.PeerMethod;
import com.finchpost.consensus.setup.ReplicatedLogs;
import com.finchpost.server.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigurationTest {
    @TempDir
    Path root;

    private PeerTls issueCertificate(CertificateAuthority issuer, String name) throws IOException {
        PeerTls tls = new PeerTls(root.resolve("ca.pem"), root.resolve(name + ".pem"), root.resolve(name + ".key"));
        issuer.issueCertificate(List.of("127.0.0.1"), tls.certificate(), tls.privateKey());
        return tls;
    }

    private LogConfig createConfig(String clusterId, Member member, PeerTls tls) {
        return new LogConfig(
                clusterId,
                member.id(),
                List.of(member),
                member.address(),
                Map.of(),
                root.resolve("log"),
                null,
                tls,
                10);
    }

    private byte[] requestReport(Node node, String clusterId, PeerTls tls) throws IOException {
        try (PeerClient client =
                new PeerClient(createConfig(clusterId, node.toMember(), tls), Thread::startVirtualThread)) {
            return Futures.awaitResult(
                    client.call(node.id, PeerMethod.REPORT_LOG, new byte[0], Duration.ofSeconds(30)));
        }
    }

    @Test
    void tlsGroupAnswersOnlyItsOwnCertificatesAndClusterId() throws Exception {
        CertificateAuthority authority = CertificateAuthority.create("members");
        authority.save(root.resolve("ca.pem"), root.resolve("ca.key"));
        PeerTls foreign = issueCertificate(CertificateAuthority.create("other"), "foreign");
        try (TestGroup group = new TestGroup(root, 3)) {
            for (Node node : group.nodes) {
                node.tls = issueCertificate(authority, node.id);
            }
            group.formatAndStart();
            Node node = group.awaitLeader();

            assertThat(requestReport(node, "test", node.tls)).isNotEmpty();
            assertThatThrownBy(() -> requestReport(node, "test", foreign)).hasMessageContaining("UNAVAILABLE");
            assertThatThrownBy(() -> requestReport(node, "test", null)).hasMessageContaining("UNAVAILABLE");
            assertThatThrownBy(() -> requestReport(node, "other", node.tls)).hasMessageContaining("UNIMPLEMENTED");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0:7000", "[2001:db8::1]:7000", "origin.example:7000"})
    void plaintextIsRefusedOffLoopback(String address) {
        assertThatThrownBy(() -> PeerCredentials.checkAddresses(createConfig("test", new Member("a", address), null)))
                .hasMessageContaining("peer TLS is required");
    }

    @Test
    void directoryIsFormattedOnceAndBelongsToOneNode() throws IOException {
        LogConfig config = createConfig("test", new Member("a", "127.0.0.1:0"), null);
        ReplicatedLogs.format(config);

        assertThatThrownBy(() -> ReplicatedLogs.format(config)).hasMessageContaining("already formatted");
        assertThatThrownBy(() -> ReplicatedLogs.start(
                        createConfig("test", new Member("b", "127.0.0.1:0"), null), new ListStateMachine(root)))
                .hasMessageContaining("belongs to node a");
    }

    @Test
    void stateMachineFailureStopsTheNode() throws Exception {
        try (TestGroup group = new TestGroup(root, 1)) {
            group.formatAndStart();
            Node node = group.awaitLeader();

            assertThatThrownBy(node.log.append(ListStateMachine.FAILING_ENTRY.getBytes(StandardCharsets.UTF_8))::get)
                    .hasCauseInstanceOf(AppendException.OutcomeUnknown.class);
            assertThat(node.state.fatalError.get()).hasMessageContaining("cannot apply");
            assertThat(node.log.isCaughtUp()).isFalse();
        }
    }
}
