package com.finchpost.cli;

/** Clean-up for commands that run until a signal ends the process. */
public final class ShutdownHooks {
    private ShutdownHooks() {}

    /** Closes {@code resource} when the JVM exits, and returns the registered hook. */
    public static Thread closeOnExit(AutoCloseable resource) {
        return closeOnExit(resource, () -> {});
    }

    static Thread closeOnExit(AutoCloseable resource, Runnable afterClose) {
        Thread hook = new Thread(() -> {
            try {
                resource.close();
            } catch (Exception e) {
                System.err.println("finchpost: shutdown failed: " + e);
            }
            afterClose.run();
        });
        Runtime.getRuntime().addShutdownHook(hook);
        return hook;
    }

    /** Returns false if the JVM is exiting, in which case {@code hook} runs anyway. */
    public static boolean removeHook(Thread hook) {
        try {
            return Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            return false;
        }
    }
}
