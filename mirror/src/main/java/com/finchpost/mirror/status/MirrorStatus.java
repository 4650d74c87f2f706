package com.finchpost.mirror.status;

import com.finchpost.mirror.sync.SyncStatus;
import com.finchpost.mirror.time.ShieldStatus;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a mirror's {@code GET /v1/status}. Times are milliseconds since 1970.
 *
 * @param timeMillis the mirror's wall clock
 * @param version the version that clients get
 * @param fresh whether clients still accept that version
 * @param synced whether it is fresh and every held shard is ready
 * @param directoryEntry the mirror's record in the newest directory that it has
 * @param shield null unless that record is a shield's
 * @param problems why the mirror gets less traffic than it could, most serious first
 */
public record MirrorStatus(
        int format,
        String id,
        String key,
        long timeMillis,
        long uptimeSeconds,
        @Nullable Long version,
        @Nullable Long signedAtMillis,
        boolean fresh,
        boolean synced,
        @Nullable DirectoryEntry directoryEntry,
        @Nullable ShieldStatus shield,
        Storage storage,
        Traffic traffic,
        SyncStatus sync,
        @Nullable Long certificateExpiryMillis,
        List<Problem> problems) {
    public static final String PATH = "/v1/status";
    static final int FORMAT = 1;

    public MirrorStatus {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    /** The store. {@code assigned} is false until the mirror has read a directory, which names its shards. */
    public record Storage(
            boolean assigned,
            List<Integer> heldShards,
            List<Integer> readyShards,
            int heldBucketCount,
            int remainingBucketCount,
            long usedBytes,
            @Nullable Long quotaBytes) {}

    /** Counts since the start, except the monthly ones. */
    public record Traffic(
            long clientRequestCount,
            long shedRequestCount,
            long sentBytes,
            long receivedBytes,
            long monthlyBytes,
            @Nullable Long monthlyCapBytes,
            boolean monthlyCapExhausted) {}

    /** A problem with a stable {@code code}, its {@code cause}, and the {@code remedy} for the operator. */
    public record Problem(String code, String cause, String remedy) {}

    MirrorStatus withProblems(List<Problem> newProblems) {
        return new MirrorStatus(
                format,
                id,
                key,
                timeMillis,
                uptimeSeconds,
                version,
                signedAtMillis,
                fresh,
                synced,
                directoryEntry,
                shield,
                storage,
                traffic,
                sync,
                certificateExpiryMillis,
                newProblems);
    }
}
