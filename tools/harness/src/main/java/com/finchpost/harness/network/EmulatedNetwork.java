package com.finchpost.harness.network;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.JvmCommand;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A network namespace with the regions of {@link EmulatedAddresses}, joined by links with delay, loss and an MTU of
 * 1,500 bytes. Nothing outside it is reachable. It needs {@code unshare}, {@code ip}, {@code sysctl} and {@code
 * /dev/net/tun}, and either root or unprivileged user namespaces.
 */
public final class EmulatedNetwork {
    /** Names the JSON file of the current {@link LinkConditions}. Any process inside may replace it atomically. */
    private static final String CONDITIONS_VARIABLE = "FINCHPOST_LINK_CONDITIONS";

    /** Names the file of the {@link RoundTripCounter}. */
    private static final String ROUND_TRIPS_VARIABLE = "FINCHPOST_ROUND_TRIPS";

    private EmulatedNetwork() {}

    /** Returns whether this process runs inside an emulated network. */
    public static boolean isActive() {
        return System.getenv(CONDITIONS_VARIABLE) != null;
    }

    /**
     * Runs {@code command} in a new emulated network, with this process's standard streams, and returns its exit code.
     *
     * @param defaultRegionIndex the region of sockets that bind no address; if null, their packets bypass the links
     */
    public static int runCommand(List<String> command, LinkConditions conditions, @Nullable Integer defaultRegionIndex)
            throws IOException, InterruptedException {
        Path conditionsFile = Files.createTempFile("finchpost-links-", ".json");
        conditionsFile.toFile().deleteOnExit();
        JsonFiles.writeFile(conditionsFile, conditions);
        Path roundTripsFile = Files.createTempFile("finchpost-round-trips-", ".bin");
        roundTripsFile.toFile().deleteOnExit();
        List<String> arguments = new ArrayList<>(List.of("unshare", "--net"));
        if (!System.getProperty("user.name").equals("root")) {
            arguments.add("--map-root-user");
        }
        String defaultSource = defaultRegionIndex == null
                ? EmulatedAddresses.CONTROL_HOST
                : EmulatedAddresses.getClientHost(defaultRegionIndex, 0);
        arguments.addAll(JvmCommand.buildCommand(
                List.of("-XX:+UseSerialGC", "-Xmx64m"), List.of(RelayProcess.class.getName(), defaultSource)));
        arguments.addAll(command);
        ProcessBuilder builder = new ProcessBuilder(arguments);
        builder.environment().put(CONDITIONS_VARIABLE, conditionsFile.toString());
        builder.environment().put(ROUND_TRIPS_VARIABLE, roundTripsFile.toString());
        builder.environment().merge("PATH", "/usr/sbin:/sbin", (path, systemPath) -> path + ":" + systemPath);
        return startChild(builder).waitFor();
    }

    /** Runs this process's own command line again, inside a network with the reference conditions. */
    public static int rerunProcess() throws IOException, InterruptedException {
        // ProcessHandle.info() omits the arguments of a long command line.
        List<String> command =
                List.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0", -1));
        return runCommand(command.subList(0, command.size() - 1), LinkConditions.REFERENCE, null);
    }

    /** Changes the links of the surrounding network, and returns when the relay has had time to read the change. */
    public static void setConditions(LinkConditions conditions) throws IOException {
        JsonFiles.writeFile(getConditionsFile(), conditions);
        Uninterruptibles.sleepUninterruptibly(RelayProcess.POLL_INTERVAL.multipliedBy(2));
    }

    static Path getConditionsFile() {
        return getFile(CONDITIONS_VARIABLE);
    }

    static Path getRoundTripsFile() {
        return getFile(ROUND_TRIPS_VARIABLE);
    }

    private static Path getFile(String variableName) {
        String path = System.getenv(variableName);
        checkState(path != null, "this command must run under 'finchpost emulate-network'");
        return Path.of(path);
    }

    /** Starts a process that shares the standard streams. A signal to this one is passed on, and waits for its end. */
    static Process startChild(ProcessBuilder builder) throws IOException {
        Process process = builder.inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            process.destroy();
            process.onExit().join();
        }));
        return process;
    }
}
