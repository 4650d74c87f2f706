import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.ClientTls;
import com.finchpost.transport.EventLoops;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.NettyTransport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Sends one mirror its share of a fleet's peak traffic, open-loop and without network delay. It times the responses and
 * does not verify them. Arguments: URL CA_FILE RECORD_COUNT SHARD SECONDS.
 */
public final class FleetShareLoad {
    /** Other mirrors have the companies of lower ranks in their caches. */
    private static final int MIN_FORWARDED_RANK = 500;

    private static final int RAMP_SECONDS = 15;

    private enum Kind {
        WARM(120),
        /** On a new connection with a full handshake, as from a cold or racing client. */
        COLD(80),
        /** For the mirror's own shard, like a forwarded request. Its wait includes no other node. */
        LOCAL(80);

        final int ratePerSecond;
        final Histogram waitMicros = new ConcurrentHistogram(3);

        Kind(int ratePerSecond) {
            this.ratePerSecond = ratePerSecond;
        }
    }

    public static void main(String[] arguments) throws Exception {
        var tls = ClientTls.create(Files.readString(Path.of(arguments[1])));
        var dataset = new Dataset(1, Long.parseLong(arguments[2]));
        int shard = Integer.parseInt(arguments[3]);
        var loops = EventLoops.create(2);
        Supplier<NettyTransport> transports =
                () -> new NettyTransport(loops, tls, AddressPolicy.ALLOW_PRIVATE, ChannelCustomizer.NONE);
        List<NettyTransport> warmTransports = Stream.generate(transports).limit(100).toList();
        List<Kind> kinds = Arrays.stream(Kind.values())
                .flatMap(kind -> Stream.generate(() -> kind).limit(kind.ratePerSecond))
                .toList();
        var random = new SplittableRandom();
        var failureCount = new AtomicInteger();
        long startNanos = System.nanoTime();
        for (double seconds = 0; seconds < Integer.parseInt(arguments[4]); ) {
            seconds += random.nextExponential() / kinds.size() / Math.clamp(seconds / RAMP_SECONDS, 0.05, 1);
            Kind kind = kinds.get(random.nextInt(kinds.size()));
            byte[] query = CompanyKeys.createPageQuery(
                            sampleCompany(dataset, kind, shard, random), CompanyKeys.DEFAULT_PAGE_SIZE)
                    .encode();
            long dueNanos = startNanos + (long) (seconds * 1e9);
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            boolean measured = seconds >= RAMP_SECONDS;
            NettyTransport transport =
                    kind == Kind.COLD ? transports.get() : warmTransports.get(random.nextInt(warmTransports.size()));
            transport
                    .send(HttpRequest.get(arguments[0] + "/v1/lookup?q=" + BinaryParameters.encode(query)))
                    .whenComplete((response, _) -> {
                        if (response == null || response.status() != 200) {
                            failureCount.incrementAndGet();
                        } else if (measured) {
                            kind.waitMicros.recordValue(Math.max(0, System.nanoTime() - dueNanos) / 1000);
                        }
                        if (kind == Kind.COLD) {
                            transport.close();
                        }
                    });
        }
        for (Kind kind : Kind.values()) {
            System.out.printf(
                    "%s p50/p99 %.1f/%.1f ms, ",
                    kind, kind.waitMicros.getValueAtPercentile(50) / 1e3, kind.waitMicros.getValueAtPercentile(99) / 1e3);
        }
        System.out.println(failureCount + " failed");
    }

    private static Hash sampleCompany(Dataset dataset, Kind kind, int shard, SplittableRandom random) {
        while (true) {
            int rank = dataset.sampleRank(random);
            Hash hash = CompanyHost.hashCompany(
                    random.nextInt(4) == 0 ? dataset.getAbsentCompany(rank) : dataset.getCompany(rank));
            if (kind != Kind.LOCAL || (rank >= MIN_FORWARDED_RANK && hash.getBucketIndex(4) == shard)) {
                return hash;
            }
        }
    }
}
