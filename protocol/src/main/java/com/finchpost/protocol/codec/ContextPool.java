package com.finchpost.protocol.codec;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reuses zstd contexts. Creating one executes CPUID, which traps in a virtual machine and costs about 14 us. */
final class ContextPool<C> {
    /** A context keeps buffers in proportion to the largest content that it has processed. */
    private static final int MAX_POOLED_CONTENT_BYTES = 256 * 1024;

    private final Queue<C> idleContexts =
            new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors() + 1);
    private final Supplier<C> factory;
    private final Consumer<C> disposer;

    ContextPool(Supplier<C> factory, Consumer<C> disposer) {
        this.factory = factory;
        this.disposer = disposer;
    }

    byte[] useContext(int contentBytes, Function<C, byte[]> operation) {
        C context = Objects.requireNonNullElseGet(idleContexts.poll(), factory);
        try {
            return operation.apply(context);
        } finally {
            if (contentBytes > MAX_POOLED_CONTENT_BYTES || !idleContexts.offer(context)) {
                disposer.accept(context);
            }
        }
    }
}
