package com.finchpost.client.time;

import static java.util.Objects.requireNonNullElse;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.fetch.NodeFetcher.TimeRequest;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.selection.SearchTask;
import com.finchpost.client.selection.Searcher;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.client.time.TimeState.RootTime;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.time.AcceptedProofs;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.transport.ProgressListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when a client needs a time proof, and obtains it, with one search at a time for each {@link AcceptedProofs}. Thread-safe. */
public final class TimeSynchronizer {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

    /** Between background renewals of a proof that is still valid. */
    private static final long RENEWAL_RETRY_MILLIS = 60_000;

    /** The first may have been running since before the answer's key epoch, and a shield's proof may not suffice. */
    static final int MAX_SEARCHES_PER_ANSWER = 3;

    /** Requests share a nonce for this long, which raises the upper bound on the present by at most as much. */
    private static final long MAX_NONCE_AGE_MILLIS = 1_000;

    /** Limits the repetitions for late proofs. The last proof is kept even if it is late, as it is still an upper bound. */
    private static final int MAX_REQUESTS_PER_PROOF = 3;

    /** {@code created} precedes every request, so a node that delays the proof can only make answers look older. */
    private record Nonce(Hash value, ClockReading created) {}

    /** The requests for one private answer. */
    public interface RelayedFetch {
        NodeFetcher.FetchedAnswer fetchAnswer() throws AttemptException, InterruptedException;
    }

    private final NodeFetcher fetcher;
    private final TrustStore trust;
    private final DeviceClock clock;
    private final LongSupplier skippedMillis;
    private final TimeSource minSource;
    private final AcceptedProofs accepted;
    private final Executor executor;
    private final Searcher searcher;
    private final TimeBound bound;
    private final MirrorPoller poller;

    /** The nodes that the last time search has asked. */
    private final Set<String> askedUrls = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private final Map<AcceptedProofs, RunningSearch> searches = new EnumMap<>(AcceptedProofs.class);
    private @Nullable Nonce sharedNonce;
    private long nextRenewalMillis = Long.MIN_VALUE;

    /**
     * @param minSource the weakest time source by which an answer is accepted, or null for the default
     * @param skippedMillis idle time that a load generator has skipped, by which the proofs age
     */
    public TimeSynchronizer(
            NodeFetcher fetcher,
            TrustStore trust,
            HintStore hints,
            DeviceClock clock,
            LongSupplier skippedMillis,
            boolean hasShields,
            @Nullable TimeSource minSource,
            Executor executor,
            Searcher searcher,
            Supplier<NodeDirectory> directorySupplier) {
        this.fetcher = fetcher;
        this.trust = trust;
        this.clock = clock;
        this.skippedMillis = skippedMillis;
        this.minSource =
                requireNonNullElse(minSource, hasShields ? TimeSource.DELEGATED_PROOF : TimeSource.DEVICE_CLOCK);
        accepted = hasShields && minSource != TimeSource.PROOF
                ? AcceptedProofs.ORIGIN_OR_DELEGATED
                : AcceptedProofs.ORIGIN;
        this.executor = executor;
        this.searcher = searcher;
        var proofStore = new ProofStore(clock, hints);
        ClockReading now = ClockReading.of(clock);
        TimeState state = proofStore
                .loadProof(trust.getSnapshot().recoveryEpoch())
                .map(stored -> TimeState.INITIAL.restoreProof(stored, now))
                .orElse(TimeState.INITIAL);
        SignedRoot floor = trust.getState().floor();
        if (floor != null) {
            state = state.observeRoot(toRootTime(floor), now);
        }
        bound = new TimeBound(state, clock, skippedMillis, proofStore::saveProof);
        poller = new MirrorPoller(fetcher, directorySupplier, clock, executor, this::observePolledRoot);
    }

