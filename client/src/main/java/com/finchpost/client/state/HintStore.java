package com.finchpost.client.state;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores state that a client can obtain again, in one file {@code FILE.key} per key beside the state file. The last
 * writer wins, and storage errors are ignored. Thread-safe.
 */
public final class HintStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(HintStore.class);

    private final @Nullable StateFile stateFile;

    // Guarded by this. At most one queued write per key, so that a busy client cannot outrun its disk.
    private final LinkedHashMap<String, Object> queuedValues = new LinkedHashMap<>();
    private @Nullable Thread writer;
    private boolean isClosed;

    /** With a null {@code stateFile}, nothing is stored. */
    public HintStore(@Nullable StateFile stateFile) {
        this.stateFile = stateFile;
    }

    public <T> Optional<T> loadHint(String key, Class<T> type) {
        try {
            return stateFile == null
                    ? Optional.empty()
                    : stateFile.resolveSibling("." + key).readValue(type);
        } catch (IOException e) {
            LOGGER.debug("Ignoring the stored {}", key, e);
            return Optional.empty();
        }
    }

    /** Does not block. */
    public synchronized void saveHint(String key, Object value) {
        if (stateFile != null && !isClosed) {
            queuedValues.put(key, value);
            if (writer == null) {
                StateFile file = stateFile;
                writer = Thread.startVirtualThread(() -> writeQueuedValues(file));
            }
        }
    }

    /** Ignores later hints, which interrupted background tasks would otherwise write after the client has closed. */
    public void waitForWrites(Duration timeout) {
        Thread thread;
        synchronized (this) {
            isClosed = true;
            thread = writer;
        }
        if (thread != null) {
            Uninterruptibles.joinUninterruptibly(thread, timeout);
        }
    }

    private void writeQueuedValues(StateFile file) {
        for (var entry = pollQueuedValue(); entry != null; entry = pollQueuedValue()) {
            try {
                file.resolveSibling("." + entry.getKey()).writeValue(entry.getValue());
            } catch (IOException e) {
                LOGGER.debug("Cannot store the {}", entry.getKey(), e);
            }
        }
    }

    private synchronized Map.@Nullable Entry<String, Object> pollQueuedValue() {
        if (queuedValues.isEmpty()) {
            writer = null;
        }
        return queuedValues.pollFirstEntry();
    }
}
