package com.finchpost.tools.cli.bench;

import com.finchpost.benchmark.mirror.MirrorBenchmark;
import com.finchpost.benchmark.mirror.Workload;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.load.Figures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "mirror", description = "Measure lookups per second of one mirror, against nginx and bare Netty.")
public final class MirrorBenchCommand extends PrintingCommand implements Callable<Integer> {
    @Option(names = "--records", description = "Records to generate.")
    private long recordCount = 1_000_000;

    @Option(names = "--cores", description = "Cores of each server. The clients need about three times as many.")
    private int coreCount = 1;

    @Option(names = "--seed", description = "Seed of the dataset.")
    private long seed = 1;

    @Option(names = "--coverage", description = "Fraction of the shards that the mirror holds; it forwards the rest.")
    private double coverage = 1;

    @Option(names = "--cache-mib", description = "The mirror's cache_bytes in MiB, if not its default.")
    private @Nullable Long cacheMebibytes;

    @Option(names = "--disk-cache-mib", description = "The mirror's disk_cache_bytes in MiB, if not its default.")
    private @Nullable Long diskCacheMebibytes;

    @Option(names = "--jvm-option", description = "Option for the mirror's JVM, such as -Xmx1g for a large cache.")
    private List<String> jvmOptions = List.of();

    @Option(names = "--workloads", split = ",", description = "Workloads to run.")
    private List<Workload> workloads = List.of(Workload.values());

    @Option(names = "--no-peers", description = "Skip nginx and bare Netty.")
    private boolean skipPeers;

    @Option(names = "--edits", description = "Edits per second.")
    private int editsPerSecond = 300;

    @Option(names = "--runs", description = "Runs of each server and workload.")
    private int runCount = 3;

    @Option(names = "--duration", description = "Seconds per run.")
    private int runSeconds = 3;

    @Option(names = "--warmup", description = "Minimum seconds of warm-up per server and workload.")
    private int warmupSeconds = 3;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        var settings = new MirrorBenchmark.Settings(
                new Dataset(seed, recordCount),
                coreCount,
                coverage,
                cacheMebibytes == null ? null : cacheMebibytes << 20,
                diskCacheMebibytes == null ? null : diskCacheMebibytes << 20,
                jvmOptions,
                workloads,
                !skipPeers,
                editsPerSecond,
                runCount,
                Duration.ofSeconds(runSeconds),
                Duration.ofSeconds(warmupSeconds));
        Figures figures = MirrorBenchmark.run(settings, getErrorOutput()::println);
        getOutput().println(figures.format(json));
        return 0;
    }
}
