package com.finchpost.replica.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.server.Metrics;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves a {@link FeedLog} and the newest root. Subscribers see a change only once it is announced. Thread-safe. */
public final class FeedServer {
    public static final String SENT_BYTES_METRIC = "finchpost_feed_sent_bytes_total";
    public static final String STREAM_BYTES_METRIC = "finchpost_feed_stream_bytes_total";

    /** The epoch comes first, because a recovery voids the forged version numbers of earlier epochs. */
    public static final Comparator<VersionHeader> VERSION_ORDER =
            Comparator.comparingLong(VersionHeader::keyEpoch).thenComparingLong(VersionHeader::version);

    /** How long a root waits for the version that travels with it, so that both share one announcement. */
    private static final long ROOT_DELAY_MILLIS = 200;

    /** How soon a subscriber can get the same announcement again. An honest one needs that only for a new subscription. */
    private static final Duration MIN_REPEAT_INTERVAL = Duration.ofSeconds(1);

    private static final int MAX_RECENT_DELIVERIES = 20_000;

    /** {@code announcement} is compared by identity. */
    private record Delivery(String subscriberKey, Response announcement) {}

    /** A subscriber has one long poll per path, so it cannot occupy the server's request slots. */
    private record PollKey(String subscriberKey, String path) {}

    private record Poll(BooleanSupplier condition, CompletableFuture<Boolean> completion) {}

    private final FeedLog log;
    private final FeedPolicy policy;
    private final ScheduledExecutorService scheduler;
    private final LongAdder announcementBytes;
    private final LongAdder payloadBytes;
    private final Map<PollKey, Poll> polls = new HashMap<>();
    private final Cache<Delivery, Boolean> recentDeliveries = Caffeine.newBuilder()
            .expireAfterWrite(MIN_REPEAT_INTERVAL)
            .maximumSize(MAX_RECENT_DELIVERIES)
            .executor(Runnable::run)
            .build();
    private long keyEpoch;
    private @Nullable SignedRoot root;
    private @Nullable Future<?> delayedAnnouncement;
    private Announcement announcement = new Announcement(0, null, Map.of());
    private volatile Response announcementResponse = Response.ofBinary(announcement.encode());

    public FeedServer(FeedLog log, FeedPolicy policy, NodeRuntime runtime, Metrics metrics) {
        this.log = log;
        this.policy = policy;
        this.scheduler = runtime.getScheduler();
        String help = "Body bytes of feed responses.";
        announcementBytes = metrics.registerCounter(SENT_BYTES_METRIC, help, "kind", "announcement");
        payloadBytes = metrics.registerCounter(SENT_BYTES_METRIC, help, "kind", "payload");
        metrics.registerCounter(
                STREAM_BYTES_METRIC, "Compressed bytes of one copy of the followed topics.", log::getAppendedBytes);
    }

    public void registerRoutes(Router router) {
        router.get(Announcement.PATH, TrafficClass.SYNC, this::handleAnnouncementRequest);
        router.get(PayloadQuery.PATH, TrafficClass.SYNC, this::handlePayloadRequest);
    }

    /** Sets the key epoch of the log's newest manifest. */
    public synchronized void setKeyEpoch(long keyEpoch) {
        this.keyEpoch = keyEpoch;
    }

    public synchronized @Nullable SignedRoot getRoot() {
        return root;
    }

    public synchronized boolean isNewerRoot(SignedRoot candidate) {
        return root == null || VERSION_ORDER.compare(candidate.header(), root.header()) > 0;
    }

    /** Relays a verified root, unless a newer one is known. */
    public synchronized void offerRoot(SignedRoot verifiedRoot) {
        if (isNewerRoot(verifiedRoot)) {
            root = verifiedRoot;
            if (delayedAnnouncement == null) {
                delayedAnnouncement = scheduler.schedule(this::announceState, ROOT_DELAY_MILLIS, MILLISECONDS);
            }
        }
    }

