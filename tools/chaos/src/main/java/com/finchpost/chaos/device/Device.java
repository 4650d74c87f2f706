package com.finchpost.chaos.device;

import static java.util.stream.Collectors.toSet;

import com.finchpost.chaos.driver.ClientDriver;
import com.finchpost.chaos.driver.JavaDriver;
import com.finchpost.chaos.driver.SimulatedClock;
import com.finchpost.chaos.response.ResponseFault;
import com.finchpost.chaos.workload.ClientSpec;
import com.finchpost.chaos.workload.Readers;
import com.finchpost.chaos.workload.RecordingClient;
import com.finchpost.chaos.workload.WorkloadContext;
import com.finchpost.checker.Event;
import com.finchpost.checker.HistoryWriter;
import com.finchpost.client.NetworkProfile;
import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A state file, two clocks and a {@link VirtualNetwork}, on which real clients of one language run one after another. */
public final class Device implements Closeable {
    /** Long enough for a client to give up on time proofs. */
    private static final Duration UNTRUSTED_TIMEOUT = Duration.ofSeconds(15);

    /** Lets a client finish its background requests after a lookup. */
    private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(3);

    /** The age that a rewound clock gives to the recorded root. */
    private static final long REWOUND_AGE_MILLIS = 10_000;

    /** How far a fixed {@code Date} can be ahead of the device's clock, and agree with it during a step. */
    private static final Range<Long> GUESSED_LEAD_MILLIS = Range.closed(-6_000L, 66_000L);

    /** More mirrors that drop requests could occupy a correct search until its timeout. */
    private static final int MAX_DROPPING_COUNT = 40;

    private final Readers readers;
    private final WorkloadContext context;
    private final String name;
    private final NetworkProfile profile;
    private final SimulatedClock clock;
    private final VirtualNetwork network;
    private final List<Event.Range> ranges;
    private final boolean hasSessions;
    private @Nullable RecordingClient client;
    private int session = 1;
    private int stepCount;
    private long timeJumpMillis;
    private int preferredIndex;

    /**
     * What does not change during the life of a device.
     *
     * @param hasRegion whether the configuration names the region of the first mirror
     * @param hasSessions whether a TypeScript client has a session store, as the extension does; only a device
     *     without one has a boot clock
     * @param hasShields whether the configuration lists the cluster's shields
     */
    public record Topology(int mirrorCount, boolean hasRegion, boolean hasSessions, boolean hasShields) {
        public Topology(int mirrorCount, boolean hasRegion, boolean hasSessions) {
            this(mirrorCount, hasRegion, hasSessions, false);
        }
    }

    /**
     * What the cluster contributes to a step.
     *
     * @param backend an honest node of the cluster, which answers for the virtual mirrors
     * @param stolenKey null if no key is stolen
     */
    public record Surroundings(
            NodeAddress backend, @Nullable StolenKey stolenKey) {}

    Device(Readers readers, HttpTransport cluster, Topology topology, RandomGenerator random) {
        this.readers = readers;
        context = readers.getContext();
        name = readers.createClientName("device");
        hasSessions = topology.hasSessions();
        ClientConfig config = context.network().config();
        profile = NetworkProfile.of(
                config.withNodes(config.origins(), VirtualNetwork.createMirrors(topology.mirrorCount()))
                        .withShields(topology.hasShields() ? config.shields() : List.of())
                        .withRegion(topology.hasRegion() ? VirtualNetwork.formatRegion(0) : null));
        clock = new SimulatedClock(context.sleepMillis()::get, !hasSessions);
        network = new VirtualNetwork(context, cluster, clock);
        ranges = context.companies().generateQuery(random);
        timeJumpMillis = context.sleepMillis().get();
    }

    public String getName() {
        return name;
    }

    public Readers getReaders() {
        return readers;
    }

    /** Returns the node of each request for {@code path} in the last step, as a base URL. */
    public List<String> listRequestedNodes(String path) {
        return network.listRequests().stream()
                .filter(url -> url.contains(path + "?"))
                .map(VirtualNetwork::extractBaseUrl)
                .toList();
    }

    /** Returns the last answer, or empty if a lookup failed. */
    public Optional<ClientDriver.AcceptedAnswer> runStep(DeviceStep step, Surroundings surroundings)
            throws IOException, InterruptedException {
        if (step.restart != DeviceStep.Restart.NONE) {
            close();
            session += step.restart == DeviceStep.Restart.PROCESS ? 1 : 0;
        }
        Set<String> faultyUrls = selectFaultyMirrors(step);
        network.setConditions(new VirtualNetwork.Conditions(
                step, faultyUrls, surroundings.backend().url(), surroundings.stolenKey()));
        if (stepCount++ == 0) {
            recordAnswer();
        }
        boolean observed = client != null || clock.hasBootClock();
        updateClocks(step);
        if (client == null) {
            client = readers.openClient(new ClientSpec(
                    name, true, profile, network, ResponseFault.RELAY, clock, hasSessions ? session : 0));
        }
        declareConditions(client, step, surroundings.backend(), faultyUrls, observed);
        Optional<ClientDriver.AcceptedAnswer> answer = Optional.empty();
        for (int index = 0; index < step.lookupCount && (index == 0 || answer.isPresent()); index++) {
            answer = client.lookupRanges(TreeId.DATA, ranges, false);
            answer.ifPresent(this::rememberNode);
            if (step.records && answer.isPresent()) {
                recordAnswer();
            }
            Thread.sleep(LOOKUP_INTERVAL);
        }
        return answer;
    }

