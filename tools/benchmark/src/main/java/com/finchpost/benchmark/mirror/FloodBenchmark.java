package com.finchpost.benchmark.mirror;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.files.DurableFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.ClusterSpec;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.ClientAddresses;
import com.finchpost.harness.load.Figures;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.proof.Query;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.NettyTransport;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Floods one local mirror from many loopback addresses, beside clients that ask for half of their fair share. Each address
 * has one HTTP/2 connection with TLS, sends Poisson traffic, ignores {@code Retry-After} and retries nothing.
 */
public final class FloodBenchmark {
    private static final Dataset DATASET = new Dataset(1, 30_000);
    private static final int CLIENT_COUNT = 100;
    private static final Duration WARMUP_DURATION = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration TIMELY_WAIT = Duration.ofSeconds(1);

    /** The flood is {@code loadFactor} times the lookups that the uplink carries. */
    public record Settings(double uplinkMbps, int addressCount, double loadFactor, Duration duration) {}

    private static final class Address {
        final HttpTransport transport;
        final LongAdder offeredCount = new LongAdder();
        final LongAdder timelyCount = new LongAdder();
        final LongAdder answerBytes = new LongAdder();

        Address(HttpTransport transport) {
            this.transport = transport;
        }

        void resetCounts() {
            List.of(offeredCount, timelyCount, answerBytes).forEach(LongAdder::reset);
        }
    }

    private final Settings settings;
    private final MeasuredServer mirror;
    private final AnswerVerifier verifier;
    private final List<Address> flooders;
    private final List<Address> clients;
    private final Random random = new Random(1);
    private volatile @Nullable VerificationException wrongAnswer;

    private FloodBenchmark(Settings settings, LocalCluster cluster, EventLoops eventLoops) {
        this.settings = settings;
        ClusterNode node = cluster.getMirrors().getFirst();
        mirror = new MeasuredServer(
                "mirror", cluster.findProcess(node.id()).orElseThrow(), node.url() + "/v1/lookup?q=");
        verifier = new AnswerVerifier(cluster.getClientConfig().decodeTrustRoot());
        ClientTls tls = ClientTls.create(cluster.getClientConfig().caCertificate());
        ClientAddresses sources = ClientAddresses.ofNetwork(cluster.getClientConfig());
        List<Address> addresses = IntStream.range(0, CLIENT_COUNT + settings.addressCount())
                .mapToObj(index -> new Address(new NettyTransport(
                        eventLoops, tls, AddressPolicy.ALLOW_PRIVATE, sources.bindNextAddress(index))))
                .toList();
        clients = addresses.subList(0, CLIENT_COUNT);
        flooders = addresses.subList(CLIENT_COUNT, addresses.size());
    }

    /** Throws {@link IllegalStateException} if an answer is wrong. */
    public static Figures run(Settings settings) throws IOException {
        ClusterSpec spec = new ClusterSpec()
                .origins(1)
                .mirrors(1)
                .tls(true)
                .uplinkMbps(settings.uplinkMbps())
                .dataset(DATASET);
        Path directory = Files.createTempDirectory("finchpost-bench-flood");
        try (LocalCluster cluster = LocalCluster.create(directory.resolve("cluster"), spec);
                EventLoops eventLoops = EventLoops.create()) {
            cluster.startAll();
            return new FloodBenchmark(settings, cluster, eventLoops).measureFlood();
        } finally {
            DurableFiles.deleteRecursively(directory);
        }
    }

