package com.finchpost.store.bulk;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs one task on several threads. After a failure the others are expected to poll {@link #hasFailed} and return. */
final class WorkerGroup {
    interface Task {
        void run() throws IOException;
    }

    private final int threadCount;
    private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

    WorkerGroup(int threadCount) {
        this.threadCount = threadCount;
    }

    /** Returns or throws only after every thread has ended, so the caller may delete their files. */
    void runOnAllThreads(Task task) throws IOException {
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            threads.add(Thread.ofPlatform().name("import-" + index).start(() -> {
                try {
                    task.run();
                } catch (Throwable e) {
                    firstFailure.compareAndSet(null, e);
                }
            }));
        }
        threads.forEach(Uninterruptibles::joinUninterruptibly);
        Throwable failure = firstFailure.get();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw (IOException) failure;
        }
    }

    boolean hasFailed() {
        return firstFailure.get() != null;
    }
}
