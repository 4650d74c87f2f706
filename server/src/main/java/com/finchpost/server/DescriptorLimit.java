package com.finchpost.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Keeps clients from taking the file descriptors that a node needs for its log, its store and its own connections. */
final class DescriptorLimit {
    /** A store keeps up to 4,096 files open. The rest is for outgoing connections and sockets not yet admitted. */
    private static final int MAX_RESERVED_COUNT = 8192;

    private DescriptorLimit() {}

    /** Lowers {@code max_connections} so that half of the free descriptors, or 8,192 if that is less, stay free. */
    static ServerConfig.Limits restrictConnections(ServerConfig.Limits limits) {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long freeCount = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
        int maxConnections =
                Math.clamp(freeCount - Math.min(freeCount / 2, MAX_RESERVED_COUNT), 1, limits.maxConnections());
        return new ServerConfig.Limits(maxConnections, limits.maxConcurrentRequests(), limits.requestTimeoutMillis());
    }
}
