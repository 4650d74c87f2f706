package com.finchpost.harness.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.JsonFiles;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The first process in the namespace of an {@link EmulatedNetwork}: it routes every packet between two emulated
 * addresses through the relay, and runs the command. Its arguments are the default source address and that command.
 */
public final class RelayProcess {
    static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private static final String DEVICE_NAME = "links";
    private static final int PROCESSORS_PER_QUEUE = 6;

    /**
     * Every emulated address is local. The rules still send a packet to the device first, unless it came from there.
     * CUBIC is set on the route, because a namespace cannot always change its default. The initial window is that of
     * packaging/bin/tune-tcp.
     */
    private static final String IP_COMMANDS = """
            link set lo up
            link set DEVICE up mtu %d txqueuelen 30000
            address add CONTROL/32 dev lo
            route add local PREFIX dev lo
            route add PREFIX dev DEVICE table 100 src %s congctl cubic initcwnd 32
            route add PREFIX dev DEVICE table 101 src REMOTE_HOST congctl cubic initcwnd 32
            rule add priority 9 iif lo to PREFIX ipproto tcp dport REMOTE_PORT lookup 101
            rule add priority 10 from CONTROL lookup local
            rule add priority 11 to CONTROL lookup local
            rule add priority 12 iif lo to PREFIX lookup 100
            rule add priority 13 lookup local
            rule delete priority 0
            """.replace("DEVICE", DEVICE_NAME)
            .replace("CONTROL", EmulatedAddresses.CONTROL_HOST)
            .replace("REMOTE_HOST", EmulatedAddresses.REMOTE_HOST)
            .replace("REMOTE_PORT", Integer.toString(EmulatedAddresses.REMOTE_PORT))
            .replace("PREFIX", EmulatedAddresses.PREFIX);

    private static final List<String> KERNEL_SETTINGS = List.of(
            "net.ipv4.conf.all.accept_local=1",
            "net.ipv4.conf.all.rp_filter=0",
            // For the namespaces of EmulatedHost.
            "net.ipv4.conf.default.rp_filter=0",
            "net.ipv4.ip_forward=1",
            // The kernel does not forward a packet that it has already matched to a local socket.
            "net.ipv4.ip_early_demux=0",
            "net.ipv4.conf." + DEVICE_NAME + ".rp_filter=0",
            // The emulated hosts share one kernel, but must not share its cached TCP metrics.
            "net.ipv4.tcp_no_metrics_save=1",
            // As in packaging/sysctl/60-finchpost.conf.
            "net.ipv4.tcp_slow_start_after_idle=0");

    private RelayProcess() {}

    public static void main(String[] arguments) throws Throwable {
        var counters = new PacketRelay.Counters();
        var roundTripCounter = new RoundTripCounter(EmulatedNetwork.getRoundTripsFile());
        List<PacketRelay> relays = new ArrayList<>();
        while (relays.size() * PROCESSORS_PER_QUEUE < Runtime.getRuntime().availableProcessors()) {
            relays.add(new PacketRelay(new TunQueue(DEVICE_NAME), counters, roundTripCounter));
        }
        runProgram(IP_COMMANDS.formatted(PacketRelay.MTU, arguments[0]), "ip", "-batch", "-");
        runProgram(String.join("\n", KERNEL_SETTINGS), "sysctl", "--quiet", "--load=-");
        Path conditionsFile = EmulatedNetwork.getConditionsFile();
        applyConditions(conditionsFile, relays);
        relays.forEach(relay -> Thread.ofPlatform().daemon().name("relay").start(() -> runRelay(relay)));
        Process command =
                EmulatedNetwork.startChild(new ProcessBuilder(List.of(arguments).subList(1, arguments.length)));
        while (!command.waitFor(POLL_INTERVAL)) {
            applyConditions(conditionsFile, relays);
        }
        System.err.printf(
                "The emulated network delivered %s packets, %s of them over %d ms late, and had no room for %s.%n",
                counters.delivered(), counters.late(), PacketRelay.LATE_THRESHOLD_MILLIS, counters.overflowed());
        System.exit(command.exitValue());
    }

    private static void applyConditions(Path conditionsFile, List<PacketRelay> relays) throws IOException {
        LinkConditions conditions = JsonFiles.readFile(conditionsFile, LinkConditions.class);
        relays.forEach(relay -> relay.setConditions(conditions));
    }

    private static void runRelay(PacketRelay relay) {
        try {
            relay.relayPackets();
        } catch (Throwable e) {
            System.err.print("the packet relay failed: " + Throwables.getStackTraceAsString(e));
            System.exit(1);
        }
    }

    private static void runProgram(String input, String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var stream = process.getOutputStream()) {
            stream.write(input.getBytes(UTF_8));
        }
        if (process.waitFor() != 0) {
            throw new IOException(command[0] + " exited with status " + process.exitValue());
        }
    }
}