    /** Closes the client. The next step opens another. */
    @Override
    public void close() throws IOException {
        RecordingClient current = client;
        client = null;
        if (current != null) {
            current.close();
        }
    }

    int getStepCount() {
        return stepCount;
    }

    private void recordAnswer() throws InterruptedException {
        network.recordAnswer(ReadPaths.LOOKUP + "?q="
                + BinaryParameters.encode(JavaDriver.createQuery(ranges).encode()));
    }

    private void rememberNode(ClientDriver.AcceptedAnswer answer) {
        int index = Iterables.indexOf(
                profile.config().mirrors(), mirror -> mirror.id().equals(answer.nodeId()));
        preferredIndex = index < 0 ? preferredIndex : index;
    }

    private Set<String> selectFaultyMirrors(DeviceStep step) {
        List<NodeAddress> mirrors = new ArrayList<>(profile.config().mirrors());
        Collections.rotate(mirrors, -preferredIndex - (step.sparesPreferred ? 1 : 0));
        int faultyCount = step.faultyCount == DeviceStep.ALL_BUT_ONE ? mirrors.size() - 1 : step.faultyCount;
        boolean drops = step.mirrorFault == NodeFault.DROP
                || (step.mirrorFault == NodeFault.REPLAY && step.faultyTime == NodeFault.DROP);
        return mirrors.stream()
                .limit(drops && !step.sparesPreferred ? Math.min(faultyCount, MAX_DROPPING_COUNT) : faultyCount)
                .map(NodeAddress::url)
                .collect(toSet());
    }

    private void updateClocks(DeviceStep step) {
        long elapsedMillis = context.sleepMillis().get() - timeJumpMillis;
        timeJumpMillis += elapsedMillis;
        long errorMillis = network.findRecordedRoot()
                .filter(_ -> step.rewindsClock)
                .map(root -> Math.min(
                        0,
                        root.header().timestampMillis()
                                + REWOUND_AGE_MILLIS
                                - System.currentTimeMillis()
                                - timeJumpMillis))
                .orElse(step.clockError == null ? clock.getErrorMillis() : step.clockError.toMillis());
        // No client can notice that both of its clocks have missed the same interval.
        if (!step.sleeps || errorMillis < clock.getErrorMillis()) {
            clock.advanceMonotonicClock(elapsedMillis);
        }
        clock.setErrorMillis(errorMillis);
    }

    /** The fixed time of a recorded root is a correct guess once the device's clock reaches it. */
    private boolean isClockGuessed(DeviceStep step) {
        long deviceMillis = System.currentTimeMillis() + timeJumpMillis + clock.getErrorMillis();
        return switch (step.faultyDate) {
            case DEVICE_TIME -> true;
            case ROOT_TIME ->
                network.computeDateMillis(step.faultyDate)
                        .filter(millis -> GUESSED_LEAD_MILLIS.contains(millis - deviceMillis))
                        .isPresent();
            case TRUE, ABSENT -> false;
        };
    }

    private List<String> listHonestNodes(Set<String> faultyUrls) {
        return Stream.concat(profile.config().origins().stream(), profile.config().mirrors().stream())
                .filter(node -> !faultyUrls.contains(node.url()))
                .map(NodeAddress::id)
                .toList();
    }

    private void declareConditions(
            RecordingClient current, DeviceStep step, NodeAddress backend, Set<String> faultyUrls, boolean observed) {
        int faultyCount = faultyUrls.size();
        int honestCount = profile.config().mirrors().size() - faultyCount;
        List<String> origins = step.originFault == NodeFault.NONE
                ? profile.config().origins().stream().map(NodeAddress::id).toList()
                : List.of();
        List<String> sources = Stream.concat(
                        origins.stream(), Stream.of(backend.id()).filter(_ -> honestCount > 0))
                .toList();
        boolean mayReplay =
                faultyCount > 0 && (step.mirrorFault == NodeFault.REPLAY || step.mirrorFault == NodeFault.STOLEN_KEY);
        long time = HistoryWriter.readTime();
        List<String> shields = step.shieldFault == NodeFault.NONE && step.hasHealthyShields
                ? profile.config().shields().stream().map(NodeAddress::id).toList()
                : List.of();
        if (!profile.config().shields().isEmpty()) {
            boolean hasRelay = step.hasHealthyShields && honestCount > 0 && step.honestTime == NodeFault.NONE;
            Long stolenFromMillis = step.forgery == null ? null : step.forgery.findEarliestSignableMillis();
            context.history()
                    .appendEvent(
                            new Event.Shields(name, time, shields, hasRelay || !shields.isEmpty(), stolenFromMillis));
        }
        current.recordConditions(new Event.Device(
                name,
                time,
                clock.getErrorMillis(),
                observed,
                faultyCount > 0 && isClockGuessed(step),
                step.honestTime == NodeFault.NONE ? sources : origins,
                mayReplay ? listHonestNodes(faultyUrls) : null,
                new Event.ConfiguredMirrors(
                        faultyCount + honestCount,
                        faultyCount == 1 && honestCount > 0 && step.interruption == NodeFault.NONE
                                ? backend.id()
                                : null),
                "step %d, clock error %d s, %d of %d mirrors faulty, %s"
                        .formatted(
                                stepCount,
                                clock.getErrorMillis() / 1000,
                                faultyCount,
                                faultyCount + honestCount,
                                step)));
        List<String> witnesses =
                Stream.concat(sources.stream(), shields.stream()).toList();
        if (witnesses.isEmpty()) {
            current.permitFailures(UNTRUSTED_TIMEOUT);
        } else {
            current.requireAnswers(witnesses);
        }
    }
}
