package com.finchpost.mirror.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.finchpost.files.DiskUsage;
import com.finchpost.mirror.repair.RepairProgress;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.tree.ShardSet;
import com.finchpost.replica.NodeCache;
import com.finchpost.store.StoreException;
import com.google.common.collect.Maps;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the shards that a mirror holds: those that the directory assigns, as far as the disk quota allows. */
public final class ShardOwnership {
    public static final String STORE_DIRECTORY_NAME = "store";

    private static final long QUOTA_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(900);

    private final Path dataDirectory;
    private final MirrorStore store;
    private final @Nullable QuotaPolicy quotaPolicy;
    private long nextQuotaCheckNanos = System.nanoTime();
    private volatile int shardCount;
    private volatile boolean listed;
    private volatile Set<Integer> ownedShards = Set.of();

    public ShardOwnership(Path dataDirectory, @Nullable Long quotaBytes, MirrorStore store) {
        this.dataDirectory = dataDirectory;
        this.store = store;
        this.quotaPolicy = quotaBytes == null
                ? null
                : new QuotaPolicy(
                        quotaBytes,
                        measureOtherBytes(),
                        store::tryReclaimSpace,
                        store::getFinishedPurgeCount,
                        System.nanoTime());
    }

    /** Returns whether a directory has assigned shards, possibly none, since the start. Thread-safe. */
    public boolean isAssigned() {
        return shardCount > 0;
    }

    /** Returns whether that directory has an entry for this mirror. Thread-safe. */
    public boolean isListed() {
        return listed;
    }

    /** Returns the state of the owned shards. Thread-safe. */
    public RepairProgress getProgress() {
        return store.getProgress();
    }

    /** Returns {@link MirrorStore#getDiskFailure}. Thread-safe. */
    public @Nullable String getDiskFailure() {
        return store.getDiskFailure();
    }

    /** Returns the size of all files in the data directory. Thread-safe. */
    public long measureDiskUsage() {
        return DiskUsage.measureBytes(dataDirectory);
    }

    /** Returns the disk quota to declare to the origin, or {@link Long#MAX_VALUE} for none. Thread-safe. */
    public long getUsableBytes() {
        return quotaPolicy == null ? Long.MAX_VALUE : quotaPolicy.getUsableBytes();
    }

    public Set<Integer> getOwnedShards() {
        return ownedShards;
    }

    /** Called by one thread, after each version. */
    public void updateShards(int newShardCount, @Nullable DirectoryEntry ownEntry) {
        List<Integer> assignedShards = ownEntry == null ? List.of() : ownEntry.shards();
        long now = System.nanoTime();
        if (quotaPolicy != null && !isAssigned()) {
            // The quota changes only with a restart.
            quotaPolicy.expectReassignment(now);
        }
        if (quotaPolicy != null && isAssigned() && now - nextQuotaCheckNanos >= 0) {
            nextQuotaCheckNanos = now + QUOTA_CHECK_INTERVAL_NANOS;
            try {
                long reservedBytes = store.getReservedBytes() - PageFileBudget.measureFileBytes(dataDirectory);
                RepairProgress progress = getProgress();
                quotaPolicy.checkUsage(
                        new QuotaPolicy.Usage(
                                Maps.toMap(ownedShards, shard -> store.estimateShardBytes(shardCount, shard)),
                                progress.readyShards(),
                                store.getShardHashes(shardCount, ownedShards),
                                progress.remainingBucketCount(),
                                measureOtherBytes(),
                                reservedBytes,
                                store.pollRequiredQuotaBytes() > 0),
                        now);
            } catch (StoreException _) {
                // A closed store does not grow, so the last selection remains valid.
            }
        }
        Set<Integer> validShards =
                assignedShards.stream().filter(shard -> shard < newShardCount).collect(toUnmodifiableSet());
        Set<Integer> selected = quotaPolicy == null
                ? validShards
                : quotaPolicy.selectShards(new ShardSet(newShardCount, validShards), now);
        if (newShardCount != shardCount || !selected.equals(ownedShards)) {
            BitSet shardBits = new BitSet();
            selected.forEach(shardBits::set);
            store.setOwnedShards(newShardCount, shardBits);
            ownedShards = selected;
            shardCount = newShardCount;
        }
        listed = ownEntry != null;
    }

    /** Omits the page file, which shrinks to the space that is left. */
    private long measureOtherBytes() {
        return Stream.ofNullable(dataDirectory.toFile().list())
                .flatMap(Stream::of)
                .filter(name -> !name.equals(STORE_DIRECTORY_NAME) && !name.equals(NodeCache.DIRECTORY_NAME))
                .mapToLong(name -> DiskUsage.measureBytes(dataDirectory.resolve(name)))
                .sum();
    }
}
