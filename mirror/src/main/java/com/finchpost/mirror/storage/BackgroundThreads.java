package com.finchpost.mirror.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets lookups preempt the work for which no client waits. Java's thread priorities have no effect on Linux. */
public final class BackgroundThreads {
    /**
     * The optimising compiler and RocksDB's compaction, as Linux truncates their names. The first-tier compiler keeps
     * its priority, or a busy mirror would stay interpreted; see journal/small-mirror.md.
     */
    static final Set<String> NAMES = Set.of("C2 CompilerThre", "rocksdb:low");

    /** Leaves such a thread a tenth of a saturated processor, so that compaction keeps up with the edits. */
    static final int NICE_VALUE = 10;

    private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreads.class);
    private static final int PRIO_PROCESS = 0;

    private BackgroundThreads() {}

    /** Returns whether background work and lookups must share a processor. */
    static boolean isProcessorShared() {
        return Runtime.getRuntime().availableProcessors() == 1;
    }

    /** Lowers the priority of the current threads of {@link #NAMES}, if they share a processor with lookups. */
    public static void lowerPriorities() {
        if (isProcessorShared()) {
            lowerPriority(NAMES);
        }
    }

    /** Returns one thread, which ends while idle. {@code threadName} has at most 15 characters, as in Linux. */
    public static Executor createExecutor(String threadName) {
        return new ThreadPoolExecutor(
                0,
                1,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                worker -> Thread.ofPlatform().name(threadName).daemon().unstarted(() -> {
                    if (isProcessorShared()) {
                        lowerPriority(Set.of(threadName));
                    }
                    worker.run();
                }));
    }

    /** Applies {@link #NICE_VALUE} to this process's current threads of {@code threadNames}. */
    @SuppressWarnings("restricted")
    static void lowerPriority(Set<String> threadNames) {
        Linker linker = Linker.nativeLinker();
        MethodHandle setPriority = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("setpriority"),
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
        try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path task : tasks) {
                if (threadNames.contains(readThreadName(task))) {
                    setPriority.invokeExact(
                            PRIO_PROCESS, Integer.parseInt(task.getFileName().toString()), NICE_VALUE);
                }
            }
        } catch (Throwable e) {
            LOG.warn("Cannot lower the priority of threads {}: {}", threadNames, e.toString());
        }
    }

    /** Returns an empty name for a thread that has exited. */
    private static String readThreadName(Path task) {
        try {
            return Files.readString(task.resolve("comm")).strip();
        } catch (IOException _) {
            return "";
        }
    }
}
