package com.finchpost.benchmark.network;

import com.finchpost.harness.load.Figures;
import com.finchpost.harness.load.LoadCounter;
import com.finchpost.harness.load.LoadReport;
import com.finchpost.harness.load.LoadSchedule;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Confines all mirrors to one processor for the second and third quarters of the measured time, with {@code taskset}.
 * It shows how far clients amplify an overload, and whether the fleet recovers.
 */
public final class OverloadBenchmark {
    /** The kernel ignores the processors in this list that the machine lacks. */
    private static final String ALL_PROCESSORS = "0-1023";

    private OverloadBenchmark() {}

    public static BenchmarkResult run(FleetSettings settings)
            throws IOException, InterruptedException, ExecutionException {
        try (Fleet fleet = Fleet.start(settings.createClusterSpec())) {
            List<ProcessHandle> processes = fleet.cluster.getMirrors().stream()
                    .flatMap(mirror -> fleet.cluster.findProcess(mirror.id()).stream())
                    .distinct()
                    .toList();
            LoadSchedule schedule = settings.startSchedule();
            FutureTask<Boolean> faults = new FutureTask<>(() -> {
                schedule.waitForMeasuredShare(0.25);
                setProcessors(processes, "0");
                schedule.waitForMeasuredShare(0.75);
                setProcessors(processes, ALL_PROCESSORS);
                return true;
            });
            Thread.startVirtualThread(faults);
            LoadReport report = fleet.runLoad(settings, schedule, fleet.createClientFactory(settings));
            faults.get();
            Figures figures = settings.summarizeReport(report)
                    .putRounded(
                            "worst_10s_attempts_per_lookup",
                            report.findWorstWindow(10, window -> window.computePerLookup(LoadCounter.LOOKUP_ATTEMPTS)));
            return BenchmarkResult.of(figures, report);
        }
    }

    private static void setProcessors(List<ProcessHandle> processes, String processorList)
            throws IOException, InterruptedException {
        for (ProcessHandle process : processes) {
            String pid = Long.toString(process.pid());
            int exitCode = new ProcessBuilder("taskset", "--all-tasks", "--cpu-list", "--pid", processorList, pid)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start()
                    .waitFor();
            if (exitCode != 0) {
                throw new IOException("taskset exited with code " + exitCode + " for process " + pid);
            }
        }
    }
}