    private Figures measureFlood() throws IOException {
        // Connects the flooding addresses and measures the mean answer. The clients connect during the flood.
        for (int round = 0; round < 3; round++) {
            flooders.forEach(address -> sendLookup(address).join());
        }
        double meanAnswerBytes = (double) sumAnswerBytes(flooders) / verifier.getVerifiedCount();
        double uplinkBytesPerSecond = settings.uplinkMbps() * 1e6 / 8;
        double capacity = uplinkBytesPerSecond / meanAnswerBytes;
        double clientRate = capacity / (settings.addressCount() + CLIENT_COUNT) / 2 * CLIENT_COUNT;
        // Compiles the code of both sides. The mirror forgets this flood in the pause that follows it.
        offerLoad(capacity * 2, 0, WARMUP_DURATION);
        flooders.forEach(Address::resetCounts);

        offerLoad(capacity * settings.loadFactor(), clientRate, settings.duration());
        checkState(wrongAnswer == null, "an answer is wrong: %s", wrongAnswer);

        double seconds = (double) settings.duration().toSeconds();
        List<Long> flooderBytes =
                flooders.stream().map(address -> address.answerBytes.sum()).toList();
        double meanFlooderBytes = (double) sumAnswerBytes(flooders) / flooders.size();
        long clientLookupCount = clients.stream()
                .mapToLong(address -> address.offeredCount.sum())
                .sum();
        long timelyCount =
                clients.stream().mapToLong(address -> address.timelyCount.sum()).sum();
        return new Figures()
                .putRounded("capacity_per_s", capacity)
                .putRounded(
                        "flood_per_s",
                        flooders.stream()
                                        .mapToLong(address -> address.offeredCount.sum())
                                        .sum()
                                / seconds)
                .putCount("client_lookups", clientLookupCount)
                .putRounded("client_timely_ratio", (double) timelyCount / clientLookupCount)
                .putRounded(
                        "answer_share_of_uplink",
                        (sumAnswerBytes(flooders) + sumAnswerBytes(clients)) / seconds / uplinkBytesPerSecond)
                .putRounded(
                        "flooder_share_p1", Quantiles.percentiles().index(1).compute(flooderBytes) / meanFlooderBytes)
                .putRounded(
                        "flooder_share_p99", Quantiles.percentiles().index(99).compute(flooderBytes) / meanFlooderBytes)
                .putRounded("peak_rss_mib", mirror.readMebibytes("VmHWM"))
                .putRounded("anonymous_rss_mib", mirror.readMebibytes("RssAnon"));
    }

    /** Returns when every lookup has ended. */
    private void offerLoad(double floodRate, double clientRate, Duration duration) {
        double totalRate = floodRate + clientRate;
        long startNanos = System.nanoTime();
        for (double dueSeconds = 0;
                dueSeconds < duration.toSeconds();
                dueSeconds += random.nextExponential() / totalRate) {
            LockSupport.parkNanos(startNanos + (long) (dueSeconds * 1e9) - System.nanoTime());
            List<Address> group = random.nextDouble() * totalRate < clientRate ? clients : flooders;
            var _ = sendLookup(group.get(random.nextInt(group.size())));
        }
        Duration lag = Duration.ofNanos(System.nanoTime() - startNanos).minus(duration);
        checkState(lag.compareTo(TIMELY_WAIT) < 0, "the generator fell behind by %s", lag);
        LockSupport.parkNanos(TIMEOUT.toNanos());
    }

    private CompletableFuture<?> sendLookup(Address address) {
        Query query = Workload.ZIPF.sampleQuery(DATASET, random);
        long startNanos = System.nanoTime();
        address.offeredCount.increment();
        return address.transport
                .send(HttpRequest.get(mirror.createUrl(query))
                        .withMaxResponseBytes(query.getMaxAnswerBytes())
                        .withTimeout(TIMEOUT))
                .thenAccept(response -> recordResponse(address, query, response, System.nanoTime() - startNanos))
                .exceptionally(_ -> null);
    }

    private void recordResponse(Address address, Query query, HttpResponse response, long waitNanos) {
        if (response.status() != 200) {
            return;
        }
        try {
            verifier.verifyAnswer(query, response.body());
            address.answerBytes.add(response.body().length);
            address.timelyCount.add(waitNanos <= TIMELY_WAIT.toNanos() ? 1 : 0);
        } catch (VerificationException e) {
            wrongAnswer = e;
        }
    }

    private static long sumAnswerBytes(List<Address> addresses) {
        return addresses.stream()
                .mapToLong(address -> address.answerBytes.sum())
                .sum();
    }
}
