package com.finchpost.client.state;

import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.selection.NodeDirectory;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The configured node addresses, updated from the signed directory, and the schedule of updates. Thread-safe. */
public final class DirectoryCache {
    /** The sort-key prefix that selects every region. */
    public static final String ALL_REGIONS = "";

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryCache.class);
    private static final int FORMAT = 1;
    private static final long REGION_INTERVAL_MILLIS = Duration.ofHours(6).toMillis();
    private static final long FULL_INTERVAL_MILLIS = Duration.ofDays(7).toMillis();
    private static final long RETRY_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();

    /** The node lists are empty until the first refresh. Times are wall-clock milliseconds since 1970. */
    record StoredDirectory(
            int format,
            long regionDueAt,
            long fullDueAt,
            List<NodeAddress> origins,
            List<NodeAddress> mirrors,
            Set<String> inactiveUrls) {
        StoredDirectory {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final NodeDirectory configured;
    private final @Nullable StateFile file;
    private final DeviceClock clock;

    // Guarded by this.
    private NodeDirectory directory;
    private long regionDueAt;
    private long fullDueAt;
    private long nextClaimMonotonicMillis = Long.MIN_VALUE;

    /** Loads the cache that belongs to {@code stateFile}. With a null {@code stateFile}, nothing is stored. */
    public DirectoryCache(NodeDirectory configured, @Nullable StateFile stateFile, DeviceClock clock) {
        this.configured = configured;
        this.file = stateFile == null ? null : stateFile.resolveSibling(".directory");
        this.clock = clock;
        directory = configured;
        StoredDirectory stored = readStored(file);
        if (stored == null) {
            // The configuration is a recent copy of the directory, and new clients must not all refresh together.
            regionDueAt = clock.readWallMillis() + ThreadLocalRandom.current().nextLong(REGION_INTERVAL_MILLIS);
            fullDueAt = clock.readWallMillis() + ThreadLocalRandom.current().nextLong(FULL_INTERVAL_MILLIS);
            writeStored(new StoredDirectory(FORMAT, regionDueAt, fullDueAt, List.of(), List.of(), Set.of()));
            return;
        }
        regionDueAt = stored.regionDueAt();
        fullDueAt = stored.fullDueAt();
        directory = new NodeDirectory(
                concatenate(configured.getOrigins(), stored.origins()),
                concatenate(configured.getMirrors(), stored.mirrors()),
                stored.inactiveUrls());
    }

    public synchronized NodeDirectory getDirectory() {
        return directory;
    }

    /** Returns the sort-key prefix of the mirrors whose refresh is due, at most once a minute. */
    public synchronized Optional<String> claimDueRefresh(@Nullable String region) {
        boolean fullDue = directory.getMirrors().isEmpty() || isDue(fullDueAt, FULL_INTERVAL_MILLIS);
        boolean regionDue = region != null && isDue(regionDueAt, REGION_INTERVAL_MILLIS);
        if ((!fullDue && !regionDue) || clock.readMonotonicMillis() < nextClaimMonotonicMillis) {
            return Optional.empty();
        }
        nextClaimMonotonicMillis = clock.readMonotonicMillis() + RETRY_INTERVAL_MILLIS;
        return Optional.of(fullDue ? ALL_REGIONS : region + "/");
    }

    /** Replaces the origin nodes, and the mirrors under {@code prefix}, with complete verified lists. */
    public void applyRefresh(String prefix, List<DirectoryEntry> origins, List<DirectoryEntry> mirrors) {
        StoredDirectory stored;
        synchronized (this) {
            directory = mergeEntries(node -> (node.region() + "/").startsWith(prefix), origins, mirrors);
            regionDueAt = clock.readWallMillis() + REGION_INTERVAL_MILLIS;
            if (prefix.equals(ALL_REGIONS)) {
                fullDueAt = clock.readWallMillis() + FULL_INTERVAL_MILLIS;
            }
            stored = new StoredDirectory(
                    FORMAT,
                    regionDueAt,
                    fullDueAt,
                    directory.getOrigins(),
                    List.copyOf(directory.getMirrors()),
                    directory.getInactiveUrls());
        }
        writeStored(stored);
    }

    private NodeDirectory mergeEntries(
            Predicate<NodeAddress> isRefreshed, List<DirectoryEntry> origins, List<DirectoryEntry> entries) {
        List<NodeAddress> mirrors = new ArrayList<>();
        Set<String> inactiveUrls = new HashSet<>(directory.getInactiveUrls());
        for (NodeAddress known : directory.getMirrors()) {
            if (isRefreshed.test(known)) {
                inactiveUrls.remove(known.url());
            } else {
                mirrors.add(known);
            }
        }
        configured.getMirrors().stream().filter(isRefreshed).forEach(mirror -> {
            mirrors.add(mirror);
            inactiveUrls.add(mirror.url());
        });
        for (DirectoryEntry entry : entries) {
            mirrors.add(entry.toAddress());
            inactiveUrls.add(entry.url());
        }
        entries.stream()
                .filter(entry -> entry.status() == DirectoryEntry.Status.ONLINE)
                .forEach(entry -> inactiveUrls.remove(entry.url()));
        return new NodeDirectory(
                concatenate(
                        configured.getOrigins(),
                        origins.stream().map(DirectoryEntry::toAddress).toList()),
                mirrors,
                inactiveUrls);
    }

    /** A due time more than one interval ahead means that the wall clock was set back. */
    private boolean isDue(long dueAt, long intervalMillis) {
        long remainingMillis = dueAt - clock.readWallMillis();
        return remainingMillis <= 0 || remainingMillis > intervalMillis;
    }

    // The directory can be fetched again, so neither a read error nor a write error fails a lookup.
    private static @Nullable StoredDirectory readStored(@Nullable StateFile file) {
        try {
            return file == null ? null : file.readValue(StoredDirectory.class).orElse(null);
        } catch (IOException e) {
            LOGGER.debug("Ignoring the directory cache", e);
            return null;
        }
    }

    private void writeStored(StoredDirectory stored) {
        StateFile cacheFile = file;
        if (cacheFile == null) {
            return;
        }
        try (var _ = cacheFile.acquireLock()) {
            cacheFile.writeValue(stored);
        } catch (IOException e) {
            LOGGER.debug("Cannot write the directory cache", e);
        }
    }

    private static List<NodeAddress> concatenate(Collection<NodeAddress> first, List<NodeAddress> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
