package com.finchpost.client.simulation;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.PolicyAction;
import com.finchpost.client.policy.PolicyEvent;
import com.finchpost.client.policy.PolicyState;
import com.finchpost.client.policy.SelectionPolicy;
import com.finchpost.client.simulation.SimulatedConnection.Request;
import com.finchpost.client.simulation.SimulatedConnection.Route;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Runs the real {@link SelectionPolicy}. Verification, the time bound, the key-epoch check and the connections are models. */
final class SimulatedDevice {
    private static final double MAX_ROOT_AGE_MILLIS = 300_000;
    private static final int MAX_IDLE_CONNECTIONS = 3;
    private static final double TIME_TIMEOUT_MILLIS = 20_000;

    /** Receives every input and output of the policy. */
    interface Recorder {
        Recorder NONE = new Recorder() {};

        default void recordStart(PolicyState state, int seed, long nowMillis) {}

        default void recordStep(long nowMillis, PolicyEvent event, List<PolicyAction> actions) {}
    }

    /** Its callback receives the winner, or null. */
    private static final class RunningSearch {
        final Map<NodeAddress, Request> requests = new HashMap<>();
        final Route route;
        final Consumer<SimulatedNode> callback;
        long timerMillis;
        SimulatedNode holder;

        RunningSearch(Route route, Consumer<SimulatedNode> callback) {
            this.route = route;
            this.callback = callback;
        }
    }

    final int regionIndex;
    final String regionPrior;
    SelectionPolicy policy;

    /** The node of each lookup attempt. Null unless a test sets it. */
    List<SimulatedNode> askedNodes;

    /** The node of each time request. Null unless a test sets it. */
    List<SimulatedNode> timeRequestNodes;

    /** Added to each timer, as in a client that lacks processor time. */
    long timerDelayMillis;

    /** A busy mirror that nevertheless answers the queries of the lookups that start from now on. */
    SimulatedNode holder;

    private final SimulatedFleet fleet;
    private final EventQueue time;
    private final String configuredRegion;
    private final Recorder recorder;
    private final Map<SimulatedNode, SimulatedConnection> connections = new LinkedHashMap<>();
    private final Map<Integer, RunningSearch> searchesById = new HashMap<>();
    private final List<Runnable> waitingAcceptances = new ArrayList<>();
    private final SimulatedKeyEpochCheck keyEpochCheck;
    private int searchCount;
    private int timeSearchId;
    private boolean knowsTime;

    SimulatedDevice(SimulatedFleet fleet, int regionIndex, String configuredRegion, Recorder recorder) {
        this.fleet = fleet;
        this.regionIndex = regionIndex;
        this.configuredRegion = configuredRegion;
        this.recorder = recorder;
        time = fleet.time;
        regionPrior = fleet.drawRegionPrior(regionIndex);
        keyEpochCheck = new SimulatedKeyEpochCheck(fleet, this::requestRoot);
        startPolicy(null);
    }

    /** The policy does not notice, as in a browser. */
    void closeConnections() {
        connections.clear();
    }

    /** Keeps the stored state, and loses the connections and the time proof. The device must have no pending lookup. */
    void restartDevice() {
        closeConnections();
        searchesById.values().forEach(search -> search.requests.values().forEach(Request::cancelRequest));
        searchesById.clear();
        knowsTime = false;
        startPolicy(policy.exportState().withoutConnections());
    }

    void startLookup(double deadlineMillis, Consumer<SimulatedNode> callback) {
        int searchId = ++searchCount;
        searchesById.put(searchId, new RunningSearch(Route.LOOKUP, callback));
        searchesById.get(searchId).holder = holder;
        dispatchEvent(new PolicyEvent.LookupStarted(searchId));
        startTimeSearchIfDue();
        time.scheduleAction(deadlineMillis, () -> endSearch(searchId, new PolicyEvent.Cancelled(searchId), null));
    }

    void cancelLookups() {
        for (int searchId : List.copyOf(searchesById.keySet())) {
            if (searchId != timeSearchId) {
                endSearch(searchId, new PolicyEvent.Cancelled(searchId), null);
            }
        }
    }

    boolean hasPendingTimeRequest() {
        RunningSearch search = searchesById.get(timeSearchId);
        return search != null && search.requests.values().stream().anyMatch(request -> !request.isDone);
    }

    boolean hasAnswerAwaitingProof() {
        return !waitingAcceptances.isEmpty();
    }

