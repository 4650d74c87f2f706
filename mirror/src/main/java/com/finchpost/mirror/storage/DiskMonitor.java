package com.finchpost.mirror.storage;

import com.finchpost.store.DiskQuota;
import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns a series of failed writes, as on a full disk, into one log line and one status. Thread-safe. */
final class DiskMonitor {
    /** The delay before a writer tries again. It limits the records that are fetched in vain. */
    static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(DiskMonitor.class);

    /** A success does not end a series, because a nearly full disk accepts small writes. */
    private static final Duration FAILURE_LIFETIME = RETRY_INTERVAL.multipliedBy(3);

    private final Path dataDirectory;
    private final Ticker ticker;
    private @Nullable String failure;
    private long lastFailureNanos;
    private long requiredQuotaBytes;

    DiskMonitor(Path dataDirectory, Ticker ticker) {
        this.dataDirectory = dataDirectory;
        this.ticker = ticker;
    }

    /** Returns the bytes that this process has written to block devices, or NaN if the kernel does not count them. */
    static double readWrittenBytes() {
        try (var reader = Files.newBufferedReader(Path.of("/proc/self/io"))) {
            Properties counters = new Properties();
            counters.load(reader);
            return Double.parseDouble(counters.getProperty("write_bytes"));
        } catch (IOException _) {
            return Double.NaN;
        }
    }

    synchronized void reportFailure(Exception cause) {
        if (getFailure() == null) {
            failure = "Cannot write to " + describeDisk() + ": " + cause.getMessage();
            LOG.error("{}. The mirror forwards lookups and retries by itself.", failure);
        }
        lastFailureNanos = ticker.read();
        if (cause instanceof DiskQuota.ExceededException exceeded) {
            requiredQuotaBytes = Math.max(requiredQuotaBytes, exceeded.getRequiredBytes());
        }
    }

    /** Returns the quota that would have admitted each write refused since the last call, or 0 if there was none. */
    synchronized long pollRequiredQuotaBytes() {
        long bytes = requiredQuotaBytes;
        requiredQuotaBytes = 0;
        return bytes;
    }

    /** Returns the first failure of the current series, or null if writes succeed. */
    synchronized @Nullable String getFailure() {
        return ticker.read() - lastFailureNanos < FAILURE_LIFETIME.toNanos() ? failure : null;
    }

    private String describeDisk() {
        try {
            FileStore disk = Files.getFileStore(dataDirectory);
            return dataDirectory + " on the disk " + disk + ", which has " + disk.getUsableSpace() / 1_000_000
                    + " MB free";
        } catch (IOException _) {
            return dataDirectory.toString();
        }
    }
}
