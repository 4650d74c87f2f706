package com.finchpost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Writes on a thread of its own, and drops what exceeds its buffer while the reader stalls. Thread-safe. */
final class NonBlockingOutputStream extends OutputStream {
    static final int BUFFER_BYTES = 1 << 20;

    private final BlockingQueue<byte[]> chunks = new LinkedBlockingQueue<>();
    private final Semaphore freeBytes = new Semaphore(BUFFER_BYTES);
    private final AtomicLong droppedByteCount = new AtomicLong();

    NonBlockingOutputStream(PrintStream target) {
        Thread.ofPlatform().daemon().name("output-writer").start(() -> writeChunks(target));
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (freeBytes.tryAcquire(length)) {
            chunks.add(Arrays.copyOfRange(bytes, offset, offset + length));
        } else {
            droppedByteCount.addAndGet(length);
        }
    }

    /** Waits until the buffer is empty, for at most {@code timeout}. */
    void awaitWritten(Duration timeout) {
        if (Uninterruptibles.tryAcquireUninterruptibly(freeBytes, BUFFER_BYTES, timeout)) {
            freeBytes.release(BUFFER_BYTES);
        }
    }

    private void writeChunks(PrintStream target) {
        while (true) {
            byte[] chunk = Uninterruptibles.takeUninterruptibly(chunks);
            target.writeBytes(chunk);
            if (chunks.isEmpty() && droppedByteCount.get() > 0) {
                target.writeBytes("%nfinchpost: dropped %d bytes of output while its reader stalled%n"
                        .formatted(droppedByteCount.getAndSet(0))
                        .getBytes(UTF_8));
            }
            target.flush();
            freeBytes.release(chunk.length);
        }
    }
}
