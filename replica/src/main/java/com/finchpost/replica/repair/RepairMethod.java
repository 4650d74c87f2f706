package com.finchpost.replica.repair;

/** The requests of the repair protocol. Each body starts with the format byte and the fingerprint salt. */
enum RepairMethod {
    TOP_TREE("/v1/repair/top-tree"),
    MATCHES("/v1/repair/matches"),
    RECORDS("/v1/repair/records");

    static final int FORMAT = 1;
    static final int MAX_REQUEST_BYTES = 256 * 1024;

    private final String path;

    RepairMethod(String path) {
        this.path = path;
    }

    String getPath() {
        return path;
    }
}