    /** Starts a time search beside a lookup that will need one, or if a renewal is due. Does not block. */
    public synchronized void renewIfDue() {
        long nowMillis = clock.readMonotonicMillis() + skippedMillis.getAsLong();
        if (bound.readState((state, now) -> state.isRenewalDue(accepted, now))
                && (nowMillis >= nextRenewalMillis || !hasCoveredProof())) {
            nextRenewalMillis = nowMillis + RENEWAL_RETRY_MILLIS;
            var _ = joinSearch(NodeFetcher.EMPTY_CHAIN, accepted);
        }
    }

    /** Returns whether the last time search found no signer. {@link #awaitClock} then starts no other. */
    public boolean isSignerMissing() {
        return isSignerMissing(accepted);
    }

    /** Returns the best available guess of the age of {@code root}. Never use it to accept an answer. */
    public long estimateAgeMillis(SignedRoot root) {
        return estimateNowMillis() - root.header().timestampMillis();
    }

    /** Returns the best available guess of the present. Never use it to accept an answer. */
    public long estimateNowMillis() {
        return bound.readState(TimeState::estimateNowMillis);
    }

    /**
     * Calls {@link NodeFetcher#fetchAnswer}, and keeps what {@link #awaitClock} needs to know about the response. A lookup
     * that will need a proof carries the nonce, so that the node relays it before the time request arrives.
     */
    public PendingAnswer fetchAnswer(
            NodeAddress node, TreeId tree, Query query, Duration timeout, ProgressListener progress)
            throws AttemptException, InterruptedException {
        boolean needsProof = tree == TreeId.DATA && !hasCoveredProof() && !isSignerMissing();
        Nonce nonce = needsProof ? getOrCreateNonce() : null;
        ClockReading sent = ClockReading.of(clock);
        NodeFetcher.FetchedAnswer fetched = fetcher.fetchAnswer(
                node, tree, query, nonce == null ? null : new TimeRequest(nonce.value(), accepted), timeout, progress);
        TimeProof provenTime = fetched.provenTime();
        if (nonce != null && provenTime != null && !discardIfLate(provenTime, nonce)) {
            recordProof(provenTime, nonce);
            cancelSearch();
        }
        return new PendingAnswer(node, fetched, sent, ClockReading.of(clock));
    }

    /** Like the other overload, for an answer that {@code relay} passes on. The time search asks for any proof. */
    public PendingAnswer fetchAnswer(NodeAddress relay, RelayedFetch fetch)
            throws AttemptException, InterruptedException {
        ClockReading sent = ClockReading.of(clock);
        return new PendingAnswer(relay, fetch.fetchAnswer(), sent, ClockReading.of(clock));
    }

    /**
     * Returns the clock by which to judge {@code pending}, waiting for a time proof if necessary.
     *
     * @throws AttemptException naming the device clock, if there is no proof and no fallback applies
     */
    public AnswerClock awaitClock(PendingAnswer pending) throws AttemptException, InterruptedException {
        RootTime root = toRootTime(pending.getAnswer().root());
        long recoveryEpoch =
                Math.max(trust.getSnapshot().recoveryEpoch(), pending.getChain().findRecoveryEpoch());
        bound.updateState((state, now) -> state.observeRecovery(recoveryEpoch).observeRoot(root, now));
        Verdict verdict = searchUntilBounded(root, pending);
        if (!(verdict instanceof Verdict.Bounded)) {
            Verdict renewed = renewAtAnsweringNode(root, pending, accepted);
            if (renewed instanceof Verdict.NeedsProof(AcceptedProofs sufficient)
                    && sufficient == AcceptedProofs.ORIGIN) {
                renewed = renewAtAnsweringNode(root, pending, sufficient);
            }
            verdict = renewed instanceof Verdict.Bounded ? renewed : verdict;
        }
        return switch (verdict) {
            case Verdict.Bounded(TimeSource source, var upperBound) ->
                new AnswerClock(source, () -> Instant.ofEpochMilli(upperBound.applyAsLong(ClockReading.of(clock))));
            case Verdict.Refused(String reason) -> throw AttemptException.ofClock(reason);
            case Verdict.NeedsProof _ ->
                throw AttemptException.ofClock(
                        "the device clock or the newest root changed during each search for one");
        };
    }

