package com.finchpost.server.connection;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Socket options that save packets and wake-ups of short connections. Measured in journal/shield-connections.md. */
final class PacketCoalescing {
    /** The level is {@code IPPROTO_TCP}. Netty has this option only for connected sockets. */
    private static final ChannelOption<Integer> TCP_QUICKACK = new IntegerUnixChannelOption("TCP_QUICKACK", 6, 12);

    /** A connection without input is accepted after this time, and the request timeout then applies. */
    private static final int MAX_ACCEPT_DELAY_SECONDS = 1;

    private PacketCoalescing() {}

    /**
     * Makes {@code listeningChannel} accept each connection together with its ClientHello, which the server's first
     * flight then acknowledges. Call after {@code listen}, which resets {@code TCP_QUICKACK}.
     */
    static void configureTlsListener(Channel listeningChannel) {
        setOptionIfSupported(listeningChannel, EpollChannelOption.TCP_DEFER_ACCEPT, MAX_ACCEPT_DELAY_SECONDS);
        setOptionIfSupported(listeningChannel, TCP_QUICKACK, 0);
    }

    /**
     * Puts GOAWAY, close_notify and FIN into one packet. A close with unread input discards that packet, so this is only
     * for a connection that has no response in progress, and whose client has asked for the close.
     */
    static void corkUntilClose(Channel channel) {
        setOptionIfSupported(channel, EpollChannelOption.TCP_CORK, true);
    }

    private static <T> void setOptionIfSupported(Channel channel, ChannelOption<T> option, T value) {
        try {
            channel.config().setOption(option, value);
        } catch (ChannelException _) {
            // The kernel lacks the option, or the socket is closed. Either costs only packets.
        }
    }
}
