package com.finchpost.client;

import com.finchpost.client.LookupExecutor.MultiQueryLookup;
import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.oblivious.PrivateFetcher;
import com.finchpost.client.policy.PolicyState;
import com.finchpost.client.rootlog.LogProofFetcher;
import com.finchpost.client.rootlog.RootAuditor;
import com.finchpost.client.rootlog.RootLogStatus;
import com.finchpost.client.selection.SearchFailedException;
import com.finchpost.client.selection.Searcher;
import com.finchpost.client.state.AcceptanceLock;
import com.finchpost.client.state.DirectoryCache;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.PolicyStore;
import com.finchpost.client.state.StateFile;
import com.finchpost.client.state.TrustStore;
import com.finchpost.client.time.KeyEpochMonitor;
import com.finchpost.client.time.OriginCheck;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.Receipt;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpTransport;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Verified lookups through untrusted mirrors. Thread-safe.
 *
 * <p>A lookup's future completes with an answer that is authentic, complete, fresh and not older than any accepted
 * before; its version is durable in the state file by then. It fails with {@link SearchFailedException} after every
 * known node has been tried, which can take minutes in a large network, or with another {@link IOException} if the
 * state file is not usable or the client is closed. Completing the future, by {@code cancel} or {@code orTimeout}, ends
 * the search. Invalid arguments throw {@link IllegalArgumentException} at once.
 *
 * <p>Given a shared {@link NetworkProfile} and a transport, an idle client has no thread and no copy of the node list.
 */
public final class FinchpostClient implements Closeable {
    private static final Duration MAINTENANCE_DRAIN_TIMEOUT = Duration.ofSeconds(3);

    /** Further lookups wait before their timers start, so that the client's own queues do not look like slow nodes. */
    private static final int MAX_CONCURRENT_SEARCHES = 32;

    private final Semaphore searchPermits = new Semaphore(MAX_CONCURRENT_SEARCHES, true);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Object closeLock = new Object();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final @Nullable EventLoops ownedEventLoops;
    private final HttpTransport transport;
    private final NodeFetcher fetcher;
    private final AdvancedClock timerClock;
    private final TrustStore trust;
    private final HintStore hints;
    private final Searcher searcher;
    private final TimeSynchronizer time;
    private final KeyEpochMonitor keyEpochMonitor;
    private final DirectoryMaintenance maintenance;
    private final @Nullable PrivateFetcher privateFetcher;
    private final LogProofFetcher logFetcher;
    private final RootAuditor auditor;

    FinchpostClient(ClientBuilder options) throws IOException {
        StateFile stateFile = options.statePath == null ? null : StateFile.open(options.statePath);
        trust = new TrustStore(options.network.trustRoot(), stateFile);
        timerClock = new AdvancedClock(options.clock, options.skippedMillis);
        var directoryCache = new DirectoryCache(
                options.network.directory(),
                stateFile,
                timerClock,
                trust.getSnapshot().recoveryEpoch());
        if (options.transport == null) {
            ownedEventLoops = EventLoops.create(1);
            transport = options.network.createTransport(ownedEventLoops, ChannelCustomizer.NONE);
        } else {
            ownedEventLoops = null;
            transport = options.transport;
        }
        hints = new HintStore(stateFile);
        fetcher = new NodeFetcher(transport, trust);
        var policyStore = new PolicyStore(hints);
        PolicyState storedState = policyStore.loadState();
        Optional<String> regionPrior = storedState == null ? options.findRegionPrior() : Optional.empty();
        searcher = new Searcher(
                options.usesPrivateLookups ? PrivateFetcher.adaptParameters(options.parameters) : options.parameters,
                directoryCache.getDirectory(),
                options.region,
                regionPrior.orElse(null),
                storedState,
                policyStore::saveState,
                timerClock,
                options.listener);
        List<NodeAddress> shields = options.network.config().shields();
        time = new TimeSynchronizer(
                fetcher,
                trust,
                hints,
                options.clock,
                options.skippedMillis,
                !shields.isEmpty(),
                options.minTimeSource,
                executor,
                searcher,
                directoryCache::getDirectory);
        var originCheck = new OriginCheck(
                options.network.config(), fetcher, trust, hints, timerClock, executor, ThreadLocalRandom::current);
        keyEpochMonitor = new KeyEpochMonitor(shields, originCheck, time, hints, timerClock, executor);
        Duration attemptTimeout = Duration.ofMillis(options.parameters.attemptTimeoutMillis());
        maintenance = new DirectoryMaintenance(directoryCache, searcher, time, executor, attemptTimeout);
        searcher.setProber(maintenance::startProbe);
        privateFetcher = options.usesPrivateLookups
                ? new PrivateFetcher(
                        fetcher,
                        trust,
                        time,
                        searcher,
                        hints,
                        options.network.config().gateways(),
                        directoryCache::getDirectory,
                        maintenance::forceRefresh)
                : null;
        logFetcher = new LogProofFetcher(options.network.config(), transport, options.usesPrivateLookups);
        auditor = new RootAuditor(
                options.network.config(), logFetcher, trust, hints, timerClock, executor, options.forkListener);
    }