    /** Rejects {@code pending} unless it is fresh and of a current key epoch. Adopts a recovery, but raises no floor. */
    public void checkAnswer(PendingAnswer pending) throws AttemptException, InterruptedException {
        checkAnswer(pending, awaitClock(pending));
    }

    /** Like the other overload, with the result of {@link #awaitClock}. */
    public void checkAnswer(PendingAnswer pending, AnswerClock answerClock) throws AttemptException {
        VersionHeader header = pending.getAnswer().root().header();
        try {
            AcceptanceRules.checkFreshness(header, answerClock.upperBound().millis());
            trust.getSnapshot().checkNotRetired(header.keyEpoch());
            trust.adoptRecovery(pending.getChain());
        } catch (VerificationException e) {
            throw AttemptException.ofRejection(e);
        }
    }

    boolean hasOriginProof() {
        long recoveryEpoch = trust.getSnapshot().recoveryEpoch();
        bound.updateState((state, _) -> state.observeRecovery(recoveryEpoch));
        return bound.readState((state, _) -> state.originProof() != null);
    }

    /** Renews the device's evidence through {@code node}, which then closes the connection. */
    boolean tryRefreshOriginProof(NodeAddress node, Duration timeout) throws InterruptedException {
        try {
            var _ = requestProof(node, NodeFetcher.EMPTY_CHAIN, AcceptedProofs.ORIGIN, true, timeout, null);
            return true;
        } catch (AttemptException _) {
            return false;
        }
    }

    /** Awaits the proofs that {@code root} needs. Returns the fallback's verdict if one of them has no signer. */
    private Verdict searchUntilBounded(RootTime root, PendingAnswer pending) throws InterruptedException {
        for (int count = 0; ; count++) {
            RunningSearch awaited;
            // Otherwise a search could end between the verdict and the start of the next.
            synchronized (this) {
                Verdict verdict = bound.judgeRoot(root, pending.getNode().url(), count > 0);
                if (!(verdict instanceof Verdict.NeedsProof(AcceptedProofs sufficient))) {
                    return verdict;
                }
                AcceptedProofs requested = sufficient == AcceptedProofs.ORIGIN ? sufficient : accepted;
                if (isSignerMissing(requested)) {
                    break;
                }
                if (count == MAX_SEARCHES_PER_ANSWER) {
                    return verdict;
                }
                awaited = joinSearch(pending.getChain(), requested);
                awaited.awaitingRoot = root;
            }
            awaited.search.markAwaited(pending.getNode());
            awaited.ended.await();
        }
        return awaitFallback(root, pending);
    }

    private Verdict awaitFallback(RootTime root, PendingAnswer pending) throws InterruptedException {
        ServerDate date = pending.parseDate();
        Verdict verdict = bound.readState((state, now) -> state.findFallback(root, date, List.of(), minSource, now));
        if (!TimeState.needsOperatorDates(verdict, root, ClockReading.of(clock))) {
            return verdict;
        }
        List<ServerDate> dates = poller.collectDates(
                pending.getNode(),
                date,
                Set.copyOf(askedUrls),
                received -> TimeState.areDatesTied(received, root, ClockReading.of(clock)));
        return bound.readState((state, now) -> state.findFallback(root, date, dates, minSource, now));
    }

    private void observePolledRoot(SignedRoot root) throws VerificationException {
        trust.getState().trustRoot().verifyRoot(root);
        bound.updateState((state, now) -> state.observeRoot(toRootTime(root), now));
    }

    /** That node may reach a signer that no search has, or another shield than one that is wrong. */
    private Verdict renewAtAnsweringNode(RootTime root, PendingAnswer pending, AcceptedProofs requested)
            throws AttemptException, InterruptedException {
        try {
            var _ = requestProof(pending.getNode(), pending.getChain(), requested, false, REQUEST_TIMEOUT, null);
        } catch (AttemptException e) {
            if (e.getRejection().isPresent()) {
                throw e;
            }
        }
        return bound.judgeRoot(root, pending.getNode().url(), true);
    }

