package com.finchpost.origin;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.OperatorCommand;
import com.finchpost.origin.control.Tokens;
import com.finchpost.protocol.codec.Json;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An attempt of an admin request arrives after its retry, and after later requests. */
@Tag("integration")
class DelayedCommandTest {
    private static final String NODE_ID = "origin-0";

    private static OriginCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = OriginCluster.start(directory, 1);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void revokedTokensStayRevokedWithoutAnIdempotencyKey() throws Exception {
        var credential = new Credential("alex", Credential.Role.MODERATOR, Tokens.hashToken("first"));
        var invitation = new InvitationRecord("volunteer", Tokens.hashToken("second"), 1, Long.MAX_VALUE);
        cluster.admin.executeCommand(new OperatorCommand.AddCredential(credential));
        cluster.admin.executeCommand(new OperatorCommand.AddInvitation(invitation));
        cluster.admin.executeCommand(new OperatorCommand.RevokeCredential("alex"));
        cluster.admin.executeCommand(new OperatorCommand.RevokeInvitation(invitation.getId()));

        assertThat(sendCommand(new OperatorCommand.AddCredential(credential), null))
                .isEqualTo(409);
        assertThat(sendCommand(new OperatorCommand.AddInvitation(invitation), null))
                .isEqualTo(409);

        assertThat(cluster.admin.fetchOverview().credentials()).doesNotContain(credential);
        assertThat(cluster.admin.fetchOverview().invitations()).isEmpty();
    }

    @Test
    void repeatedRevocationSucceedsAndSparesANewCredentialOfThatName() throws Exception {
        var revocation = new OperatorCommand.RevokeCredential("kim");
        cluster.admin.createCredential("kim", Credential.Role.MODERATOR);
        assertThat(sendCommand(revocation, "revoke-kim")).isEqualTo(204);
        assertThat(sendCommand(revocation, "revoke-kim")).isEqualTo(204);
        cluster.admin.createCredential("kim", Credential.Role.MODERATOR);
        cluster.stopNode(NODE_ID);
        cluster.startNode(NODE_ID);
        cluster.awaitReady();

        assertThat(sendCommand(revocation, "revoke-kim")).isEqualTo(204);

        assertThat(cluster.admin.fetchOverview().credentials())
                .map(Credential::name)
                .contains("kim");
    }

    @Test
    void repeatedCancellationSparesALaterSplitRequest() throws Exception {
        int shardCount = cluster.admin.fetchShardStatus().shardCount();
        assertThat(sendRequest("/v1/admin/shards/cancel-split", Map.of(), "cancel")
                        .status())
                .isEqualTo(200);
        cluster.admin.requestSplit(2 * shardCount, false);

        HttpResponse response = sendRequest("/v1/admin/shards/cancel-split", Map.of(), "cancel");

        assertThat(Json.MAPPER.readTree(response.body()).findValues("shard_count"))
                .anyMatch(count -> count.intValue() == 2 * shardCount);
    }

    private static int sendCommand(OperatorCommand command, @Nullable String idempotencyKey) {
        return sendRequest("/v1/admin/commands", command, idempotencyKey).status();
    }

    private static HttpResponse sendRequest(String path, Object body, @Nullable String idempotencyKey) {
        HttpRequest request = HttpRequest.post(cluster.nodes.get(NODE_ID).getUrl() + path, Json.encode(body))
                .withHeader("authorization", "Bearer " + cluster.adminConfig.token())
                .withTimeout(OriginCluster.TIMEOUT);
        return cluster.transport
                .send(idempotencyKey == null ? request : request.withHeader("idempotency-key", idempotencyKey))
                .join();
    }
}
