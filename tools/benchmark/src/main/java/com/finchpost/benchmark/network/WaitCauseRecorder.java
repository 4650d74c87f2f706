package com.finchpost.benchmark.network;

import com.finchpost.client.CompanyPage;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadRecorder;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ObservableClientFactory;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.network.RoundTrips;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Attributes each lookup's wait to causes, from the times of its winning attempt. Two concurrent lookups of one client
 * at one node can get each other's times. Thread-safe.
 */
final class WaitCauseRecorder implements SimulatedClient.Factory {
    /** A step that takes this long has waited for the network: most of a round trip inside a region. */
    private static final long MIN_DELAY_MILLIS = 20;

    /** TCP and TLS. */
    private static final int HANDSHAKE_ROUND_TRIPS = 2;

    /** A lookup can have several. */
    private enum Cause {
        /** It was the client's first lookup. */
        NEW_CLIENT,
        /** The winner waited for a connection. */
        HANDSHAKE,
        /** The winner is in another region. */
        REMOTE,
        /** The winner was asked after the first round. */
        HEDGE,
        /** The winner responded later than its round trips explain. A forward, a queue and a lost packet look alike. */
        SLOW_RESPONSE,
        /** The verified answer waited for a time proof. */
        TIME_PROOF,
        FAILURE
    }

    private record Sample(long offsetSeconds, long waitMillis, Set<Cause> causes, boolean isFromShield) {}

    private final Fleet fleet;
    private final ObservableClientFactory clients;
    private final LoadSchedule schedule;
    private final Set<String> originAndVolunteerIds = new HashSet<>();
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

    WaitCauseRecorder(Fleet fleet, ObservableClientFactory clients, LoadSchedule schedule) {
        this.fleet = fleet;
        this.clients = clients;
        this.schedule = schedule;
        Stream.of(fleet.cluster.getOrigins(), fleet.cluster.getMirrors())
                .map(ClusterNode::listIds)
                .forEach(originAndVolunteerIds::addAll);
    }

    @Override
    public SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException {
        var observer = new ClientObserver(fleet.getClientRegion(clientIndex));
        SimulatedClient client = clients.createClient(
                clientIndex, recorder, observer, (_, address) -> observer.recordConnect(address.getHostString()));
        return client.withLookup(company -> observer.observeLookup(client, company));
    }

    /** Puts the share of all lookups with each cause, between two offsets in seconds after the warm-up. */
    void putShares(Figures figures, int startOffset, int endOffset) {
        List<Sample> selected = selectSamples(startOffset, endOffset);
        figures.putRounded("shield_share", computeShare(selected, Sample::isFromShield));
        putCauses(figures, "", selected);
    }

    /** Like {@link #putShares}, for the slowest 1%. */
    void putTail(Figures figures, String prefix, int startOffset, int endOffset) {
        List<Sample> selected = selectSamples(startOffset, endOffset);
        putCauses(
                figures,
                prefix + "tail_",
                selected.stream()
                        .sorted(Comparator.comparingLong(Sample::waitMillis).reversed())
                        .limit(Math.ceilDiv(selected.size(), 100))
                        .toList());
    }

    private List<Sample> selectSamples(int startOffset, int endOffset) {
        return samples.stream()
                .filter(sample -> sample.offsetSeconds() >= startOffset && sample.offsetSeconds() < endOffset)
                .toList();
    }

    private static void putCauses(Figures figures, String prefix, List<Sample> selected) {
        for (Cause cause : Cause.values()) {
            figures.putRounded(
                    prefix + cause.name().toLowerCase(Locale.ROOT) + "_share",
                    computeShare(selected, sample -> sample.causes().contains(cause)));
        }
    }

    private static double computeShare(List<Sample> selected, Predicate<Sample> predicate) {
        return (double) selected.stream().filter(predicate).count() / selected.size();
    }

    /** The last times at which one client used a host. */
    private static final class HostTimes {
        long connectMillis;
        long attemptMillis;
        long responseDurationMillis;
    }

    private final class ClientObserver implements AttemptListener {
        private final String region;

        // Guarded by this.
        private final Map<String, HostTimes> timesByHost = new HashMap<>();

        /** Confined to the scheduling thread. */
        private int lookupCount;

        ClientObserver(String region) {
            this.region = region;
        }

        /** Returns the client's own future, so that the caller's timeout still cancels the lookup. */
        CompletableFuture<CompanyPage> observeLookup(SimulatedClient client, String company) {
            long startMillis = schedule.readMillis();
            boolean isFirst = lookupCount++ == 0;
            CompletableFuture<CompanyPage> result = client.lookup().apply(company);
            var _ = result.whenComplete((page, _) -> recordSample(startMillis, isFirst, page));
            return result;
        }

        synchronized void recordConnect(String host) {
            getTimes(host).connectMillis = schedule.readMillis();
        }

        @Override
        public synchronized void onAttemptStarted(Purpose purpose, NodeAddress node) {
            if (purpose == Purpose.LOOKUP) {
                getTimes(node).attemptMillis = schedule.readMillis();
            }
        }

        @Override
        public synchronized void onAttemptAccepted(Purpose purpose, NodeAddress node, Duration responseTime) {
            if (purpose == Purpose.LOOKUP) {
                getTimes(node).responseDurationMillis = responseTime.toMillis();
            }
        }

        private void recordSample(long startMillis, boolean isFirst, @Nullable CompanyPage page) {
            long endMillis = schedule.readMillis();
            Set<Cause> causes =
                    page == null ? EnumSet.of(Cause.FAILURE) : findCauses(page.servedBy(), startMillis, endMillis);
            if (isFirst) {
                causes.add(Cause.NEW_CLIENT);
            }
            samples.add(new Sample(
                    startMillis / 1000 - schedule.getFirstMeasuredSecond(),
                    page == null ? Long.MAX_VALUE : endMillis - startMillis,
                    causes,
                    page != null
                            && !originAndVolunteerIds.contains(page.servedBy().id())));
        }

        private synchronized Set<Cause> findCauses(NodeAddress winner, long startMillis, long endMillis) {
            HostTimes times = getTimes(winner);
            boolean isRemote = !winner.region().equals(region);
            long roundTripMillis =
                    isRemote ? RoundTrips.REFERENCE.remoteMillis() : RoundTrips.REFERENCE.regionalMillis();
            long connectedMillis = times.connectMillis + HANDSHAKE_ROUND_TRIPS * roundTripMillis;
            long sentMillis = Math.max(times.attemptMillis, connectedMillis);
            long verifiedMillis = times.attemptMillis + times.responseDurationMillis;
            Set<Cause> causes = isRemote ? EnumSet.of(Cause.REMOTE) : EnumSet.noneOf(Cause.class);
            Map.of(
                            Cause.HEDGE, times.attemptMillis - startMillis,
                            Cause.HANDSHAKE, sentMillis - times.attemptMillis,
                            Cause.SLOW_RESPONSE, verifiedMillis - sentMillis - roundTripMillis,
                            Cause.TIME_PROOF, endMillis - verifiedMillis)
                    .forEach((cause, delayMillis) -> {
                        if (delayMillis >= MIN_DELAY_MILLIS) {
                            causes.add(cause);
                        }
                    });
            return causes;
        }

        private HostTimes getTimes(NodeAddress node) {
            return getTimes(URI.create(node.url()).getHost());
        }

        private HostTimes getTimes(String host) {
            return timesByHost.computeIfAbsent(host, _ -> new HostTimes());
        }
    }
}
