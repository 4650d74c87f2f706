package com.finchpost.client.oblivious;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.oblivious.GatewayCache.Gateway;
import com.finchpost.client.oblivious.GatewayCache.RelayEntry;
import com.finchpost.client.selection.AttemptException;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The pairs of relay and gateway that one search uses. Thread-safe.
 *
 * <p>An operator has one role, so none sees both the address and the query. The last working pair may consist of two
 * operators of the same role. So when the permitted pairs have failed, the search stops repeating them, and their roles
 * expire. See journal/private-pairs.md.
 */
public final class PairSelector {
    /** A role expires this long after both its last attempt and the search's last new pair. Longer than a relay's timeout. */
    static final long ROLE_TIMEOUT_MILLIS = 5_000;

    /** Up to this many failures of a search, repeating a pair comes before any change of roles. */
    static final int MAX_FAILURE_COUNT = 3;

    /** After this many consecutive attempts without a response, a relay's untried gateways no longer count. */
    private static final int MAX_SILENT_COUNT = 2;

    private enum Role {
        RELAY,
        GATEWAY
    }

    private static final class Lease {
        final Role role;
        int pendingCount;
        long expiryMillis = Long.MIN_VALUE;

        Lease(Role role) {
            this.role = role;
        }
    }

    private static final class RelayState {
        /** Null until the relay's gateways are known. */
        @Nullable
        RelayEntry entry;

        @Nullable
        RelayEntry signedEntry;

        final Multiset<String> failedGatewayUrls = HashMultiset.create();
        int silentCount;
        boolean wasDeferred;

        /** Whether it has responded to its last request, without a {@code Retry-After} above the role timeout. */
        boolean isAvailable;

        int countFailures(Gateway gateway) {
            return failedGatewayUrls.count(gateway.address().url());
        }

        boolean hasUntriedGateway() {
            return silentCount < MAX_SILENT_COUNT
                    && (entry == null || entry.gateways().stream().anyMatch(gateway -> countFailures(gateway) == 0));
        }
    }

    private final Map<String, Lease> leasesByOperator = new HashMap<>();
    private final Map<String, RelayState> relaysByUrl = new HashMap<>();
    private final Map<String, String> gatewayOperatorsByUrl = new HashMap<>();

    /** The relays with an untried pair that the present roles forbid. */
    private final Set<String> blockedUrls = new HashSet<>();

    /** Until when the search counts as progressing, because it has started a new pair. */
    private long progressEndMillis = Long.MIN_VALUE;

    private int failureCount;

    /** Starts an attempt. Throws a deferral if the relay's {@code operator}, null if unknown, is a gateway. */
    synchronized void checkRelay(String relayUrl, @Nullable String operator, long nowMillis) throws AttemptException {
        if (getRelay(relayUrl).wasDeferred && nowMillis >= progressEndMillis && !hasUntriedPair()) {
            leasesByOperator.values().removeIf(lease -> lease.pendingCount == 0 && nowMillis >= lease.expiryMillis);
        }
        String knownOperator = operator != null ? operator : gatewayOperatorsByUrl.get(relayUrl);
        if (knownOperator != null && hasRole(knownOperator, Role.GATEWAY)) {
            throw deferRelay(relayUrl);
        }
    }

    /** Precedes a request for the relay's gateways. Unless {@link #putSignedEntry} follows, no other relay waits for this one. */
    synchronized void startDirectoryRead(String relayUrl) {
        blockedUrls.remove(relayUrl);
        getRelay(relayUrl).isAvailable = false;
    }

