package com.finchpost.origin.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.FeedLog;
import com.finchpost.replica.feed.FeedPolicy;
import com.finchpost.replica.feed.MirrorAuthenticator;
import com.finchpost.replica.feed.Payload;
import com.finchpost.replica.feed.SlotSchedule;
import com.finchpost.replica.feed.Topics;
import com.finchpost.server.HttpException;
import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;

/**
 * Bounds an origin node's feed egress. The holder of a {@link SlotSchedule} slot gets each payload of its term once and
 * at once. Every other download, and every announcement that no slot needs,
 * waits in the {@link FallbackQueue}. Thread-safe.
 */
final class OriginPolicy implements FeedPolicy {
    /** Copies of the stream that the fallback queues of all origin nodes may send together. */
    static final double FALLBACK_COPIES = 2.5;

    /**
     * If the slots use less than this share of their budget, the fallback queue gets the difference. That happens when
     * most listed mirrors are silent, and the meshes are disconnected.
     */
    private static final double GUARANTEED_SLOT_SHARE = 0.75;

    /** How many versions before the newest a slot's new holder gets without queueing. */
    private static final int SLOT_BACKLOG_VERSIONS = 2;

    /** Replaces that limit for the versions that the slot has sent to no earlier holder. */
    private static final int MAX_UNSENT_BACKLOG_VERSIONS = 32;

    /** Covers the delay with which a mirror learns the cluster time from manifests. */
    private static final long TERM_GRACE_MILLIS = 2_000;

    private static final int MAX_CACHED_CREDENTIALS = 50_000;

    private record Grant(String mirrorId, int topic) {}

    private record SlotKey(int topic, int index) {}

    private final String ownNodeId;
    private final FeedLog log;
    private final MirrorAuthenticator authenticator;
    private final FallbackQueue fallbackQueue;
    private final TopicAssignments assignments = new TopicAssignments();

    /** The lowest version that each slot holder can still get without queueing. */
    private final Map<Grant, Long> nextVersions = new HashMap<>();

    /** The version after the newest that each slot has sent to any of its holders. */
    private final Map<SlotKey, Long> firstUnsentVersions = new HashMap<>();

    /** The shard slots whose holder has received an announcement in its term. */
    private final Set<Grant> announcedGrants = new HashSet<>();

    private volatile boolean hasDirectory;
    private SlotSchedule schedule = new SlotSchedule(List.of(), List.of());
    private int originCount = 1;
    private long newestVersion;
    private long newestTimestampMillis;
    private long newestOfferNanos;

    /** The guaranteed share of the slots' budget, less what they have sent. */
    private double unusedSlotBytes;

    /** What slots have sent after their unused share was released to the fallback queue. Later releases repay it. */
    private double lateSlotBytes;

    OriginPolicy(
            String networkId, String ownNodeId, FeedLog log, ScheduledExecutorService scheduler, Ticker budgetTicker) {
        this.ownNodeId = ownNodeId;
        this.log = log;
        this.authenticator = new MirrorAuthenticator(networkId, FeedCredential.ORIGIN_AUDIENCE, MAX_CACHED_CREDENTIALS);
        this.fallbackQueue = new FallbackQueue(log, scheduler, budgetTicker);
    }

    void setDirectory(List<DirectoryEntry> mirrors, List<DirectoryEntry> origins) {
        authenticator.setMirrors(mirrors);
        hasDirectory = true;

        SlotSchedule newSchedule = new SlotSchedule(mirrors, origins);
        synchronized (this) {
            schedule = newSchedule;
            assignments.setMirrors(mirrors, newestVersion);
            originCount = Math.max(1, origins.size());
        }
    }

    void recordVersion(VersionHeader header, long byteCount) {
        double copies;
        double maxCopies;
        double releasedBytes;
        synchronized (this) {
            newestVersion = header.version();
            newestTimestampMillis = header.timestampMillis();
            newestOfferNanos = System.nanoTime();
            nextVersions.keySet().removeIf(grant -> !isScheduled(grant));
            announcedGrants.removeIf(grant -> !isScheduled(grant));
            copies = FALLBACK_COPIES / originCount;
            double guaranteedCopies = GUARANTEED_SLOT_SHARE * schedule.countSlots(ownNodeId);
            double guaranteedBytes = guaranteedCopies * byteCount;
            maxCopies = copies + guaranteedCopies;
            double releasableBytes = Math.max(0, unusedSlotBytes);
            releasedBytes = Math.max(0, releasableBytes - lateSlotBytes);
            lateSlotBytes = Math.clamp(lateSlotBytes - releasableBytes, 0, guaranteedCopies * log.getRetainedBytes());
            // A deficit is carried for one version, because a holder may download late.
            unusedSlotBytes = Math.clamp(unusedSlotBytes + guaranteedBytes, 0, guaranteedBytes);
        }
        fallbackQueue.addBudget(copies * byteCount + releasedBytes, maxCopies * log.getRetainedBytes());
    }

    @Override
    @CanIgnoreReturnValue
    public String admitSubscriber(FeedCredential credential) {
        return requireSigner(credential).id();
    }

