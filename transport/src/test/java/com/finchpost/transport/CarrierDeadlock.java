package com.finchpost.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;

/** A program that deadlocks the scheduler of virtual threads, and exits only if something resolves the deadlock. */
final class CarrierDeadlock {
    private static final Object CLEANER_MONITOR = new Object();
    private static final Object JAR_MONITOR = new Object();

    private static int entryCount;

    private static final class LazyClass {
        static {
            readJar();
        }

        static void ensureInitialized() {}
    }

    private CarrierDeadlock() {}

    /** The argument is the number of virtual threads that initialise the class. */
    static void main(String[] arguments) throws InterruptedException {
        // The watchdog must restart after its last user, and continue while any remains.
        EventLoops.create(1).close();
        try (var _ = EventLoops.create(1)) {
            EventLoops.create(1).close();
            for (Thread thread : startBlockedThreads(Integer.parseInt(arguments[0]))) {
                thread.join();
            }
        }
        while (countThreads("temporary-carrier") + countThreads("carrier-watchdog") > 0) {
            Thread.sleep(10);
        }
        IO.print(entryCount);
    }

    static long countThreads(String name) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals(name))
                .count();
    }

    private static List<Thread> startBlockedThreads(int loaderCount) throws InterruptedException {
        List<Thread> threads = new ArrayList<>();
        var freeCarriers = new CountDownLatch(Integer.getInteger("jdk.virtualThreadScheduler.parallelism"));
        synchronized (CLEANER_MONITOR) {
            // Leaving the monitor wakes only its first waiter, which by then has no carrier.
            threads.add(awaitBlocked(Thread.startVirtualThread(CarrierDeadlock::registerCleaner)));
            threads.add(awaitBlocked(Thread.ofPlatform().start(CarrierDeadlock::readJar)));
            for (int index = 0; index < loaderCount; index++) {
                threads.add(Thread.startVirtualThread(() -> {
                    freeCarriers.countDown();
                    LazyClass.ensureInitialized();
                }));
            }
            freeCarriers.await();
        }
        return threads;
    }

    private static void readJar() {
        synchronized (JAR_MONITOR) {
            registerCleaner();
        }
    }

    private static void registerCleaner() {
        synchronized (CLEANER_MONITOR) {
            entryCount++;
        }
    }

    private static Thread awaitBlocked(Thread thread) throws InterruptedException {
        while (thread.getState() != Thread.State.BLOCKED) {
            Thread.sleep(1);
        }
        return thread;
    }
}
