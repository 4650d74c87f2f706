package com.finchpost.mirror.sync;

import com.finchpost.mirror.peer.Peer;
import com.finchpost.mirror.peer.Service;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.AnnouncementQuery;
import com.finchpost.replica.feed.FeedCredential;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.replica.feed.Topics;
import com.finchpost.replica.feed.VersionRange;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One subscription: it polls a node's announcements until any request to that node fails. */
final class Upstream {
    private static final long POLL_TIMEOUT_MILLIS = Announcement.POLL_TIMEOUT_MILLIS + 3_000;

    /** Applies to requests that the peer does not hold, including connection set-up. */
    private static final long RESPONSE_TIMEOUT_MILLIS = 3_000;

    /** Keeps a peer that answers every poll at once from occupying the processor. */
    private static final int MAX_POLLS_PER_TICK = 4;

    /** The delay after an origin node has refused a poll because its budget is exhausted. */
    private static final long POLL_RETRY_MILLIS = 1_000;

    @FunctionalInterface
    interface BodyHandler {
        void handleBody(byte[] body) throws VerificationException;
    }

    record PendingRequest(CompletableFuture<HttpResponse> response) {}

    private final Peer peer;
    private final String credential;
    private final HttpTransport transport;
    private final TrustChainStore trustStore;
    private final SyncExecutor executor;
    private final Set<PendingRequest> requests = new HashSet<>();
    private final List<TrustRoot> candidateTrustRoots = new ArrayList<>();
    private DirectoryEntry entry;
    private @Nullable Announcement announcement;
    private @Nullable SignedRoot pendingRoot;
    private @Nullable DropReason dropReason;
    private String dropDetail = "";
    private Set<Integer> slotTopics = Set.of();
    private boolean answered;
    private boolean polling;
    private int remainingPolls;
    private long nextPollMillis;
    private long lastUsefulMillis;
    private long receivedBytes;

    private int lostHedgeCount;

    Upstream(
            DirectoryEntry entry,
            Peer peer,
            FeedCredential credential,
            HttpTransport transport,
            TrustChainStore trustStore,
            SyncExecutor executor) {
        this.entry = entry;
        this.peer = peer;
        this.credential = credential.formatHeaderValue();
        this.transport = transport;
        this.trustStore = trustStore;
        this.executor = executor;
        this.lastUsefulMillis = executor.getNowMillis();
    }

    DirectoryEntry getEntry() {
        return entry;
    }

    void setEntry(DirectoryEntry entry) {
        this.entry = entry;
    }

    Peer getPeer() {
        return peer;
    }

    boolean isOrigin() {
        return peer.isOrigin();
    }

    @Nullable
    Announcement getAnnouncement() {
        return announcement;
    }

    /** Returns the announced versions of {@code topic}. Those of a superseded key epoch may be forged and are ignored. */
    @Nullable
    VersionRange getRange(int topic) {
        return announcement == null || announcement.keyEpoch() < trustStore.getKeyEpoch()
                ? null
                : announcement.ranges().get(topic);
    }

    /** Limits downloads to {@code slotTopics}, unless that is empty. */
    void setSlotTopics(Set<Integer> slotTopics) {
        boolean hadOnlyShardSlots = hasOnlyShardSlots();
        this.slotTopics = slotTopics;
        if (hadOnlyShardSlots && !hasOnlyShardSlots()) {
            // It can be several versions old, and would make a fallback appear caught up.
            announcement = null;
        }
    }

    /** Returns whether the link only receives pushed deltas, none of which is late, and so needs no further announcement. */
    boolean isPushSufficient(IntPredicate isDeltaPending) {
        return announcement != null
                && hasOnlyShardSlots()
                && slotTopics.stream().noneMatch(isDeltaPending::test);
    }

    private boolean hasOnlyShardSlots() {
        return !slotTopics.isEmpty() && !slotTopics.contains(Topics.GLOBAL);
    }

    Set<Integer> getSlotTopics() {
        return slotTopics;
    }

