package com.finchpost.harness.fault;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What a test mirror does. Its name on the command line is lower case with hyphens. */
public enum Behavior {
    HONEST,
    /** Changes a value in answers to clients and in sections for forwarding mirrors. */
    TAMPER,
    /** Hides a record behind its correct hash. */
    OMIT,
    /** Hides every matching record behind correct hashes. */
    FORGE_ABSENCE,
    /** Sends an older version's records under the newest root. */
    MIX_VERSIONS,
    /** Serves one version forever, whatever the client's floor. */
    FREEZE,
    /** Alternates between the newest version and an old one. */
    ROLLBACK,
    /** Serves and announces versions late, and says so when it is behind a client's floor. */
    LAG,
    /** Is {@link #UNREACHABLE} half of the time. */
    VANISH,
    /** Accepts requests and never answers. */
    STALL,
    /** Sends correct bodies at ten bytes a second. */
    TRICKLE,
    /** Sends bodies that never end. */
    ENDLESS,
    /** Tampers with one answer in five. */
    INTERMITTENT,
    /** Tampers with answers to clients, and is honest to mirrors. */
    LIE_TO_CLIENTS,
    /** Corrupts feed payloads and repair data. */
    CORRUPT_SYNC,
    /** Announces versions, and never sends their payloads or repair data. */
    WITHHOLD_SYNC,
    /** Subscribes to the origin's feed for every shard, and relays nothing. */
    OCCUPY_SLOTS,
    /** Is {@link #OFFLINE} half of the time, and restarts from its disk in between. */
    CHURN,
    /** Changes a value in differences, and is honest otherwise. */
    CORRUPT_DIFFERENCES,
    /** Never answers a request for a difference, and is honest otherwise. */
    WITHHOLD_DIFFERENCES,
    /** Sends correct differences 1.5 s late, just within the requester's timeout. */
    DELAY_DIFFERENCES,
    /** Ignores the base of a section request and has no route for batches, as release 0.4.0 does. */
    IGNORE_BASE,
    /** Hides a one-star review behind its correct hash, and is honest otherwise, also about the index. */
    HIDE_ONE_STAR,
    /** Runs, but all its packets are lost. */
    UNREACHABLE,
    /** Does not run. Connections to it time out and are not refused. */
    OFFLINE;

    /** The misbehaviours of a mirror that is online. */
    public static List<Behavior> listFaults() {
        return List.copyOf(EnumSet.range(TAMPER, DELAY_DIFFERENCES));
    }

    @JsonCreator
    public static Behavior parse(String name) {
        String normalized = name.strip().toLowerCase(Locale.ROOT).replace('_', '-');
        return Stream.of(values())
                .filter(behavior -> behavior.toString().equals(normalized))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown behavior '" + name + "'; expected one of " + List.of(values())));
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
