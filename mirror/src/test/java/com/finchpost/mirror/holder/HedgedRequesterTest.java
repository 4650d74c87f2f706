package com.finchpost.mirror.holder;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.mirror.holder.HedgedRequester.Stage;
import com.finchpost.replica.testing.TestServer;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HedgedRequesterTest {
    private record StallingPlan(String stallingUrl, String lastResortUrl) implements HedgedRequester.Plan<byte[]> {
        @Override
        public Holder selectNext(Stage stage) {
            return new Holder(stage == Stage.LAST_RESORT ? lastResortUrl : stallingUrl, Duration.ofMillis(50));
        }

        @Override
        public HttpRequest createRequest(String baseUrl) {
            return HttpRequest.get(baseUrl + "/healthz");
        }

        @Override
        public byte[] verifyResponse(byte[] body) {
            return body;
        }
    }

    @Test
    void stalledRacesReachTheLastResortAfterTheHedgeBudgetIsSpent(@TempDir Path directory) throws IOException {
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                var stalling = new TestServer(directory.resolve("stalling"), runtime);
                var lastResort = new TestServer(directory.resolve("last-resort"), runtime)) {
            stalling.setFault(TestServer.Fault.STALL);
            var requester = new HedgedRequester("section", lastResort.getTransport(), runtime, new Metrics());
            var plan = new StallingPlan(stalling.getUrl(), lastResort.getUrl());

            var results = Stream.generate(() -> requester.requestFirst(plan))
                    .limit(3 * HedgeBudget.MAX_TOKENS)
                    .toList();

            assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ofSeconds(30)));
        }
    }
}
