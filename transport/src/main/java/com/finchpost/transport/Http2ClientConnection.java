package com.finchpost.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A multiplexed HTTP/2 connection.
 *
 * <p>A peer that loses power sends no reset, and a long poll is legitimately silent. So after an aborted call or an
 * interval in which nothing arrived, the connection sends a PING, and closes if still nothing arrives.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2ClientConnection extends Http2ConnectionHandler implements ClientConnection {
    private static final long PING_AFTER_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
    private static final long CHECK_INTERVAL_SECONDS = 2;

    /** Large enough that flow control adds no round trip; each call's size cap bounds memory instead. */
    static final int WINDOW_BYTES = 16 << 20;

    /** The burst of replies to the peer's PINGs, SETTINGS and stream errors, which use this node's uplink. */
    private static final int MAX_REPLY_TOKENS = 64;

    private static final double REPLY_TOKENS_PER_SECOND = 10;

    private final Channel channel;
    private final ConnectionPool pool;
    private final InputBudget inputBudget;
    private final TokenBucket replyTokens =
            new TokenBucket(MAX_REPLY_TOKENS, REPLY_TOKENS_PER_SECOND, System::nanoTime);
    private final AsciiString scheme;
    private final AsciiString authority;
    private final IntObjectMap<ActiveCall> callsByStreamId = new IntObjectHashMap<>();

    /** Calls that wait because the server's limit of concurrent streams is reached. */
    private final Deque<Call> queuedCalls = new ArrayDeque<>(1);

    private long lastReadNanos = System.nanoTime();
    private long lastSendNanos = lastReadNanos;
    private long busySinceNanos = lastReadNanos;
    private long pingSentNanos;
    private boolean pingPending;
    private boolean livenessCheckScheduled;
    private boolean hasCompletedCall;
    private boolean disconnected;
    private @Nullable ScheduledFuture<?> idleCheck;

    private record ActiveCall(Call call, boolean connectionWasReused, long sentNanos) {}

    private Http2ClientConnection(
            Http2ConnectionDecoder decoder,
            Http2ConnectionEncoder encoder,
            Http2Settings settings,
            Channel channel,
            ConnectionPool pool,
            String scheme,
            String authority) {
        super(decoder, encoder, settings);
        this.channel = channel;
        this.pool = pool;
        this.inputBudget = InputBudget.installHandler(channel);
        this.scheme = AsciiString.of(scheme);
        this.authority = AsciiString.of(authority);
        FrameListener listener = new FrameListener();
        decoder.frameListener(listener);
        connection().addListener(listener);
    }

    static ClientConnection install(Channel channel, ConnectionPool pool, String scheme, String authority) {
        final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2ClientConnection, Builder> {
            @Override
            protected Http2ClientConnection build() {
                server(false);
                gracefulShutdownTimeoutMillis(0);
                initialSettings(
                        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(WINDOW_BYTES));
                // Paths rarely repeat, so indexing them would only evict useful HPACK entries.
                headerSensitivityDetector((name, value) ->
                        Http2Headers.PseudoHeaderName.PATH.value().contentEquals(name));
                return super.build();
            }

            @Override
            protected Http2ClientConnection build(
                    Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
                return new Http2ClientConnection(decoder, encoder, settings, channel, pool, scheme, authority);
            }
        }
        Http2ClientConnection connection = new Builder().build();
        channel.pipeline().addLast(connection, CloseOnException.INSTANCE);
        connection.start();
        return connection;
    }

    private void start() {
        try {
            decoder().flowController().incrementWindowSize(connection().connectionStream(), WINDOW_BYTES);
        } catch (Http2Exception e) {
            throw new IllegalStateException("cannot raise the connection window to " + WINDOW_BYTES, e);
        }
        channel.flush();
        checkIdleTimeout();
    }

    @Override
    public boolean isAvailable() {
        return !disconnected
                && channel.isActive()
                && !connection().goAwayReceived()
                && !connection().goAwaySent()
                && connection().local().lastStreamCreated() < Integer.MAX_VALUE - 2;
    }

    @Override
    public boolean isHealthy() {
        return isAvailable() && (!pingPending || System.nanoTime() - pingSentNanos < PING_TIMEOUT_NANOS / 4);
    }

    @Override
    public void send(Call call) {
        if (!connection().local().canOpenStream()) {
            call.setAbortAction(() -> queuedCalls.remove(call));
            queuedCalls.addLast(call);
            return;
        }
        lastSendNanos = System.nanoTime();
        // Some proxies measure the bandwidth with a PING per request.
        replyTokens.addTokens(1);
        inputBudget.creditRequest();
        if (callsByStreamId.isEmpty()) {
            busySinceNanos = lastSendNanos;
        }
        int streamId = connection().local().incrementAndGetNextStreamId();
        callsByStreamId.put(streamId, new ActiveCall(call, hasCompletedCall, lastSendNanos));
        call.setAbortAction(() -> abortStream(streamId));
        scheduleLivenessCheck();

        byte[] body = call.request.body();
        Http2Headers headers = new DefaultHttp2Headers(false)
                .method(call.request.method())
                .scheme(scheme)
                .authority(authority)
                .path(new AsciiString(call.target.getBytes(US_ASCII), false));
        call.request.headers().forEach(headers::add);
        if (body.length > 0) {
            headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        }
        ChannelHandlerContext context = getContext();
        encoder()
                .writeHeaders(context, streamId, headers, 0, body.length == 0, context.newPromise())
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        interruptCall(streamId);
                    }
                });
        if (body.length > 0) {
            encoder().writeData(context, streamId, Unpooled.wrappedBuffer(body), 0, true, context.newPromise());
        }
        flush(context);
    }

    @Override
    public void disconnect() {
        disconnected = true;
        pool.updateHealth();
        List.copyOf(callsByStreamId.keySet()).forEach(this::interruptCall);
        if (channel.isOpen()) {
            // Starts below this handler, whose own close would wait until a GOAWAY is written.
            getContext().close();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        if (disconnected) {
            ReferenceCountUtil.release(message);
            return;
        }
        lastReadNanos = System.nanoTime();
        if (pingPending) {
            pingPending = false;
            pool.updateHealth();
        }
        super.channelRead(context, message);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        disconnect();
        sendQueuedCalls();
        if (idleCheck != null) {
            idleCheck.cancel(false);
        }
    }

    /** Netty would keep reading until its GOAWAY is written, which the peer can prevent. */
    @Override
    protected void onConnectionError(
            ChannelHandlerContext context, boolean outbound, Throwable cause, @Nullable Http2Exception error) {
        disconnect();
    }

    /** Frames that were in flight when their stream was reset need no further reset. */
    @Override
    protected void onStreamError(
            ChannelHandlerContext context, boolean outbound, Throwable cause, Http2Exception.StreamException error) {
        if (disconnected
                || (error.error() == Http2Error.STREAM_CLOSED && connection().stream(error.streamId()) == null)) {
            return;
        }
        if (outbound || replyTokens.tryAcquire(1)) {
            super.onStreamError(context, outbound, cause, error);
        } else {
            disconnect();
        }
    }

    private void acquireReplyToken() throws Http2Exception {
        if (!replyTokens.tryAcquire(1)) {
            throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "too many PING or SETTINGS frames");
        }
    }

    private ChannelHandlerContext getContext() {
        return channel.pipeline().context(this);
    }

    private void sendQueuedCalls() {
        while (!queuedCalls.isEmpty() && (!isAvailable() || connection().local().canOpenStream())) {
            if (isAvailable()) {
                send(queuedCalls.removeFirst());
            } else {
                pool.onCallInterrupted(queuedCalls.removeFirst(), true);
            }
        }
    }

    private void interruptCall(int streamId) {
        ActiveCall active = callsByStreamId.remove(streamId);
        if (active != null) {
            pool.onCallInterrupted(active.call(), active.connectionWasReused());
        }
    }

    private void abortStream(int streamId) {
        ActiveCall active = callsByStreamId.remove(streamId);
        if (active == null || !channel.isActive()) {
            return;
        }
        // The response may already be in flight.
        inputBudget.creditBody(active.call().request.maxResponseBytes());
        resetStream(getContext(), streamId, Http2Error.CANCEL.code(), channel.newPromise());
        if (lastReadNanos - active.sentNanos() < 0) {
            writePing();
        }
        channel.flush();
    }

    private void writePing() {
        if (!pingPending) {
            pingPending = true;
            pingSentNanos = System.nanoTime();
            encoder().writePing(getContext(), false, 0, channel.newPromise());
            scheduleLivenessCheck();
        }
    }

    private void scheduleLivenessCheck() {
        if (!livenessCheckScheduled) {
            livenessCheckScheduled = true;
            channel.eventLoop().schedule(this::checkLiveness, CHECK_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void checkLiveness() {
        livenessCheckScheduled = false;
        if (!channel.isActive() || (!pingPending && callsByStreamId.isEmpty())) {
            return;
        }
        long now = System.nanoTime();
        if (pingPending && now - pingSentNanos >= PING_TIMEOUT_NANOS) {
            disconnect();
            return;
        }
        if (Math.min(now - lastReadNanos, now - busySinceNanos) >= PING_AFTER_NANOS) {
            writePing();
            channel.flush();
        }
        pool.updateHealth();
        scheduleLivenessCheck();
    }

    private void checkIdleTimeout() {
        long idleNanos = callsByStreamId.isEmpty() ? System.nanoTime() - lastSendNanos : 0;
        if (idleNanos >= IDLE_TIMEOUT.toNanos()) {
            disconnect();
        } else {
            idleCheck = channel.eventLoop()
                    .schedule(this::checkIdleTimeout, IDLE_TIMEOUT.toNanos() - idleNanos, TimeUnit.NANOSECONDS);
        }
    }

    private final class FrameListener extends Http2EventAdapter {
        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int streamDependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean endOfStream) {
            ActiveCall active = callsByStreamId.get(streamId);
            if (active != null) {
                active.call()
                        .receiveHeaders(
                                headers.getInt(Http2Headers.PseudoHeaderName.STATUS.value(), 0), headers.iterator());
                if (endOfStream) {
                    completeCall(context, streamId, active.call());
                }
            }
        }

        @Override
        public int onDataRead(
                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream) {
            ActiveCall active = callsByStreamId.get(streamId);
            if (active != null) {
                inputBudget.creditBody(data.readableBytes());
                active.call().receiveData(data);
                if (endOfStream) {
                    completeCall(context, streamId, active.call());
                }
            }
            return data.readableBytes() + padding;
        }

        @Override
        public void onPingRead(ChannelHandlerContext context, long data) throws Http2Exception {
            acquireReplyToken();
        }

        @Override
        public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings) throws Http2Exception {
            acquireReplyToken();
        }

        @Override
        public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
            ActiveCall active = callsByStreamId.remove(streamId);
            if (active != null) {
                pool.onCallInterrupted(active.call(), errorCode == Http2Error.REFUSED_STREAM.code());
            }
        }

        @Override
        public void onStreamClosed(Http2Stream stream) {
            interruptCall(stream.id());
            if (!queuedCalls.isEmpty()) {
                channel.eventLoop().execute(Http2ClientConnection.this::sendQueuedCalls);
            }
        }

        @Override
        public void onGoAwayReceived(int lastStreamId, long errorCode, ByteBuf debugData) {
            pool.updateHealth();
        }

        private void completeCall(ChannelHandlerContext context, int streamId, Call call) {
            callsByStreamId.remove(streamId);
            hasCompletedCall = true;
            if (connection().stream(streamId).state().localSideOpen()) {
                // The server answered before the upload ended, so the rest of the body is not needed.
                resetStream(context, streamId, Http2Error.CANCEL.code(), context.newPromise());
            }
            call.complete();
        }
    }
}
