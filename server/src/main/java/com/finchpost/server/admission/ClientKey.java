package com.finchpost.server.admission;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.net.InetAddress;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Maps client addresses to a fixed number of slots, so that per-client state has a constant size and stores no address.
 * The hash key is random, so a client cannot choose whose slot it shares.
 */
public final class ClientKey {
    static final int SLOT_COUNT = 512;

    private final HashFunction hash = Hashing.sipHash24(
            ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());

    /** Treats an IPv6 /64 as one client, since one subscriber has all its addresses. */
    public int computeSlot(InetAddress address) {
        byte[] bytes = address.getAddress();
        return hash.hashBytes(bytes, 0, Math.min(bytes.length, 8)).asInt() & (SLOT_COUNT - 1);
    }
}
