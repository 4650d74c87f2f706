package com.finchpost.benchmark.mirror;

import com.finchpost.protocol.proof.Query;
import com.finchpost.replica.BinaryParameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The mirror or one of its peers.
 *
 * @param urlPrefix what precedes the encoded query in a URL
 */
record MeasuredServer(String name, ProcessHandle process, String urlPrefix) {
    String createUrl(Query query) {
        return urlPrefix + BinaryParameters.encode(query.encode());
    }

    /** Returns the process and its workers. */
    List<ProcessHandle> listProcesses() {
        return Stream.concat(Stream.of(process), process.children()).toList();
    }

    Duration readCpuTime() {
        return listProcesses().stream()
                .map(member -> member.info()
                        .totalCpuDuration()
                        .orElseThrow(() -> new IllegalStateException(name + " has exited")))
                .reduce(Duration.ZERO, Duration::plus);
    }

    /** Returns the CPU time in the kernel: {@code stime} of {@code /proc/PID/stat}, which counts 10 ms ticks. */
    Duration readKernelTime() throws IOException {
        long tickCount = 0;
        for (ProcessHandle member : listProcesses()) {
            tickCount += Long.parseLong(
                    Files.readString(Path.of("/proc/" + member.pid() + "/stat")).split(" ", -1)[14]);
        }
        return Duration.ofMillis(10 * tickCount);
    }

    /** Returns the CPU time of the live threads of a JVM's optimizing compiler. */
    Duration readCompilerCpuTime() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return Duration.ofNanos(
                    threads.mapToLong(MeasuredServer::readCompilerNanos).sum());
        }
    }

    private static long readCompilerNanos(Path thread) {
        try {
            boolean isCompiler = Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
            return isCompiler
                    ? Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
                    : 0;
        } catch (IOException _) {
            // The thread has exited.
            return 0;
        }
    }

    /** Returns a memory size from {@code /proc/PID/status}, such as VmHWM. */
    double readMebibytes(String field) throws IOException {
        return Long.parseLong(readStatusField(process, field).replace(" kB", "")) / 1024.0;
    }

    static String readStatusField(ProcessHandle process, String field) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                .filter(line -> line.startsWith(field + ":"))
                .findFirst()
                .orElseThrow()
                .substring(field.length() + 1)
                .strip();
    }
}
