import com.finchpost.client.NetworkProfile;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.ClientClass;
import com.finchpost.harness.load.IntervalStatistics;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadResult;
import com.finchpost.harness.load.LoadSchedule;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.ChannelCustomizer;
import com.finchpost.transport.EventLoops;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Prints the CPU cost of a new generator JVM over time. Arguments: CLUSTER_DIRECTORY RECORD_COUNT RATE. */
public final class GeneratorCost {
    private static final int DIRECTORY_SIZE = 1400;
    private static final int WINDOW_SECONDS = 20;
    private static final int WINDOW_COUNT = 3;

    public static void main(String[] arguments) throws Exception {
        LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
        Dataset dataset = new Dataset(1, Long.parseLong(arguments[1]));
        ReadTraffic traffic = ReadTraffic.ofReference(Double.parseDouble(arguments[2]), 1500);
        ClientConfig config = cluster.getClientConfig();
        var network = NetworkProfile.of(config.withNodes(config.origins(), listAliases(config.mirrors())));
        ChannelCustomizer linkDelay = cluster.getTopology().createLinkDelay("region-0");
        EventLoops eventLoops = EventLoops.create();
        var clients = new VerifyingClientFactory(network, eventLoops, _ -> linkDelay, (_, _) -> {});
        LoadSchedule schedule = LoadSchedule.startNow(30, WINDOW_COUNT * WINDOW_SECONDS);
        LoadResult result = ReadLoad.run(dataset, traffic, schedule, clients, eventLoops, 0);
        for (int index = 0; index < WINDOW_COUNT; index++) {
            long fromSecond = schedule.getFirstMeasuredSecond() + index * WINDOW_SECONDS;
            LoadReport report = new LoadReport(List.of(result), fromSecond, fromSecond + WINDOW_SECONDS);
            IntervalStatistics window = report.getTotal();
            System.out.printf(
                    "from %d s: %.0f us and %.2f handshakes per lookup; p50 %.0f ms; p99 %.0f ms; %d wrong%n",
                    fromSecond - schedule.startSecond(),
                    window.computePerLookup(LoadCounter.GENERATOR_CPU_MICROS),
                    window.computePerLookup(LoadCounter.HANDSHAKES),
                    window.computeWaitMillis(50, ClientClass.values()),
                    window.computeWaitMillis(99, ClientClass.values()),
                    report.countWrongAnswers());
        }
    }

    /** Leading zeros in the port give one mirror many URLs, which a client takes for different mirrors. */
    private static List<NodeAddress> listAliases(List<NodeAddress> mirrors) {
        return IntStream.range(0, DIRECTORY_SIZE)
                .mapToObj(index -> {
                    NodeAddress mirror = mirrors.get(index % mirrors.size());
                    String url = mirror.url().replaceFirst(":(?=\\d+$)", ":" + "0".repeat(index / mirrors.size()));
                    return new NodeAddress("alias-" + index, url, mirror.region(), mirror.weight());
                })
                .toList();
    }
}
