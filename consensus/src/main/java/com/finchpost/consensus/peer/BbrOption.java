package com.finchpost.consensus.peer;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelException;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelOption;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.unix.IntegerUnixChannelOption;

/** The socket option that selects BBR, whose rate does not fall with random loss. A route's {@code congctl} overrides it. */
final class BbrOption {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_CONGESTION = 13;

    static final ChannelOption<Integer> OPTION =
            new IntegerUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION);

    /** The name as an integer, because Netty consumes a buffer at its first socket. */
    static final int VALUE = ByteBuffer.wrap(new byte[] {'b', 'b', 'r', 0})
            .order(ByteOrder.nativeOrder())
            .getInt();

    /** False with {@code -Dfinchpost.bbr=false}, and where the kernel lacks BBR or refuses it to this process. */
    static final boolean ENABLED = !"false".equals(System.getProperty("finchpost.bbr")) && isPermitted();

    private BbrOption() {}

    private static boolean isPermitted() {
        if (!Epoll.isAvailable()) {
            return false;
        }
        EpollSocketChannel socket = new EpollSocketChannel();
        try {
            return socket.config().setOption(OPTION, VALUE);
        } catch (ChannelException _) {
            return false;
        } finally {
            socket.unsafe().closeForcibly();
        }
    }
}
