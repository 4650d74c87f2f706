package com.finchpost.consensus.peer;

import com.finchpost.consensus.AppendException;
import com.finchpost.consensus.LogConfig;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiConsumer;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptors;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** Serves every {@link PeerMethod} on the node's one peer port. */
public final class PeerServer implements AutoCloseable {
    /** Runs on a thread of its own and may block. */
    public interface Handler {
        byte[] handleCall(PeerMethod method, byte[] request) throws IOException, AppendException;
    }

    /**
     * Every reply has this header, except in release 0.6.0. Its sender accepts {@link Fragments}, pipelined appends and
     * checkpoint chunks of any length.
     */
    static final Metadata.Key<String> PIPELINING_HEADER =
            Metadata.Key.of("pipelining", Metadata.ASCII_STRING_MARSHALLER);

    private final Server server;

    public PeerServer(LogConfig config, Executor executor, Handler handler) throws IOException {
        String serviceName = PeerMethod.getServiceName(config.clusterId(), config.nodeId());
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(serviceName);
        Fragments.Assembler assembler = new Fragments.Assembler();
        BiConsumer<String, ServerCalls.UnaryMethod<byte[], byte[]>> addMethod = (name, method) ->
                service.addMethod(PeerMethod.createDescriptor(serviceName, name), ServerCalls.asyncUnaryCall(method));
        addMethod.accept(
                Fragments.WRITE_METHOD_NAME,
                (fragment, response) -> respond(response, () -> {
                    assembler.addFragment(fragment);
                    return new byte[0];
                }));
        for (PeerMethod method : PeerMethod.values()) {
            addMethod.accept(method.name(), (request, response) -> {
                setCancelHandler(response, () -> {});
                executor.execute(() -> respond(response, () -> handler.handleCall(method, request)));
            });
            addMethod.accept(Fragments.getMethodName(method), (header, response) -> {
                CompletableFuture<List<List<byte[]>>> contents = assembler.takeContents(header);
                setCancelHandler(response, () -> contents.cancel(false));
                var _ = contents.thenAccept(complete -> executor.execute(
                        () -> respond(response, () -> handler.handleCall(method, Fragments.joinContents(complete)))));
            });
        }
        HostAndPort address = HostAndPort.fromString(config.listenAddress());
        NettyServerBuilder builder = NettyServerBuilder.forAddress(
                        new InetSocketAddress(address.getHost(), address.getPort()),
                        PeerCredentials.loadForServer(config.tls()))
                .addService(ServerInterceptors.intercept(service.build(), new HeaderInterceptor()))
                // Fragments need no thread. The methods above pass all other work to the executor.
                .directExecutor()
                .maxInboundMessageSize(PeerMethod.MAX_MESSAGE_BYTES)
                .flowControlWindow(PeerMethod.FLOW_CONTROL_WINDOW_BYTES);
        if (BbrOption.ENABLED) {
            // Accepted sockets inherit it.
            builder.withOption(BbrOption.OPTION, BbrOption.VALUE);
        }
        server = builder.build();
    }

    private static final class HeaderInterceptor implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata requestHeaders, ServerCallHandler<Q, R> next) {
            return next.startCall(
                    new SimpleForwardingServerCall<>(call) {
                        @Override
                        public void sendHeaders(Metadata headers) {
                            headers.put(PIPELINING_HEADER, "1");
                            super.sendHeaders(headers);
                        }
                    },
                    requestHeaders);
        }
    }

    /** Without a handler, gRPC throws when a cancelled call gets its reply. */
    private static void setCancelHandler(StreamObserver<byte[]> response, Runnable cancelHandler) {
        ((ServerCallStreamObserver<byte[]>) response).setOnCancelHandler(cancelHandler);
    }

    private static void respond(StreamObserver<byte[]> response, Callable<byte[]> handler) {
        try {
            sendReply(response, handler);
        } catch (RejectedExecutionException _) {
            // The handler outlasted close(), which ended the call and its event loop.
        }
    }

    private static void sendReply(StreamObserver<byte[]> response, Callable<byte[]> handler) {
        byte[] reply;
        try {
            reply = handler.call();
        } catch (Exception e) {
            // gRPC itself never produces FAILED_PRECONDITION, so the caller can rely on its meaning.
            Status status = e instanceof AppendException.Refused ? Status.FAILED_PRECONDITION : Status.ABORTED;
            response.onError(status.withDescription(e.getMessage()).asException());
            return;
        }
        response.onNext(reply);
        response.onCompleted();
    }

    public void start() throws IOException {
        try {
            server.start();
        } catch (IOException e) {
            throw new IOException(
                    e.getMessage() + " (peer_address or peer_listen): "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
