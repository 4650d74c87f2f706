package com.finchpost.client.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleLimitingTransportTest {
    private final List<OpenTransport> openTransports = new ArrayList<>();

    @Test
    void wideSearchLeavesTheWinnerPendingNodesAndTwoOthers() {
        var transport = new IdleLimitingTransport(OpenTransport::new);
        List<CompletableFuture<HttpResponse>> responses = IntStream.range(0, 30)
                .mapToObj(index -> transport.send(HttpRequest.get("https://mirror-" + index + ".test/v1/root")))
                .toList();
        responses.get(0).complete(new HttpResponse(200, Map.of(), new byte[0]));
        responses.subList(2, 30).forEach(response -> response.cancel(false));
        assertThat(openTransports).hasSize(4);
        assertThat(List.of("https://mirror-0.test", "https://mirror-1.test")).allMatch(transport::isConnected);
    }

    @Test
    void busyNodeKeepsItsConnectionBeforeSilentNodes() {
        var transport = new IdleLimitingTransport(OpenTransport::new);
        IntStream.range(0, 3)
                .forEach(index -> transport
                        .send(HttpRequest.get("https://mirror-" + index + ".test/v1/root"))
                        .cancel(false));
        transport
                .send(HttpRequest.get("https://origin.test/v1/root"))
                .complete(new HttpResponse(503, Map.of(), new byte[0]));
        assertThat(transport.isConnected("https://origin.test")).isTrue();
    }

    @Test
    void timeoutOfTheLastPendingRequestClosesTheConnection() {
        var transport = new IdleLimitingTransport(OpenTransport::new);
        var timeout = new TransportException(TransportException.Reason.TIMEOUT, "no complete response");
        CompletableFuture<HttpResponse> last = transport.send(HttpRequest.get("https://mirror.test/v1/root"));
        transport.send(HttpRequest.get("https://mirror.test/v1/root")).completeExceptionally(timeout);
        assertThat(transport.isConnected("https://mirror.test")).isTrue();
        last.completeExceptionally(timeout);
        assertThat(transport.isConnected("https://mirror.test")).isFalse();
    }

    private final class OpenTransport implements HttpTransport {
        OpenTransport() {
            openTransports.add(this);
        }

        @Override
        public CompletableFuture<HttpResponse> send(HttpRequest request) {
            return new CompletableFuture<>();
        }

        @Override
        public boolean isConnected(String url) {
            return openTransports.contains(this);
        }

        @Override
        public void closeConnections() {
            close();
        }

        @Override
        public void close() {
            openTransports.remove(this);
        }
    }
}
