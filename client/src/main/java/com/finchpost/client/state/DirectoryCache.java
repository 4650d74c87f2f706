package com.finchpost.client.state;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.KeyRange;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configured node addresses, updated from the signed directory, and the schedule of updates. A refresh reads the
 * home region or one page of the rest, so its size does not depend on how long the client was idle. Thread-safe.
 */
public final class DirectoryCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryCache.class);
    private static final int FORMAT = 2;
    private static final long REGION_INTERVAL_MILLIS = Duration.ofHours(6).toMillis();
    private static final long PAGE_INTERVAL_MILLIS = Duration.ofHours(12).toMillis();
    private static final long RETRY_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();
    private static final KeyRange MIRROR_RANGE = createMirrorRange("");

    /** The mirrors to read: all of {@code range}, or its first page. {@code recoveryEpoch} was the newest at its start. */
    public record Refresh(KeyRange range, boolean isOnePage, long recoveryEpoch) {}

    /**
     * The node lists are empty until the first refresh. Times are wall-clock milliseconds since 1970.
     *
     * @param fullDueAt when the page at {@code cursor} is due
     * @param cursor null in format 1, like {@code operatorsByUrl}
     * @param recoveryEpoch the newest recovery that the entries reflect, or null for none
     * @param shieldUrls the shields among {@code mirrors}, or null for none
     */
    record StoredDirectory(
            int format,
            long regionDueAt,
            long fullDueAt,
            List<NodeAddress> origins,
            List<NodeAddress> mirrors,
            Set<String> inactiveUrls,
            @Nullable String cursor,
            @Nullable Map<String, String> operatorsByUrl,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long recoveryEpoch,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            Set<String> shieldUrls) {
        StoredDirectory {
            if (format != 1) {
                ConfigFormat.checkFormat(format, FORMAT);
            }
        }
    }

    private final NodeDirectory configured;
    private final @Nullable StateFile file;
    private final DeviceClock clock;

    // Guarded by this.
    private NodeDirectory directory;
    private long regionDueAt;
    private long pageDueAt;
    private long recoveryEpoch;
    private String cursor = "";
    private long nextClaimMonotonicMillis = Long.MIN_VALUE;

    /** Loads the cache that belongs to {@code stateFile}. With a null {@code stateFile}, nothing is stored. */
    public DirectoryCache(
            NodeDirectory configured, @Nullable StateFile stateFile, DeviceClock clock, long knownRecoveryEpoch) {
        this.configured = configured;
        this.file = stateFile == null ? null : stateFile.resolveSibling(".directory");
        this.clock = clock;
        directory = configured;
        StoredDirectory stored = readStored(file);
        if (stored == null) {
            // The configuration is a recent copy of the directory, and new clients must not all refresh together.
            regionDueAt = clock.readWallMillis() + ThreadLocalRandom.current().nextLong(REGION_INTERVAL_MILLIS);
            pageDueAt = clock.readWallMillis() + ThreadLocalRandom.current().nextLong(PAGE_INTERVAL_MILLIS);
            recoveryEpoch = knownRecoveryEpoch;
            writeStored(encodeDirectory(new NodeDirectory(List.of(), List.of())));
            return;
        }
        regionDueAt = stored.regionDueAt();
        pageDueAt = stored.fullDueAt();
        cursor = requireNonNullElse(stored.cursor(), "");
        directory = new NodeDirectory(
                concatenate(configured.getOrigins(), stored.origins()),
                omitOrigins(concatenate(configured.listMirrorsAndShields(), stored.mirrors())),
                Sets.union(configured.getShieldUrls(), requireNonNullElse(stored.shieldUrls(), Set.of())),
                stored.inactiveUrls(),
                requireNonNullElse(stored.operatorsByUrl(), Map.of()));
        recoveryEpoch = requireNonNullElse(stored.recoveryEpoch(), 0L);
        var _ = applyRecovery(knownRecoveryEpoch);
    }

    /**
     * Returns to the configured nodes if {@code keyEpoch} is a new recovery, because the stolen key may have signed the
     * other entries. Those remain as inactive mirrors, in case no configured node is left. Returns whether it was new.
     */
    public synchronized boolean applyRecovery(long keyEpoch) {
        if (keyEpoch <= recoveryEpoch) {
            return false;
        }
        recoveryEpoch = keyEpoch;
        List<NodeAddress> learned = omitOrigins(concatenate(directory.listMirrorsAndShields(), directory.getOrigins()));
        Set<String> inactiveUrls = new HashSet<>();
        learned.forEach(node -> inactiveUrls.add(node.url()));
        configured.listMirrorsAndShields().forEach(mirror -> inactiveUrls.remove(mirror.url()));
        directory = new NodeDirectory(
                configured.getOrigins(),
                concatenate(learned, configured.listMirrorsAndShields()),
                configured.getShieldUrls(),
                inactiveUrls,
                Map.of());
        regionDueAt = 0;
        pageDueAt = 0;
        return true;
    }

    public synchronized NodeDirectory getDirectory() {
        return directory;
    }

    /** Makes the refresh of the next page due. */
    public synchronized void expirePage() {
        pageDueAt = 0;
    }

    /** Returns a refresh that is due, at most once a minute. */
    public synchronized Optional<Refresh> claimDueRefresh(@Nullable String region) {
        if (clock.readMonotonicMillis() < nextClaimMonotonicMillis) {
            return Optional.empty();
        }
        Refresh refresh;
        if (directory.getMirrors().isEmpty()) {
            refresh = new Refresh(MIRROR_RANGE, false, recoveryEpoch);
        } else if (region != null && isDue(regionDueAt, REGION_INTERVAL_MILLIS)) {
            refresh = new Refresh(createMirrorRange(region + "/"), false, recoveryEpoch);
        } else if (isDue(pageDueAt, PAGE_INTERVAL_MILLIS)) {
            refresh = new Refresh(MIRROR_RANGE.withLow(Bytes.ofUtf8(cursor)), true, recoveryEpoch);
        } else {
            return Optional.empty();
        }
        nextClaimMonotonicMillis = clock.readMonotonicMillis() + RETRY_INTERVAL_MILLIS;
        return Optional.of(refresh);
    }

    /** Replaces the origin nodes, and the mirrors from the start of {@code refresh} to before {@code endKey}. */
    public void applyRefresh(
            Refresh refresh, Bytes endKey, List<DirectoryEntry> origins, List<DirectoryEntry> mirrors) {
        StoredDirectory stored;
        synchronized (this) {
            if (refresh.recoveryEpoch() < recoveryEpoch) {
                return;
            }
            Predicate<NodeAddress> isRefreshed = node -> {
                Bytes key = Bytes.ofUtf8(node.region() + "/" + node.id());
                return key.compareTo(refresh.range().low()) >= 0 && key.compareTo(endKey) < 0;
            };
            directory = mergeEntries(isRefreshed, origins, mirrors);
            if (refresh.isOnePage()) {
                pageDueAt = clock.readWallMillis() + PAGE_INTERVAL_MILLIS;
                cursor = endKey.equals(MIRROR_RANGE.high()) ? "" : endKey.toUtf8();
            } else {
                regionDueAt = clock.readWallMillis() + REGION_INTERVAL_MILLIS;
            }
            stored = encodeDirectory(directory);
        }
        writeStored(stored);
    }

    private StoredDirectory encodeDirectory(NodeDirectory nodes) {
        return new StoredDirectory(
                FORMAT,
                regionDueAt,
                pageDueAt,
                nodes.getOrigins(),
                nodes.listMirrorsAndShields(),
                nodes.getInactiveUrls(),
                cursor,
                nodes.getOperatorsByUrl(),
                recoveryEpoch == 0 ? null : recoveryEpoch,
                nodes.getShieldUrls());
    }

    private NodeDirectory mergeEntries(
            Predicate<NodeAddress> isRefreshed, List<DirectoryEntry> origins, List<DirectoryEntry> entries) {
        List<NodeAddress> mirrors = new ArrayList<>();
        Set<String> inactiveUrls = new HashSet<>(directory.getInactiveUrls());
        Set<String> shieldUrls = new HashSet<>(directory.getShieldUrls());
        Map<String, String> operatorsByUrl = new HashMap<>(directory.getOperatorsByUrl());
        for (NodeAddress known : directory.listMirrorsAndShields()) {
            if (isRefreshed.test(known)) {
                inactiveUrls.remove(known.url());
                operatorsByUrl.remove(known.url());
            } else {
                mirrors.add(known);
            }
        }
        configured.listMirrorsAndShields().stream().filter(isRefreshed).forEach(mirror -> {
            mirrors.add(mirror);
            inactiveUrls.add(mirror.url());
        });
        for (DirectoryEntry entry : entries) {
            mirrors.add(entry.toAddress());
            inactiveUrls.add(entry.url());
            if (entry.isShield()) {
                shieldUrls.add(entry.url());
            } else {
                shieldUrls.remove(entry.url());
            }
            if (!entry.operator().isEmpty()) {
                operatorsByUrl.put(entry.url(), entry.operator());
            }
        }
        entries.stream()
                .filter(entry -> entry.status() == DirectoryEntry.Status.ONLINE)
                .forEach(entry -> inactiveUrls.remove(entry.url()));
        return new NodeDirectory(
                concatenate(
                        configured.getOrigins(),
                        origins.stream().map(DirectoryEntry::toAddress).toList()),
                omitOrigins(mirrors),
                shieldUrls,
                inactiveUrls,
                operatorsByUrl);
    }

    /** A stolen online key can sign a mirror entry with the URL of a configured origin node. */
    private List<NodeAddress> omitOrigins(List<NodeAddress> mirrors) {
        List<String> originUrls =
                configured.getOrigins().stream().map(NodeAddress::url).toList();
        return mirrors.stream()
                .filter(mirror -> !originUrls.contains(mirror.url()))
                .toList();
    }

    private static KeyRange createMirrorRange(String prefix) {
        return KeyRange.ofPrefix(DirectoryEntry.MIRROR_PARTITION, prefix, Limits.MAX_QUERY_RECORDS);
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
