package com.finchpost.consensus.peer;

import static com.finchpost.consensus.TestGroup.awaitCondition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.LogConfig;
import com.finchpost.consensus.Member;
import com.finchpost.transport.LoopbackPorts;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ClientInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class PeerLinkTest {
    private static final String SERVICE_NAME = PeerMethod.getServiceName("test", "a");
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final PeerMethod METHOD = PeerMethod.PROPOSE_ENTRY;

    private final int port = LoopbackPorts.findFreePort();
    private final AtomicInteger executionCount = new AtomicInteger();
    private final List<AutoCloseable> resources = new ArrayList<>();

    PeerLinkTest() throws IOException {}

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources.reversed()) {
            resource.close();
        }
    }

    private static byte[] createRequest(int length) {
        byte[] request = new byte[length];
        new Random(length).nextBytes(request);
        return request;
    }

    private static byte[] hashRequest(byte[] request) {
        return Hashing.sha256().hashBytes(request).asBytes();
    }

    private void startServer() throws IOException {
        Member member = new Member("a", "127.0.0.1:" + port);
        var config =
                new LogConfig("test", "a", List.of(member), member.address(), Map.of(), Path.of(""), null, null, 10);
        PeerServer server = new PeerServer(config, Thread::startVirtualThread, (method, request) -> {
            executionCount.addAndGet(method == METHOD ? 1 : 0);
            return hashRequest(request);
        });
        resources.add(server);
        server.start();
    }

    private static NettyChannelBuilder createBuilder(int port) {
        return NettyChannelBuilder.forAddress("127.0.0.1", port).usePlaintext().proxyDetector(_ -> null);
    }

    /** Channel 0 is the control connection. */
    private PeerLink openLink(IntFunction<NettyChannelBuilder> builderByIndex) throws Exception {
        AtomicInteger channelCount = new AtomicInteger();
        PeerLink link = new PeerLink(
                SERVICE_NAME,
                () -> builderByIndex.apply(channelCount.getAndIncrement()).build(),
                Thread::startVirtualThread);
        resources.add(link::close);
        link.call(PeerMethod.PING, new byte[0], TIMEOUT).get();
        return link;
    }

    /** Repeats a call whose upload a busy machine has stalled. */
    private static void assertCallSucceeds(PeerLink link, byte[] request) {
        byte[] reply = awaitCondition()
                .ignoreExceptions()
                .until(() -> link.call(METHOD, request, TIMEOUT).get(), _ -> true);
        assertThat(reply).isEqualTo(hashRequest(request));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1024, 1025, 16_381, 16_382, 1_000_000, PeerMethod.MAX_MESSAGE_BYTES})
    void requestOfAnyLengthArrivesUnchanged(int length) throws Exception {
        startServer();
        assertCallSucceeds(openLink(_ -> createBuilder(port)), createRequest(length));
    }

    @Test
    void fragmentsInAnyOrderAndWithRepetitionsYieldTheRequest() throws Exception {
        byte[] request = createRequest(100_000);
        Fragments fragments = Fragments.splitRequest(request);
        List<byte[]> arrivals = new ArrayList<>(
                fragments.fragments().subList(1, fragments.fragments().size()));
        arrivals.addAll(List.copyOf(arrivals));
        Collections.shuffle(arrivals, new Random(1));
        Fragments.Assembler assembler = new Fragments.Assembler();

        arrivals.forEach(assembler::addFragment);
        CompletableFuture<List<List<byte[]>>> contents = assembler.takeContents(fragments.header());
        assertThat(contents).isNotDone();
        assembler.addFragment(fragments.fragments().getFirst());

        assertThat(Fragments.joinContents(contents.resultNow())).isEqualTo(request);
    }

    @Test
    void fragmentThatAConnectionLosesIsRepeatedAndItsRequestIsExecutedOnce() throws Exception {
        startServer();
        AtomicInteger fragmentCount = new AtomicInteger();
        ClientInterceptor loseThirdFragment = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel channel) {
                ClientCall<Q, R> call = channel.newCall(method, options);
                return fragmentCount.incrementAndGet() != 3
                        ? call
                        : new SimpleForwardingClientCall<>(call) {
                            @Override
                            public void halfClose() {}
                        };
            }
        };
        PeerLink link = openLink(
                index -> index == 0 ? createBuilder(port) : createBuilder(port).intercept(loseThirdFragment));
        byte[] request = createRequest(100_000);

        // Opens the pool, and lets it measure the round trip.
        link.submitCall(new ConnectionPool.Call(
                        PeerMethod.PING.name(), new byte[0], CallOptions.DEFAULT, TIMEOUT, true))
                .get();

        assertThat(link.call(METHOD, request, TIMEOUT).get()).isEqualTo(hashRequest(request));
        assertThat(executionCount).hasValue(1);
    }

    @Test
    void stagedEntryIsUploadedOnceAndUsedOnlyByARequestThatContainsIt() throws Exception {
        startServer();
        Set<String> uploadedIds = ConcurrentHashMap.newKeySet();
        PeerLink link = openLink(_ -> createBuilder(port)
                .intercept(interceptFragments(
                        fragment -> uploadedIds.add(HexFormat.of().formatHex(fragment, 0, 24)))));
        byte[] entry = createRequest(20 * PeerClient.FRAGMENT_BYTES);
        byte[] request = Bytes.concat(createRequest(50), entry, createRequest(10));
        byte[] otherRequest = request.clone();
        otherRequest[request.length / 2]++;
        assertThat(link.stageEntry(entry, Fragments.splitRequest(entry)).get()).isTrue();

        List<Integer> fragmentCounts = new ArrayList<>();
        for (byte[] sent : List.of(otherRequest, request, request)) {
            int countBefore = uploadedIds.size();
            assertThat(link.call(METHOD, sent, TIMEOUT).get()).isEqualTo(hashRequest(sent));
            fragmentCounts.add(uploadedIds.size() - countBefore);
        }

        assertThat(fragmentCounts).containsExactly(21, 2, 21);
    }

    @Test
    void requestOvertakesTheUploadOfAStagedEntry() throws Exception {
        startServer();
        byte[] entry = createRequest(PeerMethod.MAX_MESSAGE_BYTES / 2);
        Fragments staged = Fragments.splitRequest(entry);
        AtomicInteger stagedCount = new AtomicInteger();
        CompletableFuture<Integer> stagedCountAtRequest = new CompletableFuture<>();
        PeerLink link = openLink(_ -> createBuilder(port).intercept(interceptFragments(fragment -> {
            if (Bytes.indexOf(fragment, staged.header()) != 0) {
                stagedCountAtRequest.complete(stagedCount.get());
            }
            stagedCount.incrementAndGet();
            if (!stagedCountAtRequest.isDone()) {
                // A slow link.
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            }
        })));

        CompletableFuture<Boolean> upload = link.stageEntry(entry, staged);
        assertCallSucceeds(link, createRequest(2_000));

        assertThat(stagedCountAtRequest.get()).isLessThan(staged.fragments().size() / 2);
        assertThat(upload.get()).isTrue();
    }

    private static ClientInterceptor interceptFragments(Consumer<byte[]> listener) {
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel channel) {
                return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
                    @Override
                    public void sendMessage(Q message) {
                        if (method.getBareMethodName().equals(Fragments.WRITE_METHOD_NAME)) {
                            listener.accept((byte[]) message);
                        }
                        super.sendMessage(message);
                    }
                };
            }
        };
    }

    @Test
    void fragmentsTakeTheControlConnectionIfNoOtherOpens() throws Exception {
        startServer();
        ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        resources.add(silent);

        assertCallSucceeds(
                openLink(index -> createBuilder(index == 0 ? port : silent.getLocalPort())), createRequest(600_000));
    }

    @Test
    void callThatEndsDuringItsUploadIsNoRefusal() throws Exception {
        startServer();
        ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        resources.add(silent);
        PeerLink link = openLink(index -> createBuilder(index == 0 ? port : silent.getLocalPort()));

        assertThatThrownBy(link.call(METHOD, createRequest(600_000), Duration.ofNanos(1))::get)
                .hasMessageContaining("no progress")
                .matches(failure -> !PeerClient.isRefusal(failure));
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 600_000})
    void memberOfRelease060GetsRequestsInOnePiece(int length) throws Exception {
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(SERVICE_NAME);
        for (PeerMethod method : PeerMethod.values()) {
            service.addMethod(
                    PeerMethod.createDescriptor(SERVICE_NAME, method.name()),
                    ServerCalls.asyncUnaryCall((request, response) -> {
                        response.onNext(hashRequest(request));
                        response.onCompleted();
                    }));
        }
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .addService(service.build())
                .build()
                .start();
        resources.add(server::shutdownNow);
        PeerLink link = openLink(_ -> createBuilder(port));

        assertThat(link.supportsPipelining()).isFalse();
        assertThat(link.call(METHOD, createRequest(length), TIMEOUT).get())
                .isEqualTo(hashRequest(createRequest(length)));
    }
}
