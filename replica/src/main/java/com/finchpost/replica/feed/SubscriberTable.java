package com.finchpost.replica.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.server.HttpException;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits a mirror's subscribers to what its uplink can feed. A full table keeps the subscribers of the lowest {@link
 * #computeLinkRank rank}, and mirrors choose their upstreams by the same rank. So mirrors that subscribe everywhere
 * displace few others, whoever came first. Thread-safe.
 */
public final class SubscriberTable implements FeedPolicy {
    /** Exceeds the number of upstreams per mirror, so that a mesh of slow mirrors still has capacity for every subscriber. */
    static final int MIN_CAPACITY = 14;

    static final int MAX_CAPACITY = 64;

    /** The share of the uplink that the feed uses if every subscriber downloads everything here. */
    private static final double UPLINK_SHARE = 0.25;

    /** A mirror has fewer candidates inside its region, so its choices there have higher ranks. */
    private static final double SAME_REGION_RANK_FACTOR = 0.125;

    private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(Announcement.POLL_TIMEOUT_MILLIS + 2_000);
    private static final long RATE_WINDOW_NANOS = SECONDS.toNanos(30);

    /** How often a subscriber may download the stream. More than once allows for cancelled and failed downloads. */
    private static final int ALLOWED_COPIES = 4;

    private static final class Subscriber {
        double rank;
        long lastRequestNanos;

        /** Compared with the allowed copies of the log's appended bytes. */
        long chargedBytes;
    }

    private final NodeAddress self;
    private final FeedLog log;
    private final LongSupplier nanoTime;
    private final MirrorAuthenticator authenticator;
    private final Map<String, Subscriber> subscribers = new HashMap<>();
    private int capacity = MAX_CAPACITY;
    private long windowStartNanos;
    private long windowStartBytes;

    /** Creates the table of the mirror {@code self}, whose weight is its uplink in Mbit/s. */
    public SubscriberTable(String networkId, NodeAddress self, FeedLog log, LongSupplier nanoTime) {
        this.self = self;
        this.log = log;
        this.nanoTime = nanoTime;
        this.authenticator = new MirrorAuthenticator(networkId, self.id(), 4 * MAX_CAPACITY);
        this.windowStartNanos = nanoTime.getAsLong();
    }

    /** Returns a pseudorandom number in [0, 1) that both ends of a link compute alike. Lower is preferred. */
    public static double computeLinkRank(String subscriberId, String upstreamId) {
        long hash = Hashing.farmHashFingerprint64()
                .hashString(subscriberId + " " + upstreamId, US_ASCII)
                .asLong();
        return (hash >>> 11) * 0x1p-53;
    }

    public void setMirrors(List<DirectoryEntry> mirrors) {
        authenticator.setMirrors(mirrors);
    }

    public synchronized int getSubscriberCount() {
        removeIdleSubscribers();
        return subscribers.size();
    }

    @Override
    @CanIgnoreReturnValue
    public String admitSubscriber(FeedCredential credential) {
        DirectoryEntry signer = authenticator.findSigner(credential);
        String key = computeKey(credential, signer);
        double rank = computeRank(credential, signer);
        synchronized (this) {
            updateCapacity();
            Subscriber subscriber = subscribers.computeIfAbsent(key, _ -> new Subscriber());
            subscriber.rank = rank;
            subscriber.lastRequestNanos = nanoTime.getAsLong();
            if (subscribers.size() > capacity) {
                removeIdleSubscribers();
            }
            while (subscribers.size() > capacity) {
                subscribers
                        .values()
                        .remove(Collections.max(subscribers.values(), Comparator.comparingDouble(entry -> entry.rank)));
            }
            getSubscriber(key);
        }
        return key;
    }

    @Override
    public synchronized CompletableFuture<List<Payload>> readBatch(
            FeedCredential credential, Map<Integer, Long> firstVersions) {
        Subscriber subscriber = getSubscriber(computeKey(credential, authenticator.findSigner(credential)));
        long appendedBytes = log.getAppendedBytes();
        // The allowance for evicted versions expires with them.
        subscriber.chargedBytes =
                Math.max(subscriber.chargedBytes, ALLOWED_COPIES * (appendedBytes - log.getRetainedBytes()));
        if (subscriber.chargedBytes > ALLOWED_COPIES * appendedBytes) {
            throw new HttpException(
                    429, "the subscriber downloaded more than " + ALLOWED_COPIES + " copies of the feed");
        }
        List<Payload> batch = log.readBatch(firstVersions, Payload.MAX_BATCH_BYTES);
        subscriber.chargedBytes += Payload.sumLengths(batch);
        return CompletableFuture.completedFuture(batch);
    }

    private Subscriber getSubscriber(String key) {
        Subscriber subscriber = subscribers.get(key);
        if (subscriber == null) {
            throw new HttpException(429, "the feed is at its limit of " + capacity + " subscribers");
        }
        return subscriber;
    }

    /** An unverified claim of an id must not share the state of that mirror. */
    private static String computeKey(FeedCredential credential, @Nullable DirectoryEntry signer) {
        return signer == null ? credential.formatHeaderValue() : signer.id();
    }

    /** Shields rank before all others, and unlisted and delisted mirrors after them. */
    private double computeRank(FeedCredential credential, @Nullable DirectoryEntry signer) {
        double rank = computeLinkRank(credential.mirrorId(), self.id());
        if (signer == null || signer.status() == DirectoryEntry.Status.DELISTED) {
            return 1 + rank;
        }
        if (signer.isShield()) {
            return rank - 1;
        }
        return signer.region().equals(self.region()) ? rank * SAME_REGION_RANK_FACTOR : rank;
    }

    private void removeIdleSubscribers() {
        long now = nanoTime.getAsLong();
        subscribers.values().removeIf(subscriber -> now - subscriber.lastRequestNanos > IDLE_TIMEOUT_NANOS);
    }

    private void updateCapacity() {
        long elapsedNanos = nanoTime.getAsLong() - windowStartNanos;
        if (elapsedNanos >= RATE_WINDOW_NANOS) {
            long appendedBytes = log.getAppendedBytes();
            double streamMbps = (appendedBytes - windowStartBytes + 1) * 8e3 / elapsedNanos;
            capacity = Math.clamp((long) (self.weight() * UPLINK_SHARE / streamMbps), MIN_CAPACITY, MAX_CAPACITY);
            windowStartNanos += elapsedNanos;
            windowStartBytes = appendedBytes;
        }
    }
}
