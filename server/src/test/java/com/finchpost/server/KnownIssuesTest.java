package com.finchpost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.codec.http3.DefaultHttp3HeadersFrame;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3HeadersFrame;
import io.netty.handler.codec.quic.QuicStreamChannel;
import org.junit.jupiter.api.Test;

/** Expected failures for docs/known-issues.md. Each test passes only while its last assertion fails. */
class KnownIssuesTest extends ServerFixture {
    @Test
    void http3RequestThatIsAssignedJustBeforeGoAwayIsSent() throws Exception {
        HttpServer server =
                startServer(createTlsConfig().withHttp3(true).withLimits(new ServerConfig.Limits(null, null, 120_000)));
        Http3TestClient client =
                closeAfterTest(new Http3TestClient(runtime.getEventLoops().getGroup(), server.getPort(), "127.0.0.1"));
        // The unfinished upload keeps the draining connection open.
        client.startRequest("POST", "/echo", 1);
        awaitMetric(server, "finchpost_http_active_requests", 1);
        QuicStreamChannel stream = Http3.newRequestStream(client.awaitConnection(), new Http3TestClient.Call())
                .get();
        runtime.getExecutor().execute(() -> server.close(TIMEOUT));
        await().atMost(TIMEOUT).until(client.connectionHandler::isGoAwayReceived);

        Http3HeadersFrame head = new DefaultHttp3HeadersFrame();
        head.headers().method("GET").path("/hello").scheme("https").authority("mirror.example");
        Throwable failure = stream.writeAndFlush(head).await().cause();

        assertThatThrownBy(() -> assertThat(failure).isNull()).hasMessageContaining("GOAWAY");
    }
}
