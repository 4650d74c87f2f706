package com.finchpost.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.codec.Json;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps entries as a list of strings, and loses those after the last {@link #makeDurable} when it is recreated. */
public final class ListStateMachine implements StateMachine {
    static final String IMPORTED = "imported";
    static final String FAILING_ENTRY = "failing entry";

    /** Changes the entries but not the position, as the origin's entries before a seal do. */
    static final String UNSEALED_ENTRY = "unsealed entry";

    record State(LogPosition position, List<String> entries) {}

    public final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    final AtomicInteger installCount = new AtomicInteger();
    final AtomicInteger rejectionCount = new AtomicInteger();
    volatile long checkpointPaddingBytes;
    volatile boolean damagesCheckpoints;
    private final Path file;
    private final List<String> entries = new ArrayList<>();
    private LogPosition position;

    public ListStateMachine(Path directory) throws IOException {
        file = Files.createDirectories(directory).resolve("state.json");
        if (Files.exists(file)) {
            loadState();
        }
    }

    public static void importInitialState(Path directory) throws IOException {
        Files.write(
                Files.createDirectories(directory).resolve("state.json"),
                Json.encode(new State(LogPosition.INITIAL, List.of(IMPORTED))));
    }

    private void loadState() throws IOException {
        State state = Json.decode(Files.readAllBytes(file), State.class);
        position = state.position();
        entries.clear();
        entries.addAll(state.entries());
    }

    public synchronized List<String> getEntries() {
        return List.copyOf(entries);
    }

    @Override
    public synchronized byte[] apply(LogPosition next, byte[] entry) {
        String text = new String(entry, StandardCharsets.UTF_8);
        checkState(position.index() < next.index() && !text.equals(FAILING_ENTRY), "cannot apply %s", next);
        if (!text.equals(UNSEALED_ENTRY)) {
            position = next;
        }
        entries.add(text);
        return Longs.toByteArray(entries.size() - 1L);
    }

    @Override
    public synchronized Optional<LogPosition> getLastApplied() {
        return Optional.ofNullable(position);
    }

    @Override
    public synchronized LogPosition makeDurable() throws IOException {
        List<String> sealed = entries.reversed().stream()
                .dropWhile(UNSEALED_ENTRY::equals)
                .toList()
                .reversed();
        Files.write(file, Json.encode(new State(position, sealed)));
        return position;
    }

    @Override
    public synchronized void createCheckpoint(Path directory) throws IOException {
        Files.copy(file, Files.createDirectories(directory.resolve("nested")).resolve("state.json"));
        try (RandomAccessFile padding =
                new RandomAccessFile(directory.resolve("padding").toFile(), "rw")) {
            padding.setLength(checkpointPaddingBytes);
        }
        if (damagesCheckpoints) {
            Files.writeString(directory.resolve("nested/state.json"), "damaged");
        }
    }

    @Override
    public LogPosition verifyCheckpoint(Path directory, Runnable progressListener) throws IOException {
        progressListener.run();
        try {
            return Json.decode(Files.readAllBytes(directory.resolve("nested/state.json")), State.class)
                    .position();
        } catch (IllegalArgumentException e) {
            throw new IOException("state.json is malformed", e);
        }
    }

    @Override
    public void handleRejectedCheckpoint() {
        rejectionCount.incrementAndGet();
    }

    @Override
    public synchronized void installCheckpoint(Path directory) throws IOException {
        Files.delete(directory.resolve("padding"));
        Files.move(directory.resolve("nested/state.json"), file, StandardCopyOption.ATOMIC_MOVE);
        loadState();
        installCount.incrementAndGet();
    }

    @Override
    public byte[] handlePeerRequest(byte[] request) {
        return (file + new String(request, StandardCharsets.UTF_8)).getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void handleFatalError(Throwable cause) {
        fatalError.complete(cause);
    }
}