    @Override
    public CompletableFuture<List<Payload>> readBatch(FeedCredential credential, Map<Integer, Long> firstVersions) {
        List<Payload> batch = readGrantedBatch(credential.mirrorId(), firstVersions);
        if (!batch.isEmpty()) {
            return CompletableFuture.completedFuture(batch);
        }
        Map<Integer, Long> assigned = assignments.filterTopics(credential.mirrorId(), firstVersions);
        if (assigned.isEmpty()) {
            throw new HttpException(
                    403, "mirror " + credential.mirrorId() + " is assigned none of the requested topics");
        }
        return fallbackQueue.enqueueRequest(requireSigner(credential), assigned);
    }

    @Override
    public CompletableFuture<?> admitAnnouncement(FeedCredential credential, int byteCount) {
        DirectoryEntry mirror = requireSigner(credential);
        return tryGrantAnnouncement(mirror)
                ? CompletableFuture.completedFuture(true)
                : fallbackQueue.enqueueAnnouncement(mirror, holdsSlot(mirror), byteCount);
    }

    /** Call after a version is announced, so that its budget is not spent on the previous announcement. */
    void serveAnnouncements() {
        fallbackQueue.serveAnnouncements();
    }

    /** Roots enter the mesh through the global slots. A shard's slot needs one announcement to request its deltas. */
    private synchronized boolean tryGrantAnnouncement(DirectoryEntry mirror) {
        return announcedGrants.addAll(mirror.shards().stream()
                        .map(shard -> new Grant(mirror.id(), Topics.ofShard(shard)))
                        .filter(this::isScheduled)
                        .toList())
                || isScheduled(new Grant(mirror.id(), Topics.GLOBAL));
    }

    private synchronized boolean holdsSlot(DirectoryEntry mirror) {
        return Stream.concat(Stream.of(Topics.GLOBAL), mirror.shards().stream().map(Topics::ofShard))
                .anyMatch(topic -> isScheduled(new Grant(mirror.id(), topic)));
    }

    private DirectoryEntry requireSigner(FeedCredential credential) {
        if (!hasDirectory) {
            throw new HttpException(503, "this origin node is catching up");
        }
        DirectoryEntry mirror = authenticator.findSigner(credential);
        if (mirror == null) {
            throw new HttpException(
                    403, "the directory does not list mirror " + credential.mirrorId() + " with this key");
        }
        return mirror;
    }

    private synchronized List<Payload> readGrantedBatch(String mirrorId, Map<Integer, Long> firstVersions) {
        Map<Integer, Long> granted = new HashMap<>();
        Map<Integer, List<SlotKey>> slotsByTopic = new HashMap<>();
        firstVersions.forEach((topic, version) -> {
            Grant grant = new Grant(mirrorId, topic);
            List<SlotKey> slots = listSlots(grant);
            if (!slots.isEmpty() && version >= nextVersions.getOrDefault(grant, computeFirstGrantedVersion(slots))) {
                granted.put(topic, version);
                slotsByTopic.put(topic, slots);
            }
        });
        List<Payload> batch = log.readBatch(granted, Payload.MAX_BATCH_BYTES);
        for (Payload payload : batch) {
            nextVersions.put(new Grant(mirrorId, payload.topic()), payload.version() + 1);
            for (SlotKey slot : requireNonNull(slotsByTopic.get(payload.topic()))) {
                firstUnsentVersions.merge(slot, payload.version() + 1, Math::max);
            }
            if (payload.version() < newestVersion - SLOT_BACKLOG_VERSIONS) {
                lateSlotBytes += payload.getLength();
            } else {
                unusedSlotBytes -= payload.getLength();
            }
        }
        return batch;
    }

    /** A new holder may continue where its predecessors stopped, so that a late topic does not lose its slots. */
    private long computeFirstGrantedVersion(List<SlotKey> slots) {
        long firstUnsentVersion = slots.stream()
                .mapToLong(slot -> firstUnsentVersions.getOrDefault(slot, 0L))
                .min()
                .orElseThrow();
        return Math.clamp(
                firstUnsentVersion, newestVersion - MAX_UNSENT_BACKLOG_VERSIONS, newestVersion - SLOT_BACKLOG_VERSIONS);
    }

    private boolean isScheduled(Grant grant) {
        return !listSlots(grant).isEmpty();
    }

    /** Returns this node's slots that {@code grant} holds now, or held within {@link #TERM_GRACE_MILLIS}. */
    private List<SlotKey> listSlots(Grant grant) {
        long nowMillis = newestTimestampMillis + NANOSECONDS.toMillis(System.nanoTime() - newestOfferNanos);
        List<SlotKey> keys = new ArrayList<>();
        for (long timeMillis : List.of(nowMillis, nowMillis - TERM_GRACE_MILLIS)) {
            List<SlotSchedule.Slot> slots = schedule.getSlots(grant.topic(), timeMillis);
            for (int index = 0; index < slots.size(); index++) {
                SlotSchedule.Slot slot = slots.get(index);
                if (slot.mirrorId().equals(grant.mirrorId())
                        && slot.origin().id().equals(ownNodeId)) {
                    keys.add(new SlotKey(grant.topic(), index));
                }
            }
        }
        return keys;
    }
}
