package com.finchpost.mirror.oblivious;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.mirror.peer.VirtualScheduler;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.DirectoryEntry.Status;
import com.finchpost.protocol.oblivious.ObliviousExchange;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.MemoryAccount;
import com.finchpost.transport.TransportException;
import com.finchpost.transport.TransportException.Reason;
import java.net.InetAddress;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTest implements HttpTransport {
    private static final byte[] CIPHERTEXT = {1, 2, 3};
    private static final List<DirectoryEntry> DIRECTORY = List.of(
            createEntry("own", "alice"),
            createEntry("gateway", "bob"),
            createEntry("same-operator", "alice"),
            createEntry("offline", "bob").withStatus(Status.OFFLINE),
            createEntry("delisted", "bob").withStatus(Status.DELISTED),
            createEntry("old-release", "bob").withGatewayKey(null),
            createEntry("shield", "finchpost").toShield());

    private record Call(HttpRequest request, CompletableFuture<HttpResponse> response) {}

    private final List<Call> calls = new ArrayList<>();
    private final List<Call> probes = new ArrayList<>();
    private final VirtualScheduler scheduler = new VirtualScheduler();
    private final PeerTable peers =
            new PeerTable("own", "europe", DIRECTORY, List.of(createEntry("origin", "finchpost")), scheduler);
    private final Relay relay = new Relay(new GatewayTable(peers, this, InstantSource.system()), this, new LongAdder());

    @Test
    void onlyTheBodiesArePassedOn() {
        CompletableFuture<Response> response = sendRequest("gateway", "192.0.2.1");
        calls.getFirst().response().complete(new HttpResponse(200, Map.of("nel", "{}"), new byte[] {4}));

        HttpRequest relayed = calls.getFirst().request();
        assertThat(relayed.url()).isEqualTo("https://gateway.example/v1/gateway");
        assertThat(relayed.headers()).containsExactly(Map.entry("content-type", ObliviousExchange.REQUEST_TYPE));
        assertThat(relayed.body()).isEqualTo(CIPHERTEXT);
        assertThat(response.join().getBody()).containsExactly(4);
        assertThat(response.join().getHeaders()).doesNotContainKey("nel");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "own",
                "same-operator",
                "offline",
                "delisted",
                "old-release",
                "shield",
                "origin",
                "unknown",
                "gateway.example",
                "gateway%2F.."
            })
    void onlyAnOnlineGatewayOfAnotherOperatorIsContacted(String id) {
        assertRefused(id, 404);
        assertThat(calls).isEmpty();
        assertThat(probes).isEmpty();
    }

    @Test
    void gatewayThatLeavesTheDirectoryIsRefused() {
        var _ = sendRequest("gateway", "192.0.2.1");
        peers.setDirectory(List.of(DIRECTORY.getFirst()), List.of());

        assertRefused("gateway", 404);
    }

    @Test
    void nothingIsRelayedWithoutASignedDirectory() {
        peers.setDirectory(DIRECTORY.subList(1, 2), List.of());

        assertRefused("gateway", 503);
    }

    @Test
    void oneClientCannotOccupyAllPendingRequests() {
        List<CompletableFuture<Response>> responses = IntStream.range(0, 2 * Relay.MAX_PENDING_COUNT)
                .mapToObj(_ -> sendRequest("gateway", "192.0.2.1"))
                .toList();

        assertThat(calls).hasSizeBetween(Relay.MAX_PENDING_COUNT / 2, Relay.MAX_PENDING_COUNT * 81 / 100);
        assertThat(responses.getLast().join().getStatus()).isEqualTo(503);
        assertThat(sendRequest("gateway", "192.0.2.2")).isNotDone();

        calls.forEach(call -> call.response().completeExceptionally(new TransportException(Reason.TIMEOUT, "")));
        assertThat(sendRequest("gateway", "192.0.2.1")).isNotDone();
    }

    @ParameterizedTest
    @CsvSource({"TIMEOUT, 424", "RESPONSE_TOO_LARGE, 424", "TRAFFIC_CAP, 503", "MEMORY_REFUSED, 503"})
    void failureOfTheGatewayDiffersFromALimitOfTheRelay(Reason reason, int expectedStatus) {
        CompletableFuture<Response> response = sendRequest("gateway", "192.0.2.1");
        calls.getFirst().response().completeExceptionally(new TransportException(reason, ""));

        assertThat(response.join().getStatus()).isEqualTo(expectedStatus);
        assertThat(calls.getFirst().request().maxResponseBytes()).isEqualTo(PrivateLookup.MAX_RESPONSE_BYTES);
    }

    @Test
    void unreachableGatewayIsRefusedAtOnceUntilAProbeSucceeds() {
        var _ = sendRequest("gateway", "192.0.2.1");
        probes.getFirst().response().completeExceptionally(new TransportException(Reason.TIMEOUT, ""));

        assertRefused("gateway", 424);
        scheduler.advanceTime(Duration.ofSeconds(10));
        assertRefused("gateway", 424);
        assertThat(probes).hasSize(2);

        probes.getLast().response().complete(new HttpResponse(200, Map.of(), new byte[0]));
        assertThat(sendRequest("gateway", "192.0.2.1")).isNotDone();
    }

    @Override
    public CompletableFuture<HttpResponse> send(HttpRequest request) {
        var call = new Call(request, new CompletableFuture<>());
        (request.method().equals("GET") ? probes : calls).add(call);
        return call.response();
    }

    @Override
    public boolean isConnected(String url) {
        return false;
    }

    @Override
    public void close() {}

    private void assertRefused(String gatewayId, int expectedStatus) {
        assertThatThrownBy(() -> sendRequest(gatewayId, "192.0.2.1"))
                .isInstanceOfSatisfying(
                        HttpException.class, e -> assertThat(e.getStatus()).isEqualTo(expectedStatus));
    }

    private CompletableFuture<Response> sendRequest(String gatewayId, String clientAddress) {
        return relay.handle(new Request(
                "POST",
                PrivateLookup.RELAY_PATH + gatewayId,
                "tag=1",
                _ -> "identifier",
                CIPHERTEXT,
                InetAddress.ofLiteral(clientAddress),
                Map.of("gateway", gatewayId),
                MemoryAccount.UNLIMITED));
    }

    private static DirectoryEntry createEntry(String id, String operator) {
        return new DirectoryEntry(
                        id, "europe", "https://" + id + ".example", 40, Status.ONLINE, "key", operator, 16, List.of())
                .withGatewayKey("gateway key");
    }
}
