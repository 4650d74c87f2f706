package com.finchpost.client.simulation;

import com.finchpost.client.policy.Failure;
import com.finchpost.client.policy.Failure.Kind;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One device's multiplexed connection to one node. */
final class SimulatedConnection {
    private static final int SMALL_RESPONSE_BYTES = 1000;
    private static final int HANDSHAKE_BYTES = 5300;
    private static final int SYN_ACK_BYTES = 60;
    private static final Failure UNREACHABLE = Failure.of(Kind.UNREACHABLE);
    private static final Failure BUSY = new Failure(Kind.BUSY, 1000);

    enum Route {
        LOOKUP,
        TIME,
        PROBE
    }

    /** Its callback receives null for an authentic response. */
    static final class Request {
        final Route route;
        private final Consumer<Failure> callback;
        boolean isDone;
        Runnable onConnected = () -> {};
        Runnable onProgress = () -> {};
        boolean carriesNonce;
        boolean hasAttachedProof;
        long queueMillis;

        Request(Route route, Consumer<Failure> callback) {
            this.route = route;
            this.callback = callback;
        }

        void cancelRequest() {
            isDone = true;
        }

        void reportProgress(Runnable listener) {
            if (!isDone) {
                listener.run();
            }
        }

        void completeRequest(Failure failure) {
            if (!isDone) {
                isDone = true;
                callback.accept(failure);
            }
        }
    }

    private enum State {
        CONNECTING,
        OPEN,
        CLOSED
    }

    double respondedMillis = Double.NEGATIVE_INFINITY;

    private final SimulatedFleet fleet;
    private final EventQueue time;
    private final SimulatedNode node;
    private final int roundTripMillis;
    private final List<Request> requests = new ArrayList<>();
    private State state = State.CONNECTING;

    /** When the node has the proof of the nonce of the last lookup. */
    private double prefetchedMillis = Double.POSITIVE_INFINITY;

    SimulatedConnection(SimulatedFleet fleet, SimulatedNode node, int regionIndex) {
        this.fleet = fleet;
        this.node = node;
        time = fleet.time;
        roundTripMillis = fleet.getRoundTripMillis(regionIndex, node.regionIndex);
        fleet.connectCount++;
        fleet.shieldConnectCount += node.isShield ? 1 : 0;
        fleet.reachedConnectCount += node.isOrigin || node.behavior == Behavior.SILENT ? 0 : 1;
        time.scheduleAction(
                fleet.link.drawConnectMillis(roundTripMillis, fleet.random),
                routeThroughSharedLink(SYN_ACK_BYTES, this::startTls));
    }

