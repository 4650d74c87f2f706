package com.finchpost.client.write;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingWriteTest {
    private static final String ORIGIN = "https://origin.test";

    private final CompletableFuture<HttpResponse> response = new CompletableFuture<>();

    @Test
    void nodeThatSignsIsAwaitedBeyondTheTimeout() throws Exception {
        PendingWrite write = startWrite("{\"ready\": true, \"signing_age_millis\": 900, \"leader\": true}");
        response.completeOnTimeout(createResponse("results"), 200, TimeUnit.MILLISECONDS);

        assertThat(write.awaitResponse(Duration.ZERO).getBodyText()).isEqualTo("results");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"ready\": true, \"signing_age_millis\": 6000}",
                "{\"ready\": false, \"signing_age_millis\": 0}",
                "not found"
            })
    void requestToAnyOtherNodeIsAbortedAtTheTimeout(String status) {
        assertThatThrownBy(() -> startWrite(status).awaitResponse(Duration.ZERO))
                .isInstanceOf(TimeoutException.class);
        assertThat(response).isCancelled();
    }

    private PendingWrite startWrite(String status) {
        HttpTransport transport = Reflection.newProxy(
                HttpTransport.class,
                (_, method, _) -> method.getName().equals("send") ? response : createResponse(status));
        return new PendingWrite(transport, ORIGIN, HttpRequest.post(ORIGIN, new byte[0]));
    }

    private static HttpResponse createResponse(String body) {
        return new HttpResponse(200, Map.of(), body.getBytes(UTF_8));
    }
}
