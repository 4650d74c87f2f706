package com.finchpost.client.time;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.selection.SearchTask;
import com.finchpost.client.selection.Searcher;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.transport.ProgressListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Decides when a client needs a time proof, and obtains it, one search at a time. Thread-safe. */
public final class TimeSynchronizer {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

    /** Between background renewals of a proof that is still valid. */
    private static final long RENEWAL_RETRY_MILLIS = 60_000;

    /** The first may have been running since before the answer's key epoch. */
    private static final int MAX_SEARCHES_PER_ANSWER = 2;

    /** Requests share a nonce for this long, which raises the upper bound on the present by at most as much. */
    private static final long MAX_NONCE_AGE_MILLIS = 1_000;

    /** {@code created} precedes every request, so a node that delays the proof can only make answers look older. */
    private record Nonce(Hash value, ClockReading created) {}

    private final NodeFetcher fetcher;
    private final TrustStore trust;
    private final DeviceClock clock;
    private final TimeSource minSource;
    private final Executor executor;
    private final Searcher searcher;
    private final TimeBound bound;

    // Guarded by this.
    private @Nullable RunningSearch running;
    private @Nullable Nonce sharedNonce;
    private long nextRenewalMillis = Long.MIN_VALUE;

    /** {@code minSource} is the weakest time source by which an answer is accepted. */
    public TimeSynchronizer(
            NodeFetcher fetcher,
            TrustStore trust,
            HintStore hints,
            DeviceClock clock,
            TimeSource minSource,
            Executor executor,
            Searcher searcher) {
        this.fetcher = fetcher;
        this.trust = trust;
        this.clock = clock;
        this.minSource = minSource;
        this.executor = executor;
        this.searcher = searcher;
        var proofStore = new ProofStore(clock, hints);
        bound = new TimeBound(clock, proofStore::saveProof);
        proofStore.loadProof(trust.getSnapshot().recoveryEpoch()).ifPresent(bound::restoreProof);
        SignedRoot floor = trust.getState().floor();
        if (floor != null) {
            bound.observeTimestamp(floor.header().keyEpoch(), floor.header().timestampMillis());
        }
    }

    /** Starts a time search beside a lookup that will need one, or if a renewal is due. Does not block. */
    public synchronized void renewIfDue() {
        long nowMillis = clock.readMonotonicMillis();
        if (bound.isRenewalDue() && (nowMillis >= nextRenewalMillis || !bound.hasCoveredProof())) {
            nextRenewalMillis = nowMillis + RENEWAL_RETRY_MILLIS;
            var _ = joinSearch();
        }
    }

    /** Returns whether the last time search found no signer. {@link #awaitClock} then waits on one node alone. */
    public boolean isSignerMissing() {
        return bound.isSignerMissing();
    }

    /** Returns the best available guess of the age of {@code root}. Never use it to accept an answer. */
    public long estimateAgeMillis(SignedRoot root) {
        return bound.estimateNowMillis() - root.header().timestampMillis();
    }

    /** Returns the best available guess of the present. Never use it to accept an answer. */
    public long estimateNowMillis() {
        return bound.estimateNowMillis();
    }

    /**
     * Calls {@link NodeFetcher#fetchAnswer}, and keeps what {@link #awaitClock} needs to know about the response. A lookup
     * that will need a proof carries the nonce, so that the node relays it before the time request arrives.
     */
    public PendingAnswer fetchAnswer(
            NodeAddress node, TreeId tree, Query query, Duration timeout, ProgressListener progress)
            throws AttemptException, InterruptedException {
        boolean needsProof = tree == TreeId.DATA && !bound.hasCoveredProof() && !isSignerMissing();
        Nonce nonce = needsProof ? getOrCreateNonce() : null;
        ClockReading sent = ClockReading.of(clock);
        NodeFetcher.FetchedAnswer fetched =
                fetcher.fetchAnswer(node, tree, query, nonce == null ? null : nonce.value(), timeout, progress);
        SignedTime provenTime = fetched.provenTime();
        if (nonce != null && provenTime != null) {
            recordProof(provenTime, nonce);
            cancelSearch();
        }
        return new PendingAnswer(node, fetched, sent, ClockReading.of(clock));
    }

