package com.finchpost.chaos.workload;

import com.finchpost.client.NetworkProfile;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * The kinds of reader. Each method starts a client, uses it and closes it, so calling it in a loop restarts the client.
 * A client that knows many mirrors soon settles on an honest one, so some are confined to a single, random mirror.
 */
final class ClientLifetimes {
    /** The first makes a root that expired during {@code client-sleep} look fresh. */
    private static final List<Duration> CLOCK_ERRORS =
            List.of(Duration.ofMinutes(-5), Duration.ofMinutes(10), Duration.ofDays(-400), Duration.ofDays(400));

    private final WorkloadContext context;
    private final Path stateDirectory;
    private final TimeProofReplay timeProofReplay = new TimeProofReplay();
    /** Keeps client names unique among the recorders of one network. */
    private final String nameSuffix = "@" + HexFormat.of().toHexDigits(new SecureRandom().nextInt());

    private final AtomicLong clientCount = new AtomicLong();

    ClientLifetimes(WorkloadContext context, Path stateDirectory) {
        this.context = context;
        this.stateDirectory = stateDirectory;
    }

    /** Knows every node. Concurrent calls share the state file, as the tabs of a browser do. */
    void runBrowserTab(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client = openBrowserClient()) {
            runLookups(client, random.nextInt(5, 200), random, running);
        }
    }

    /** Takes its version floor from mirror to mirror. Concurrent calls share the floor and overtake each other. */
    void runRoamingClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client =
                openPersistentClient("roaming", selectMirror(random, false), ResponseFault.REORDER)) {
            runLookups(client, 3, random, running);
        }
    }

    /** Starts without state and with a wrong clock, which then steps. */
    void runWrongClockClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        NetworkProfile network = random.nextBoolean() ? context.network() : selectMirror(random, true);
        try (RecordingClient client = openNewClient("wrong-clock", network, ResponseFault.NONE)) {
            for (int step = 0; step < 2; step++) {
                client.setClockError(CLOCK_ERRORS.get(random.nextInt(CLOCK_ERRORS.size())));
                runLookups(client, 2, random, running);
            }
        }
    }

    /** Has no version floor that would protect it from an old answer. */
    void runConfinedClient(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client = openNewClient("confined", selectMirror(random, false), ResponseFault.NONE)) {
            runLookups(client, random.nextInt(1, 10), random, running);
        }
    }

    void runReplayTarget(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        try (RecordingClient client = openNewClient("replay-target", selectMirror(random, false), timeProofReplay)) {
            runLookups(client, 3, random, running);
        }
    }

    void runForgeryTarget(RandomGenerator random, BooleanSupplier running) throws IOException, InterruptedException {
        var forgery = new RootForgery(context.network().trustRoot().policy().networkId(), random.nextBoolean());
        try (RecordingClient client = openNewClient("forgery-target", selectMirror(random, false), forgery)) {
            runLookups(client, 1, random, running);
        }
    }

    RecordingClient openBrowserClient() throws IOException {
        return openPersistentClient(Workload.BROWSER_NAME, context.network(), ResponseFault.NONE);
    }

    RecordingClient openNewClient(String kind, NetworkProfile network, ResponseFault fault) throws IOException {
        return new RecordingClient(
                context, kind + "-" + clientCount.incrementAndGet() + nameSuffix, network, null, fault);
    }

    private RecordingClient openPersistentClient(String name, NetworkProfile network, ResponseFault fault)
            throws IOException {
        return new RecordingClient(context, name + nameSuffix, network, stateDirectory.resolve(name + ".json"), fault);
    }

    /** Ends early at a failed lookup. */
    private void runLookups(RecordingClient client, int lookupCount, RandomGenerator random, BooleanSupplier running)
            throws InterruptedException {
        for (int index = 0; index < lookupCount && running.getAsBoolean(); index++) {
            Thread.sleep(random.nextInt(400));
            if (client.lookupRanges(context.companies().generateQuery(random), false)
                    .isEmpty()) {
                return;
            }
        }
    }

    private NetworkProfile selectMirror(RandomGenerator random, boolean includesOrigins) {
        ClientConfig config = context.network().config();
        NodeAddress mirror =
                config.mirrors().get(random.nextInt(config.mirrors().size()));
        return context.restrictNetwork(includesOrigins ? config.origins() : List.of(), List.of(mirror));
    }
}
