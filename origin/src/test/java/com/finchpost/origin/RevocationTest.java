package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.apply.OriginStateMachine;
import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.state.StateStore;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;

@Tag("integration")
class RevocationTest {
    @TempDir
    private Path directory;

    @Test
    void laggingFollowerRefusesARevokedTokenOnEveryAdminRoute() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String token = cluster.admin
                    .createCredential("former", Credential.Role.OPERATOR)
                    .token();
            String leader = cluster.findNode(true);
            String follower = cluster.findNode(false);
            List<HttpRequest> requests = createAdminRequests(cluster, follower);
            Map<String, CompletableFuture<HttpResponse>> responsesByUrl = new TreeMap<>();

            // The follower applies no entry while this thread holds the lock.
            synchronized (getMachine(cluster.nodes.get(follower))) {
                byte[] revocation = Json.encode(new OperatorCommand.RevokeCredential("former"));
                HttpRequest command = HttpRequest.post(
                                cluster.nodes.get(leader).getUrl() + "/v1/admin/commands", revocation)
                        .withHeader("idempotency-key", "revocation");
                assertThat(sendUntilAvailable(cluster, command, cluster.adminConfig.token())
                                .status())
                        .isEqualTo(204);
                for (HttpRequest request : requests) {
                    responsesByUrl.put(
                            request.url(),
                            cluster.transport.send(request.withHeader("authorization", "Bearer " + token)
                                    .withTimeout(TIMEOUT)));
                }
                Thread.sleep(500);
            }

