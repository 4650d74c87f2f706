package com.finchpost.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts and finds the operating-system processes of a cluster. They outlive the process that started them. */
final class ClusterProcesses {
    private static final Pattern INHERITED_OPTION = Pattern.compile("(-XX:AOTCache|-Djava\\.library\\.path)=.*");
    private static final int MIRROR_BASE_HEAP_MEBIBYTES = 320;
    private static final int HEAP_MEBIBYTES_PER_MIRROR = 32;

    private final Path directory;
    private final ClusterTopology topology;

    ClusterProcesses(Path directory, ClusterTopology topology) {
        this.directory = directory;
        this.topology = topology;
    }

    /** Returns the live process of {@code node}. Its command line is checked, because process ids are reused. */
    Optional<ProcessHandle> findProcess(ClusterNode node) {
        try {
            long pid = Long.parseLong(Files.readString(getFiles(node).getPidFile()));
            // ProcessHandle.info() omits the arguments of a long command line, and isAlive() is true for a zombie.
            String commandLine = Files.readString(Path.of("/proc/" + pid + "/cmdline"));
            return commandLine.endsWith(String.join("\0", listMainArguments(node)) + "\0")
                    ? ProcessHandle.of(pid)
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    void startProcess(ClusterNode node) throws IOException {
        List<String> options = new ArrayList<>(List.of("-Djava.io.tmpdir=" + recreateTemporaryDirectory(node)));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(INHERITED_OPTION.asMatchPredicate())
                .map(option -> node.runsMirrorProgram() ? option.replace("/node.aot", "/mirror.aot") : option)
                .forEach(options::add);
        options.addAll(listSizeOptions(node));
        options.addAll(node.runsMirrorProgram() ? topology.mirrorJvmOptions() : topology.originJvmOptions());
        ProcessBuilder builder = new ProcessBuilder(JvmCommand.buildCommand(options, listMainArguments(node)));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        Process process = builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        getFiles(node).getLogFile().toFile()))
                .start();
        process.getOutputStream().close();
        DurableFiles.writeFile(
                getFiles(node).getPidFile(), Long.toString(process.pid()).getBytes(UTF_8));
    }

    /** Sends SIGKILL to the processes of {@code nodes}, and waits until they have released their files and ports. */
    void killProcesses(Collection<ClusterNode> nodes) throws IOException {
        List<ProcessHandle> processes = nodes.stream()
                .flatMap(node -> findProcess(node).stream())
                .distinct()
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        for (ProcessHandle process : processes) {
            Polling.waitUntil("process " + process.pid() + " to exit", Duration.ofMinutes(1), () -> hasExited(process));
        }
        for (ClusterNode node : nodes) {
            recreateTemporaryDirectory(node);
        }
    }

    NodeDirectory getFiles(ClusterNode node) {
        return new NodeDirectory(directory, node.process());
    }

    /**
     * An orphan stays a zombie until init reaps it, which some containers never do. Its files are closed only when
     * the main thread is a zombie and no other thread remains.
     */
    private static boolean hasExited(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
            return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
        } catch (IOException _) {
            return true;
        }
    }

    /** A killed JVM leaves the native libraries that it extracted, so each process gets its own directory for them. */
    private Path recreateTemporaryDirectory(ClusterNode node) throws IOException {
        Path temporaryDirectory = getFiles(node).getPath().resolve("tmp");
        DurableFiles.deleteRecursively(temporaryDirectory);
        return Files.createDirectory(temporaryDirectory);
    }

    private List<String> listMainArguments(ClusterNode node) {
        return List.of(NodeProcess.class.getName(), directory.toString(), node.process());
    }

    private List<String> listSizeOptions(ClusterNode node) {
        int availableProcessors = Runtime.getRuntime().availableProcessors();
        if (node.role() == ClusterNode.Role.WITNESS) {
            return Stream.concat(JvmCommand.MIRROR_OPTIONS.stream(), Stream.of("-Xmx256m"))
                    .toList();
        }
        if (!node.runsMirrorProgram()) {
            return List.of("-Xms128m", "-Xmx4g", "-XX:ActiveProcessorCount=" + Math.min(8, availableProcessors));
        }
        long mirrorCount = topology.nodes().stream()
                .filter(other -> other.process().equals(node.process()))
                .count();
        if (mirrorCount == 1) {
            return Stream.concat(
                            JvmCommand.MIRROR_OPTIONS.stream(),
                            Stream.of("-Xms96m", "-Xmx256m", "-XX:TrimNativeHeapInterval=5000"))
                    .toList();
        }
        long heapMebibytes = MIRROR_BASE_HEAP_MEBIBYTES + HEAP_MEBIBYTES_PER_MIRROR * mirrorCount;
        return List.of(
                "-Xms" + heapMebibytes / 2 + "m",
                "-XX:+UseG1GC",
                "-Xmx" + heapMebibytes + "m",
                "-XX:ActiveProcessorCount=" + Math.min(mirrorCount, Math.min(4, availableProcessors)));
    }
}
