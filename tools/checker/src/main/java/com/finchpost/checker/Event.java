package com.finchpost.checker;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history. Times are microseconds since 1970 on the recorder's clock, which no fault changes. A sort key
 * has one character per byte (ISO 8859-1), and a company is a normalised host name.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Event.Start.class, name = "start"),
    @JsonSubTypes.Type(value = Event.Trust.class, name = "trust"),
    @JsonSubTypes.Type(value = Event.Origins.class, name = "origins"),
    @JsonSubTypes.Type(value = Event.Import.class, name = "import"),
    @JsonSubTypes.Type(value = Event.Facets.class, name = "facets"),
    @JsonSubTypes.Type(value = Event.JournalRead.class, name = "journal_read"),
    @JsonSubTypes.Type(value = Event.Write.class, name = "write"),
    @JsonSubTypes.Type(value = Event.Reply.class, name = "reply"),
    @JsonSubTypes.Type(value = Event.Lookup.class, name = "lookup"),
    @JsonSubTypes.Type(value = Event.DirectoryLookup.class, name = "directory_lookup"),
    @JsonSubTypes.Type(value = Event.DirectoryChange.class, name = "directory_change"),
    @JsonSubTypes.Type(value = Event.StolenKey.class, name = "stolen_key"),
    @JsonSubTypes.Type(value = Event.Restore.class, name = "restore"),
    @JsonSubTypes.Type(value = Event.AuditTrailRead.class, name = "audit_trail_read"),
    @JsonSubTypes.Type(value = Event.FailedLookup.class, name = "failed_lookup"),
    @JsonSubTypes.Type(value = Event.Probe.class, name = "probe"),
    @JsonSubTypes.Type(value = Event.Fault.class, name = "fault"),
    @JsonSubTypes.Type(value = Event.Expectation.class, name = "expectation"),
    @JsonSubTypes.Type(value = Event.StepTimeout.class, name = "step_timeout"),
    @JsonSubTypes.Type(value = Event.TimeJump.class, name = "time_jump"),
    @JsonSubTypes.Type(value = Event.Device.class, name = "device"),
    @JsonSubTypes.Type(value = Event.Shields.class, name = "shields"),
    @JsonSubTypes.Type(value = Event.TimeRequest.class, name = "time_request"),
    @JsonSubTypes.Type(value = Event.TimeProof.class, name = "time_proof"),
    @JsonSubTypes.Type(value = Event.Measurement.class, name = "measurement"),
    @JsonSubTypes.Type(value = Event.End.class, name = "end")
})
public sealed interface Event {
    int FORMAT = 5;

    /**
     * The first line of a file.
     *
     * @param exclusive whether the history holds every record of the network, so that data roots can be recomputed
     * @param clockErrorMicros how far this recorder's clock may be from the true time
     */
    record Start(int format, long time, String trustRoot, boolean exclusive, long clockErrorMicros) implements Event {}

    /** A later trust root, as a node served it. */
    record Trust(String note) implements Event {}

    /** The ids of the origin nodes. */
    record Origins(List<String> nodes) implements Event {}

    /** A record that exists before the first version. */
    record Import(String company, String key, Value value) implements Event {}

    /** The rating, or 0, and the language, or "", of the value with {@code digest}. Any other value has neither. */
    record Facets(String digest, int rating, String language) implements Event {}

    /**
     * New records of the origin's journals, which no write determines, but the data root covers. Together, these
     * events have every such record up to {@code completeVersion}.
     */
    record JournalRead(long completeVersion, List<JournalRecord> records) implements Event {}

    /**
     * A transaction, recorded before it is first sent. Transactions that share a key must be sent so that they apply in
     * the order of their lines.
     */
    record Write(String id, long time, List<Condition> preconditions, List<Operation> operations) implements Event {}

    /** The outcome of one submission of a {@link Write}. {@code version} is 0 unless it is acknowledged. */
    record Reply(
            String id,
            long start,
            long end,
            Outcome outcome,
            long version,
            @Nullable String reason) implements Event {}

    /**
     * An accepted answer. The client accepted it between {@code received} and {@code end}.
     *
     * @param client names a version floor, which several client instances may share
     * @param received when the first response to this query reached the client
     * @param audit whether the lookup is part of the final read of all written companies
     */
    record Lookup(
            String client,
            long start,
            long received,
            long end,
            String node,
            String root,
            List<Range> ranges,
            boolean audit)
            implements Event {}

    /** An accepted answer from the directory tree. Its ranges cover all partitions. */
    record DirectoryLookup(Lookup lookup) implements Event {}

    /** A node's addition to or removal from the directory, requested at {@code time} and in effect by {@code version}. */
    record DirectoryChange(String partition, String key, boolean listed, long time, long version) implements Event {}

    /** From {@code time}, an attacker has the online key of {@code epoch}, and signs versions from {@code firstVersion}. */
    record StolenKey(long epoch, long time, long firstVersion) implements Event {}

