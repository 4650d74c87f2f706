package com.finchpost.mirror.peer;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a mirror knows, and their health records: the newest directory that it has verified or, before the first, its configured seeds,
 * which list no shards. The returned lists are immutable, and the same instances until the next update. Thread-safe.
 */
public final class PeerTable {
    private static final Duration ASSUMED_REGIONAL_LATENCY = Duration.ofMillis(50);
    private static final Duration ASSUMED_REMOTE_LATENCY = Duration.ofMillis(200);

    private record State(
            long revision,
            List<DirectoryEntry> mirrors,
            List<DirectoryEntry> shields,
            List<DirectoryEntry> origins,
            @Nullable DirectoryEntry ownEntry) {}

    private final String ownId;
    private final String ownRegion;
    private final Scheduler scheduler;
    private final Map<String, Peer> peersByUrl = new ConcurrentHashMap<>();
    private final LongAdder successCount = new LongAdder();
    private volatile State state = new State(0, List.of(), List.of(), List.of(), null);

    public PeerTable(
            String ownId,
            String ownRegion,
            List<DirectoryEntry> mirrors,
            List<DirectoryEntry> origins,
            Scheduler scheduler) {
        this.scheduler = scheduler;
        this.ownId = ownId;
        this.ownRegion = ownRegion;
        setDirectory(mirrors, origins);
    }

    /** Replaces the known nodes. {@code mirrors} may include this mirror. */
    public synchronized void setDirectory(List<DirectoryEntry> mirrors, List<DirectoryEntry> origins) {
        state = new State(
                state.revision() + 1,
                mirrors.stream().filter(mirror -> !mirror.id().equals(ownId)).toList(),
                mirrors.stream()
                        .filter(mirror -> isListedShield(mirror) && !mirror.id().equals(ownId))
                        .toList(),
                List.copyOf(origins),
                mirrors.stream()
                        .filter(mirror -> mirror.id().equals(ownId))
                        .findFirst()
                        .orElse(null));
        Set<String> listedUrls = Stream.concat(mirrors.stream(), origins.stream())
                .map(DirectoryEntry::url)
                .collect(Collectors.toSet());
        peersByUrl.values().removeIf(peer -> !listedUrls.contains(peer.getUrl()) && !peer.isBanned());
    }

    /** Returns the health record of {@code entry}, which lasts for as long as its URL is listed or banned. */
    public Peer getPeer(DirectoryEntry entry) {
        Peer peer = findPeer(entry);
        return peer != null ? peer : peersByUrl.computeIfAbsent(entry.url(), _ -> createPeer(entry));
    }

    /** Creates a health record that this table does not share, for requests with another latency or other causes of failure. */
    public Peer createPeer(DirectoryEntry entry) {
        return createPeer(
                entry.toAddress(),
                getOrigins().stream().anyMatch(origin -> origin.url().equals(entry.url())));
    }

    /** Like {@link #createPeer(DirectoryEntry)}, for a node that the directory need not list. */
    public Peer createPeer(NodeAddress node, boolean isOrigin) {
        return new Peer(
                node.url(),
                isOrigin,
                node.region().equals(ownRegion) ? ASSUMED_REGIONAL_LATENCY : ASSUMED_REMOTE_LATENCY,
                scheduler,
                successCount);
    }

    /** Returns null for a node that this mirror has never contacted. */
    public @Nullable Peer findPeer(DirectoryEntry entry) {
        return peersByUrl.get(entry.url());
    }

    /** Forgets every fault. A peer may have been rejected only because this mirror followed forged manifests. */
    public void clearPenalties() {
        peersByUrl.values().forEach(Peer::clearPenalties);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public String getOwnId() {
        return ownId;
    }

    public String getOwnRegion() {
        return ownRegion;
    }

    /** Returns a positive number that increases with each update. */
    public long getRevision() {
        return state.revision();
    }

    /** Returns the other mirrors, offline and delisted ones included. */
    public List<DirectoryEntry> getMirrors() {
        return state.mirrors();
    }

    /** Returns the shields among {@link #getMirrors}, except delisted ones. */
    public List<DirectoryEntry> getShields() {
        return state.shields();
    }

    /** Returns whether the directory lists this mirror as a shield, and has not delisted it. */
    public boolean hasShieldRole() {
        DirectoryEntry ownEntry = getOwnEntry();
        return ownEntry != null && isListedShield(ownEntry);
    }

    public List<DirectoryEntry> getOrigins() {
        return state.origins();
    }

    public @Nullable DirectoryEntry getOwnEntry() {
        return state.ownEntry();
    }

    private static boolean isListedShield(DirectoryEntry entry) {
        return entry.isShield() && entry.status() != DirectoryEntry.Status.DELISTED;
    }
}
