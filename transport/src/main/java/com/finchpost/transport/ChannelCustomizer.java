package com.finchpost.transport;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;

/** Adds handlers to each new connection, between the socket and TLS. */
@FunctionalInterface
public interface ChannelCustomizer {
    ChannelCustomizer NONE = (channel, remoteAddress) -> {};

    /**
     * Called on the channel's event loop, before an outgoing channel connects or an accepted one reads. Handlers
     * appended with {@code addLast} see the bytes on the wire and may delay connect, read, write and close events. A
     * handler that delays reads must fire {@code channelReadComplete} after them, because that flushes the responses.
     *
     * <p>A server with HTTP/3 also passes its UDP socket, once, with its own address as {@code remoteAddress}.
     */
    void customize(Channel channel, InetSocketAddress remoteAddress);

    /** Returns a customizer that applies this one nearest to the socket, then {@code next}. */
    default ChannelCustomizer andThen(ChannelCustomizer next) {
        return (channel, remoteAddress) -> {
            customize(channel, remoteAddress);
            next.customize(channel, remoteAddress);
        };
    }
}
