package com.finchpost.server.connection;

import com.finchpost.transport.CloseOnException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http3.DefaultHttp3GoAwayFrame;
import io.netty.handler.codec.http3.DefaultHttp3SettingsFrame;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3ErrorCode;
import io.netty.handler.codec.http3.Http3ServerConnectionHandler;
import io.netty.handler.codec.http3.Http3Settings;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** HTTP/3 on a QUIC connection whose handshake is complete. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http3Protocol extends ChannelInboundHandlerAdapter implements Connection.Protocol {
    static final int MAX_CONCURRENT_STREAMS = 100;

    /** The native state of the QUIC library, measured in journal/http3.md. */
    private static final int NATIVE_STATE_BYTES = 40 * 1024;

    /** An estimate of a stream's channel and pipeline. */
    private static final int STREAM_BYTES = 2 * 1024;

    /** A frame of 6 bytes that arrives out of order takes two allocations and a tree entry. See journal/http3.md. */
    private static final int MAX_MEMORY_PER_FRAME_BYTE = 32;

    /** Closing discards unacknowledged packets, so the last response gets this long for retransmissions. */
    private static final long CLOSE_DELAY_MILLIS = 1000;

    /** The distance between the ids of a client's request streams. */
    private static final int STREAM_ID_STEP = 4;

    final Connection connection;
    private long receivedBytes;

    /** Stream data that has left the QUIC library. It stays charged once, for the HTTP/3 decoder's buffers. */
    private long deliveredBytes;

    private long nextStreamId;
    private int openStreamCount;

    /** Netty keeps a closed stream until its input ends, which may be never. */
    private int retainedStreamCount;

    private long firstRejectedStreamId = Long.MAX_VALUE;
    private @Nullable Future<?> closeTimer;

    Http3Protocol(Connection connection) {
        this.connection = connection;
        connection.setProtocol(this);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addAfter(context.name(), null, createCodec());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof QuicStreamChannel stream) {
            retainedStreamCount++;
            if (stream.type() == QuicStreamType.UNIDIRECTIONAL) {
                stream.pipeline().addLast(CloseOnException.INSTANCE);
            }
        }
        context.fireChannelRead(message);
    }

    private ChannelHandler createCodec() {
        return new Http3ServerConnectionHandler(
                new ChannelInitializer<QuicStreamChannel>() {
                    @Override
                    protected void initChannel(QuicStreamChannel stream) {
                        acceptStream(stream);
                    }
                },
                CloseOnException.INSTANCE,
                null,
                new DefaultHttp3SettingsFrame(
                        new Http3Settings().maxFieldSectionSize(2L * Dispatcher.MAX_HEADER_BYTES)),
                /* disableQpackDynamicTable= */ true);
    }

    /** The QUIC library does not report its buffers, so all {@code undeliveredBytes} count as the smallest fragments. */
    static long estimateNativeBytes(long undeliveredBytes) {
        return NATIVE_STATE_BYTES + MAX_MEMORY_PER_FRAME_BYTE * undeliveredBytes;
    }

    /** Acknowledgements count too, so the charge only grows. A client that nears its share is told to reconnect. */
    void recordReceived(int frameBytes) {
        receivedBytes += frameBytes;
        connection.updateMemoryCharge();
        if (!connection.hasMemoryHeadroom() && !connection.isDraining()) {
            connection.startDrain();
        }
    }

    @Override
    public long measureRetainedBytes() {
        return estimateNativeBytes(Math.max(0, receivedBytes - deliveredBytes))
                + deliveredBytes
                + (long) retainedStreamCount * STREAM_BYTES;
    }

    @Override
    public void closeGracefully() {
        QuicStreamChannel controlStream = Http3.getLocalControlStream(connection.channel);
        if (controlStream != null && firstRejectedStreamId == Long.MAX_VALUE) {
            // Includes the requests in flight, so that the client need not retry them.
            firstRejectedStreamId = nextStreamId + MAX_CONCURRENT_STREAMS * STREAM_ID_STEP;
            controlStream.writeAndFlush(new DefaultHttp3GoAwayFrame(firstRejectedStreamId));
        }
        updateCloseTimer();
    }

    private void acceptStream(QuicStreamChannel stream) {
        if (stream.streamId() >= firstRejectedStreamId) {
            stream.pipeline().addLast(CloseOnException.INSTANCE);
            stream.shutdown(Http3ErrorCode.H3_REQUEST_REJECTED.code());
            stream.close();
            return;
        }
        nextStreamId = Math.max(nextStreamId, stream.streamId() + STREAM_ID_STEP);
        openStreamCount++;
        updateCloseTimer();
        Http3Stream handler = Http3Stream.attach(connection, stream);
        stream.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                deliveredBytes += ((ByteBuf) message).readableBytes();
                context.fireChannelRead(message);
            }
        });
        stream.closeFuture().addListener(ignored -> {
            openStreamCount--;
            retainedStreamCount -= handler.hasInputEnded() ? 1 : 0;
            updateCloseTimer();
        });
    }

    private void updateCloseTimer() {
        if (closeTimer != null) {
            closeTimer.cancel(false);
        }
        if (connection.isDraining() && openStreamCount == 0) {
            closeTimer = connection
                    .channel
                    .eventLoop()
                    .schedule(connection::abort, CLOSE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }
}
