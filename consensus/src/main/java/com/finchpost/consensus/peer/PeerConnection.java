package com.finchpost.consensus.peer;

import static com.google.common.base.Preconditions.checkState;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ClientCall;
import org.apache.ratis.thirdparty.io.grpc.ConnectivityState;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a member, opened on first use. A failed or silent one is replaced, which avoids both gRPC's and TCP's
 * exponential backoff: they outlast a healed partition. Thread-safe.
 */
final class PeerConnection {
    private static final long RECONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    private static final class Session {
        final ManagedChannel channel;
        final long createdNanos = System.nanoTime();
        volatile long lastReplyNanos = createdNanos;
        volatile boolean silent;

        Session(ManagedChannel channel) {
            this.channel = channel;
        }

        boolean needsReplacement() {
            return silent
                    || (channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE
                            && System.nanoTime() - createdNanos > RECONNECT_INTERVAL_NANOS);
        }
    }

    private final String serviceName;
    private final Supplier<ManagedChannel> channelFactory;
    private final Executor executor;
    private volatile @Nullable Session session;
    private boolean closed;
    private volatile boolean pipeliningSupported;

    /**
     * @param channelFactory throws {@link IllegalArgumentException} if the member has no valid address
     * @param executor completes the futures of the calls
     */
    PeerConnection(String serviceName, Supplier<ManagedChannel> channelFactory, Executor executor) {
        this.serviceName = serviceName;
        this.channelFactory = channelFactory;
        this.executor = executor;
    }

    /** Sends one call, at most once. Completing the returned future exceptionally cancels the call. */
    CompletableFuture<byte[]> call(String methodName, byte[] request, CallOptions options) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        try {
            Session current = getSession();
            // The root context detaches this call from the deadline of any call that the thread is serving.
            Context.ROOT.run(() -> {
                ClientCall<byte[], byte[]> call = current.channel.newCall(
                        PeerMethod.createDescriptor(serviceName, methodName), options.withExecutor(executor));
                call.start(createListener(current, reply), new Metadata());
                call.request(1);
                call.sendMessage(request);
                call.halfClose();
                var _ = reply.whenComplete((_, failure) -> {
                    if (failure != null) {
                        call.cancel("the caller no longer waits for the reply", null);
                    }
                });
            });
        } catch (IllegalArgumentException | IllegalStateException e) {
            reply.completeExceptionally(e);
        }
        return reply;
    }

    private ClientCall.Listener<byte[]> createListener(Session current, CompletableFuture<byte[]> reply) {
        return new ClientCall.Listener<>() {
            @Override
            public void onHeaders(Metadata headers) {
                pipeliningSupported = headers.containsKey(PeerServer.PIPELINING_HEADER);
            }

            @Override
            public void onMessage(byte[] message) {
                current.lastReplyNanos = System.nanoTime();
                reply.complete(message);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
                if (status.getCode() == Status.Code.DEADLINE_EXCEEDED
                        && System.nanoTime() - current.lastReplyNanos > SILENCE_TIMEOUT_NANOS) {
                    current.silent = true;
                }
                if (!reply.isDone()) {
                    reply.completeExceptionally(status.asRuntimeException());
                }
            }
        };
    }

    /** Whether the latest reply had {@link PeerServer#PIPELINING_HEADER}. */
    boolean supportsPipelining() {
        return pipeliningSupported;
    }

    /** Starts connecting if the answer is false. */
    boolean ensureConnected() {
        try {
            // Requesting a connection restarts the idle timeout.
            return isConnected() || getSession().channel.getState(true) == ConnectivityState.READY;
        } catch (IllegalArgumentException | IllegalStateException _) {
            return false;
        }
    }

    /** Takes no lock. */
    boolean isConnected() {
        Session current = session;
        return current != null && !current.silent && current.channel.getState(false) == ConnectivityState.READY;
    }

    private Session getSession() {
        Session previous;
        Session current;
        synchronized (this) {
            checkState(!closed, "the log is closed");
            previous = session;
            if (previous != null && !previous.needsReplacement()) {
                return previous;
            }
            current = new Session(channelFactory.get());
            session = current;
        }
        endSession(previous);
        return current;
    }

    /** The next call opens a new connection. */
    void disconnect() {
        Session previous;
        synchronized (this) {
            previous = session;
            session = null;
        }
        endSession(previous);
    }

    /** Fails the calls that would wait on a dead connection. Their callbacks can run on this thread, so it holds no lock. */
    private static void endSession(@Nullable Session ended) {
        if (ended != null) {
            ended.channel.shutdownNow();
        }
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        disconnect();
    }
}
