import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Rejected: as the disk executor of SectionLoader, collects the misses of one event loop iteration and runs them in
 * batches. Tasks must not throw. See journal/mirror-cpu.md.
 */
public final class BatchingExecutor implements Executor {
    private static final int MAX_BATCH_SIZE = 8;

    private final Executor eventLoops;
    private final Executor target;
    private final List<Runnable> pendingTasks = new ArrayList<>();

    public BatchingExecutor(Executor eventLoops, Executor target) {
        this.eventLoops = eventLoops;
        this.target = target;
    }

    @Override
    public synchronized void execute(Runnable task) {
        pendingTasks.add(task);
        if (pendingTasks.size() == 1) {
            eventLoops.execute(this::submitBatches);
        }
    }

    private void submitBatches() {
        for (List<Runnable> batch : Lists.partition(takePendingTasks(), MAX_BATCH_SIZE)) {
            target.execute(() -> batch.forEach(Runnable::run));
        }
    }

    private synchronized List<Runnable> takePendingTasks() {
        List<Runnable> tasks = List.copyOf(pendingTasks);
        pendingTasks.clear();
        return tasks;
    }
}