    /**
     * A restore from an archive, which recovered {@code version} and continued with {@code nextVersion}. The versions in
     * between are lost. Their acknowledgements are void, and their writers must send those transactions again.
     *
     * @param signingTime the timestamp of {@code version}
     * @param archiverStopped whether a fault kept the archive behind until the origin was lost
     */
    record Restore(long version, long signingTime, long nextVersion, boolean archiverStopped) implements Event {
        boolean hasLost(long candidateVersion) {
            return version < candidateVersion && candidateVersion < nextVersion;
        }
    }

    /** A restored origin's audit trail, which must be complete after {@code afterVersion}, through {@code lastVersion}. */
    record AuditTrailRead(long afterVersion, long lastVersion, Map<String, Long> versionById) implements Event {
        boolean covers(long version) {
            return afterVersion < version && version <= lastVersion;
        }
    }

    /** A lookup without an answer. {@code sources} are the nodes known to the client, or empty if it may fail. */
    record FailedLookup(String client, long start, long end, List<String> sources, String error) implements Event {}

    /**
     * Requests for a node's signed root, its shards and a time proof.
     *
     * @param root null if the node served none
     * @param complete whether the node is configured to hold all data
     * @param missingShards the shards that a mirror did not report as ready
     */
    record Probe(
            String node,
            long start,
            long end,
            @Nullable String root,
            boolean complete,
            List<Integer> missingShards,
            boolean provesTime)
            implements Event {}

    /**
     * Injected faults on {@code nodes}, of which {@code misbehavingNodes} may falsify or withhold responses.
     *
     * @param quorumLost whether the origin may be unable to sign versions
     */
    record Fault(
            String name, long start, long end, List<String> nodes, List<String> misbehavingNodes, boolean quorumLost)
            implements Event {
        boolean overlaps(long from, long to) {
            return start <= to && from <= end;
        }
    }

    /** A condition that the schedule waited for, such as recovery from a fault. */
    record Expectation(
            String name, long start, long end, @Nullable String failure) implements Event {}

    /** A fault that did not take effect, so that its scenario tested less than it should. */
    record StepTimeout(long time, String problem) implements Event {}

    /** From {@code time}, the true time is {@code micros} further ahead of the recorder's clock. */
    record TimeJump(long time, long micros) implements Event {}

    /**
     * The conditions of {@code client} from {@code time}. A client without this event has a correct clock.
     *
     * @param clockErrorMillis the wall clock minus the true time
     * @param observed whether a running client's monotonic clock or a boot clock spans the change to this clock error
     * @param guessed whether faulty nodes send the device's time in their {@code Date} header
     * @param timeSources the nodes from which the client can get a time proof, if they have one
     * @param nonReplayingNodes the nodes that replay no recorded answer to this client; null if no node replays one
     * @param mirrors null if unknown, which allows the longest interval between key-epoch checks
     * @param description for the report; no verdict depends on it
     */
    record Device(
            String client,
            long time,
            long clockErrorMillis,
            boolean observed,
            boolean guessed,
            List<String> timeSources,
            @Nullable List<String> nonReplayingNodes,
            @Nullable ConfiguredMirrors mirrors,
            String description)
            implements Event {
        boolean receivesReplaysFrom(String node) {
            return nonReplayingNodes != null && !nonReplayingNodes.contains(node);
        }
    }

    /**
     * The mirrors in a client's configuration.
     *
     * @param epochSource the honest node that responds for all of them but one, without a fault; null if there is none
     */
    record ConfiguredMirrors(int count, @Nullable String epochSource) {}

    /**
     * Accompanies each {@link Device} event of a client whose configuration lists shields.
     *
     * @param reachable the honest shields that the client can ask directly
     * @param hasSigner whether those, or its honest mirrors, return a shield's time proof
     * @param stolenFromMillis the earliest time that its faulty nodes can sign with a shield's key; null if they have none
     */
    record Shields(
            String client,
            long time,
            List<String> reachable,
            boolean hasSigner,
            @Nullable Long stolenFromMillis) implements Event {}

    /** A request for a time proof. Recorded only for a client with {@link Device} events, like {@link TimeProof}. */
    record TimeRequest(String client, long time) implements Event {}

    /** The signed {@code note} of a response whose hash path starts at the nonce of a {@link TimeRequest}. */
    record TimeProof(String client, long time, String note) implements Event {}

    /** An increase of a named counter. No verdict depends on it. */
    record Measurement(String name, long time, long amount) implements Event {}

    /** The last line of a file. */
    record End(long time) implements Event {}

    /** A put; without {@code value}, a delete; without {@code key} as well, the deletion of the company. */
    record Operation(
            String company, @Nullable String key, @Nullable Value value) {}

    /** Requires a record to have {@code value}, or to be absent if that is null. */
    record Condition(String company, String key, @Nullable Value value) {}

    /** One range of a query, and the result that the client returned for it. */
    record Range(
            String company,
            String low,
            String high,
            int limit,
            List<Row> rows,
            @Nullable String cursor) {}

    /** The first 8 bytes of {@code key} are the version that added the record, which was signed in {@code minute}. */
    record JournalRecord(String partition, long minute, String key, Value value) {}

    record Row(String key, Value value) {}

    enum Outcome {
        ACKNOWLEDGED,
        REFUSED,
        UNKNOWN
    }
}
