package com.finchpost.client.oblivious;

import com.finchpost.client.fetch.NodeFetcher;
import com.finchpost.client.fetch.NodeFetcher.FetchedAnswer;
import com.finchpost.client.oblivious.GatewayCache.Gateway;
import com.finchpost.client.oblivious.GatewayCache.RelayEntry;
import com.finchpost.client.policy.Failure.Kind;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.SearchTask.Attempt;
import com.finchpost.client.selection.Searcher;
import com.finchpost.client.state.HintStore;
import com.finchpost.client.state.TrustStore;
import com.finchpost.client.time.PendingAnswer;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ConfiguredGateway;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.oblivious.BinaryHttp;
import com.finchpost.protocol.oblivious.GatewayKey;
import com.finchpost.protocol.oblivious.GatewayRanking;
import com.finchpost.protocol.oblivious.ObliviousExchange;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.protocol.proof.Query;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a lookup's attempt through its node as the relay. The query leaves only encrypted. Thread-safe.
 *
 * <p>What a response decrypts to is the gateway's doing, so the relay keeps its standing and gets another gateway. Any
 * other failure counts against both. A relay that could fail its gateways at no cost would steer clients to its own. Yet
 * while a relay responds and has untried gateways, the search does not end.
 */
public final class PrivateFetcher {
    /** This many reviews of the largest size fit a response, beside a score, redirect records and the proof. */
    public static final int MAX_FILTERED_REVIEW_COUNT = 25;

    /** A gateway that is a version behind has usually caught up by the second request. */
    private static final int MAX_REQUEST_COUNT = 2;

    /** A search that this many relays have failed, or all, reads the directory at the origin: the known ones may be gone. */
    private static final int MIN_RELAYS_BEFORE_REFRESH = 8;

    /** The checks of time and floor that every answer passes. */
    public interface Acceptor<R> {
        R acceptAnswer(PendingAnswer answer) throws AttemptException, IOException, InterruptedException;
    }

    private final NodeFetcher fetcher;
    private final TrustStore trust;
    private final TimeSynchronizer time;
    private final Searcher searcher;
    private final Supplier<NodeDirectory> directory;
    private final Consumer<NodeAddress> directoryRefresher;
    private final GatewayCache cache;
    private final Map<String, ConfiguredGateway> configuredGateways;

    /** The relays whose gateways must come from the signed directory, because the configuration may be outdated. */
    private final Set<String> failedRelayUrls = ConcurrentHashMap.newKeySet();

    /** {@code directoryRefresher} starts a refresh from the given node, at most once a minute. */
    public PrivateFetcher(
            NodeFetcher fetcher,
            TrustStore trust,
            TimeSynchronizer time,
            Searcher searcher,
            HintStore hints,
            Map<String, ConfiguredGateway> configuredGateways,
            Supplier<NodeDirectory> directory,
            Consumer<NodeAddress> directoryRefresher) {
        this.fetcher = fetcher;
        this.trust = trust;
        this.time = time;
        this.searcher = searcher;
        this.configuredGateways = configuredGateways;
        this.directory = directory;
        this.directoryRefresher = directoryRefresher;
        cache = new GatewayCache(hints);
    }

    /** An attempt takes two round trips instead of one. */
    public static PolicyParameters adaptParameters(PolicyParameters direct) {
        return direct.withValues(
                Map.of("nearby_millis", 2 * direct.nearbyMillis(), "min_hedge_millis", 2 * direct.minHedgeMillis()));
    }

    /** All attempts of one search share {@code pairs}. */
    public <R> R runAttempt(Attempt attempt, PairSelector pairs, Query query, Acceptor<R> acceptor)
            throws AttemptException, IOException, InterruptedException {
        NodeAddress relay = attempt.getNode();
        RelayEntry entry = findGateways(attempt, pairs);
        var lookup = new PrivateLookup(query, entry.operator());
        var isPairSpecific = new AtomicBoolean();
        Gateway gateway = pairs.acquirePair(entry, this::selectHealthiest, searcher.readMillis());
        try {
            return acceptor.acceptAnswer(
                    time.fetchAnswer(relay, () -> fetchAnswer(attempt, gateway, lookup, isPairSpecific)));
        } catch (InterruptedException e) {
            var _ = pairs.recordFailure(entry, gateway, isPairSpecific.get(), 0);
            throw e;
        } catch (AttemptException e) {
            if (e.isClockFailure()) {
                throw e;
            }
            boolean hasUntriedGateway = pairs.recordFailure(
                    entry, gateway, isPairSpecific.get(), e.getFailure().retryAfterMillis());
            recordFailure(relay, entry, gateway, e, hasUntriedGateway);
            Kind kind = e.getFailure().kind();
            if (hasUntriedGateway && isPairSpecific.get() && (kind == Kind.UNREACHABLE || kind == Kind.REJECTED)) {
                // The relay keeps its penalty, but the search regards the failure as temporary.
                searcher.recordIndirectFailure(relay, e.getFailure());
                throw AttemptException.ofGatewayFault(gateway.address(), e);
            }
            throw e;
        } finally {
            pairs.releasePair(entry, gateway, searcher.readMillis());
        }
    }

    private Gateway selectHealthiest(List<Gateway> gateways) {
        List<NodeAddress> addresses = Lists.transform(gateways, Gateway::address);
        return gateways.get(addresses.indexOf(searcher.selectHealthiest(addresses)));
    }