            assertThat(Maps.transformValues(
                            responsesByUrl, response -> response.join().status()))
                    .allSatisfy((url, status) -> assertThat(status).as(url).isIn(401, 503));
            // Status 503 is the answer during an election.
            for (HttpRequest request : requests) {
                assertThat(sendUntilAvailable(cluster, request, token).status())
                        .as(request.url())
                        .isEqualTo(401);
            }
        }
    }

    @Test
    void laggingFollowerDoesNotRefuseANewTokenOrInvitation() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            String leaderUrl = cluster.nodes.get(cluster.findNode(true)).getUrl();
            OriginNode follower = cluster.nodes.get(cluster.findNode(false));
            SigningKey key = SigningKey.generate("mirror");
            var statement = new MirrorStatement(
                    "mirror", key.getVerifierKey().toString(), leaderUrl + "/mirror", "europe", 8L << 30, 40, 1, null);
            var write = new WriteRequest(List.of(Transaction.of(Operation.ofPut(OriginCluster.COMPANY, "score", "4"))
                    .withId("first")));
            String token;
            List<HttpRequest> requests;
            List<CompletableFuture<HttpResponse>> responses;

            try (AdminClient admin = new AdminClient(
                    new AdminConfig(AdminConfig.FORMAT, List.of(leaderUrl), cluster.adminConfig.token(), null))) {
                synchronized (getMachine(follower)) {
                    token = admin.createCredential("new", Credential.Role.OPERATOR)
                            .token();
                    String invitation = admin.createInvitation(
                                    "volunteer", 1, Instant.now().plusSeconds(600))
                            .secret();
                    requests = List.of(
                            HttpRequest.get(follower.getUrl() + "/v1/admin/overview"),
                            HttpRequest.post(follower.getUrl() + WriteRequest.PATH, Json.encode(write)),
                            HttpRequest.post(
                                    follower.getUrl() + EnrolmentRequest.PATH,
                                    EnrolmentRequest.sign(statement, OriginCluster.NETWORK_ID, key, invitation)
                                            .encode()));
                    responses = requests.stream()
                            .map(request ->
                                    cluster.transport.send(request.withHeader("authorization", "Bearer " + token)
                                            .withTimeout(TIMEOUT)))
                            .toList();
                    Thread.sleep(500);
                }
            }

            assertThat(responses)
                    .extracting(response -> response.join().status())
                    .isSubsetOf(200, 503);
            assertThat(requests)
                    .extracting(request ->
                            sendUntilAvailable(cluster, request, token).status())
                    .containsOnly(200);
        }
    }

    @Test
    void backupHasARevocationThatWasAcknowledgedBeforeIt() throws Exception {
        var spec = OriginCluster.createSpec(1, new OriginSettings(2_000, 0, 0, null), true);
        try (OriginCluster cluster = OriginCluster.start(directory, spec)) {
            cluster.admin.createCredential("former", Credential.Role.OPERATOR);
            cluster.readCompany(
                    "origin-0", cluster.nodes.get("origin-0").getStatus().signedVersion() + 1);
            cluster.admin.executeCommand(new OperatorCommand.RevokeCredential("former"));

            cluster.admin.downloadBackup(directory.resolve("backup"), (_, _) -> {});
        }

        try (StateStore backup = StateStore.open(directory.resolve("backup"))) {
            assertThat(backup.readControlState().credentials()).containsOnlyKeys("operator");
        }
    }

    @Test
    void gateOverrideNeedsTheClusterSecret() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            HttpResponse response =
                    cluster.sendPost("origin-0", "/v1/admin/gate-override", cluster.adminConfig.token(), new byte[0]);

            assertThat(response.status()).isEqualTo(403);
            String url = cluster.adminConfig.origins().getFirst();
            assertThatThrownBy(() -> cluster.admin.overrideGate(url, ClusterSecret.generate()))
                    .hasMessageContaining("403");
            cluster.admin.overrideGate(url, cluster.files.readClusterSecret());
        }
    }

    private static List<HttpRequest> createAdminRequests(OriginCluster cluster, String id) throws Exception {
        String url = cluster.nodes.get(id).getUrl() + "/v1/admin/";
        AdminApi.Overview overview = cluster.admin.fetchOverview();
        byte[] noKeys = "{\"keys\": []}".getBytes(UTF_8);
        return List.of(
                HttpRequest.get(url + "overview"),
                HttpRequest.get(url + "shards"),
                HttpRequest.get(url + "audit"),
                HttpRequest.get(url + "companies/shop.example"),
                HttpRequest.get(url + "exports/" + openResource(cluster, id, "exports") + "?cursor=0"),
                HttpRequest.get(url + "backups/" + openResource(cluster, id, "backups") + "/CURRENT?offset=0"),
                HttpRequest.post(url + "exports", new byte[0]),
                HttpRequest.post(url + "backups", new byte[0]),
                HttpRequest.post(url + "purge", new byte[0]),
                HttpRequest.post(url + "names", "{\"names\": []}".getBytes(UTF_8)),
                HttpRequest.post(url + "removed-keys", noKeys),
                HttpRequest.post(url + "new-reviews", noKeys),
                HttpRequest.post(
                        url + "members", Json.encode(new AdminApi.Membership(overview.members(), overview.origins()))));
    }

    /** Returns the id of a new export or backup. */
    private static String openResource(OriginCluster cluster, String id, String collection) {
        HttpResponse response = sendUntilAvailable(
                cluster,
                HttpRequest.post(cluster.nodes.get(id).getUrl() + "/v1/admin/" + collection, new byte[0]),
                cluster.adminConfig.token());
        return Json.MAPPER.readTree(response.body()).get("id").stringValue();
    }

    static OriginStateMachine getMachine(OriginNode node) throws Exception {
        return ((ReplicatedState)
                        ReflectionSupport.tryToReadFieldValue(OriginNode.class.getDeclaredField("state"), node)
                                .get())
                .machine();
    }

    private static HttpResponse sendUntilAvailable(OriginCluster cluster, HttpRequest request, String token) {
        return await().atMost(TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(
                        () -> cluster.transport.fetchResponse(request.withHeader("authorization", "Bearer " + token)
                                .withTimeout(TIMEOUT)),
                        response -> response.status() != 503);
    }
}