    private boolean isSignerMissing(AcceptedProofs requested) {
        return bound.readState((state, _) -> state.isSignerMissing(requested));
    }

    private boolean hasCoveredProof() {
        return bound.readState((state, _) -> state.hasCoveredProof());
    }

    private static RootTime toRootTime(SignedRoot root) {
        return new RootTime(root.header().keyEpoch(), root.header().timestampMillis());
    }

    private synchronized RunningSearch joinSearch(TrustChain chain, AcceptedProofs requested) {
        RunningSearch current = searches.get(requested);
        if (current == null) {
            current = new RunningSearch(chain, requested);
            executor.execute(current);
            searches.put(requested, current);
        }
        return current;
    }

    private TimeProof requestProof(
            NodeAddress node,
            TrustChain chain,
            AcceptedProofs requested,
            boolean closesConnection,
            Duration timeout,
            @Nullable RunningSearch owner)
            throws AttemptException, InterruptedException {
        Nonce nonce;
        TimeProof proof;
        int requestCount = 0;
        do {
            nonce = getOrCreateNonce();
            proof = fetcher.fetchTime(
                    node, new TimeRequest(nonce.value(), requested), chain, closesConnection, timeout);
        } while (++requestCount < MAX_REQUESTS_PER_PROOF && discardIfLate(proof, nonce));
        synchronized (this) {
            recordProof(proof, nonce);
            // A renewal must not join a search that already has its proof, and so sends no further request.
            searches.remove(requested, owner);
        }
        return proof;
    }

    /**
     * Returns whether {@code nonce} is older than a request's timeout. If the client paused before the proof was signed,
     * its upper bound would count the pause twice. The origin's timestamp still raises the lower bound.
     */
    private boolean discardIfLate(TimeProof proof, Nonce nonce) {
        boolean isLate = ClockReading.of(clock).measureMillisSince(nonce.created()) > REQUEST_TIMEOUT.toMillis();
        if (isLate && proof.delegation() == null) {
            var signed = new RootTime(proof.time().keyEpoch(), proof.time().timestampMillis());
            bound.updateState((state, now) -> state.observeRoot(signed, now));
        }
        return isLate;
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

    private synchronized void recordProof(TimeProof proof, Nonce nonce) {
        sharedNonce = null;
        var sample = new TimeSample(proof.time().keyEpoch(), proof.time().timestampMillis(), nonce.created());
        bound.updateState((state, now) ->
                proof.isDelegated() ? state.recordDelegatedProof(sample) : state.recordOriginProof(sample, now));
    }

    private synchronized void cancelSearch() {
        RunningSearch running = searches.get(accepted);
        if (running != null) {
            running.search.cancelSearch();
        }
    }

    private final class RunningSearch implements Runnable {
        private final AcceptedProofs requested;
        private final Searcher.RunningSearch<TimeProof> search;
        private final CountDownLatch ended = new CountDownLatch(1);

        /** Guarded by the synchronizer. */
        private @Nullable RootTime awaitingRoot;

        RunningSearch(TrustChain chain, AcceptedProofs requested) {
            this.requested = requested;
            askedUrls.clear();
            search = searcher.startTimeSearch(attempt -> {
                askedUrls.add(attempt.getNode().url());
                return Optional.of(new SearchTask.Accepted<>(
                        requestProof(attempt.getNode(), chain, requested, false, attempt.getTimeout(), this), 0));
            });
        }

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
                    RootTime root = awaitingRoot;
                    if (isSignerMissing && root != null) {
                        bound.updateState((state, now) -> state.recordOutage(root, requested, now));
                    }
                    searches.remove(requested, this);
                }
                ended.countDown();
            }
        }
    }
}
