package com.finchpost.tools.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.client.NetworkProfile;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.load.ClientAddresses;
import com.finchpost.harness.load.ClientLocations;
import com.finchpost.harness.load.ClientProfile;
import com.finchpost.harness.load.FilteringClientFactory;
import com.finchpost.harness.load.ReadLoad;
import com.finchpost.harness.load.ReadTraffic;
import com.finchpost.harness.load.SimulatedClient;
import com.finchpost.harness.load.TracingClientFactory;
import com.finchpost.harness.load.VerifyingClientFactory;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.transport.EventLoops;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "read", description = "Make verified lookups at a fixed rate, whether or not earlier ones have ended.")
final class LoadReadCommand implements Callable<Integer> {
    @Mixin
    private LoadOptions options;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The network's client.json.")
    private Path configFile;

    @Option(names = "--rate", description = "Lookups per second.")
    private double rate = 1000;

    @Option(names = "--clients", description = "The most simulated clients. Each keeps up to about eight sockets open.")
    private int clientCount = 1000;

    @Option(names = "--profile", description = "The clients' policy and connections: browser or java.")
    private ClientProfile profile = ClientProfile.BROWSER;

    @Option(
            names = "--traffic",
            description =
                    "reference: by --cold-share and --new-share. browsing: each client idles for log-normal gaps.")
    private ReadTraffic.Pattern pattern = ReadTraffic.Pattern.REFERENCE;

    @Option(
            names = "--source-prefix",
            split = ",",
            paramLabel = "CIDR",
            description =
                    "Local IPv4 addresses, of which each client gets its own. The default does that on loopback and"
                            + " in an emulated network. Elsewhere it is the machine's address for all clients.")
    private List<String> sourcePrefixes = new ArrayList<>();

    @Option(names = "--region", description = "Tell new clients their region. By default they find it by racing.")
    private @Nullable String region;

    @Option(
            names = "--client-region",
            paramLabel = "INDEX",
            description =
                    "Give the clients the time zone of this region of a test cluster, and a tenth of them another.")
    private @Nullable Integer clientRegionIndex;

    @Option(names = "--cold-share", description = "Share of lookups that start without a connection.")
    private double coldShare = ReadTraffic.REFERENCE_COLD_SHARE;

    @Option(names = "--new-share", description = "Share of lookups by a client without state.")
    private double newShare = ReadTraffic.REFERENCE_NEW_SHARE;

    @Option(names = "--hot-share", description = "Share of lookups that are redirected to the most popular company.")
    private double hotShare;

    @Option(names = "--rating", description = "Look up only reviews with this rating. Not with --trace.")
    private @Nullable Integer rating;

    @Option(names = "--edit-limit", description = "At least the number of edits that all writers will have written.")
    private long editLimit = 500_000;

    @Option(
            names = "--stage",
            paramLabel = "SECONDS:RATE:HOT_SHARE",
            description = "Change the rate and the hot share this long after the warm-up.")
    private List<String> stages = new ArrayList<>();

    @Option(
            names = "--trace",
            paramLabel = "FILE",
            description = "Write the attempts of each traced lookup, as gzipped JSON Lines.")
    private @Nullable Path traceFile;

    @Option(names = "--trace-share", description = "Share of the clients whose lookups are traced.")
    private double traceShare = 0.1;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClientConfig config = JsonFiles.readFile(configFile, ClientConfig.class);
        NetworkProfile network = NetworkProfile.of(region == null ? config : config.withRegion(region));
        var traffic = new ReadTraffic(
                rate,
                clientCount,
                coldShare,
                newShare,
                hotShare,
                stages.stream().map(LoadReadCommand::parseStage).toList(),
                pattern);
        profile.checkTraffic(traffic);
        checkArgument(rating == null || traceFile == null, "--trace records only lookups without --rating");
        var addresses =
                sourcePrefixes.isEmpty() ? ClientAddresses.ofNetwork(config) : new ClientAddresses(sourcePrefixes);
        int regionCount = (int)
                config.mirrors().stream().map(NodeAddress::region).distinct().count();
        checkArgument(
                clientRegionIndex == null || (clientRegionIndex >= 0 && clientRegionIndex < regionCount),
                "--client-region is %s; expected 0 to %s",
                clientRegionIndex,
                regionCount - 1);
        var dataset = options.createDataset();
        var schedule = options.createSchedule();
        try (OutputStream output = options.openOutput();
                EventLoops eventLoops = EventLoops.create()) {
            var clients = new VerifyingClientFactory(
                    network,
                    eventLoops,
                    addresses::bindNextAddress,
                    (builder, clientIndex) -> {
                        if (clientRegionIndex != null) {
                            builder.timeZone(ClientLocations.getTimeZone(
                                    clientIndex * regionCount + clientRegionIndex, regionCount));
                        }
                    },
                    profile);
            try (var tracer = traceFile == null ? null : new TracingClientFactory(clients, traceShare, traceFile)) {
                SimulatedClient.Factory untraced =
                        rating == null ? clients : new FilteringClientFactory(clients, rating);
                ReadLoad.run(dataset, traffic, schedule, tracer == null ? untraced : tracer, eventLoops, editLimit)
                        .writeTo(output);
            }
        }
        return 0;
    }

    private static ReadTraffic.Stage parseStage(String text) {
        List<String> fields = Splitter.on(':').splitToList(text);
        checkArgument(fields.size() == 3, "--stage is '%s'; expected SECONDS:RATE:HOT_SHARE", text);
        return new ReadTraffic.Stage(
                Integer.parseInt(fields.get(0)), Double.parseDouble(fields.get(1)), Double.parseDouble(fields.get(2)));
    }
}