    boolean isClosed() {
        return state == State.CLOSED;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    boolean isIdle() {
        requests.removeIf(request -> request.isDone);
        return requests.isEmpty();
    }

    void closeConnection() {
        state = State.CLOSED;
    }

    /** With an infinite {@code timeoutMillis}, the policy ends the request. */
    void sendRequest(Request request, double timeoutMillis) {
        requests.removeIf(other -> other.isDone);
        requests.add(request);
        if (Double.isFinite(timeoutMillis)) {
            time.scheduleAction(timeoutMillis, () -> {
                if (!request.isDone) {
                    closeConnection();
                    request.completeRequest(UNREACHABLE);
                }
            });
        }
        if (state == State.OPEN) {
            transmitRequest(request);
        }
    }

    private void startTls() {
        if (node.behavior == Behavior.SILENT && !isIdle()) {
            return;
        }
        if (node.behavior == Behavior.SILENT
                || node.behavior == Behavior.REFUSING
                || (isIdle() && !fleet.hasBrowsers)) {
            failRequests();
            return;
        }
        List.copyOf(requests).forEach(request -> request.reportProgress(request.onConnected));
        boolean isAdmitted = node.tryAdmitHandshake();
        double queueMillis = node.enqueueWork(isAdmitted ? node.costs.handshakeMillis() : node.costs.refusalMillis());
        Runnable onArrival = () -> {
            if (!isAdmitted) {
                failRequests();
            } else if (state == State.CONNECTING) {
                fleet.handshakeCount++;
                fleet.byteCount += HANDSHAKE_BYTES;
                state = State.OPEN;
                requests.stream().filter(request -> !request.isDone).forEach(this::transmitRequest);
            }
        };
        time.scheduleAction(
                queueMillis + fleet.link.drawTlsMillis(roundTripMillis, fleet.random),
                isAdmitted ? routeThroughSharedLink(HANDSHAKE_BYTES, onArrival) : onArrival);
    }

    private void failRequests() {
        state = State.CLOSED;
        List.copyOf(requests).forEach(request -> request.completeRequest(UNREACHABLE));
    }

    private void transmitRequest(Request request) {
        fleet.requestCount++;
        if (node.behavior == Behavior.REFUSING) {
            time.scheduleAction(roundTripMillis, this::failRequests);
        } else if (node.behavior != Behavior.SILENT && node.behavior != Behavior.STALLING) {
            transferBytes(1, () -> serveRequest(request));
        } else if (node.behavior == Behavior.STALLING && fleet.stallsAfterHeaders) {
            time.scheduleAction(roundTripMillis, () -> request.reportProgress(request.onProgress));
        }
    }

    private void serveRequest(Request request) {
        Failure failure = selectFailure(request.route);
        request.queueMillis = node.getReportedQueueMillis();
        double workMillis = request.route == Route.LOOKUP ? node.costs.lookupMillis() : node.costs.smallRequestMillis();
        double serviceMillis = node.enqueueWork(BUSY.equals(failure) ? node.costs.refusalMillis() : workMillis);
        int byteCount =
                request.route == Route.LOOKUP && !BUSY.equals(failure) ? fleet.drawAnswerBytes() : SMALL_RESPONSE_BYTES;
        if (!BUSY.equals(failure)) {
            fleet.byteCount += byteCount;
            serviceMillis += switch (request.route) {
                case LOOKUP ->
                    fleet.drawForwardMillis(node, byteCount) + fleet.drawHostDelayMillis(node) + node.addedDelayMillis;
                case TIME -> Math.clamp(prefetchedMillis - time.nowMillis, 0, fleet.drawRelayMillis(node));
                case PROBE -> 0;
            };
        }
        if (request.route == Route.LOOKUP) {
            prefetchedMillis = request.carriesNonce && fleet.isSigning() && failure == null
                    ? time.nowMillis
                            + node.enqueueWork(node.costs.smallRequestMillis() / 2)
                            + fleet.drawRelayMillis(node)
                    : Double.POSITIVE_INFINITY;
            request.hasAttachedProof = prefetchedMillis <= time.nowMillis + serviceMillis;
        }
        Runnable onArrival = () -> {
            respondedMillis = time.nowMillis;
            request.reportProgress(request.onProgress);
            request.completeRequest(failure);
        };
        boolean usesDownlink = fleet.downlink != null && request.route == Route.LOOKUP;
        time.scheduleAction(
                serviceMillis,
                usesDownlink
                        ? () -> fleet.downlink.startTransfer(request, onArrival)
                        : () -> transferBytes(byteCount, routeThroughSharedLink(byteCount, onArrival)));
    }

    private Failure selectFailure(Route route) {
        if (route == Route.TIME ? !fleet.isSigning() || node.isShedding() : !node.tryAdmitRequest()) {
            return BUSY;
        }
        if (route == Route.LOOKUP && fleet.drawIsSourceless(node)) {
            return BUSY;
        }
        return switch (node.behavior) {
            case FORGING -> Failure.of(Kind.FORGED);
            case BEHIND -> route == Route.TIME ? null : Failure.of(Kind.BEHIND);
            default -> null;
        };
    }

    /** Only closing the connection stops a message, because the response to an aborted request is already in its socket. */
    private Runnable routeThroughSharedLink(int byteCount, Runnable onArrival) {
        return fleet.sharedLink == null
                ? onArrival
                : () -> fleet.sharedLink.sendMessage(byteCount, this::isClosed, onArrival);
    }

    private void transferBytes(int byteCount, Runnable onArrival) {
        time.scheduleAction(
                roundTripMillis / 2.0 + fleet.link.drawTransferMillis(byteCount, roundTripMillis, fleet.random),
                onArrival);
    }
}