    private void startPolicy(PolicyState state) {
        int seed = fleet.random.nextInt();
        recorder.recordStart(state, seed, readMillis());
        policy = new SelectionPolicy(
                fleet.parameters, fleet.directory, configuredRegion, regionPrior, state, seed, readMillis());
    }

    private void startTimeSearchIfDue() {
        if (!knowsTime && !searchesById.containsKey(timeSearchId)) {
            timeSearchId = ++searchCount;
            searchesById.put(timeSearchId, new RunningSearch(Route.TIME, signer -> {
                if (signer != null) {
                    learnTime();
                }
            }));
            dispatchEvent(new PolicyEvent.TimeSearchStarted(timeSearchId));
        }
    }

    private void learnTime() {
        knowsTime = true;
        resumeAcceptances();
    }

    private void resumeAcceptances() {
        waitingAcceptances.forEach(acceptance -> time.scheduleAction(0, acceptance));
        waitingAcceptances.clear();
    }

    private void dispatchEvent(PolicyEvent event) {
        List<PolicyAction> actions = policy.handleEvent(event, readMillis());
        recorder.recordStep(readMillis(), event, actions);
        actions.forEach(this::executeAction);
    }

    private void executeAction(PolicyAction action) {
        switch (action) {
            case PolicyAction.StartAttempt(int searchId, NodeAddress node, boolean needsPreflight) ->
                startAttempt(searchId, fleet.getNode(node), needsPreflight);
            case PolicyAction.TimeOutAttempt(int searchId, NodeAddress node, long _) -> {
                searchesById.get(searchId).requests.remove(node).cancelRequest();
                Optional.ofNullable(connections.get(fleet.getNode(node)))
                        .ifPresent(SimulatedConnection::closeConnection);
            }
            case PolicyAction.ReportStalled _ -> {}
            case PolicyAction.CancelAttempt(int searchId, NodeAddress node) ->
                searchesById.get(searchId).requests.remove(node).cancelRequest();
            case PolicyAction.SetTimer(int searchId, long dueMillis) -> {
                RunningSearch search = searchesById.get(searchId);
                search.timerMillis = dueMillis;
                time.scheduleAction((double) dueMillis + timerDelayMillis - time.nowMillis, () -> {
                    if (searchesById.containsKey(searchId) && search.timerMillis == dueMillis) {
                        dispatchEvent(new PolicyEvent.TimerFired(searchId));
                    }
                });
            }
            case PolicyAction.ReportNoSigner _ -> {
                // A client that lists a shield has no fallback.
                knowsTime = fleet.shields.isEmpty();
                resumeAcceptances();
            }
            case PolicyAction.FailSearch(int searchId) ->
                searchesById.remove(searchId).callback.accept(null);
            case PolicyAction.StartProbe(NodeAddress node) -> startProbe(fleet.getNode(node), false);
        }
    }

    private void startAttempt(int searchId, SimulatedNode node, boolean needsPreflight) {
        RunningSearch search = searchesById.get(searchId);
        fleet.originRequestCount += node.isOrigin ? 1 : 0;
        fleet.lookupAttemptCount += search.route == Route.LOOKUP ? 1 : 0;
        if (timeRequestNodes != null && search.route == Route.TIME) {
            timeRequestNodes.add(node);
        }
        if (askedNodes != null && search.route == Route.LOOKUP) {
            askedNodes.add(node);
        }
        var request = new Request(search.route, failure -> {
            if (failure != null && !node.equals(search.holder)) {
                dispatchEvent(new PolicyEvent.Failed(searchId, node.address, failure));
            } else if (search.route == Route.TIME) {
                endSearch(searchId, new PolicyEvent.Accepted(searchId, node.address, 0), node);
            } else {
                Request answered = search.requests.get(node.address);
                if (answered.hasAttachedProof) {
                    learnTime();
                    endSearch(timeSearchId, new PolicyEvent.Cancelled(timeSearchId), null);
                }
                verifyAnswer(searchId, node, answered.queueMillis);
            }
        });
        if (search.route == Route.LOOKUP) {
            request.onProgress = () -> dispatchEvent(new PolicyEvent.Progressed(searchId, node.address));
            if (!fleet.hasBrowsers) {
                request.onConnected = () -> dispatchEvent(new PolicyEvent.Connected(searchId, node.address));
            }
        }
        request.carriesNonce = !knowsTime;
        Request firstRequest = needsPreflight ? createPreflight(searchId, node, request) : request;
        search.requests.put(node.address, firstRequest);
        sendRequest(node, firstRequest, search.route == Route.TIME ? TIME_TIMEOUT_MILLIS : Double.POSITIVE_INFINITY);
    }