    /** Announces the current state, and ends the long polls that it satisfies. */
    public void announceState() {
        List<Poll> satisfiedPolls = new ArrayList<>();
        synchronized (this) {
            if (delayedAnnouncement != null) {
                delayedAnnouncement.cancel(false);
                delayedAnnouncement = null;
            }
            announcement = new Announcement(keyEpoch, root, log.getRanges());
            announcementResponse = Response.ofBinary(announcement.encode());
            polls.values().stream()
                    .filter(poll -> poll.condition().getAsBoolean())
                    .forEach(satisfiedPolls::add);
        }
        satisfiedPolls.forEach(poll -> poll.completion().complete(true));
    }

    private CompletableFuture<Response> handleAnnouncementRequest(Request request) {
        FeedCredential credential = FeedCredential.parseRequest(request);
        AnnouncementQuery query = AnnouncementQuery.parseRequest(request);
        var key = new PollKey(policy.admitSubscriber(credential), Announcement.PATH);
        return awaitCondition(key, () -> query.isSatisfiedBy(announcement), Announcement.POLL_TIMEOUT_MILLIS)
                .thenCompose(_ -> deliverAnnouncement(key, credential));
    }

    /** Delays a repeat until it is allowed or the announcement changes, and refuses one that a newer request replaces. */
    private CompletableFuture<Response> deliverAnnouncement(PollKey key, FeedCredential credential) {
        Response current = announcementResponse;
        if (tryRecordDelivery(key, current)) {
            return sendAnnouncement(credential);
        }
        return awaitCondition(key, () -> !current.equals(announcementResponse), MIN_REPEAT_INTERVAL.toMillis())
                .thenCompose(_ -> {
                    Response latest = announcementResponse;
                    return tryRecordDelivery(key, latest)
                            ? sendAnnouncement(credential)
                            : Response.ofRetryAfter(429, 1, "the subscriber has just received this announcement")
                                    .toFuture();
                });
    }

    /** Returns the announcement that is current when the policy admits it. */
    private CompletableFuture<Response> sendAnnouncement(FeedCredential credential) {
        return policy.admitAnnouncement(credential, announcementResponse.getContentLength())
                .thenApply(_ -> countResponse(announcementResponse, announcementBytes));
    }

    private boolean tryRecordDelivery(PollKey key, Response response) {
        return recentDeliveries.asMap().putIfAbsent(new Delivery(key.subscriberKey(), response), true) == null;
    }

    private CompletableFuture<Response> handlePayloadRequest(Request request) {
        FeedCredential credential = FeedCredential.parseRequest(request);
        PayloadQuery query = PayloadQuery.parseRequest(request);
        String subscriberKey = policy.admitSubscriber(credential);
        return awaitCondition(
                        new PollKey(subscriberKey, PayloadQuery.PATH),
                        () -> !query.longPoll()
                                || !log.readBatch(query.firstVersions(), 0).isEmpty(),
                        Announcement.POLL_TIMEOUT_MILLIS)
                .thenCompose(_ -> policy.readBatch(credential, query.firstVersions()))
                .thenApply(batch -> countResponse(Response.ofBinary(Payload.encodeBatch(batch)), payloadBytes));
    }

    /** Completes with true when {@code condition} holds, or with false on a timeout or a newer poll of the same key. */
    private CompletableFuture<Boolean> awaitCondition(PollKey key, BooleanSupplier condition, long timeoutMillis) {
        Poll poll = new Poll(condition, new CompletableFuture<>());
        Poll replaced;
        synchronized (this) {
            if (condition.getAsBoolean()) {
                return CompletableFuture.completedFuture(true);
            }
            replaced = polls.put(key, poll);
        }
        if (replaced != null) {
            replaced.completion().complete(false);
        }
        Future<?> timeout = scheduler.schedule(() -> poll.completion().complete(false), timeoutMillis, MILLISECONDS);
        return poll.completion().whenComplete((_, _) -> {
            timeout.cancel(false);
            synchronized (this) {
                polls.remove(key, poll);
            }
        });
    }

    private static Response countResponse(Response response, LongAdder counter) {
        counter.add(response.getContentLength());
        return response;
    }
}
