package com.finchpost.harness.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.transport.ChannelCustomizer;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/** The addresses of an {@link EmulatedNetwork}. The second octet is the region's index plus one. */
public final class EmulatedAddresses {
    static final String PREFIX = "10.0.0.0/8";

    /** The source of sockets that bind no address. Its packets bypass the relay. */
    static final String CONTROL_HOST = "10.0.0.1";

    /**
     * A socket that binds no address and connects to this port gets {@link #REMOTE_HOST} as its source. That puts Raft,
     * whose sockets the harness cannot bind, on the links between regions.
     */
    public static final int REMOTE_PORT = 9_999;

    /** In a region without nodes. */
    static final String REMOTE_HOST = "10.255.0.1";

    private static final int MAX_REGION_COUNT = 254;
    private static final int HOSTS_PER_OCTET = 254;
    private static final int FIRST_CLIENT_OCTET = 64;

    private EmulatedAddresses() {}

    /** Returns the address of the node that has {@code index} within its region. */
    public static String getNodeHost(int regionIndex, int index) {
        checkArgument(index < FIRST_CLIENT_OCTET * HOSTS_PER_OCTET, "a region has no address for node %s", index);
        return formatHost(regionIndex, index);
    }

    /** Returns a client's address. Clients share addresses once a region has used all of its own. */
    public static String getClientHost(int regionIndex, int index) {
        return formatHost(
                regionIndex,
                FIRST_CLIENT_OCTET * HOSTS_PER_OCTET + index % ((256 - FIRST_CLIENT_OCTET) * HOSTS_PER_OCTET));
    }

    /** Returns the addresses of a load generator's clients in a region, as a CIDR prefix. */
    public static String getClientPrefix(int regionIndex) {
        return "10." + (regionIndex + 1) + ".128.0/18";
    }

    /** Returns the index of the region that contains {@code host}. */
    public static int getRegionIndex(String host) {
        return Byte.toUnsignedInt(InetAddress.ofLiteral(host).getAddress()[1]) - 1;
    }

    /** Returns a customizer that makes {@code host} the source address of outgoing connections. */
    public static ChannelCustomizer bindSource(String host) {
        var source = new InetSocketAddress(InetAddress.ofLiteral(host), 0);
        return (channel, _) -> channel.pipeline().addLast(new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                var _ = context.connect(remote, source, promise);
            }
        });
    }

    static boolean isClientAddress(int address) {
        return (address >>> 8 & 0xff) >= FIRST_CLIENT_OCTET;
    }

    static boolean isSameRegion(int sourceAddress, int destinationAddress) {
        return sourceAddress >>> 16 == destinationAddress >>> 16;
    }

    private static String formatHost(int regionIndex, int index) {
        checkArgument(regionIndex < MAX_REGION_COUNT, "an emulated network has at most %s regions", MAX_REGION_COUNT);
        return "10." + (regionIndex + 1) + "." + index / HOSTS_PER_OCTET + "." + (index % HOSTS_PER_OCTET + 1);
    }
}
