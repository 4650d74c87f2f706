package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.NETWORK_ID;
import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.Invitation;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.time.DelegationGrant;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the origin refuses a shield's invitation, enrolment or delegation. */
@Tag("integration")
class ShieldGuardsTest {
    private static final String NODE = "origin-0";
    private static final long LARGE_QUOTA_BYTES = 8L << 30;
    private static final String NONCE_QUERY = "?nonce=" + BinaryParameters.encode(new byte[32]);

    private final SigningKey shieldKey = SigningKey.generate("shield");

    @TempDir
    private Path directory;

    @Test
    void nodeWithoutAMajorityHoldsOverButGrantsNoDelegation() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            assertThat(enrolShield(cluster, inviteShield(cluster), LARGE_QUOTA_BYTES)
                            .status())
                    .isEqualTo(200);
            await().atMost(TIMEOUT).until(() -> requestDelegation(cluster) == 200);

            cluster.stopNode("origin-1");
            cluster.stopNode("origin-2");

            await().atMost(TIMEOUT).until(() -> requestDelegation(cluster) == 503);
            assertThat(cluster.sendGet(NODE, ReadPaths.TIME + NONCE_QUERY).status())
                    .isEqualTo(200);
        }
    }

    @Test
    void invitationWaitsForTheLogFormatOfShields() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            cluster.restartMajorityInLogFormat(LogFormat.SHIELDS - 1);

            cluster.admin.createInvitation("volunteer", 1, Instant.now().plusSeconds(600));
            assertThatThrownBy(() -> inviteShield(cluster)).hasMessageContaining("upgraded to this release");

            cluster.startNode("origin-2");
            await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> inviteShield(cluster));
        }
    }

    @Test
    void shieldWhoseQuotaIsTooSmallIsRefusedAndKeepsItsInvitation() throws Exception {
        try (OriginCluster cluster = OriginCluster.start(directory, 1)) {
            Invitation invitation = inviteShield(cluster);

            HttpResponse refusal = enrolShield(cluster, invitation, 1);

            assertThat(refusal.status()).isEqualTo(409);
            assertThat(refusal.getBodyText()).contains("a shield needs all", "--disk-quota");
            assertThat(requestDelegation(cluster)).isEqualTo(403);
            assertThat(enrolShield(cluster, invitation, LARGE_QUOTA_BYTES).status())
                    .isEqualTo(200);
        }
    }

    private static Invitation inviteShield(OriginCluster cluster) throws IOException, InterruptedException {
        return cluster.admin.createInvitation("finchpost", 1, Instant.now().plusSeconds(600), true);
    }

    private HttpResponse enrolShield(OriginCluster cluster, Invitation invitation, long quotaBytes) {
        String url = "http://127.0.0.1:" + LoopbackPorts.findFreePort();
        var statement = new MirrorStatement(
                "shield", shieldKey.getVerifierKey().toString(), url, "europe", quotaBytes, 40, 1, null);
        byte[] body = EnrolmentRequest.sign(statement, NETWORK_ID, shieldKey, invitation.secret())
                .encode();
        return await().atMost(TIMEOUT)
                .until(
                        () -> cluster.sendPost(NODE, EnrolmentRequest.PATH, "unused", body),
                        response -> response.status() != 503);
    }

    private int requestDelegation(OriginCluster cluster) {
        var credential = FeedCredential.sign(NETWORK_ID, "shield", FeedCredential.ORIGIN_AUDIENCE, shieldKey);
        return cluster.transport
                .send(HttpRequest.get(cluster.nodes.get(NODE).getUrl() + DelegationGrant.PATH + NONCE_QUERY)
                        .withHeader(FeedCredential.HEADER, credential.formatHeaderValue()))
                .join()
                .status();
    }
}
