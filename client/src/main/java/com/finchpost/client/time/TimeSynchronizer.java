package com.finchpost.client.time;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener.Purpose;
import com.finchpost.client.selection.DeviceClock;
import com.finchpost.client.selection.HedgedSearch;
import com.finchpost.client.selection.SearchContext;
import com.finchpost.client.selection.SearchFailedException;
import com.finchpost.client.selection.SearchPlan;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.version.SignedRoot;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Obtains time proofs for one client, one search at a time, and decides on the fallback. Thread-safe. */
public final class TimeSynchronizer {
    private static final SecureRandom RANDOM = new SecureRandom();

    /** A mirror's round trip to the origin, which a time proof needs and a lookup does not. */
    private static final long RELAY_MILLIS = 200;

    private static final Duration ROOT_TIMEOUT = Duration.ofSeconds(2);

    /** One search that was already running, and one that starts at the responding node. */
    private static final int MAX_SEARCHES_PER_ANSWER = 2;

    private final SearchContext context;
    private final NodeFetcher fetcher;
    private final DeviceClock clock;
    private final Executor executor;
    private final TimeBound bound;

    /** Guarded by this. */
    private @Nullable Synchronization running;

    public TimeSynchronizer(SearchContext context, NodeFetcher fetcher, DeviceClock clock, Executor executor) {
        this.context = context;
        this.fetcher = fetcher;
        this.clock = clock;
        this.executor = executor;
        bound = new TimeBound(clock);
    }

    /** Starts a time search on the nodes of a lookup's {@code plan}, if one is due. Does not block. */
    public synchronized void renewIfDue(SearchPlan plan) {
        if (bound.isRenewalDue()) {
            var _ = joinOrStart(plan);
        }
    }

    /** Lets a running time search follow a lookup to {@code node}, so that a failover needs no second search. */
    public synchronized void shareConnection(NodeAddress node) {
        if (running != null) {
            running.search.suggestNode(node, false);
        }
    }

    /** Records an authentic root, whose timestamp is a lower bound on the present. */
    public void observeRoot(SignedRoot root) {
        bound.recordSignedTimestamp(root.header().keyEpoch(), root.header().timestampMillis());
    }

    /** Returns an upper bound on the age of an accepted {@code root}. */
    public long measureAgeMillis(SignedRoot root) {
        return bound.millis() - root.header().timestampMillis();
    }

    /** Blocks until the freshness of the authentic {@code root} from {@code node} can be judged, and returns the clock. */
    public InstantSource awaitClock(NodeAddress node, SignedRoot root) throws AttemptException, InterruptedException {
        observeRoot(root);
        synchronized (this) {
            if (running != null) {
                running.search.suggestNode(node, true);
            }
        }
        for (int searchCount = 0; !bound.isUsableFor(root.header()); searchCount++) {
            if (searchCount == MAX_SEARCHES_PER_ANSWER) {
                throw AttemptException.ofUnavailable(
                        "no time proof covers the root signed at "
                                + root.header().timestampMillis(),
                        Duration.ZERO);
            }
            Synchronization awaited;
            synchronized (this) {
                // A search may have ended since the loop's test.
                if (bound.isUsableFor(root.header())) {
                    break;
                }
                awaited = joinOrStart(context.planSearch().withFirstNodes(List.of(node)));
            }
            awaited.awaitEnd(node);
        }
        return bound;
    }

    private synchronized Synchronization joinOrStart(SearchPlan plan) {
        Synchronization current = running;
        if (current == null) {
            current = new Synchronization(plan.delayHedges(RELAY_MILLIS));
            executor.execute(current);
            running = current;
        }
        return current;
    }

    /** One time search and, if it fails, the sample of roots that the fallback needs. */
    private final class Synchronization implements Runnable {
        private final HedgedSearch<TimeBound.Sample> search;
        private final Set<NodeAddress> askedNodes = ConcurrentHashMap.newKeySet();
        private final CountDownLatch ended = new CountDownLatch(1);

        Synchronization(SearchPlan plan) {
            search = new HedgedSearch<>(context, Purpose.TIME, plan, this::fetchSample);
        }

        @Override
        public void run() {
            try {
                synchronizeTime();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                synchronized (TimeSynchronizer.this) {
                    running = null;
                }
                ended.countDown();
            }
        }

        void awaitEnd(NodeAddress responder) throws InterruptedException {
            search.suggestNode(responder, true);
            ended.await();
        }

        private void synchronizeTime() throws InterruptedException {
            try {
                bound.recordProof(search.run().response());
            } catch (SearchFailedException _) {
                sampleRoots();
                bound.startFallback();
            } catch (IOException _) {
                // No node answered any lookup, which shows only that the device is offline.
            }
        }

        private TimeBound.Sample fetchSample(NodeAddress node, Duration timeout)
                throws AttemptException, InterruptedException {
            askedNodes.add(node);
            byte[] nonce = new byte[Hash.BYTES];
            RANDOM.nextBytes(nonce);
            ClockReading sendTime = ClockReading.of(clock);
            SignedTime time = fetcher.fetchTime(node, Hash.read(nonce, 0), timeout);
            return new TimeBound.Sample(time.keyEpoch(), time.timestampMillis(), sendTime);
        }

        private void sampleRoots() throws InterruptedException {
            List<Callable<SignedRoot>> requests = askedNodes.stream()
                    .<Callable<SignedRoot>>map(node -> () -> fetcher.fetchRoot(node, ROOT_TIMEOUT))
                    .toList();
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                List<SignedRoot> roots = threads.invokeAll(requests).stream()
                        .filter(request -> request.state() == Future.State.SUCCESS)
                        .map(Future::resultNow)
                        .toList();
                roots.forEach(TimeSynchronizer.this::observeRoot);
            }
        }
    }
}
