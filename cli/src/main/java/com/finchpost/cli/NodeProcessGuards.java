package com.finchpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Keeps a node's process from staying up without working. For a failed thread start, cli/jvm.options ends it. */
public final class NodeProcessGuards {
    private static final Duration EXIT_WRITE_TIMEOUT = Duration.ofSeconds(1);

    private final NonBlockingOutputStream output = new NonBlockingOutputStream(System.out);
    private final NonBlockingOutputStream log = new NonBlockingOutputStream(System.err);

    private NodeProcessGuards() {}

    /** From now on, logging never blocks, and a thread that dies of an {@link Error} ends the process. */
    public static NodeProcessGuards installGuards() {
        NodeProcessGuards guards = new NodeProcessGuards();
        System.setErr(new PrintStream(guards.log, true, UTF_8));
        Thread.setDefaultUncaughtExceptionHandler(guards::handleThreadFailure);
        ShutdownHooks.closeOnExit(guards::awaitWritten);
        return guards;
    }

    /** Returns a writer for standard output that never blocks. */
    public PrintWriter createOutputWriter() {
        return new PrintWriter(output, true, UTF_8);
    }

    /** Like {@link ShutdownHooks#closeOnExit}, but also writes what {@code node} logs while it closes. */
    public Thread closeOnExit(AutoCloseable node) {
        return ShutdownHooks.closeOnExit(node, this::awaitWritten);
    }

    /** Like {@link #closeOnExit(AutoCloseable)}, but exits after {@code timeout} even if {@code node} is still closing. */
    public Thread closeOnExit(AutoCloseable node, Duration timeout) {
        return closeOnExit(() -> {
            var closing = new FutureTask<>(() -> {
                node.close();
                return true;
            });
            Thread.ofPlatform().daemon().name("shutdown").start(closing);
            try {
                closing.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                System.err.println("finchpost: shutdown exceeded its timeout of " + timeout.toSeconds()
                        + " s; exiting without closing the store");
            }
        });
    }

    /** Halts, because shutdown hooks need new threads, and can wait for the dead one. */
    private void handleThreadFailure(Thread thread, Throwable failure) {
        try {
            System.err.print(
                    "finchpost: thread " + thread.getName() + " failed: " + Throwables.getStackTraceAsString(failure));
            if (failure instanceof Error) {
                awaitWritten();
            }
        } finally {
            if (failure instanceof Error) {
                Runtime.getRuntime().halt(1);
            }
        }
    }

    private void awaitWritten() {
        output.awaitWritten(EXIT_WRITE_TIMEOUT);
        log.awaitWritten(EXIT_WRITE_TIMEOUT);
    }
}
