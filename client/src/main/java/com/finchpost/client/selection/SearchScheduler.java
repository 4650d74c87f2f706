package com.finchpost.client.selection;

import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.SelectionPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;

/**
 * Delays the timers of the lookups that nodes have refused, so that thousands of them cannot flood those nodes. It has the
 * events and actions of the {@link SelectionPolicy} that it wraps, and likewise no thread, clock or I/O. Not thread-safe.
 */
public final class SearchScheduler {
    /** Refused searches hold no permit between their retries, so this spacing of their timers bounds the retry rate. */
    private static final long REFUSED_TIMER_SPACING_MILLIS = 10;

    /** {@link SelectionPolicy#handleEvent}. */
    public interface Policy {
        List<PolicyAction> handleEvent(PolicyEvent event, long nowMillis);
    }

    private static final class Lookup {
        final long createdMillis;

        /** The nodes with a pending attempt, and whether its response has been verified. */
        final Map<String, Boolean> isVerifiedByUrl = new HashMap<>();

        final Set<String> refusingUrls = new HashSet<>();

        /** The nodes that have failed this lookup since it last acquired a permit. */
        final Set<String> recentFailureUrls = new HashSet<>();

        /** Whether it has released its permit, so that its next timer needs a retry permit. */
        boolean isStalled;

        Lookup(long createdMillis) {
            this.createdMillis = createdMillis;
        }

        boolean wasRefused() {
            return !refusingUrls.isEmpty();
        }
    }

    private final Policy policy;
    private final IntConsumer onStalled;
    private final Map<Integer, Lookup> lookupsById = new HashMap<>();
    private final List<Integer> grantedIds = new ArrayList<>();
    private final RetryPermits retryPermits = new RetryPermits(grantedIds::add);

    /** The nodes that have answered a lookup, and since then ended each attempt with an answer or a refusal. */
    private final Set<String> answeringUrls = new HashSet<>();

    private int refusedLookupCount;

    /** {@code onStalled} repeatedly receives the id of a lookup that a node has refused and that expects no answer. */
    public SearchScheduler(Policy policy, IntConsumer onStalled) {
        this.policy = policy;
        this.onStalled = onStalled;
    }

    public List<PolicyAction> handleEvent(PolicyEvent event, long nowMillis) {
        if (event instanceof PolicyEvent.LookupStarted(int searchId)) {
            lookupsById.put(searchId, new Lookup(nowMillis));
        }
        if (event instanceof PolicyEvent.SearchEvent searchEvent && !admitEvent(searchEvent)) {
            return List.of();
        }
        List<PolicyAction> actions = new ArrayList<>();
        for (PolicyAction action : policy.handleEvent(event, nowMillis)) {
            actions.add(
                    action instanceof PolicyAction.SearchAction searchAction
                            ? scheduleAction(searchAction, nowMillis)
                            : action);
        }
        switch (event) {
            case PolicyEvent.TimerFired(int searchId) -> releasePermitIfStalled(searchId);
            case PolicyEvent.Failed failed -> releasePermitIfStalled(failed.searchId());
            case PolicyEvent.Accepted accepted -> endLookup(accepted.searchId());
            case PolicyEvent.Cancelled(int searchId) -> endLookup(searchId);
            default -> {}
        }
        grantedIds.stream()
                .filter(lookupsById::containsKey)
                .forEach(searchId -> actions.add(new PolicyAction.SetTimer(searchId, nowMillis)));
        grantedIds.clear();
        return actions;
    }

    /** Records {@code event}. Returns false for a timer that must wait for a retry permit, whose grant sets it again. */
    private boolean admitEvent(PolicyEvent.SearchEvent event) {
        Lookup lookup = lookupsById.get(event.searchId());
        if (lookup == null) {
            return true;
        }
        switch (event) {
            case PolicyEvent.TimerFired(int searchId)
            when lookup.isStalled -> {
                if (!retryPermits.requestPermit(searchId)) {
                    return false;
                }
                lookup.isStalled = false;
                lookup.recentFailureUrls.clear();
            }
            case PolicyEvent.Verified verified ->
                lookup.isVerifiedByUrl.replace(verified.node().url(), true);
            case PolicyEvent.Overtaken overtaken ->
                lookup.isVerifiedByUrl.remove(overtaken.node().url());
            case PolicyEvent.Accepted accepted ->
                answeringUrls.add(accepted.node().url());
            case PolicyEvent.Failed failed ->
                recordFailure(lookup, failed.node().url(), failed.failure().isTemporary());
            default -> {}
        }
        return true;
    }

    private void recordFailure(Lookup lookup, String url, boolean isRefusal) {
        lookup.isVerifiedByUrl.remove(url);
        lookup.recentFailureUrls.add(url);
        if (isRefusal) {
            refusedLookupCount += lookup.wasRefused() ? 0 : 1;
            lookup.refusingUrls.add(url);
        } else {
            answeringUrls.remove(url);
        }
    }

    private PolicyAction scheduleAction(PolicyAction.SearchAction action, long nowMillis) {
        Lookup lookup = lookupsById.get(action.searchId());
        if (lookup == null) {
            return action;
        }
        switch (action) {
            case PolicyAction.StartAttempt start ->
                lookup.isVerifiedByUrl.put(start.node().url(), false);
            case PolicyAction.CancelAttempt cancel -> {
                lookup.isVerifiedByUrl.remove(cancel.node().url());
                answeringUrls.remove(cancel.node().url());
            }
            case PolicyAction.SetTimer(int searchId, long dueMillis)
            when lookup.wasRefused() -> {
                // The lookup's age bounds the delay, so one that a mirror has refused by chance soon asks another.
                long minDelayMillis =
                        Math.min(refusedLookupCount * REFUSED_TIMER_SPACING_MILLIS, nowMillis - lookup.createdMillis);
                return new PolicyAction.SetTimer(searchId, Math.max(dueMillis, nowMillis + minDelayMillis));
            }
            case PolicyAction.FailSearch(int searchId) -> endLookup(searchId);
            default -> {}
        }
        return action;
    }

    private void releasePermitIfStalled(int searchId) {
        Lookup lookup = lookupsById.get(searchId);
        if (lookup != null
                && lookup.wasRefused()
                && lookup.isVerifiedByUrl.entrySet().stream()
                        .noneMatch(attempt -> attempt.getValue() || expectsResponse(lookup, attempt.getKey()))) {
            lookup.isStalled = true;
            onStalled.accept(searchId);
            retryPermits.releasePermit(searchId);
        }
    }

    /** Only a node that is known to respond retains a refused lookup's permit, and for one attempt. */
    private boolean expectsResponse(Lookup lookup, String url) {
        return (answeringUrls.contains(url) || lookup.refusingUrls.contains(url))
                && !lookup.recentFailureUrls.contains(url);
    }

    private void endLookup(int searchId) {
        Lookup lookup = lookupsById.remove(searchId);
        if (lookup != null && lookup.wasRefused()) {
            refusedLookupCount--;
        }
        retryPermits.releasePermit(searchId);
    }
}
