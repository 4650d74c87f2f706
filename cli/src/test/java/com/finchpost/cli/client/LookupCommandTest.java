package com.finchpost.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.ServerConfig;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.EventLoops;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("integration")
class LookupCommandTest {
    private final TestNetwork keys = TestNetwork.create();
    private final AtomicLong version = new AtomicLong();
    private final ReferenceTree data = new ReferenceTree(
            4,
            Map.of(
                    RecordKey.of("large.example", "review/1"), Bytes.ofUtf8("x".repeat(20_000)),
                    RecordKey.of("large.example", "review/2"), Bytes.ofUtf8("short")));

    @TempDir
    private Path directory;

    @Test
    void versionsDoNotDecreaseAfterATruncatedPage() throws IOException {
        String output = runLookup("--json", "--reviews=2", "first.example", "large.example", "last.example");

        assertThat(Pattern.compile("\"version\":(\\d+)")
                        .matcher(output)
                        .results()
                        .map(match -> Long.valueOf(match.group(1))))
                .hasSize(3)
                .isSorted();
    }

    @Test
    void onlyAnEmptyFirstPageClaimsThatThereAreNoReviews() throws IOException {
        assertThat(runLookup("--after=review/2", "large.example")).contains("no further reviews");
        assertThat(runLookup("first.example")).contains("no reviews (proven absent)");
    }

    @Test
    void companyHashIsAccepted() throws IOException {
        assertThat(runLookup(
                        "--after=review/1", CompanyId.parse("large.example").formatHash()))
                .contains("review/2", "short");
    }

    private String runLookup(String... arguments) throws IOException {
        var output = new StringWriter();
        try (NodeRuntime runtime = NodeRuntime.create(EventLoops.create(1));
                HttpServer server = HttpServer.create(ServerConfig.ofLoopback(0), directory, runtime)) {
            server.getRouter().get("/v1/lookup", TrafficClass.CLIENT, Handler.ofImmediate(this::serveNewVersion));
            server.getRouter().get("/v1/time", TrafficClass.CLIENT, Handler.ofImmediate(this::signTime));
            server.start();
            var origin = new NodeAddress("origin", server.getLocalUrl(), "near", 1);
            Path configFile = Files.write(
                    directory.resolve("client.json"),
                    Json.encode(ClientConfig.of(keys.trustRoot(), List.of(origin), List.of(), null, true)));
            String[] options = {"--config=" + configFile, "--state=" + directory.resolve("state")};
            new CommandLine(new LookupCommand())
                    .setOut(new PrintWriter(output, true))
                    .execute(ObjectArrays.concat(options, arguments, String.class));
        }
        return output.toString();
    }

    private Response serveNewVersion(Request request) {
        try {
            return Response.ofBinary(data.encodeAnswer(
                    keys.signRoot(version.incrementAndGet(), System.currentTimeMillis(), data),
                    TreeId.DATA,
                    Query.decode(Base64.getUrlDecoder().decode(request.requireParameter("q")))));
        } catch (VerificationException e) {
            throw new IllegalArgumentException(e);
        }
    }

    private Response signTime(Request request) {
        Hash nonce = Hash.read(Base64.getUrlDecoder().decode(request.requireParameter("nonce")), 0);
        SignedTime time =
                SignedTime.sign(TestNetwork.NETWORK_ID, 1, System.currentTimeMillis(), nonce, keys.onlineKey());
        return Response.ofBinary(new TimeProof(time, List.of()).encode());
    }
}