    private void recordFailure(
            NodeAddress relay, RelayEntry entry, Gateway gateway, AttemptException failure, boolean hasUntriedGateway) {
        AttemptException gatewayFault = failure.getGatewayFault();
        if (gatewayFault != null) {
            searcher.recordIndirectFailure(gateway.address(), gatewayFault.getFailure());
        }
        boolean isTemporary = failure.getFailure().isTemporary();
        if (!isTemporary) {
            searcher.recordIndirectFailure(gateway.address(), failure.getFailure());
        }
        if (isTemporary && hasUntriedGateway) {
            // The relay's refusal may be the gateway's too, which admission control sends before decryption.
            cache.demoteGateway(entry, gateway);
        } else {
            // The gateway may have left the directory, or another may have joined it.
            cache.removeEntry(relay);
            failedRelayUrls.add(relay.url());
        }
    }

    private RelayEntry findGateways(Attempt attempt, PairSelector pairs) throws AttemptException, InterruptedException {
        NodeAddress relay = attempt.getNode();
        NodeDirectory nodes = directory.get();
        if (nodes.getOrigins().contains(relay)) {
            if (pairs.countFailedRelays() >= Math.min(nodes.getMirrors().size(), MIN_RELAYS_BEFORE_REFRESH)) {
                directoryRefresher.accept(relay);
            }
            throw AttemptException.ofUnavailable("an origin node relays no private lookups");
        }
        pairs.checkRelay(
                relay.url(), GatewayReader.findOperator(relay, nodes, configuredGateways), searcher.readMillis());
        long day = GatewayRanking.computeDay(time.estimateNowMillis());
        long keyEpoch = trust.getSnapshot().getKeyEpoch();
        RelayEntry entry = cache.findEntry(relay, day, keyEpoch).orElse(null);
        if (entry != null) {
            return entry;
        }
        entry = failedRelayUrls.contains(relay.url())
                ? pairs.findSignedEntry(relay.url())
                : GatewayReader.findConfiguredGateways(relay, nodes, configuredGateways, day, keyEpoch);
        if (entry == null || entry.keyEpoch() < keyEpoch) {
            pairs.startDirectoryRead(relay.url());
            entry = GatewayReader.readGateways(attempt, nodes, time, day);
            pairs.putSignedEntry(entry);
        }
        cache.putEntry(entry);
        return entry;
    }

    private FetchedAnswer fetchAnswer(
            Attempt attempt, Gateway gateway, PrivateLookup lookup, AtomicBoolean isPairSpecific)
            throws AttemptException, InterruptedException {
        for (int count = 1; ; count++) {
            long floorVersion = trust.getState().getFloorVersion();
            HttpResponse response = exchangeMessages(attempt, gateway, lookup, isPairSpecific);
            try {
                return fetcher.verifyRelayedAnswer(
                        attempt.getNode(), lookup.query(), response, floorVersion, attempt.getTimeout());
            } catch (VerificationException e) {
                boolean isBehind = e.getReason() == RejectionReason.ROLLBACK;
                if (!isBehind || count == MAX_REQUEST_COUNT) {
                    // The gateway cannot know the floor, so an older version is no misbehaviour.
                    throw AttemptException.ofGatewayFault(
                            gateway.address(),
                            isBehind
                                    ? AttemptException.ofBehind("behind: " + e.getMessage())
                                    : AttemptException.ofRejection(e));
                }
            }
        }
    }

    /** Returns the relay's headers with the gateway's answer. Sets {@code isPairSpecific} if another gateway could do better. */
    private HttpResponse exchangeMessages(
            Attempt attempt, Gateway gateway, PrivateLookup lookup, AtomicBoolean isPairSpecific)
            throws AttemptException, InterruptedException {
        String url = attempt.getNode().url()
                + PrivateLookup.RELAY_PATH
                + gateway.address().id();
        HttpResponse outer;
        BinaryHttp.Response inner;
        try {
            var exchange = ObliviousExchange.sealRequest(GatewayKey.parse(gateway.key()), lookup.encode());
            outer = fetcher.sendRequest(HttpRequest.post(url, exchange.getRequest())
                    .withHeader("content-type", ObliviousExchange.REQUEST_TYPE)
                    .withMaxResponseBytes(PrivateLookup.MAX_RESPONSE_BYTES)
                    .withTimeout(attempt.getTimeout())
                    .withProgress(attempt));
            isPairSpecific.set(true);
            inner = BinaryHttp.Response.decode(exchange.openResponse(NodeFetcher.requireBody(outer)));
        } catch (VerificationException e) {
            throw AttemptException.ofUnavailable(
                    "through gateway " + gateway.address().id() + ": " + e.getMessage());
        }
        try {
            byte[] body = NodeFetcher.requireBody(new HttpResponse(
                    inner.status(), inner.headers(), inner.content().array()));
            return new HttpResponse(outer.status(), outer.headers(), body);
        } catch (AttemptException e) {
            // Every gateway would refuse an answer that is too large, so that must not prolong the search.
            isPairSpecific.set(lookup.query().getMaxAnswerBytes() <= PrivateLookup.MAX_ANSWER_BYTES);
            throw e.getFailure().isTemporary() ? AttemptException.ofGatewayFault(gateway.address(), e) : e;
        }
    }
}
