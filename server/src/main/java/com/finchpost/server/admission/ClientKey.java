package com.finchpost.server.admission;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.net.InetAddress;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Maps client addresses to 32-bit keys, so that no per-client state stores an address. The hash key is random, so a
 * client cannot choose whose key it shares.
 */
public final class ClientKey {
    private final HashFunction hash = Hashing.sipHash24(
            ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());

    /** Treats an IPv6 /64 as one client, since one subscriber has all its addresses. */
    public int computeKey(InetAddress address) {
        byte[] bytes = address.getAddress();
        return hash.hashBytes(bytes, 0, Math.min(bytes.length, 8)).asInt();
    }
}