    /**
     * Returns the clock by which to judge {@code pending}, waiting for a time proof if necessary.
     *
     * @throws AttemptException naming the device clock, if there is no proof and no fallback applies
     */
    public AnswerClock awaitClock(PendingAnswer pending) throws AttemptException, InterruptedException {
        VersionHeader header = pending.getAnswer().root().header();
        bound.observeRecovery(
                Math.max(trust.getSnapshot().recoveryEpoch(), pending.getChain().findRecoveryEpoch()));
        bound.observeTimestamp(header.keyEpoch(), header.timestampMillis());
        Optional<AnswerClock> proven = bound.findProvenClock(header, false);
        for (int count = 0; proven.isEmpty() && !isSignerMissing() && count < MAX_SEARCHES_PER_ANSWER; count++) {
            RunningSearch awaited;
            synchronized (this) {
                // A search may have ended since the loop's test.
                proven = bound.findProvenClock(header, false);
                if (proven.isPresent() || isSignerMissing()) {
                    break;
                }
                awaited = joinSearch();
                awaited.awaitingHeader = header;
            }
            awaited.search.markAwaited(pending.getNode());
            awaited.ended.await();
            proven = bound.findProvenClock(header, true);
        }
        return proven.isPresent() ? proven.get() : applyFallback(pending, header);
    }

    /** Rejects {@code pending} unless it is fresh and of a current key epoch. Adopts a recovery, but raises no floor. */
    public void checkAnswer(PendingAnswer pending) throws AttemptException, InterruptedException {
        VersionHeader header = pending.getAnswer().root().header();
        try {
            AcceptanceRules.checkFreshness(
                    header, awaitClock(pending).upperBound().millis());
            trust.getSnapshot().checkNotRetired(header.keyEpoch());
            trust.adoptRecovery(pending.getChain());
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    private AnswerClock applyFallback(PendingAnswer pending, VersionHeader header)
            throws AttemptException, InterruptedException {
        try {
            return bound.requireFallbackClock(header, pending.parseDate(), minSource);
        } catch (AttemptException clockFailure) {
            try {
                var _ = requestProof(pending.getNode(), REQUEST_TIMEOUT);
            } catch (AttemptException e) {
                throw e.getRejection().isPresent() ? e : clockFailure;
            }
            return bound.findProvenClock(header, true).orElseThrow(() -> clockFailure);
        }
    }

    private synchronized RunningSearch joinSearch() {
        RunningSearch current = running;
        if (current == null) {
            current = new RunningSearch();
            executor.execute(current);
            running = current;
        }
        return current;
    }

    private SignedTime requestProof(NodeAddress node, Duration timeout) throws AttemptException, InterruptedException {
        Nonce nonce = getOrCreateNonce();
        SignedTime time = fetcher.fetchTime(node, nonce.value(), timeout);
        recordProof(time, nonce);
        return time;
    }

    private synchronized Nonce getOrCreateNonce() {
        Nonce nonce = sharedNonce;
        ClockReading now = ClockReading.of(clock);
        if (nonce == null
                || now.hasDivergedSince(nonce.created())
                || now.measureMillisSince(nonce.created()) > MAX_NONCE_AGE_MILLIS) {
            byte[] value = new byte[Hash.BYTES];
            RANDOM.nextBytes(value);
            nonce = new Nonce(Hash.read(value, 0), now);
            sharedNonce = nonce;
        }
        return nonce;
    }

    private synchronized void recordProof(SignedTime time, Nonce nonce) {
        sharedNonce = null;
        bound.recordProof(new TimeSample(time.keyEpoch(), time.timestampMillis(), nonce.created()));
    }

    private synchronized void cancelSearch() {
        if (running != null) {
            running.search.cancelSearch();
        }
    }

    private final class RunningSearch implements Runnable {
        private final Searcher.RunningSearch<SignedTime> search = searcher.startTimeSearch(attempt ->
                Optional.of(new SearchTask.Accepted<>(requestProof(attempt.getNode(), attempt.getTimeout()), 0)));
        private final CountDownLatch ended = new CountDownLatch(1);

        /** Guarded by the synchronizer. */
        private @Nullable VersionHeader awaitingHeader;

        @Override
        public void run() {
            boolean isSignerMissing = false;
            try {
                isSignerMissing = search.awaitResult().isEmpty() && search.hasFoundNoSigner();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                synchronized (TimeSynchronizer.this) {
                    if (isSignerMissing && awaitingHeader != null) {
                        bound.recordOutage(awaitingHeader);
                    }
                    running = null;
                }
                ended.countDown();
            }
        }
    }
}