    boolean isTopicAllowed(int topic) {
        return slotTopics.isEmpty() || slotTopics.contains(topic);
    }

    boolean offersVersion(int topic, long version) {
        VersionRange range = getRange(topic);
        return range != null && range.contains(version);
    }

    /** Returns the trust roots that the peer sent for its announced key epoch. */
    List<TrustRoot> getCandidateTrustRoots() {
        return candidateTrustRoots;
    }

    /**
     * Returns an unverified root that is not ahead of {@code head}. The first root that was ahead is kept, so that a
     * mirror that constantly trails its peers still obtains roots.
     */
    @Nullable
    SignedRoot takeRoot(VersionHeader head) {
        if (pendingRoot == null || announcement == null) {
            return null;
        }
        SignedRoot newest = announcement.root();
        if (newest != null && isReached(newest, head)) {
            pendingRoot = null;
            return newest;
        }
        SignedRoot oldest = pendingRoot;
        if (!isReached(oldest, head)) {
            return null;
        }
        pendingRoot = newest;
        return oldest;
    }

    /** Returns when the peer last sent a payload, or else when it was selected. */
    long getLastUsefulMillis() {
        return lastUsefulMillis;
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    void recordDelivery(int byteCount) {
        lastUsefulMillis = executor.getNowMillis();
        receivedBytes += byteCount;
        lostHedgeCount = 0;
        peer.recordOutcome(Service.FEED, PeerOutcome.VERIFIED, "");
    }

    void recordLostHedge() {
        if (++lostHedgeCount >= 2) {
            close(DropReason.STALLED, "two consecutive downloads were overtaken");
        }
    }

    /** Called once per tick. */
    void renewPollBudget() {
        remainingPolls = MAX_POLLS_PER_TICK;
    }

    /** Asks for an announcement of anything that the mirror lacks, unless a poll is in progress. */
    void pollAnnouncement(Map<Integer, Long> nextVersions, @Nullable SignedRoot knownRoot) {
        if (polling || remainingPolls == 0 || isClosed() || executor.getNowMillis() < nextPollMillis) {
            return;
        }
        polling = true;
        remainingPolls--;
        var _ = sendRequest(
                announcement == null
                        ? Announcement.PATH
                        : createQuery(announcement, nextVersions, knownRoot).formatTarget(),
                announcement == null ? RESPONSE_TIMEOUT_MILLIS : POLL_TIMEOUT_MILLIS,
                Announcement.MAX_ENCODED_BYTES,
                body -> acceptAnnouncement(Announcement.decode(body)));
    }

    /** Sends a GET request. {@code handler} runs on the sync thread for status 200, unless the request is cancelled. */
    PendingRequest sendRequest(String target, long timeoutMillis, int maxResponseBytes, BodyHandler handler) {
        HttpRequest httpRequest = HttpRequest.get(entry.url() + target)
                .withHeader(FeedCredential.HEADER, credential)
                .withTimeout(Duration.ofMillis(timeoutMillis))
                .withMaxResponseBytes(maxResponseBytes);
        var request = new PendingRequest(transport.send(
                target.startsWith(PayloadQuery.PATH) ? httpRequest.asBulk(httpRequest.timeout()) : httpRequest));
        requests.add(request);
        var _ = request.response()
                .whenComplete((response, failure) -> executor.execute(() -> {
                    if (requests.remove(request)) {
                        handleCompletion(target, response, failure, handler);
                    }
                }));
        return request;
    }

    void cancelRequest(PendingRequest request) {
        requests.remove(request);
        request.response().cancel(false);
    }

    void close(DropReason reason, String detail) {
        if (dropReason == null) {
            dropReason = reason;
            dropDetail = detail;
            peer.recordOutcome(Service.FEED, reason.outcome, detail);
            announcement = null;
            List.copyOf(requests).forEach(this::cancelRequest);
        }
    }

    /** Returns whether the peer ever sent an announcement on this subscription. */
    boolean hasAnswered() {
        return answered;
    }

    boolean isClosed() {
        return dropReason != null;
    }

    @Nullable
    DropReason getDropReason() {
        return dropReason;
    }

    String getDropDetail() {
        return dropDetail;
    }

    private static boolean isReached(SignedRoot root, VersionHeader head) {
        return root.getVersion() <= head.version() && root.header().keyEpoch() <= head.keyEpoch();
    }

    private void handleCompletion(
            String target, HttpResponse response, @Nullable Throwable failure, BodyHandler handler) {
        if (failure != null) {
            boolean oversized = failure instanceof TransportException e
                    && e.getReason() == TransportException.Reason.RESPONSE_TOO_LARGE;
            close(oversized ? DropReason.WITHHELD : DropReason.UNREACHABLE, String.valueOf(failure.getMessage()));
        } else if (response.status() == 429
                && isOrigin()
                && target.startsWith(Announcement.PATH)
                && !requests.isEmpty()) {
            // Closing would cancel a download that the origin may already have charged to its budget.
            polling = false;
            nextPollMillis = executor.getNowMillis() + POLL_RETRY_MILLIS;
        } else if (response.status() != 200) {
            close(DropReason.REFUSED, PeerOutcome.describeResponse(response));
        } else {
            try {
                handler.handleBody(response.body());
            } catch (VerificationException e) {
                close(
                        e.getReason().provesMisbehavior() ? DropReason.INVALID : DropReason.LAGGING,
                        PeerOutcome.describeResponse(response) + ": " + e.getMessage());
            }
        }
    }

    private AnnouncementQuery createQuery(
            Announcement last, Map<Integer, Long> nextVersions, @Nullable SignedRoot knownRoot) {
        // Version numbers of different key epochs are not comparable after a recovery.
        boolean sameEpoch = last.keyEpoch() == trustStore.getKeyEpoch();
        Map<Integer, Long> awaited = new HashMap<>(Map.of(Topics.GLOBAL, 0L));
        last.ranges().forEach((topic, range) -> {
            if (topic == Topics.GLOBAL || nextVersions.containsKey(topic)) {
                awaited.put(topic, Math.max(range.last() + 1, sameEpoch ? nextVersions.getOrDefault(topic, 0L) : 0));
            }
        });

        return new AnnouncementQuery(
                last.keyEpoch(), awaited, Math.max(getVersion(last.root()), getVersion(knownRoot)));
    }

    private static long getVersion(@Nullable SignedRoot root) {
        return root == null ? 0 : root.getVersion();
    }

    /** Adopts {@code received} once the peer has shown the trust roots up to the key epochs of its manifest and root. */
    private void acceptAnnouncement(Announcement received) {
        candidateTrustRoots.removeIf(root -> root.getKeyEpoch() <= trustStore.getKeyEpoch());
        TrustRoot newestTrustRoot =
                candidateTrustRoots.isEmpty() ? trustStore.getNewestRoot() : candidateTrustRoots.getLast();
        SignedRoot receivedRoot = received.root();
        long keyEpoch = Math.max(
                received.keyEpoch(),
                receivedRoot == null ? 0 : receivedRoot.header().keyEpoch());
        if (keyEpoch > newestTrustRoot.getKeyEpoch()) {
            String target = ReadPaths.TRUST + "?after=" + newestTrustRoot.getKeyEpoch();
            var _ = sendRequest(target, RESPONSE_TIMEOUT_MILLIS, TrustChain.MAX_ENCODED_BYTES, body -> {
                TrustChain page = TrustChain.decode(body);
                page.verifyFrom(newestTrustRoot);
                if (candidateTrustRoots.addAll(page.roots())) {
                    acceptAnnouncement(received);
                } else {
                    close(DropReason.WITHHELD, "no trust root for announced key epoch " + keyEpoch);
                }
            });
            return;
        }
        if (pendingRoot == null || pendingRoot.header().keyEpoch() < received.keyEpoch()) {
            pendingRoot = received.root();
        }
        announcement = received;
        answered = true;
        polling = false;
    }
}
