package com.finchpost.replica.repair;

import com.finchpost.server.TrafficClass;

/** The requests of the repair protocol. Each body starts with the format byte and the fingerprint salt. */
enum RepairMethod {
    // A returning mirror needs these two before it can relieve overloaded peers, so they rank with lookups.
    TOP_TREE("/v1/repair/top-tree", TrafficClass.CLIENT),
    DIRECTORY("/v1/repair/directory", TrafficClass.CLIENT),

    MISSING("/v1/repair/missing", TrafficClass.REPAIR),
    SPLIT_KEYS("/v1/repair/split-keys", TrafficClass.REPAIR),
    MATCHES("/v1/repair/matches", TrafficClass.REPAIR),
    RECORDS("/v1/repair/records", TrafficClass.REPAIR);

    static final int FORMAT = 1;
    static final int MAX_REQUEST_BYTES = 256 * 1024;

    private final String path;
    private final TrafficClass trafficClass;

    RepairMethod(String path, TrafficClass trafficClass) {
        this.path = path;
        this.trafficClass = trafficClass;
    }

    TrafficClass getTrafficClass() {
        return trafficClass;
    }

    String getPath() {
        return path;
    }
}