    public static ClientBuilder builder(ClientConfig config) {
        return builder(NetworkProfile.of(config));
    }

    public static ClientBuilder builder(NetworkProfile network) {
        return new ClientBuilder(network);
    }

    /** Looks up the score and the newest {@code reviewCount} reviews (0 to 127) of exactly one company: no alias or rule is followed. */
    public CompletableFuture<CompanyPage> lookupCompany(String company, int reviewCount) {
        return lookupPage(company, reviewCount, null);
    }

    /** Looks up the score and the reviews from an earlier page's {@code cursor}. The version can be a later one. */
    public CompletableFuture<CompanyPage> lookupPage(String company, int reviewCount, @Nullable Bytes cursor) {
        CompanyQuery query = new CompanyQuery(List.of(company), reviewCount, cursor);
        return startSearch(
                TreeId.DATA,
                query.getQuery(),
                result -> query.extractPages(result).getFirst());
    }

    /** Looks up at most 64 companies at one version. Their scores and reviews together may not exceed 128. */
    public CompletableFuture<List<CompanyPage>> lookupCompanies(List<String> companies, int reviewCount) {
        CompanyQuery query = new CompanyQuery(companies, reviewCount, null);
        return startSearch(TreeId.DATA, query.getQuery(), query::extractPages);
    }

    /**
     * Looks up the score, the counts by rating and language, and {@code reviewCount} (0 to 63) of the reviews that match
     * {@code filter}, all at one version. Fails with {@link NotIndexedException} if they cannot be determined yet.
     */
    public CompletableFuture<FilteredPage> lookupFiltered(
            String company, ReviewFilter filter, int reviewCount, @Nullable Bytes cursor) {
        FilteredLookup lookup = new FilteredLookup(company, filter, limitReviewCount(filter, reviewCount), cursor);
        return startQueries(lookup::fetchPage);
    }

    /**
     * Looks up host names, URLs or seller names, and follows aliases and marketplaces' rules. Each page is at one version with
     * the records that lead to it, and later pages have no lower version. All are fresh and not below the floor when they are
     * returned. {@code reviewCount} is 0 to 124.
     */
    public CompletableFuture<List<ResolvedPage>> lookupAddresses(List<String> addresses, int reviewCount) {
        AddressLookup lookup = new AddressLookup(addresses, null, reviewCount, null, Map.of());
        return startQueries(lookup::fetchPages);
    }

    /**
     * Like {@link #lookupAddresses}, for one address. With a {@code filter}, also {@link ReviewFilter#ALL}, the page is that of
     * {@link #lookupFiltered}, with at most 61 reviews.
     *
     * @param knownRedirects an earlier page's {@link ResolvedPage#redirects}, which saves a round trip, or an empty map
     */
    public CompletableFuture<ResolvedPage> lookupAddress(
            String address,
            @Nullable ReviewFilter filter,
            int reviewCount,
            @Nullable Bytes cursor,
            Map<String, String> knownRedirects) {
        AddressLookup lookup = new AddressLookup(
                List.of(address), filter, limitReviewCount(filter, reviewCount), cursor, knownRedirects);
        return startQueries(queries -> lookup.fetchPages(queries).getFirst());
    }

    /** Evaluates any query on the data tree or the directory tree. */
    public CompletableFuture<QueryResult> executeQuery(TreeId tree, Query query) {
        return startSearch(tree, query, Function.identity());
    }

    /**
     * Looks up the first page of {@link #lookupAddress}, and waits up to 90 s until the public log has its root, with the
     * configured quorum of witnesses. The receipt is of that earlier version, also if a concurrent lookup has overtaken it.
     */
    public CompletableFuture<Receipt> lookupReceipt(String address, int reviewCount) {
        AddressLookup lookup = new AddressLookup(List.of(address), null, reviewCount, null, Map.of());
        return startQueries(queries -> {
            // An overtaken receipt is not repeated, so its queries must have the state file's floor.
            trust.reloadState();
            ResolvedPage page = lookup.fetchBatch(0, (query, _) -> queries.executeQuery(query, _ -> false))
                    .getFirst();
            QueryResult result = queries.getLastOutcome().result();
            List<TrustRoot> trustRoots = logFetcher.fetchTrustRoots(
                    result.root().header().keyEpoch(), result.servedBy().url());
            LogProof proof = logFetcher.awaitProof(
                    result.root(), trustRoots.getLast(), result.servedBy().url());
            var _ = queries.tryAcceptAnswers(List.of(queries.getLastOutcome().candidate()));
            return Receipt.of(address, page.redirects(), reviewCount, trustRoots, result.encodedAnswer(), proof);
        });
    }

    /** Returns the present age of {@code page}, by the last time proof if there is one. Sends no request. */
    public Duration estimateAge(CompanyPage page) {
        return Duration.ofMillis(time.estimateNowMillis() - page.signedAt().toEpochMilli());
    }

    /** Returns what the background checks against the public log have found. They need configured witnesses. */
    public RootLogStatus getLogStatus() {
        return auditor.getStatus();
    }

