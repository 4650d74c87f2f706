package com.finchpost.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/** Shortens TCP's wait for the acknowledgement of a lost last packet. Measured in journal/http3.md. */
public final class RetransmissionTimeout {
    /** The level is {@code IPPROTO_TCP}. */
    static final ChannelOption<Integer> TCP_RTO_MIN_US = new IntegerUnixChannelOption("TCP_RTO_MIN_US", 6, 45);

    /** Added to the round trip, in place of 200 ms. Above the 40 ms by which receivers usually delay acknowledgements. */
    private static final int MINIMUM_MICROS = 50_000;

    private static final int KERNEL_MINIMUM_MICROS = 200_000;

    private RetransmissionTimeout() {}

    /** Applies to a TCP socket and to the sockets that it accepts. Has no effect before Linux 6.15. */
    public static void lowerMinimum(Channel channel) {
        setMinimum(channel, MINIMUM_MICROS);
    }

    /** Undoes {@link #lowerMinimum}, for a socket that models a browser's. */
    public static void restoreMinimum(Channel channel) {
        setMinimum(channel, KERNEL_MINIMUM_MICROS);
    }

    private static void setMinimum(Channel channel, int micros) {
        try {
            channel.config().setOption(TCP_RTO_MIN_US, micros);
        } catch (ChannelException _) {
            // The kernel lacks the option, and keeps its default.
        }
    }
}
