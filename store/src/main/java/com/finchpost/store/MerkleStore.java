package com.finchpost.store;

import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.engine.Directories;
import com.finchpost.store.engine.Engine;
import com.finchpost.store.engine.EngineBatch;
import com.finchpost.store.engine.EngineSnapshot;
import com.finchpost.store.engine.SystemEntries;
import com.finchpost.store.engine.TableFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A data tree, a directory tree and a metadata key space on disk, changed atomically by one transaction at a time and
 * read through snapshots. Thread-safe. The store is a plain record set that knows its own bucket hashes; versions are
 * its callers' concern. See docs/design/storage.md.
 */
public final class MerkleStore implements AutoCloseable {
    private static final Duration MIN_REOPEN_INTERVAL = Duration.ofSeconds(3);

    /** The open engine with its latest snapshot, of which the store holds one reference. */
    private record State(Engine engine, PurgeScheduler purgeScheduler, StoreSnapshot snapshot) {}

    private final Path directory;
    private final StoreOptions options;

    /** A semaphore, because a transaction may end on another thread than it began on. */
    private final Semaphore writerPermit = new Semaphore(1, true);

    /** Replaced only by the holder of {@link #writerPermit}. */
    private volatile State state;

    // Guarded by writerPermit.
    private boolean commitFailed;
    private long nextReopenNanos = System.nanoTime();

    private boolean closed;

    private MerkleStore(Path directory, StoreOptions options, boolean deferred) {
        this.directory = directory;
        this.options = options;
        state = deferred
                ? createClosedState()
                : loadState(TopTree.createEmpty(options.bucketBits(), options.hashBlocks()));
        state.purgeScheduler().startSchedule();
    }

    /** Opens the store in {@code directory}, or creates an empty one. */
    public static MerkleStore open(Path directory, StoreOptions options) {
        finishDeletion(getDeletionPath(directory));
        return new MerkleStore(directory, options, /* deferred= */ false);
    }

    /**
     * Returns a store that appears empty, and behaves as after a failed write: {@link #beginTransaction} and {@link
     * #discardCorruptData} try to open {@code directory}.
     */
    public static MerkleStore openDeferred(Path directory, StoreOptions options) {
        return new MerkleStore(directory, options, /* deferred= */ true);
    }

    /** Loads RocksDB now rather than when the first store opens. Throws {@link UnsatisfiedLinkError}. */
    public static void loadNativeLibrary() {
        Engine.loadNativeLibrary();
    }

    /** Deletes a store that is not open. A crash leaves either the whole store or none. */
    public static void destroy(Path directory) {
        Path deletionPath = getDeletionPath(directory);
        finishDeletion(deletionPath);
        if (Files.exists(directory)) {
            Directories.renameDirectory(directory, deletionPath);
            finishDeletion(deletionPath);
        }
    }

    /** Returns the state after the latest commit. Never blocks. The caller closes it. */
    public StoreSnapshot openSnapshot() {
        while (true) {
            StoreSnapshot snapshot = state.snapshot();
            if (snapshot.tryRetain()) {
                return snapshot;
            }
        }
    }

    /**
     * Starts a transaction, after waiting for the previous one to close.
     *
     * <p>RocksDB refuses all writes after one has failed, so the store is reopened after a failed commit. That commit may
     * then turn out to be applied, and snapshots opened earlier throw {@link StoreException}.
     */
    public WriteTransaction beginTransaction() {
        writerPermit.acquireUninterruptibly();
        try {
            reopenIfFailed();
            return new WriteTransaction(this, openSnapshot());
        } catch (RuntimeException e) {
            releaseWriter();
            throw e;
        }
    }

    /**
     * Returns {@code snapshot} with {@code mutations} applied in memory, or null if their {@link
     * WriteTransaction#estimateHeapBytes estimate} exceeds {@code maxHeapBytes}. Not thread-safe, and valid while {@code
     * snapshot} is open.
     */
    public @Nullable StoreReader createOverlay(
            StoreSnapshot snapshot, TreeId tree, List<Mutation> mutations, long maxHeapBytes) {
        // It is never committed or closed, so it needs neither the writer permit nor a reference to the snapshot.
        WriteTransaction overlay = new WriteTransaction(this, snapshot);
        for (Mutation mutation : mutations) {
            overlay.apply(tree, mutation);
            if (overlay.estimateHeapBytes() > maxHeapBytes) {
                return null;
            }
        }
        return overlay;
    }

