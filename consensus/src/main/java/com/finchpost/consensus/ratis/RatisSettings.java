package com.finchpost.consensus.ratis;

import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.consensus.storage.SegmentFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis setting that safety depends on or that differs from its default. */
public final class RatisSettings {
    /** A follower notices a dead leader after at most twice this timeout. */
    static final Duration MAX_ELECTION_TIMEOUT = Duration.ofSeconds(1);

    private static final long SEGMENT_BYTES_PER_RETAINED_ENTRY = 80;

    private RatisSettings() {}

    public static RaftProperties createProperties(Path storageRoot, int retainedEntryCount) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RatisTransport.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageRoot.toFile()));
        configureDurability(properties);
        configureTimeouts(properties);
        configureSizes(properties);
        configureCompaction(properties, retainedEntryCount);
        return properties;
    }

    private static void configureDurability(RaftProperties properties) {
        Log.setUnsafeFlushEnabled(properties, false);
        Log.setAsyncFlushEnabled(properties, false);
        // AtomicAppends needs the log to change on the calling thread.
        Log.setAppendEntriesComposeEnabled(properties, false);
        // Accepts a torn tail; see LogRecovery.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
        // FollowerReplicator sends the commit index at once, so logging it would only double the fsyncs.
        Log.setLogMetadataEnabled(properties, false);
    }

    private static void configureTimeouts(RaftProperties properties) {
        Rpc.setTimeoutMin(properties, toTimeDuration(MAX_ELECTION_TIMEOUT.dividedBy(2)));
        Rpc.setTimeoutMax(properties, toTimeDuration(MAX_ELECTION_TIMEOUT));
        // How long a leader that resigned waits before it stands again; it can hold the only electable log. Ratis also
        // deposes a leader whose process paused for this long. That is harmless unless the value is below the maximum
        // election timeout, after which a leader without replies resigns anyway. See journal/vote-gate.md.
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, toTimeDuration(MAX_ELECTION_TIMEOUT));
        // Raft is safe across any pause, so a paused process resumes instead of closing its server.
        RaftServerConfigKeys.setCloseThreshold(properties, toTimeDuration(Duration.ofDays(365)));
        // A joining node is silent while it waits at its gate or installs a checkpoint.
        RaftServerConfigKeys.setStagingTimeout(properties, toTimeDuration(Duration.ofMinutes(1)));
        // No call id is ever retried, and the cache has no size limit.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toTimeDuration(ReplicatedLog.APPEND_TIMEOUT));
    }

    private static void configureSizes(RaftProperties properties) {
        Log.Appender.setBufferByteLimit(properties, SegmentFile.MAX_RECORD_SIZE);
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(SegmentFile.MAX_RECORD_SIZE.getSize() + 8));
        // Ratis preallocates by writing zeros. Those beyond the current entry reach the disk with its fsync.
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));
        RaftServerConfigKeys.Write.setByteLimit(properties, SizeInBytes.valueOf("256MB"));
    }

    private static void configureCompaction(RaftProperties properties, int retainedEntryCount) {
        // StateMachineAdapter purges the log itself, whatever the peers have received.
        Snapshot.setAutoTriggerEnabled(properties, false);
        Log.setPurgeGap(properties, 1);
        // Only whole segments are purged, so a segment of small entries must not outlast the retention by much.
        SizeInBytes segmentSize = SizeInBytes.valueOf(Math.clamp(
                retainedEntryCount * SEGMENT_BYTES_PER_RETAINED_ENTRY, 4L << 10, ReplicatedLog.MAX_SEGMENT_BYTES));
        Log.setSegmentSizeMax(properties, segmentSize);
    }

    private static TimeDuration toTimeDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
