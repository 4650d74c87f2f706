package com.finchpost.client.selection;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.policy.PolicyState;
import com.finchpost.client.policy.SelectionPolicy;
import com.finchpost.client.selection.AttemptListener.Purpose;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the searches of one client. Thread-safe: its monitor guards the policy and every {@link RunningSearch}. */
public final class Searcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(Searcher.class);

    /** While the same mirrors keep answering, only the samples change, and those are not worth a write per lookup. */
    private static final long SAVE_INTERVAL_MILLIS = 10_000;

    /** The policy ends a lookup's attempt that makes no progress. The transport only needs some timeout. */
    private static final Duration LOOKUP_TIMEOUT = Duration.ofHours(1);

    /** A time request stays open after its search has found no signer, because a late proof is still useful. */
    private static final Duration TIME_TIMEOUT = Duration.ofSeconds(20);

    private final SelectionPolicy policy;
    private final DeviceClock clock;
    private final AttemptListener listener;
    private final Consumer<PolicyState> stateWriter;
    private final Map<Integer, RunningSearch<?>> searchesById = new HashMap<>();

    /** Makes the monotonic clock comparable with the times that other processes have stored. */
    private final long wallOffsetMillis;

    private Consumer<NodeAddress> prober = _ -> {};
    private List<String> savedPreferredUrls = List.of();
    private long nextSaveMillis;
    private int searchCount;
    private boolean closed;

    /** {@code stateWriter} and {@code listener} must not block. */
    public Searcher(
            PolicyParameters parameters,
            NodeDirectory directory,
            @Nullable String configuredRegion,
            @Nullable String regionPrior,
            @Nullable PolicyState state,
            Consumer<PolicyState> stateWriter,
            DeviceClock clock,
            AttemptListener listener) {
        this.stateWriter = stateWriter;
        this.clock = clock;
        this.listener = listener;
        long wallMillis = clock.readWallMillis();
        wallOffsetMillis = wallMillis - clock.readMonotonicMillis();
        int seed = ThreadLocalRandom.current().nextInt();
        policy = new SelectionPolicy(parameters, directory, configuredRegion, regionPrior, state, seed, wallMillis);
    }

    /** {@code newProber} starts a probe without blocking, and later passes its outcome to {@link #reportProbe}. */
    public synchronized void setProber(Consumer<NodeAddress> newProber) {
        prober = newProber;
    }

    public synchronized void setDirectory(NodeDirectory directory) {
        policy.setDirectory(directory);
    }

    public synchronized @Nullable String getHomeRegion() {
        return policy.getHomeRegion();
    }

    public synchronized NodeAddress selectHealthiest(List<NodeAddress> nodes) {
        return policy.selectHealthiest(nodes);
    }

    public synchronized void recordIndirectFailure(NodeAddress node, Failure failure) {
        policy.recordIndirectFailure(node, failure);
    }

    /**
     * Blocks until a response is accepted, or throws {@link SearchFailedException} when the policy gives up.
     *
     * @param onStalled runs once when a node has refused the query and no answer is expected; must not block
     */
    public <R> R runLookup(SearchTask<R> task, Runnable onStalled) throws IOException, InterruptedException {
        RunningSearch<R> search = startSearch(Purpose.LOOKUP, task, onStalled);
        try {
            return search.awaitResult().orElseThrow(search.failures::toException);
        } finally {
            search.cancelSearch();
        }
    }

    /** Starts a search that follows the lookups. A thread must then call {@link RunningSearch#awaitResult}. */
    public <R> RunningSearch<R> startTimeSearch(SearchTask<R> task) {
        return startSearch(Purpose.TIME, task, () -> {});
    }

    /** Takes {@link PolicyEvent.ProbeAnswered} or {@link PolicyEvent.ProbeFailed}. */
    public synchronized void reportProbe(PolicyEvent outcome) {
        dispatchEvent(outcome);
        saveState(true);
    }

    /** Cancels every search, and stores the policy's state. */
    public synchronized void closeSearches() {
        closed = true;
        List.copyOf(searchesById.values()).forEach(RunningSearch::cancelSearch);
        saveState(true);
    }

    private synchronized <R> RunningSearch<R> startSearch(Purpose purpose, SearchTask<R> task, Runnable onStalled) {
        var search = new RunningSearch<>(++searchCount, purpose, task, onStalled);
        if (closed) {
            search.endSearch();
        } else {
            searchesById.put(search.id, search);
            dispatchEvent(
                    purpose == Purpose.LOOKUP
                            ? new PolicyEvent.LookupStarted(search.id)
                            : new PolicyEvent.TimeSearchStarted(search.id));
        }
        return search;
    }

    /** An exception would otherwise keep the attempt's outcome from the policy, and the search would never end. */
    private static void notifyListener(Runnable notification) {
        try {
            notification.run();
        } catch (RuntimeException e) {
            LOGGER.warn("The AttemptListener threw an exception", e);
        }
    }

    private void dispatchEvent(PolicyEvent event) {
        for (PolicyAction action : policy.handleEvent(event, readMillis())) {
            switch (action) {
                case PolicyAction.StartProbe(NodeAddress node) -> prober.accept(node);
                case PolicyAction.SearchAction searchAction -> {
                    RunningSearch<?> search = searchesById.get(searchAction.searchId());
                    if (search != null) {
                        search.executeAction(searchAction);
                    }
                }
            }
        }
    }

    private void saveState(boolean isForced) {
        List<String> preferredUrls = policy.getPreferredUrls();
        if (isForced || readMillis() >= nextSaveMillis || !preferredUrls.equals(savedPreferredUrls)) {
            savedPreferredUrls = preferredUrls;
            nextSaveMillis = readMillis() + SAVE_INTERVAL_MILLIS;
            stateWriter.accept(policy.exportState());
        }
    }

    /** Returns the time on a clock that does not run backwards. */
    public long readMillis() {
        return clock.readMonotonicMillis() + wallOffsetMillis;
    }

    /** One search. Its timer runs on the thread that awaits its result. */
    public final class RunningSearch<R> {
        private final int id;
        private final Purpose purpose;
        private final SearchTask<R> task;
        private final Runnable onStalled;
        private final Map<String, RunningAttempt> attemptsByUrl = new HashMap<>();
        private final FailureSummary failures = new FailureSummary();
        private final Semaphore wakeUps = new Semaphore(0);
        private long timerMillis = Long.MAX_VALUE;
        private boolean hasEnded;
        private boolean hasNoSigner;
        private @Nullable R result;
        private @Nullable IOException fatalError;

        private RunningSearch(int id, Purpose purpose, SearchTask<R> task, Runnable onStalled) {
            this.id = id;
            this.purpose = purpose;
            this.task = task;
            this.onStalled = onStalled;
        }

        /** Returns empty if the search has failed, was cancelled or has found no signer. */
        public Optional<R> awaitResult() throws IOException, InterruptedException {
            while (true) {
                long waitMillis;
                synchronized (Searcher.this) {
                    if (fatalError != null) {
                        throw fatalError;
                    }
                    if (hasEnded || hasNoSigner) {
                        return Optional.ofNullable(result);
                    }
                    waitMillis = timerMillis - readMillis();
                    if (waitMillis <= 0) {
                        timerMillis = Long.MAX_VALUE;
                        dispatchEvent(new PolicyEvent.TimerFired(id));
                        continue;
                    }
                }
                var _ = wakeUps.tryAcquire(waitMillis, TimeUnit.MILLISECONDS);
            }
        }

        /** Reports that an authentic answer from {@code node} waits for this time search. */
        public void markAwaited(NodeAddress node) {
            synchronized (Searcher.this) {
                dispatchEvent(new PolicyEvent.ProofAwaited(id, node));
            }
        }

        public boolean hasFoundNoSigner() {
            synchronized (Searcher.this) {
                return hasNoSigner;
            }
        }

        public void cancelSearch() {
            synchronized (Searcher.this) {
                if (!hasEnded) {
                    dispatchEvent(new PolicyEvent.Cancelled(id));
                    endSearch();
                }
            }
        }

        private void setTimer(long dueMillis) {
            timerMillis = dueMillis;
            wakeUps.release();
        }

        private void endSearch() {
            hasEnded = true;
            searchesById.remove(id);
            wakeUps.release();
            if (purpose == Purpose.LOOKUP) {
                saveState(result == null);
            }
        }

        private void executeAction(PolicyAction.SearchAction action) {
            switch (action) {
                case PolicyAction.StartAttempt(int _, NodeAddress node, boolean needsPreflight) -> {
                    var attempt = new RunningAttempt(node, needsPreflight);
                    attemptsByUrl.put(node.url(), attempt);
                    notifyListener(() -> listener.onAttemptStarted(purpose, node));
                    attempt.thread.start();
                }
                case PolicyAction.CancelAttempt(int _, NodeAddress node) -> cancelAttempt(node);
                case PolicyAction.TimeOutAttempt(int _, NodeAddress node, long timeoutMillis) -> {
                    cancelAttempt(node);
                    reportFailure(node, AttemptException.ofUnavailable("no progress within " + timeoutMillis + " ms"));
                }
                case PolicyAction.ReportStalled _ -> onStalled.run();
                case PolicyAction.SetTimer(int _, long dueMillis) -> setTimer(dueMillis);
                case PolicyAction.ReportNoSigner _ -> {
                    hasNoSigner = true;
                    wakeUps.release();
                }
                case PolicyAction.FailSearch _ -> endSearch();
            }
        }

        private void cancelAttempt(NodeAddress node) {
            RunningAttempt attempt = attemptsByUrl.remove(node.url());
            if (attempt != null) {
                attempt.thread.interrupt();
            }
        }

        private void reportFailure(NodeAddress node, AttemptException failure) {
            failures.addFailure(node, failure);
            notifyListener(() -> listener.onAttemptFailed(purpose, node, failure));
        }

        private final class RunningAttempt implements SearchTask.Attempt {
            private final NodeAddress node;
            private final boolean needsPreflight;
            private final Thread thread = Thread.ofVirtual().unstarted(this::runTask);
            private final long startMillis = readMillis();
            private final AtomicLong bodyByteCount = new AtomicLong();
            private long responseMillis = Long.MAX_VALUE;

            RunningAttempt(NodeAddress node, boolean needsPreflight) {
                this.needsPreflight = needsPreflight;
                this.node = node;
            }

            @Override
            public NodeAddress getNode() {
                return node;
            }

            @Override
            public Duration getTimeout() {
                return purpose == Purpose.LOOKUP ? LOOKUP_TIMEOUT : TIME_TIMEOUT;
            }

            @Override
            public void reportVerified(long queueMillis) throws InterruptedException {
                synchronized (Searcher.this) {
                    if (!equals(attemptsByUrl.get(node.url()))) {
                        throw new InterruptedException("the attempt was cancelled");
                    }
                    responseMillis = readMillis() - startMillis;
                    dispatchEvent(new PolicyEvent.Verified(id, node, queueMillis));
                }
            }

            @Override
            public void onConnected() {
                reportProgress(new PolicyEvent.Connected(id, node));
            }

            @Override
            public void onResponseStarted() {
                reportProgress(new PolicyEvent.Progressed(id, node));
            }

            @Override
            public void onBodyReceived(int byteCount) {
                if (bodyByteCount.addAndGet(byteCount) >= PolicyEvent.Progressed.MIN_BYTES) {
                    bodyByteCount.set(0);
                    reportProgress(new PolicyEvent.Progressed(id, node));
                }
            }

            private void reportProgress(PolicyEvent event) {
                synchronized (Searcher.this) {
                    if (equals(attemptsByUrl.get(node.url()))) {
                        dispatchEvent(event);
                    }
                }
            }

            private void runTask() {
                try {
                    if (needsPreflight) {
                        task.sendPreflight(node, getTimeout());
                        onConnected();
                    }
                    Optional<SearchTask.Accepted<R>> accepted = task.runAttempt(this);
                    endAttempt(() -> accepted.ifPresentOrElse(
                            this::recordWinner, () -> dispatchEvent(new PolicyEvent.Overtaken(id, node))));
                } catch (AttemptException e) {
                    endAttempt(() -> recordFailure(e));
                } catch (InterruptedException | RuntimeException e) {
                    // A response that triggers a defect must not keep the search from the other nodes.
                    endAttempt(() -> recordFailure(AttemptException.ofUnavailable(e.toString())));
                } catch (IOException e) {
                    endAttempt(() -> {
                        fatalError = e;
                        cancelSearch();
                    });
                }
            }

            /** The outcome of a cancelled attempt is dropped. */
            private void endAttempt(Runnable report) {
                synchronized (Searcher.this) {
                    if (attemptsByUrl.remove(node.url(), this)) {
                        report.run();
                    }
                }
            }

            private void recordWinner(SearchTask.Accepted<R> accepted) {
                result = accepted.result();
                responseMillis = Math.min(responseMillis, readMillis() - startMillis);
                notifyListener(() -> listener.onAttemptAccepted(purpose, node, Duration.ofMillis(responseMillis)));
                dispatchEvent(new PolicyEvent.Accepted(id, node, accepted.rootAgeMillis()));
                endSearch();
            }

            private void recordFailure(AttemptException failure) {
                if (failure.getFailure().kind() != Failure.Kind.DEFERRED) {
                    reportFailure(node, failure);
                }
                dispatchEvent(new PolicyEvent.Failed(id, node, failure.getFailure()));
            }
        }
    }
}
