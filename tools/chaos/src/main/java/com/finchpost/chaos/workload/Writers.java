package com.finchpost.chaos.workload;

import com.finchpost.checker.Event;
import com.finchpost.protocol.config.AdminConfig;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** All writers of a workload. Thread-safe. */
public final class Writers implements Closeable {
    private final List<RecordingWriter> writers = new ArrayList<>();

    // Read-locked for each batch, and write-locked during a pause.
    private final ReadWriteLock orderedLock = new ReentrantReadWriteLock(true);
    private final ReadWriteLock unorderedLock = new ReentrantReadWriteLock(true);

    Writers(WorkloadContext context, AdminConfig admin, SplittableRandom random) {
        while (writers.size() < Companies.ORDERED_WRITER_COUNT + admin.origins().size()) {
            writers.add(new RecordingWriter(context, admin, writers.size(), random.split()));
        }
    }

    /** Returns the highest acknowledged version among the writes that were first sent after {@code time}. */
    public OptionalLong findVersionWrittenAfter(long time) {
        return writers.stream()
                .flatMap(writer -> writer.findLatestAcknowledgement().stream())
                .filter(reply -> reply.start() > time)
                .mapToLong(Event.Reply::version)
                .max();
    }

    /** Leaves only small transactions until the result is closed, so that a log segment lasts for seconds. */
    public Closeable pauseOrderedWriters() {
        orderedLock.writeLock().lock();
        return orderedLock.writeLock()::unlock;
    }

    /** Waits for the batches in flight, and starts no other until the result is closed. */
    public Closeable pauseAllWriters() {
        List<Lock> locks = List.of(unorderedLock.writeLock(), orderedLock.writeLock());
        locks.forEach(Lock::lock);
        return () -> locks.forEach(Lock::unlock);
    }

    /** Retries each unknown outcome once, and returns whether none remains. */
    public boolean resolveUnknownOutcomes() throws IOException, InterruptedException {
        try (var _ = pauseAllWriters()) {
            boolean resolved = true;
            for (RecordingWriter writer : writers) {
                resolved &= writer.resolveUnknownOutcomes();
            }
            return resolved;
        }
    }

    public void reconnectToOrigin(AdminConfig admin) throws IOException {
        try (var _ = pauseAllWriters()) {
            writers.forEach(writer -> writer.reconnectToOrigin(admin));
        }
    }

    /** Like {@link #reconnectToOrigin}, after a restore that can have lost acknowledged writes. Those are sent again. */
    public void resumeAfterLoss(AdminConfig admin) throws IOException {
        try (var _ = pauseAllWriters()) {
            reconnectToOrigin(admin);
            writers.forEach(RecordingWriter::forgetRecentOutcomes);
        }
    }

    @Override
    public void close() {
        writers.forEach(RecordingWriter::close);
    }

    /** Returns the lock that a writer of other transactions holds for each batch. */
    Lock getBatchLock() {
        return unorderedLock.readLock();
    }

    int getWriterCount() {
        return writers.size();
    }

    void writeNextBatch(int writerIndex) throws InterruptedException {
        Lock lock = (writerIndex < Companies.ORDERED_WRITER_COUNT ? orderedLock : unorderedLock).readLock();
        lock.lockInterruptibly();
        try {
            writers.get(writerIndex).writeNextBatch();
        } finally {
            lock.unlock();
        }
    }
}
