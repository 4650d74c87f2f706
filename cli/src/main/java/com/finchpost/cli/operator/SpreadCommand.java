package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.origin.admin.AdminApi;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.admin.FanOutClient;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.server.NodeRuntime;
import com.finchpost.transport.AddressPolicy;
import com.finchpost.transport.HttpTransport;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "spread", description = "Show which mirrors serve a version. Exits 0 once all that answer do.")
final class SpreadCommand extends PrintingCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Mixin
    private AdminOptions options;

    @Option(
            names = "--wait",
            defaultValue = "0",
            paramLabel = "SECONDS",
            description = "Repeat for up to this long while a mirror is behind.")
    private int waitSeconds;

    @Option(names = "--purged", description = "Show which nodes have erased from disk what the version removed.")
    private boolean purged;

    @Option(names = "--json", description = "Print the node ids as one JSON object.")
    private boolean json;

    @Parameters(paramLabel = "VERSION", description = "The version that an edit printed.")
    private long version;

    /** Node ids by whether their verified root has the version. {@code unavailable} nodes sent no valid root. */
    record Spread(long version, List<String> current, List<String> behind, List<String> unavailable) {
        boolean isComplete() {
            return behind.isEmpty() && !current.isEmpty();
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        AdminApi.Overview overview;
        try (AdminClient client = options.openClient()) {
            overview = client.fetchOverview(version);
        }
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(waitSeconds);
        AddressPolicy policy = AddressPolicy.of(
                overview.allowPrivateAddresses(),
                overview.origins().stream().map(NodeAddress::url).toList());
        try (NodeRuntime runtime = NodeRuntime.create();
                HttpTransport transport = runtime.createTransport(overview.caCertificate(), policy)) {
            Spread spread = measureSpread(overview, transport);
            while (!spread.isComplete() && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL);
                spread = measureSpread(overview, transport);
            }
            printSpread(spread);
            return spread.isComplete() ? 0 : 1;
        }
    }

    private Spread measureSpread(AdminApi.Overview overview, HttpTransport transport) throws InterruptedException {
        List<NodeAddress> nodes = Stream.concat(
                        overview.origins().stream(), overview.toClientConfig().mirrors().stream())
                .toList();
        FanOutClient fanOutClient =
                new FanOutClient(transport, nodes.stream().map(NodeAddress::url).toList());
        Map<String, Long> versionsByUrl = purged
                ? fanOutClient.fetchPurgedVersions()
                : Maps.transformValues(
                        fanOutClient.fetchServedVersions(overview.decodeTrustRoots()), VersionHeader::version);
        Spread spread = new Spread(version, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (NodeAddress node : nodes) {
            Long reached = versionsByUrl.get(node.url());
            if (reached == null) {
                spread.unavailable().add(node.id());
            } else {
                (reached >= version ? spread.current() : spread.behind()).add(node.id());
            }
        }
        return spread;
    }

    private void printNodes(String label, List<String> nodeIds) {
        if (!nodeIds.isEmpty()) {
            getOutput().println(label + ": " + String.join(", ", nodeIds));
        }
    }

    private void printSpread(Spread spread) {
        if (json) {
            getOutput().println(Json.encodeLine(spread));
            return;
        }
        getOutput()
                .printf(
                        "Version %d: %s by %d nodes, %d behind, %d unavailable.%n",
                        version,
                        purged ? "purged" : "served",
                        spread.current().size(),
                        spread.behind().size(),
                        spread.unavailable().size());
        if (purged) {
            printNodes("Behind", spread.behind());
            printNodes("Unavailable, or of an older release", spread.unavailable());
            return;
        }
        if (spread.current().isEmpty()) {
            getOutput().println("No node serves this version yet. Check its number, or repeat with --wait SECONDS.");
            return;
        }
        printNodes("Behind", spread.behind());
        getOutput()
                .printf(
                        "Clients reject every earlier version at most %d s after this one was signed.%n",
                        Limits.MAX_ROOT_AGE_MILLIS / 1000);
    }
}
