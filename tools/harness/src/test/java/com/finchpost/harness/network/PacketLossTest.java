package com.finchpost.harness.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class PacketLossTest {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(1);

    @Test
    void recoversForDatagramsButNotForStreams() {
        assertThat(isDeliveredAfterOutage(new DatagramPacket(Unpooled.EMPTY_BUFFER, ADDRESS)))
                .isTrue();
        assertThat(isDeliveredAfterOutage(Unpooled.EMPTY_BUFFER)).isFalse();
    }

    private static boolean isDeliveredAfterOutage(Object message) {
        AtomicBoolean isDropping = new AtomicBoolean(true);
        EmbeddedChannel channel = new EmbeddedChannel();
        new PacketLoss(isDropping::get).customize(channel, ADDRESS);
        assertThat(channel.writeInbound(message)).isFalse();
        isDropping.set(false);
        return channel.writeInbound(message);
    }
}