    /**
     * Returns a permitted gateway of {@code entry}, or throws a deferral. {@link #releasePair} must follow.
     *
     * @param selector chooses among those that have failed this relay least often
     */
    synchronized Gateway acquirePair(RelayEntry entry, Function<List<Gateway>, Gateway> selector, long nowMillis)
            throws AttemptException {
        RelayState relay = getRelay(entry.relayUrl());
        relay.entry = entry;
        blockedUrls.remove(entry.relayUrl());
        checkRelay(entry.relayUrl(), entry.operator(), nowMillis);
        List<Gateway> permitted = entry.gateways().stream()
                .filter(gateway -> !hasRole(gateway.operator(), Role.RELAY))
                .toList();
        int minFailureCount =
                permitted.stream().mapToInt(relay::countFailures).min().orElse(0);
        boolean isExhausted =
                relay.silentCount >= MAX_SILENT_COUNT || (minFailureCount > 0 && failureCount >= MAX_FAILURE_COUNT);
        boolean yieldsRoles = isExhausted && (relay.hasUntriedGateway() || !blockedUrls.isEmpty());
        if (permitted.isEmpty() || yieldsRoles) {
            throw deferRelay(entry.relayUrl());
        }
        List<Gateway> candidates = permitted.stream()
                .filter(gateway -> relay.countFailures(gateway) == minFailureCount)
                .toList();
        Gateway gateway = selector.apply(candidates);
        if (minFailureCount == 0) {
            progressEndMillis = nowMillis + ROLE_TIMEOUT_MILLIS;
        }
        relay.isAvailable = false;
        acquireLease(entry.operator(), Role.RELAY);
        acquireLease(gateway.operator(), Role.GATEWAY);
        gatewayOperatorsByUrl.put(gateway.address().url(), gateway.operator());
        return gateway;
    }

    synchronized void releasePair(RelayEntry entry, Gateway gateway, long nowMillis) {
        for (String operator : List.of(entry.operator(), gateway.operator())) {
            Lease lease = requireNonNull(leasesByOperator.get(operator));
            lease.pendingCount--;
            lease.expiryMillis = Math.max(lease.expiryMillis, nowMillis + ROLE_TIMEOUT_MILLIS);
        }
    }

    /** Returns whether the relay has a gateway that has not failed with it. */
    synchronized boolean recordFailure(RelayEntry entry, Gateway gateway, boolean hasResponded, long retryAfterMillis) {
        RelayState relay = getRelay(entry.relayUrl());
        relay.failedGatewayUrls.add(gateway.address().url());
        relay.silentCount = hasResponded ? 0 : relay.silentCount + 1;
        relay.isAvailable = hasResponded && retryAfterMillis <= ROLE_TIMEOUT_MILLIS;
        failureCount++;
        return relay.hasUntriedGateway();
    }

    /** Returns the entry that this search has read from the signed directory, which a failure does not outdate. */
    synchronized @Nullable RelayEntry findSignedEntry(String relayUrl) {
        return getRelay(relayUrl).signedEntry;
    }

    synchronized void putSignedEntry(RelayEntry entry) {
        RelayState relay = getRelay(entry.relayUrl());
        relay.signedEntry = entry;
        relay.isAvailable = true;
    }

    /** Counts the relays that have failed with a gateway, or have been asked for their gateways without a result. */
    synchronized long countFailedRelays() {
        return relaysByUrl.entrySet().stream()
                .filter(relay -> relay.getValue().entry == null
                        ? !blockedUrls.contains(relay.getKey())
                        : !relay.getValue().failedGatewayUrls.isEmpty())
                .count();
    }

    /** Whether an available relay has an untried, permitted gateway. A pause is then only the policy's backoff. */
    private boolean hasUntriedPair() {
        return relaysByUrl.values().stream()
                .anyMatch(relay -> relay.isAvailable
                        && relay.hasUntriedGateway()
                        && relay.entry != null
                        && !hasRole(relay.entry.operator(), Role.GATEWAY)
                        && relay.entry.gateways().stream()
                                .anyMatch(gateway ->
                                        relay.countFailures(gateway) == 0 && !hasRole(gateway.operator(), Role.RELAY)));
    }

    private AttemptException deferRelay(String relayUrl) {
        RelayState relay = getRelay(relayUrl);
        relay.wasDeferred = true;
        if (relay.hasUntriedGateway()) {
            blockedUrls.add(relayUrl);
        }
        return AttemptException.ofDeferral();
    }

    private boolean hasRole(String operator, Role role) {
        Lease lease = leasesByOperator.get(operator);
        return lease != null && lease.role == role;
    }

    private void acquireLease(String operator, Role role) {
        leasesByOperator.computeIfAbsent(operator, _ -> new Lease(role)).pendingCount++;
    }

    private RelayState getRelay(String relayUrl) {
        return relaysByUrl.computeIfAbsent(relayUrl, _ -> new RelayState());
    }
}
