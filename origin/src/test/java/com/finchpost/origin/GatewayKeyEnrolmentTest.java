package com.finchpost.origin;

import static com.finchpost.origin.OriginCluster.NETWORK_ID;
import static com.finchpost.origin.OriginCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.oblivious.GatewaySecret;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.Invitation;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.LoopbackPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("integration")
class GatewayKeyEnrolmentTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final SigningKey key = SigningKey.generate("mirror");
    private final String url = "http://127.0.0.1:" + LoopbackPorts.findFreePort();

    @Test
    void keyIsRefusedBeforeItsLogFormatAndListedAfterwards(@TempDir Path directory) throws Exception {
        String gatewayKey = GatewaySecret.derive(key).getKey().toString();
        try (OriginCluster cluster = OriginCluster.start(directory, 3)) {
            cluster.restartMajorityInLogFormat(LogFormat.GATEWAY_KEYS - 1);
            Invitation invitation =
                    cluster.admin.createInvitation("volunteer", 1, Instant.now().plusSeconds(600));

            HttpResponse refusal = enrolMirror(cluster, invitation, gatewayKey);
            assertThat(refusal.status()).isEqualTo(409);
            assertThat(refusal.getBodyText()).contains("gateway_key");

            cluster.startNode("origin-2");
            assertThat(enrolMirror(cluster, invitation, "AAAA").status()).isEqualTo(400);
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    enrolMirror(cluster, invitation, gatewayKey).getBodyText())
                            .contains(gatewayKey));
        }
    }

    private HttpResponse enrolMirror(OriginCluster cluster, Invitation invitation, String gatewayKey) {
        var statement = new MirrorStatement(
                "mirror", key.getVerifierKey().toString(), url, "europe", 8L << 30, 40, 1, null, gatewayKey);
        byte[] body = EnrolmentRequest.sign(statement, NETWORK_ID, key, invitation.secret())
                .encode();
        return await().atMost(TIMEOUT)
                .until(
                        () -> cluster.sendPost("origin-0", EnrolmentRequest.PATH, "unused", body),
                        response -> response.status() != 503);
    }
}