    /** Makes all commits that {@link #openSnapshot} shows survive power loss. */
    public void sync() {
        state.engine().getWriter().syncWrites();
    }

    /** Writes a durable copy that {@link #open} accepts, using hard links. The directory must not exist yet. */
    public void createCheckpoint(Path checkpointDirectory) {
        state.engine().getWriter().createCheckpoint(checkpointDirectory);
    }

    /**
     * Declares that the latest commit has every deletion through {@code version}, and schedules any {@link PurgeRequest}.
     * The owner calls it periodically, from one thread.
     */
    public void recordVersion(long version) {
        try (StoreSnapshot snapshot = openSnapshot()) {
            state.purgeScheduler().recordVersion(snapshot.getSequence(), version, PurgeRequest.readVersion(snapshot));
        }
    }

    /** Returns a recorded version such that no value deleted or replaced up to it is in the store's files, or 0. */
    public long getPurgedVersion() {
        return state.purgeScheduler().getPurgedVersion();
    }

    /** Returns whether a purge is running or requested. It cannot finish while an older snapshot is open. */
    public boolean isPurgePending() {
        return state.purgeScheduler().isPurgePending();
    }

    /**
     * Requests a purge if 1/32 of the store's size was overwritten since the last such purge. Returns whether that or
     * another purge is unfinished, and so may still free space. Does not wait for it.
     */
    public boolean tryReclaimSpace() {
        return state.purgeScheduler().tryReclaimSpace();
    }

    /** Returns the number of background purges that have succeeded or failed since the engine was last opened. */
    public long getFinishedPurgeCount() {
        return state.purgeScheduler().getFinishedPurgeCount();
    }

    /** Returns the size of all files, including the write-ahead log and unfinished compaction output. */
    public long getDiskUsageBytes() {
        return state.engine().getDiskUsageBytes();
    }

    /** Returns the part of the quota that files use or that pending compactions can need; 0 without a quota. */
    public long getReservedBytes() {
        return state.engine().getReservedBytes();
    }

    /** Estimates the disk bytes of the data buckets {@code [fromBucket, toBucket)}. */
    public long estimateDiskBytes(int fromBucket, int toBucket) {
        return estimateBytes(fromBucket, toBucket, /* includeMemtables= */ true);
    }

    /** Like {@link #estimateDiskBytes}, but omits the memtables, which hold every overwritten page uncompressed. */
    public long estimateFlushedBytes(int fromBucket, int toBucket) {
        return estimateBytes(fromBucket, toBucket, /* includeMemtables= */ false);
    }

    /** Like {@link #estimateDiskBytes}, but omits overwritten and deleted data. Reads all records of the buckets. */
    public long measureLiveBytes(int fromBucket, int toBucket) throws InterruptedException {
        try (StoreSnapshot snapshot = openSnapshot()) {
            return snapshot.getTree(TreeId.DATA).measureLiveBytes(fromBucket, toBucket);
        }
    }

    private long estimateBytes(int fromBucket, int toBucket, boolean includeMemtables) {
        return state.snapshot().getTree(TreeId.DATA).estimateDiskBytes(fromBucket, toBucket, includeMemtables)
                + ((state.engine().getBlobBytes() * (toBucket - fromBucket)) >> options.bucketBits());
    }

    /**
     * Reads every table file, including the blocks that only a compaction would read. Blob files are not covered.
     *
     * @param progressListener runs after each file
     * @throws StoreCorruptionException if a checksum differs
     */
    public void verifyTableFiles(Runnable progressListener) {
        TableFile.verifyFiles(state.engine(), progressListener);
    }

    /** Rewrites the store without its deleted records. Blocks until that is done, and while an older snapshot is open. */
    public void purgeDeletedRecords() {
        state.purgeScheduler().runPurge();
    }

    /** Whether an operation has thrown {@link StoreCorruptionException} since the store was last opened. */
    public boolean isCorruptionDetected() {
        return state.engine().isCorruptionDetected();
    }

