package com.finchpost.consensus.peer;

import com.finchpost.consensus.AppendException;
import com.finchpost.consensus.LogConfig;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** Serves every {@link PeerMethod} on the node's one peer port. */
public final class PeerServer implements AutoCloseable {
    /** Runs on a thread of its own and may block. */
    public interface Handler {
        byte[] handleCall(PeerMethod method, byte[] request) throws IOException, AppendException;
    }

    private final Server server;

    public PeerServer(LogConfig config, Executor executor, Handler handler) throws IOException {
        String serviceName = PeerMethod.getServiceName(config.clusterId(), config.nodeId());
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(serviceName);
        for (PeerMethod method : PeerMethod.values()) {
            service.addMethod(
                    method.createDescriptor(serviceName),
                    ServerCalls.asyncUnaryCall((request, response) -> respond(handler, method, request, response)));
        }
        HostAndPort address = HostAndPort.fromString(config.listenAddress());
        server = NettyServerBuilder.forAddress(
                        new InetSocketAddress(address.getHost(), address.getPort()),
                        PeerCredentials.loadForServer(config.tls()))
                .addService(service.build())
                .executor(executor)
                .maxInboundMessageSize(PeerMethod.MAX_MESSAGE_BYTES)
                .flowControlWindow(PeerMethod.FLOW_CONTROL_WINDOW_BYTES)
                .build();
    }

    private static void respond(Handler handler, PeerMethod method, byte[] request, StreamObserver<byte[]> response) {
        byte[] reply;
        try {
            reply = handler.handleCall(method, request);
        } catch (IOException | AppendException | RuntimeException e) {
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