    /** Any HTTP response to the preflight is followed by {@code lookup}. */
    private Request createPreflight(int searchId, SimulatedNode node, Request lookup) {
        return new Request(Route.PROBE, failure -> {
            if (failure != null && failure.kind() == Failure.Kind.UNREACHABLE) {
                lookup.completeRequest(failure);
                return;
            }
            searchesById.get(searchId).requests.put(node.address, lookup);
            dispatchEvent(new PolicyEvent.Connected(searchId, node.address));
            sendRequest(node, lookup, Double.POSITIVE_INFINITY);
        });
    }

    private void verifyAnswer(int searchId, SimulatedNode node, long queueMillis) {
        dispatchEvent(new PolicyEvent.Verified(searchId, node.address, queueMillis));
        Runnable acceptance = () -> {
            double rootMillis = fleet.getRootMillis(node);
            double ageMillis = time.nowMillis - rootMillis;
            if (!knowsTime) {
                dispatchEvent(new PolicyEvent.Failed(searchId, node.address, Failure.of(Failure.Kind.UNJUDGED)));
            } else if (fleet.overtakenShare > 0 && fleet.random.nextDouble() < fleet.overtakenShare) {
                dispatchEvent(new PolicyEvent.Overtaken(searchId, node.address));
            } else if (ageMillis <= MAX_ROOT_AGE_MILLIS) {
                endSearch(searchId, new PolicyEvent.Accepted(searchId, node.address, (long) ageMillis), node);
                checkKeyEpoch(node);
            } else {
                dispatchEvent(new PolicyEvent.Failed(searchId, node.address, Failure.of(Failure.Kind.REJECTED)));
            }
        };
        if (knowsTime) {
            acceptance.run();
        } else {
            waitingAcceptances.add(acceptance);
            startTimeSearchIfDue();
            dispatchEvent(new PolicyEvent.ProofAwaited(timeSearchId, node.address));
        }
    }

    private void checkKeyEpoch(SimulatedNode source) {
        if (fleet.checksKeyEpochs && keyEpochCheck.isDue()) {
            keyEpochCheck.startCheck(connections.keySet().stream()
                    .filter(node -> !node.isOrigin
                            && !node.equals(source)
                            && connections.get(node).isOpen())
                    .findFirst());
        }
    }

    private void requestRoot(SimulatedNode node, Consumer<Boolean> callback) {
        fleet.keyEpochRequestCount++;
        sendRequest(
                node,
                new Request(Route.PROBE, failure -> callback.accept(failure == null)),
                SimulatedKeyEpochCheck.REQUEST_TIMEOUT_MILLIS);
    }

    private void startProbe(SimulatedNode node, boolean isSecond) {
        double startMillis = time.nowMillis;
        var request = new Request(Route.PROBE, failure -> {
            if (failure != null) {
                dispatchEvent(new PolicyEvent.ProbeFailed(node.address, failure));
            } else if (isSecond) {
                dispatchEvent(new PolicyEvent.ProbeAnswered(node.address, (long) (time.nowMillis - startMillis), (long)
                        (time.nowMillis - fleet.getRootMillis(node))));
            } else {
                startProbe(node, true);
            }
        });
        sendRequest(node, request, fleet.parameters.attemptTimeoutMillis());
    }

    private void endSearch(int searchId, PolicyEvent event, SimulatedNode winner) {
        if (searchesById.containsKey(searchId)) {
            dispatchEvent(event);
            searchesById.remove(searchId).callback.accept(winner);
            closeIdleConnections();
        }
    }

    private void sendRequest(SimulatedNode node, Request request, double timeoutMillis) {
        connections
                .compute(
                        node,
                        (_, open) -> open == null || open.isClosed()
                                ? new SimulatedConnection(fleet, node, regionIndex)
                                : open)
                .sendRequest(request, timeoutMillis);
    }

    private void closeIdleConnections() {
        connections.values().removeIf(SimulatedConnection::isClosed);
        if (!fleet.hasBrowsers && connections.size() > MAX_IDLE_CONNECTIONS) {
            connections
                    .values()
                    .removeAll(connections.values().stream()
                            .filter(SimulatedConnection::isIdle)
                            .sorted(Comparator.comparingDouble(connection -> -connection.respondedMillis))
                            .skip(MAX_IDLE_CONNECTIONS)
                            .toList());
        }
    }

    private long readMillis() {
        return (long) time.nowMillis;
    }
}
