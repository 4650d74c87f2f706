package com.finchpost.benchmark.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** What the cluster and the load generator have used so far. */
record ResourceUsage(long wallNanos, long clusterCpuNanos, long generatorCpuNanos, long diskBytes) {
    private static final String DISK_FIELD = "write_bytes: ";

    static ResourceUsage read(List<ProcessHandle> nodes) throws IOException {
        long cpuNanos = 0;
        long diskBytes = 0;
        for (ProcessHandle node : nodes) {
            cpuNanos += readCpuNanos(node);
            for (String line : Files.readAllLines(Path.of("/proc/" + node.pid() + "/io"))) {
                diskBytes += line.startsWith(DISK_FIELD) ? Long.parseLong(line.substring(DISK_FIELD.length())) : 0;
            }
        }
        return new ResourceUsage(System.nanoTime(), cpuNanos, readCpuNanos(ProcessHandle.current()), diskBytes);
    }

    /** Records the rate and the costs of the {@code editCount} edits since {@code start}. */
    void recordFigures(ResourceUsage start, double editCount, BiConsumer<String, Double> recorder) {
        recorder.accept("edits_per_s", editCount * 1e9 / (wallNanos - start.wallNanos));
        recorder.accept("cluster_cpu_us_per_edit", (clusterCpuNanos - start.clusterCpuNanos) / 1e3 / editCount);
        recorder.accept("generator_cpu_us_per_edit", (generatorCpuNanos - start.generatorCpuNanos) / 1e3 / editCount);
        recorder.accept("disk_bytes_per_edit", (diskBytes - start.diskBytes) / editCount);
    }

    private static long readCpuNanos(ProcessHandle process) {
        return process.info().totalCpuDuration().orElseThrow().toNanos();
    }
}
