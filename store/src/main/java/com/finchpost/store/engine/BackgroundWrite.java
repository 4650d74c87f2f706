package com.finchpost.store.engine;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.codec.Bytes;
import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** An unlogged write on its own thread. The caller starts no other write of its keys before it has completed. */
public final class BackgroundWrite {
    private final Engine engine;
    private final CompletableFuture<Void> completion;

    /** Null once the engine has the changes. */
    private volatile @Nullable EngineBatch batch;

    /** Starts the write. {@code onWritten} runs on its thread, and is part of its completion. */
    public BackgroundWrite(Engine engine, EngineBatch batch, Runnable onWritten) {
        this.engine = engine;
        this.batch = batch;
        completion = CompletableFuture.runAsync(
                () -> {
                    engine.getWriter().writeUnlogged(batch);
                    this.batch = null;
                    onWritten.run();
                },
                Thread.ofPlatform().daemon().name("store-write")::start);
    }

    /** Returns a view of the state after this write, which is valid until the next write. */
    public EngineSnapshot openResult() {
        return engine.openView(_ -> new EngineSnapshot(engine, null, this));
    }

    /** Throws the failure of the write, if any. */
    public void waitForCompletion() {
        try {
            completion.join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
            throw e;
        }
    }

    EngineBatch.@Nullable Change findUnwrittenChange(Column column, byte[] key) {
        EngineBatch unwritten = batch;
        return unwritten == null ? null : unwritten.findChange(column, Bytes.wrap(key));
    }
}
