package com.finchpost.cli.mirror;

import static com.finchpost.cli.CommandResult.runCommand;
import static com.finchpost.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.InProcessNodes;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.MirrorNode;
import com.finchpost.mirror.status.StatusFormatter;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands for a shield, against nodes in this JVM. */
@Tag("integration")
class ShieldTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Hash NONCE = new Hash(1, 2, 3, 4);
    private static final String NONCE_QUERY = "?nonce=" + BinaryParameters.encode(NONCE.toByteArray());

    @TempDir
    Path directory;

    private final NodeRuntime runtime = NodeRuntime.create(EventLoops.create(2));
    private final HttpTransport transport = runtime.createTransport(null, AddressPolicy.ALLOW_PRIVATE);
    private final Closer resources = Closer.create();
    private LocalCluster cluster;

    @AfterEach
    void stopNodes() throws IOException {
        resources.close();
        runtime.close();
    }

    @Test
    void invitedShieldSignsAcrossAKeyRotationUntilItIsRevoked() throws Exception {
        cluster = resources.register(LocalCluster.create(
                directory.resolve("cluster"),
                new ClusterSpec()
                        .origins(1)
                        .mirrors(1)
                        .dataset(new Dataset(1, 200))
                        .originSettings(new OriginSettings(100, 100, 2_000, null))));
        resources.register(new InProcessNodes()).startAll(cluster, _ -> runtime);
        String shieldToken =
                runAdmin("invite", "--operator=finchpost", "--shield").strip();
        MirrorConfig volunteer = joinNetwork(
                "volunteer", runAdmin("invite", "--operator=volunteer").strip());
        assertThat(runCommand(listJoinArguments("volunteer", shieldToken)).errors())
                .contains("revoke it before");

        MirrorConfig shield = joinNetwork("shield", shieldToken);
        MirrorNode shieldNode = MirrorNode.start(shield, runtime);
        resources.register(() -> shieldNode.close(Duration.ZERO));

        waitForProof(true, 1);
        assertThat(Lists.transform(readClientConfig().shields(), NodeAddress::id))
                .containsExactly("shield");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(StatusFormatter.formatRows(shieldNode.getStatus())
                                .toString())
                        .contains("signing, for another", "16 held"));
        assertThat(shield.server().limits().maxConnections()).isEqualTo(131_072);
        assertThat(volunteer.server().limits().maxConnections()).isEqualTo(16_384);
        assertThat(requestDelegation("shield", shield.readKey())).isEqualTo(200);
        assertThat(requestDelegation("shield", volunteer.readKey()))
                .as("with another key")
                .isEqualTo(403);
        assertThat(requestDelegation("volunteer", volunteer.readKey()))
                .as("without the role")
                .isEqualTo(403);

        NetworkFiles files = cluster.getNetworkFiles();
        runSuccessfully(
                "keys",
                "rotate",
                "--config=" + files.getAdminConfigFile(),
                "--offline-key=" + files.getOfflineKeyFile(1),
                "--offline-key=" + files.getOfflineKeyFile(2));
        waitForProof(true, 2);

        runAdmin("delist-mirror", "shield");
        assertThat(requestDelegation("shield", shield.readKey())).as("delisted").isEqualTo(403);
        runAdmin("reinstate-mirror", "shield");
        assertThat(requestDelegation("shield", shield.readKey())).isEqualTo(200);
        runAdmin("revoke-mirror", "shield");
        assertThat(requestDelegation("shield", shield.readKey())).as("revoked").isEqualTo(403);
        assertThat(readClientConfig().shields()).isEmpty();
        waitForProof(false, 2);
    }

    private MirrorConfig joinNetwork(String id, String token) throws IOException {
        runSuccessfully(listJoinArguments(id, token));
        return MirrorConfig.readFile(directory.resolve(id).resolve("mirror.json"));
    }

    private Object[] listJoinArguments(String id, String token) {
        int port = LoopbackPorts.findFreePort();
        return new Object[] {
            id.equals("shield") ? "shield" : "mirror",
            "join",
            token,
            "--id=" + id,
            "--url=http://127.0.0.1:" + port,
            "--listen=127.0.0.1:" + port,
            "--region=region-0",
            "--directory=" + directory.resolve(id),
            "--enrol-only"
        };
    }

    private String runAdmin(String... arguments) {
        return runSuccessfully(Stream.of(
                        List.of("admin"),
                        List.of(arguments),
                        List.of("--config=" + cluster.getNetworkFiles().getAdminConfigFile()))
                .flatMap(List::stream)
                .toArray());
    }

    private ClientConfig readClientConfig() {
        return Json.decode(Bytes.ofUtf8(runAdmin("client-config")).array(), ClientConfig.class);
    }

    private int requestDelegation(String id, SigningKey key) {
        var credential = FeedCredential.sign(
                cluster.getClientConfig().decodeTrustRoot().policy().networkId(),
                id,
                FeedCredential.ORIGIN_AUDIENCE,
                key);
        return transport
                .send(HttpRequest.get(cluster.getOrigins().getFirst().url() + DelegationGrant.PATH + NONCE_QUERY)
                        .withHeader(FeedCredential.HEADER, credential.formatHeaderValue()))
                .join()
                .status();
    }

    /** Asks the volunteer's mirror that the cluster started with. */
    private void waitForProof(boolean expectsDelegated, long expectedKeyEpoch) throws VerificationException {
        HttpRequest request =
                HttpRequest.get(cluster.getMirrors().getFirst().url() + ReadPaths.TIME + NONCE_QUERY + "&delegated=1");
        HttpResponse response = await().atMost(TIMEOUT)
                .until(
                        () -> transport.send(request).join(),
                        candidate -> hasProof(candidate, expectsDelegated, expectedKeyEpoch));
        assertThat(readClientConfig()
                        .decodeTrustRoot()
                        .verifyTime(TimeProof.decode(response.body()), NONCE, AcceptedProofs.ORIGIN_OR_DELEGATED))
                .isPositive();
    }

    private static boolean hasProof(HttpResponse response, boolean isDelegated, long keyEpoch) {
        try {
            TimeProof proof = TimeProof.decode(response.body());
            return proof.isDelegated() == isDelegated && proof.time().keyEpoch() == keyEpoch;
        } catch (VerificationException _) {
            return false;
        }
    }
}
