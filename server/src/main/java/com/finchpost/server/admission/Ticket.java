package com.finchpost.server.admission;

import org.jspecify.annotations.Nullable;

/** Identifies one request or handshake to the schedulers, and holds their state for it. */
public final class Ticket {
    final ServiceClass serviceClass;
    final int clientKey;
    final int connectionId;
    final boolean knownClient;

    /** Confined to the connection's event loop. */
    FairQueue.@Nullable Job processorJob;

    /** Guarded by the {@link UplinkScheduler}, as is {@link #prepaidBytes}. */
    FairQueue.@Nullable Job uplinkJob;

    /** The estimate that was charged for a response whose length is not known yet. */
    long prepaidBytes;

    public Ticket(ServiceClass serviceClass, int clientKey, int connectionId, boolean knownClient) {
        this.serviceClass = serviceClass;
        this.clientKey = clientKey;
        this.connectionId = connectionId;
        this.knownClient = knownClient;
    }
}
