package com.finchpost.replica;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.replica.cache.EntryCache;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreException;
import com.finchpost.store.StoreSnapshot;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns a node's {@link EntryCache}, and the thread that applies the disk's limits and forced purges to its page file. */
public final class NodeCache implements Closeable {
    public static final String DIRECTORY_NAME = "pages";
    public static final long DEFAULT_FILE_BYTES = 3L << 30;
    public static final long DEFAULT_BUFFER_BYTES = 8L << 20;

    private static final Logger LOG = LoggerFactory.getLogger(NodeCache.class);

    private final Path dataDirectory;
    private final Limits limits;
    private final Replica replica;
    private final EntryCache entries;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("page-file").factory());

    /**
     * The sizes of the page file and of the heap buffer.
     *
     * @param quotaBytes returns what a disk quota currently leaves for the file; it may block
     */
    public record Limits(long fileBytes, long bufferBytes, LongSupplier quotaBytes) {
        public static Limits ofFile(long fileBytes) {
            return new Limits(fileBytes, DEFAULT_BUFFER_BYTES, () -> fileBytes);
        }
    }

    private NodeCache(Path dataDirectory, Limits limits, Replica replica, InstantSource clock) {
        this.dataDirectory = dataDirectory;
        this.limits = limits;
        this.replica = replica;
        Path directory = dataDirectory.resolve(DIRECTORY_NAME);
        // Older configurations ask for 80 MiB, which the default heap cannot hold beside the index.
        long bufferBytes = Math.min(limits.bufferBytes(), Runtime.getRuntime().maxMemory() / 16);
        entries = new EntryCache(directory, limits.fileBytes(), bufferBytes, clock, () -> {
            List<PublishedVersion> window = replica.getVersions();
            return window.isEmpty() ? -1 : window.getLast().getVersion();
        });
    }

    /** Opens the page file under {@code dataDirectory}, and indexes its entries in the background. */
    public static NodeCache start(Path dataDirectory, Limits limits, Replica replica, InstantSource clock) {
        var cache = new NodeCache(dataDirectory, limits, replica, clock);
        cache.endSecond();
        var _ = cache.timer.scheduleWithFixedDelay(cache::endSecond, 1, 1, SECONDS);
        Thread.ofPlatform().daemon().name("page-file-scan").start(cache.entries::loadIndex);
        return cache;
    }

    public EntryCache getEntries() {
        return entries;
    }

    @Override
    public void close() {
        timer.close();
        try {
            entries.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void endSecond() {
        try {
            // The store keeps at least as much free space as the file takes.
            long diskBytes = (dataDirectory.toFile().getUsableSpace() + entries.getFileBytes()) / 2;
            long quotaBytes = limits.quotaBytes().getAsLong();
            entries.endSecond(Math.min(limits.fileBytes(), Math.min(diskBytes, quotaBytes)), readPurgeRequest());
        } catch (RuntimeException e) {
            LOG.warn("Maintenance of the page file in {} failed", dataDirectory, e);
        }
    }

    private long readPurgeRequest() {
        try (StoreSnapshot snapshot = replica.acquireLatestSnapshot()) {
            return snapshot == null ? 0 : PurgeRequest.readVersion(snapshot);
        } catch (StoreException _) {
            // The store is being reopened. The request stays in its directory tree.
            return 0;
        }
    }
}
