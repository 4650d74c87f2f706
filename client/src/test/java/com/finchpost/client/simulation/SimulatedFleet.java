package com.finchpost.client.simulation;

import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.policy.PolicyParameters;
import com.finchpost.client.simulation.SimulatedNode.Behavior;
import com.finchpost.protocol.directory.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes and links of a simulation. The defaults are the reference network; set the fields before {@link #addNodes}. */
final class SimulatedFleet {
    static final int REGIONAL_ROUND_TRIP_MILLIS = 30;

    private static final int REMOTE_ROUND_TRIP_MILLIS = 150;
    private static final double ABSENCE_SHARE = 0.25;
    private static final double WRONG_PRIOR_SHARE = 0.1;
    private static final double HOLDOVER_MILLIS = 600_000;
    private static final double MEAN_HOST_DELAY_MILLIS = 80;
    private static final int ABSENCE_BYTES = 1100;
    private static final int MIN_PAGE_BYTES = 11_500;
    private static final int MAX_PAGE_BYTES = 17_300;

    /** The share of forwarded lookups whose holder is slow or distant, by up to one remote round trip. */
    private static final double SLOW_HOLDER_SHARE = 1 / 60.0;

    final EventQueue time = new EventQueue();
    final SplittableRandom random;
    final List<SimulatedNode> mirrors = new ArrayList<>();
    final List<SimulatedNode> shields = new ArrayList<>();
    final List<SimulatedNode> origins = new ArrayList<>();
    private final Map<String, SimulatedNode> nodesByUrl = new HashMap<>();
    NodeDirectory directory;

    PolicyParameters parameters;
    LinkModel link = new LinkModel(0, 32);
    int regionCount = 8;
    int originCount = 5;
    double silentShare = 0.2;
    double faultyShare = 0.1;
    double forwardedShare = 0.6;

    /** The share of lookups that a mirror refuses with status 429 although it is idle, because it reaches no holder. */
    double sourcelessShare;

    /** The share of lookups that a busy host delays without reporting a queue, by {@link #MEAN_HOST_DELAY_MILLIS} on average. */
    double delayedShare;

    /** The share of answers that another process overtakes. */
    double overtakenShare;

    /** Gives the mirrors weights from 0 to 4 instead of 1. */
    boolean hasUnevenWeights;

    /** Makes the regions a ring, in which neighbours are 60 ms apart and their neighbours 100 ms. */
    boolean hasCloseRegions;

    /** A browser completes the handshake of an aborted fetch, and keeps every connection. */
    boolean hasBrowsers;

    /** Each region has a shield, which signs the time and can carry half of the region's peak. */
    boolean hasShields;

    /** Whether devices guess their region from a time zone, which is wrong for {@link #WRONG_PRIOR_SHARE} of them. */
    boolean hasRegionPriors;

    /** Whether devices make the background requests of the key-epoch check. */
    boolean checksKeyEpochs;

    /** Whether a {@link SimulatedPopulation} limits the origin nodes to its share of their uplinks. */
    boolean hasFiniteOrigin;

    /** Stalling nodes send the response headers first. */
    boolean stallsAfterHeaders;

    /** The link of the only device, or null for unlimited bandwidth. */
    SimulatedDownlink downlink;

    /** The bottleneck of all devices, or null for unlimited bandwidth. */
    SimulatedSharedLink sharedLink;

    /** The time of the last root, if the origin has stopped signing. */
    double lastSignedMillis = Double.POSITIVE_INFINITY;

    long connectCount;
    long shieldConnectCount;

    /** The connections that have reached a mirror, unlike those to silent hosts. */
    long reachedConnectCount;

    long handshakeCount;
    long requestCount;
    long originRequestCount;
    long lookupAttemptCount;
    long byteCount;
    long keyEpochRequestCount;

    SimulatedFleet(PolicyParameters parameters, long seed) {
        this.parameters = parameters;
        random = new SplittableRandom(seed);
    }

    /** Gives the devices that are created from now on a browser's connections, parameters and region prior. */
    void useBrowsers() {
        hasBrowsers = true;
        hasRegionPriors = true;
        parameters = parameters.withValues(PolicyParameters.BROWSER_VALUES);
    }

    /** Adds what a population asks of the origin besides lookups, and limits what the origin can send. */
    SimulatedFleet modelOriginLoad() {
        checksKeyEpochs = true;
        hasFiniteOrigin = true;
        return this;
    }

    SimulatedFleet addNodes(int mirrorsPerRegion) {
        for (int regionIndex = 0; regionIndex < regionCount; regionIndex++) {
            List<Behavior> behaviors = new ArrayList<>();
            for (int index = 0; index < mirrorsPerRegion; index++) {
                behaviors.add(selectBehavior((index + 0.5) / mirrorsPerRegion));
            }
            Collections.shuffle(behaviors, random);
            for (Behavior behavior : behaviors) {
                mirrors.add(new SimulatedNode(
                        time, "m" + mirrors.size(), regionIndex, hasUnevenWeights ? mirrors.size() % 5 : 1, false));
                mirrors.getLast().behavior = behavior;
            }
        }
        for (int index = 0; index < originCount; index++) {
            origins.add(new SimulatedNode(time, "o" + index, index % regionCount, 1, true));
        }
        for (int index = 0; index < regionCount && hasShields; index++) {
            shields.add(new SimulatedNode(time, "s" + index, index, 0, false));
            shields.getLast().isShield = true;
        }
        Stream.of(mirrors, shields, origins)
                .flatMap(List::stream)
                .forEach(node -> nodesByUrl.put(node.address.url(), node));
        directory = createDirectory(Set.of(), Map.of());
        return this;
    }

    NodeDirectory createDirectory(Set<String> inactiveUrls, Map<String, String> operatorsByUrl) {
        return new NodeDirectory(
                listAddresses(origins),
                listAddresses(Stream.concat(mirrors.stream(), shields.stream()).toList()),
                shields.stream().map(shield -> shield.address.url()).collect(Collectors.toSet()),
                inactiveUrls,
                operatorsByUrl);
    }

    String drawRegionPrior(int regionIndex) {
        if (!hasRegionPriors) {
            return null;
        }
        boolean isWrong = regionCount > 1 && random.nextDouble() < WRONG_PRIOR_SHARE;
        return "r" + (regionIndex + (isWrong ? random.nextInt(1, regionCount) : 0)) % regionCount;
    }

    SimulatedNode getNode(NodeAddress address) {
        return nodesByUrl.get(address.url());
    }

    /** Changes the regions' mirrors and their shields. */
    void setRegions(IntPredicate isRegionAffected, Behavior behavior) {
        setMirrors(isRegionAffected, behavior);
        shields.stream()
                .filter(shield -> isRegionAffected.test(shield.regionIndex))
                .forEach(shield -> shield.behavior = behavior);
    }

    void setMirrors(IntPredicate isRegionAffected, Behavior behavior) {
        mirrors.stream()
                .filter(mirror -> isRegionAffected.test(mirror.regionIndex))
                .forEach(mirror -> mirror.behavior = behavior);
    }

    void setOrigins(Behavior behavior) {
        origins.forEach(origin -> origin.behavior = behavior);
    }

    /** Ends the processes, whose hosts then refuse connections. */
    void stopOrigin() {
        setOrigins(Behavior.REFUSING);
        lastSignedMillis = time.nowMillis;
    }

    void resumeOrigin() {
        setOrigins(Behavior.HONEST);
        lastSignedMillis = Double.POSITIVE_INFINITY;
    }

    boolean isSigning() {
        return lastSignedMillis > time.nowMillis || !listSigningShields().isEmpty();
    }

    private List<SimulatedNode> listSigningShields() {
        return shields.stream()
                .filter(shield ->
                        shield.behavior == Behavior.HONEST && time.nowMillis < lastSignedMillis + HOLDOVER_MILLIS)
                .toList();
    }

    /** Makes each mirror's fault independent of what the clients have learned about it. */
    void shuffleBehaviors() {
        List<Behavior> behaviors = new ArrayList<>();
        mirrors.forEach(mirror -> behaviors.add(mirror.behavior));
        Collections.shuffle(behaviors, random);
        mirrors.forEach(mirror -> mirror.behavior = behaviors.removeLast());
    }

    void resetCounters() {
        connectCount = 0;
        shieldConnectCount = 0;
        reachedConnectCount = 0;
        handshakeCount = 0;
        requestCount = 0;
        originRequestCount = 0;
        lookupAttemptCount = 0;
        byteCount = 0;
        keyEpochRequestCount = 0;
    }

    int getRoundTripMillis(int firstRegionIndex, int secondRegionIndex) {
        int difference = Math.abs(firstRegionIndex - secondRegionIndex);
        int distance = Math.min(difference, regionCount - difference);
        if (distance == 0) {
            return REGIONAL_ROUND_TRIP_MILLIS;
        }
        return hasCloseRegions && distance <= 2 ? 20 + 40 * distance : REMOTE_ROUND_TRIP_MILLIS;
    }

    /** Returns the round trip from {@code node} to the nearest signer. */
    double drawRelayMillis(SimulatedNode node) {
        int roundTripMillis = Stream.concat(
                        listSigningShields().stream(), origins.stream().filter(_ -> lastSignedMillis > time.nowMillis))
                .mapToInt(signer -> getRoundTripMillis(node.regionIndex, signer.regionIndex))
                .min()
                .orElse(REMOTE_ROUND_TRIP_MILLIS);
        double queueMillis =
                shields.isEmpty() ? 0 : shields.get(node.regionIndex).getExternalDelayMillis();
        return node.isOrigin || node.isShield ? 0 : queueMillis + drawExchangeMillis(1, roundTripMillis);
    }

    double getRootMillis(SimulatedNode node) {
        return node.behavior == Behavior.FROZEN ? node.frozenMillis : Math.min(time.nowMillis - 2000, lastSignedMillis);
    }

    boolean drawIsSourceless(SimulatedNode node) {
        return sourcelessShare > 0 && !node.isOrigin && !node.isShield && random.nextDouble() < sourcelessShare;
    }

    double drawHostDelayMillis(SimulatedNode node) {
        boolean isDelayed = delayedShare > 0 && !node.isOrigin && !node.isShield && random.nextDouble() < delayedShare;
        return isDelayed ? MEAN_HOST_DELAY_MILLIS * random.nextExponential() : 0;
    }

    int drawAnswerBytes() {
        return random.nextDouble() < ABSENCE_SHARE ? ABSENCE_BYTES : random.nextInt(MIN_PAGE_BYTES, MAX_PAGE_BYTES);
    }

    /** Returns how long {@code node} waits for a holder. It hedges a forward that takes three round trips. */
    double drawForwardMillis(SimulatedNode node, int answerBytes) {
        if (node.isOrigin || node.isShield || random.nextDouble() >= forwardedShare) {
            return 0;
        }
        double slowMillis = random.nextDouble() < SLOW_HOLDER_SHARE ? random.nextInt(REMOTE_ROUND_TRIP_MILLIS) : 0;
        return slowMillis
                + Math.min(
                        drawExchangeMillis(answerBytes, REGIONAL_ROUND_TRIP_MILLIS),
                        3 * REGIONAL_ROUND_TRIP_MILLIS + drawExchangeMillis(answerBytes, REGIONAL_ROUND_TRIP_MILLIS));
    }

    private double drawExchangeMillis(int responseBytes, int roundTripMillis) {
        return roundTripMillis
                + link.drawTransferMillis(1, roundTripMillis, random)
                + link.drawTransferMillis(responseBytes, roundTripMillis, random);
    }

    private Behavior selectBehavior(double quantile) {
        double onlineQuantile = (quantile - silentShare) / (1 - silentShare);
        if (onlineQuantile < 0) {
            return Behavior.SILENT;
        }
        if (onlineQuantile < faultyShare) {
            return onlineQuantile < faultyShare / 2 ? Behavior.STALLING : Behavior.FORGING;
        }
        return Behavior.HONEST;
    }

    private static List<NodeAddress> listAddresses(List<SimulatedNode> nodes) {
        return nodes.stream().map(node -> node.address).toList();
    }
}
