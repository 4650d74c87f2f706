package com.finchpost.mirror.peer;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link PeerTable} equal to the verified directory. It saves a sample of the addresses, so that a restart needs
 * neither the origin nor the configured seeds, which may be years old. Not thread-safe.
 */
public final class DirectoryTracker {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryTracker.class);
    private static final int MAX_SAVED_MIRRORS = 200;
    private static final long SAVE_INTERVAL_NANOS = MINUTES.toNanos(10);

    record PeerFile(int format, List<NodeAddress> origins, List<NodeAddress> mirrors) {
        static final int FORMAT = 1;

        PeerFile {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final Path file;
    private final PeerTable peers;
    private final Map<RecordKey, DirectoryEntry> entries = new TreeMap<>();
    private long nextSaveNanos;
    private long savedRevision;

    /** Creates a table of the configured seeds and of the addresses in {@code file}, if it exists. */
    public DirectoryTracker(
            Path file,
            String ownId,
            String ownRegion,
            List<NodeAddress> seedMirrors,
            List<NodeAddress> seedOrigins,
            Scheduler scheduler)
            throws IOException {
        this.file = file;
        PeerFile saved = readPeerFile(file);
        peers = new PeerTable(
                ownId,
                ownRegion,
                mergeSeeds(saved.mirrors(), seedMirrors),
                mergeSeeds(saved.origins(), seedOrigins),
                scheduler);
        nextSaveNanos = scheduler.getNowNanos();
    }

    public PeerTable getPeerTable() {
        return peers;
    }

    public void replaceDirectory(Map<RecordKey, Bytes> records) {
        entries.clear();
        applyMutations(records.entrySet().stream()
                .map(entry -> new Mutation.Put(entry.getKey(), entry.getValue()))
                .toList());
    }

    /**
     * Adds the mirrors of a stored directory, so that lookups can be forwarded before {@link #replaceDirectory}. That
     * directory may be incomplete, so every seed remains, at its own URL.
     */
    public void addStoredMirrors(Map<RecordKey, Bytes> records) {
        records.forEach((key, value) -> applyMutation(new Mutation.Put(key, value)));
        Map<String, DirectoryEntry> mirrorsById = new LinkedHashMap<>();
        peers.getMirrors().forEach(seed -> mirrorsById.put(seed.id(), seed));
        for (DirectoryEntry stored : listEntries(DirectoryEntry.MIRROR_PARTITION)) {
            mirrorsById.put(
                    stored.id(),
                    new DirectoryEntry(
                            stored.id(),
                            stored.region(),
                            mirrorsById.getOrDefault(stored.id(), stored).url(),
                            stored.weight(),
                            stored.status(),
                            stored.key(),
                            stored.operator(),
                            stored.shardCount(),
                            stored.shards(),
                            stored.shield(),
                            stored.gatewayKey()));
        }
        // The mirror's own entry determines its status and its origin slots, which need the current directory.
        mirrorsById.remove(peers.getOwnId());
        peers.setDirectory(List.copyOf(mirrorsById.values()), peers.getOrigins());
    }

    public void applyMutations(List<? extends Mutation> mutations) {
        if (!mutations.isEmpty()) {
            mutations.forEach(this::applyMutation);
            List<DirectoryEntry> origins = listEntries(DirectoryEntry.ORIGIN_PARTITION);
            peers.setDirectory(
                    listEntries(DirectoryEntry.MIRROR_PARTITION), origins.isEmpty() ? peers.getOrigins() : origins);
        }
        long nowNanos = peers.getScheduler().getNowNanos();
        if (savedRevision != peers.getRevision() && nowNanos - nextSaveNanos >= 0) {
            nextSaveNanos = nowNanos + SAVE_INTERVAL_NANOS;
            saveAddresses();
        }
    }

    private void applyMutation(Mutation mutation) {
        switch (mutation) {
            case Mutation.Put put -> {
                try {
                    entries.put(put.key(), DirectoryEntry.decode(put.value()));
                } catch (IllegalArgumentException e) {
                    // A newer origin may write records that this release cannot read.
                    entries.remove(put.key());
                }
            }
            case Mutation.Delete delete -> entries.remove(delete.key());
            case Mutation.DeletePartition(Hash partitionHash) ->
                entries.keySet().removeIf(key -> key.partitionHash().equals(partitionHash));
        }
    }

    private List<DirectoryEntry> listEntries(Hash partitionHash) {
        return entries.entrySet().stream()
                .filter(entry -> entry.getKey().partitionHash().equals(partitionHash))
                .map(Map.Entry::getValue)
                .toList();
    }

    private void saveAddresses() {
        List<DirectoryEntry> mirrors = new ArrayList<>(peers.getMirrors());
        Collections.shuffle(mirrors);
        try {
            JsonFiles.writeFile(
                    file,
                    new PeerFile(
                            PeerFile.FORMAT,
                            peers.getOrigins().stream()
                                    .map(DirectoryEntry::toAddress)
                                    .toList(),
                            mirrors.stream()
                                    .limit(MAX_SAVED_MIRRORS)
                                    .map(DirectoryEntry::toAddress)
                                    .toList()));
            savedRevision = peers.getRevision();
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
    }

    private static PeerFile readPeerFile(Path file) throws IOException {
        try {
            if (Files.exists(file)) {
                return JsonFiles.readFile(file, PeerFile.class);
            }
        } catch (IllegalArgumentException e) {
            LOG.warn("Ignoring the saved peer addresses: {}", e.getMessage());
        }
        return new PeerFile(PeerFile.FORMAT, List.of(), List.of());
    }

    /** The configured address of an id takes precedence. */
    private static List<DirectoryEntry> mergeSeeds(List<NodeAddress> saved, List<NodeAddress> configured) {
        Map<String, NodeAddress> addresses = new LinkedHashMap<>();
        saved.forEach(address -> addresses.put(address.id(), address));
        configured.forEach(address -> addresses.put(address.id(), address));
        return addresses.values().stream()
                .map(seed -> new DirectoryEntry(
                        seed.id(),
                        seed.region(),
                        seed.url(),
                        seed.weight(),
                        DirectoryEntry.Status.ONLINE,
                        "",
                        "",
                        0,
                        List.of()))
                .toList();
    }
}
