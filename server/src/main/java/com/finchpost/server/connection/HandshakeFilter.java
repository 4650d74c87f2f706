package com.finchpost.server.connection;

import com.finchpost.server.admission.AdmissionController;
import com.finchpost.server.admission.HandshakeLimit;
import com.finchpost.server.admission.ProcessorScheduler;
import com.finchpost.server.tls.ClientHelloFingerprint;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;

/**
 * Closes the connections beyond the {@link HandshakeLimit} as soon as they are accepted. Registering and
 * queueing one costs several times as much, and a stampede's retries would leave no time for answers. Runs on the listening
 * socket.
 */
final class HandshakeFilter extends ChannelInboundHandlerAdapter {
    /** The input that this filter has consumed from a connection that it passes on. */
    static final AttributeKey<byte[]> CONSUMED_INPUT = AttributeKey.valueOf(HandshakeFilter.class.getName());

    private final AdmissionController admission;
    private final HandshakeLimit limit = new HandshakeLimit(System.nanoTime());
    private final ByteBuffer input = ByteBuffer.allocateDirect(ClientHelloFingerprint.MAX_INPUT_BYTES);

    HandshakeFilter(AdmissionController admission) {
        this.admission = admission;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        EpollSocketChannel channel = (EpollSocketChannel) accepted;
        ProcessorScheduler processor = ProcessorScheduler.of(context.channel().eventLoop());
        if (limit.recordArrival(processor.getHandshakeBacklog(), System.nanoTime()) && isExcess(channel)) {
            admission.recordRefusedConnection();
            channel.unsafe().closeForcibly();
        } else {
            context.fireChannelRead(accepted);
        }
    }

    private boolean isExcess(EpollSocketChannel channel) {
        int clientKey = admission.computeClientKey(channel.remoteAddress().getAddress());
        if (admission.isKnownClient(clientKey) || limit.tryAdmitClient(clientKey)) {
            return false;
        }
        int byteCount;
        try {
            byteCount = channel.fd().read(input.clear(), 0, input.capacity());
        } catch (IOException _) {
            return true;
        }
        if (byteCount <= 0) {
            // Without input, the client may still turn out to be an operator. A negative count is the end of input.
            return byteCount < 0;
        }
        byte[] bytes = new byte[byteCount];
        input.get(bytes);
        OptionalLong fingerprint = ClientHelloFingerprint.computeFingerprint(Unpooled.wrappedBuffer(bytes));
        if (fingerprint.isPresent() && !admission.hasReservedHandshake(fingerprint.getAsLong())) {
            return true;
        }
        channel.attr(CONSUMED_INPUT).set(bytes);
        return false;
    }
}
