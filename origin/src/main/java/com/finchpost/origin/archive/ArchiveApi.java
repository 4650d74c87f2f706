package com.finchpost.origin.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import com.google.common.collect.Comparators;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The paths and JSON bodies that an archiver uses besides those of backups. */
public final class ArchiveApi {
    static final String PROGRESS_PATH = "/v1/archive/progress";
    static final String LOG_PATH = "/v1/archive/log";

    // Headers, because archivers and nodes of release 0.6.0 refuse unknown JSON members.

    /** Of a report: the id of the archive that it describes. */
    static final String ARCHIVE_ID_HEADER = "finchpost-archive-id";

    /** Of the reply to a report: the signed time of the node's latest version. */
    public static final String SIGNED_MILLIS_HEADER = "finchpost-signed-millis";

    /** The status with which a node refuses a range that it has compacted. */
    static final int STATUS_COMPACTED = 410;

    private ArchiveApi() {}

    static String digestTrustRoots(List<String> trustRoots) {
        return Hash.digest(String.join("", trustRoots).getBytes(UTF_8)).toString();
    }

    /**
     * What the archive durably holds of one history. Each component only grows.
     *
     * @param copiedIndex the last entry in the archive; a node may compact its log up to it
     * @param restorable the last entry that a base and the log after it reproduce
     * @param baseMillis the signed time of the newest base; 0 without one
     * @param purgedVersion the archive holds nothing that was removed through this version
     */
    public record Progress(long copiedIndex, LogPosition restorable, long baseMillis, long purgedVersion) {
        static final Progress NONE = new Progress(0, LogPosition.INITIAL, 0, 0);

        Progress mergeWith(Progress other) {
            return new Progress(
                    Math.max(copiedIndex, other.copiedIndex),
                    Comparators.max(restorable, other.restorable),
                    Math.max(baseMillis, other.baseMillis),
                    Math.max(purgedVersion, other.purgedVersion));
        }

        /** Returns the part that a node can accept, whose state is {@code head} and whose log ends at {@code commitIndex}. */
        Progress limitTo(StateHead head, long commitIndex) {
            return new Progress(
                    Math.min(copiedIndex, commitIndex),
                    new LogPosition(
                            Math.min(restorable.term(), head.position().term()),
                            Math.min(restorable.index(), head.position().index())),
                    Math.min(baseMillis, head.timestampMillis()),
                    Math.min(purgedVersion, head.version()));
        }

        /** Returns, in each component, the highest value that {@code count} of the {@code reports} reach. */
        static Progress selectRank(Collection<Progress> reports, int count) {
            if (count == 0 || reports.size() < count) {
                return NONE;
            }
            return new Progress(
                    OriginGroup.selectRank(reports, Progress::copiedIndex, count),
                    reports.stream().map(Progress::restorable).sorted().toList().get(reports.size() - count),
                    OriginGroup.selectRank(reports, Progress::baseMillis, count),
                    OriginGroup.selectRank(reports, Progress::purgedVersion, count));
        }
    }

    /**
     * An archiver's heartbeat.
     *
     * @param historyId that of {@code progress}; null before the archive has a timeline
     * @param knownVersion the reply lists the seals after this version
     * @param trustDigest the {@link #digestTrustRoots} of the archive's trust roots
     */
    record Report(@Nullable UUID historyId, Progress progress, long knownVersion, String trustDigest) {}

    /**
     * A node's reply to a {@link Report}.
     *
     * @param position the entry that sealed {@code version}, which is the node's latest
     * @param purgeVersion the version through which an operator has requested a purge, or 0
     * @param trustRoots that of every key epoch, oldest first; empty if they match the report's digest
     */
    record NodeState(
            UUID historyId,
            long version,
            LogPosition position,
            long purgeVersion,
            List<Seal> seals,
            List<String> originUrls,
            List<String> trustRoots) {}

    /** Identifies the state of a version. All correct nodes compute the same. */
    public record Seal(long version, LogPosition position, String rootDigest) {
        public static Seal of(SignedRoot root, StateHead head) {
            return new Seal(
                    root.getVersion(),
                    head.position(),
                    Hash.digest(root.getEncoded().array()).toString());
        }
    }
}
