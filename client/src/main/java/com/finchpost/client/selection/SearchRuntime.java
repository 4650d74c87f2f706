package com.finchpost.client.selection;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The timers and random numbers of searches. A simulation replaces them with virtual time and a seed. */
public interface SearchRuntime {
    SearchRuntime SYSTEM = new SearchRuntime() {};

    /** Reads the clock on which {@link #pollQueue} times out. */
    default long readTimerMillis() {
        return DeviceClock.SYSTEM.readMonotonicMillis();
    }

    default <E> @Nullable E pollQueue(BlockingQueue<E> queue, long timeoutMillis) throws InterruptedException {
        return queue.poll(timeoutMillis, TimeUnit.MILLISECONDS);
    }

    /** Returns a generator for the calling thread. */
    default RandomGenerator getRandom() {
        return ThreadLocalRandom.current();
    }
}