    /**
     * Makes the store usable after a {@link StoreCorruptionException} by emptying the affected buckets, or at worst both
     * trees and the metadata. Reads every file. Snapshots opened earlier throw {@link StoreException} from then on. Does
     * nothing if no corruption was detected since the last call. The caller must not hold a transaction.
     */
    public void discardCorruptData() {
        writerPermit.acquireUninterruptibly();
        try {
            synchronized (this) {
                Engine engine = state.engine();
                // A closed engine means that reopening has failed, possibly because of corruption.
                if (!closed && (engine.isCorruptionDetected() || engine.isClosed())) {
                    engine.close();
                    CorruptionRecovery.discardCorruptData(directory, options, engine.listCorruptKeys());
                    reopenEngine();
                }
            }
        } finally {
            releaseWriter();
        }
    }

    /** Waits for disk operations in progress. Later ones throw {@link StoreException}, also on open snapshots. */
    @Override
    public synchronized void close() {
        closed = true;
        state.engine().close();
    }

    void commitBatch(
            Durability durability, TopTree dataHashes, TopTree directoryHashes, Consumer<EngineBatch> builder) {
        Engine engine = state.engine();
        try {
            engine.getWriter().writeBatch(durability, builder);
        } catch (DiskQuota.ExceededException e) {
            throw e;
        } catch (StoreException e) {
            // Reopening does not remove corruption; that is left to discardCorruptData.
            commitFailed = !(e instanceof StoreCorruptionException);
            throw e;
        }
        replaceState(new State(
                engine,
                state.purgeScheduler(),
                new StoreSnapshot(engine, engine.openSnapshot(), dataHashes, directoryHashes)));
    }

    void recordOverwrites(long byteCount) {
        if (byteCount > 0) {
            state.purgeScheduler().recordOverwrites(state.snapshot().getSequence(), byteCount);
        }
    }

    void startPurgeIfDue(long clearedBytes) {
        state.purgeScheduler().startPurgeIfDue(clearedBytes);
    }

    boolean minimizesWrites() {
        return options.minimizesWrites();
    }

    void releaseWriter() {
        writerPermit.release();
    }

    private synchronized void reopenIfFailed() {
        if (closed || !(commitFailed || state.engine().isClosed())) {
            return;
        }
        if (System.nanoTime() - nextReopenNanos < 0) {
            throw new StoreException("store " + directory + " is waiting to be reopened after a disk failure");
        }
        nextReopenNanos = System.nanoTime() + MIN_REOPEN_INTERVAL.toNanos();
        reopenEngine();
    }

    private void reopenEngine() {
        state.engine().close();
        replaceState(loadState(state.snapshot().getTopTree(TreeId.DATA)));
        state.purgeScheduler().startSchedule();
        commitFailed = false;
    }

    private void replaceState(State next) {
        StoreSnapshot previous = state.snapshot();
        state = next;
        previous.close();
    }

    private State loadState(TopTree previousDataHashes) {
        Engine engine = Engine.open(directory, options);
        try {
            SystemEntries.checkFormat(engine, options.bucketBits());
            if (options.minimizesWrites()) {
                SystemEntries.writeLeafLogFormat(engine, options.bucketBits());
            }
            EngineSnapshot snapshot = engine.openSnapshot();
            TopTree dataHashes = StoredTree.loadTopTree(snapshot, TreeId.DATA, previousDataHashes);
            TopTree directoryHashes = StoredTree.loadTopTree(snapshot, TreeId.DIRECTORY, TopTree.createEmpty(0));
            return createState(snapshot, dataHashes, directoryHashes);
        } catch (RuntimeException e) {
            engine.close();
            throw e;
        }
    }

    private State createClosedState() {
        loadNativeLibrary();
        EngineSnapshot snapshot = Engine.createClosedSnapshot(directory);
        return createState(
                snapshot, TopTree.createEmpty(options.bucketBits(), options.hashBlocks()), TopTree.createEmpty(0));
    }

    private State createState(EngineSnapshot snapshot, TopTree dataHashes, TopTree directoryHashes) {
        Engine engine = snapshot.getEngine();
        return new State(
                engine,
                new PurgeScheduler(engine, options.purgeInterval(), new StorePurge(this, engine)),
                new StoreSnapshot(engine, snapshot, dataHashes, directoryHashes));
    }

    private static void finishDeletion(Path deletionPath) {
        if (Files.isSymbolicLink(deletionPath) && Files.isDirectory(deletionPath)) {
            Directories.deleteEngineFiles(deletionPath);
        }
        Directories.deleteRecursively(deletionPath);
    }

    private static Path getDeletionPath(Path directory) {
        return directory.resolveSibling(directory.getFileName() + ".deleting");
    }
}