    /** Checks all accepted roots against the public log now, instead of within 4 minutes. */
    public CompletableFuture<RootLogStatus> checkLog() {
        return startLookup(auditor::checkAllRoots);
    }

    /** Returns the highest version that this client knows to have been accepted, or 0. */
    public long getFloorVersion() {
        return trust.getState().getFloorVersion();
    }

    /** Fails pending lookups, closes the connections and stores what the policy has learned. The floor is already durable. */
    @Override
    public void close() throws IOException {
        // Otherwise the shutdownNow of one call would interrupt another call that runs in a lookup's callback.
        synchronized (closeLock) {
            if (!isClosed.getAndSet(true)) {
                releaseResources();
            }
        }
    }

    private void releaseResources() throws IOException {
        maintenance.awaitTasks(MAINTENANCE_DRAIN_TIMEOUT);
        keyEpochMonitor.awaitCheck();
        auditor.awaitCheck();
        searcher.closeSearches();
        boolean wasInterrupted = Thread.interrupted();
        executor.shutdownNow();
        // A lookup's callback runs on the executor, so shutdownNow can have interrupted this thread.
        var _ = Thread.interrupted();
        hints.waitForWrites(MAINTENANCE_DRAIN_TIMEOUT);
        try (ownedEventLoops;
                transport) {
            trust.saveState();
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** Shortens a private, filtered page, which has no byte budget. An invalid count is left for the lookup to reject. */
    private int limitReviewCount(@Nullable ReviewFilter filter, int reviewCount) {
        boolean isLimited = privateFetcher != null
                && filter != null
                && !filter.equals(ReviewFilter.ALL)
                && reviewCount <= FilteredLookup.MAX_REVIEW_COUNT;
        return isLimited ? Math.min(reviewCount, PrivateFetcher.MAX_FILTERED_REVIEW_COUNT) : reviewCount;
    }

    private <T> CompletableFuture<T> startSearch(TreeId tree, Query query, Function<QueryResult, T> converter) {
        return startLookup(() ->
                converter.apply(runSearch(tree, query, _ -> true, null, true).result()));
    }

    private <T> CompletableFuture<T> startQueries(MultiQueryLookup<T> lookup) {
        return startLookup(() -> {
            try (var queries = new LookupExecutor(
                    (query, isFinal, previous, needsPermit) ->
                            runSearch(TreeId.DATA, query, isFinal, previous, needsPermit),
                    new AcceptanceLock(trust))) {
                return lookup.fetchResult(queries);
            }
        });
    }

    private <T> CompletableFuture<T> startLookup(Callable<T> lookup) {
        CompletableFuture<T> result = new CompletableFuture<>();
        // Only the thread that sets this may end the search, so that cancel never interrupts a callback.
        var hasEnded = new AtomicBoolean();
        Runnable task = () -> {
            try {
                T value = lookup.call();
                if (!hasEnded.getAndSet(true)) {
                    result.complete(value);
                }
            } catch (Throwable e) {
                if (!hasEnded.getAndSet(true)) {
                    result.completeExceptionally(translateShutdownFailure(e));
                }
            }
        };
        Future<?> search;
        try {
            search = executor.submit(task);
        } catch (RejectedExecutionException e) {
            return CompletableFuture.failedFuture(translateShutdownFailure(e));
        }
        var _ = result.whenComplete((_, failure) -> {
            if (failure != null && !hasEnded.getAndSet(true)) {
                search.cancel(true);
            }
        });
        return result;
    }

    /** Wraps {@code failure} in an {@link IOException} if the executor's shutdown has caused it. */
    private Throwable translateShutdownFailure(Throwable failure) {
        return executor.isShutdown()
                        && (failure instanceof InterruptedException || failure instanceof RejectedExecutionException)
                ? new IOException("the client is closed", failure)
                : failure;
    }

    private QueryTask.Outcome runSearch(
            TreeId tree,
            Query query,
            Predicate<QueryResult> isFinal,
            @Nullable QueryResult previous,
            boolean needsPermit)
            throws IOException, InterruptedException {
        QueryTask.Outcome outcome;
        if (needsPermit) {
            searchPermits.acquire();
        }
        var holdsPermit = new AtomicBoolean(needsPermit);
        Runnable releasePermit = () -> {
            if (holdsPermit.getAndSet(false)) {
                searchPermits.release();
            }
        };
        try (var task = new QueryTask(
                fetcher, privateFetcher, time, new AcceptanceLock(trust), tree, query, isFinal, previous)) {
            maintenance.applyRecovery(trust.getSnapshot().recoveryEpoch());
            time.renewIfDue();
            outcome = searcher.runLookup(task, releasePermit);
        } catch (SearchFailedException e) {
            throw trust.explainFailure(e);
        } finally {
            releasePermit.run();
        }
        QueryResult result = outcome.result();
        auditor.recordRoot(result.root(), result.servedBy());
        maintenance.refreshIfDue(result.servedBy());
        keyEpochMonitor.checkIfDue(
                result.servedBy(),
                () -> result.root().header().timestampMillis()
                        + time.estimateAgeMillis(result.root())
                        + timerClock.offsetMillis().getAsLong());
        return outcome;
    }
}
