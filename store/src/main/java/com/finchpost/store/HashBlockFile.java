package com.finchpost.store;

import static java.nio.file.StandardOpenOption.READ;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps blocks in a memory-mapped scratch file, which is created on demand and never read by another process. A slot is
 * reused once the garbage collector has found its block unreachable, so the file has at most 1.3 times the size of the
 * live blocks at their peak, plus 16 MiB. A block that the disk refuses stays on the heap.
 */
public final class HashBlockFile implements HashBlockStore, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(HashBlockFile.class);

    private static final int MIN_ADDED_SLOTS = 4096;

    /** The file grows by one slot in this many whenever a collection frees fewer. That bounds the collections' rate. */
    private static final int SLOTS_PER_FREE_SLOT = 8;

    private static final class Slot {
        final ByteBuffer mapping;
        final int mappingOffset;
        final long fileOffset;

        @Nullable
        Reference<Block> owner;

        Slot(ByteBuffer mapping, int mappingOffset, long fileOffset) {
            this.mapping = mapping;
            this.mappingOffset = mappingOffset;
            this.fileOffset = fileOffset;
        }
    }

    private static final class MappedBlock implements Block {
        private final Slot slot;

        MappedBlock(Slot slot) {
            this.slot = slot;
        }

        @Override
        public void readBytes(int offset, byte[] target) {
            try {
                slot.mapping.get(slot.mappingOffset + offset, target);
            } finally {
                Reference.reachabilityFence(this);
            }
        }
    }

    private final Path path;

    @GuardedBy("this")
    private final List<Slot> slots = new ArrayList<>();

    @GuardedBy("this")
    private final Deque<Slot> freeSlots = new ArrayDeque<>();

    /** Not a {@link FileChannel}, which an interrupt of any writer would close. */
    @GuardedBy("this")
    private @Nullable RandomAccessFile file;

    @GuardedBy("this")
    private boolean failing;

    @GuardedBy("this")
    private boolean closed;

    public HashBlockFile(Path path) {
        this.path = path;
    }

    @Override
    public synchronized Block storeBlock(byte[] content) {
        if (closed) {
            return HEAP.storeBlock(content);
        }
        try {
            RandomAccessFile target = openFile();
            if (freeSlots.isEmpty()) {
                provideSlots(target);
            }
            // A write through the mapping would report a full disk as a signal.
            target.seek(freeSlots.getFirst().fileOffset);
            target.write(content);
            Slot slot = freeSlots.removeFirst();
            Block block = new MappedBlock(slot);
            slot.owner = new PhantomReference<>(block, null);
            failing = false;
            return block;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Cannot write to {}, so the top tree uses more heap: {}", path, e.toString());
            }
            failing = true;
            return HEAP.storeBlock(content);
        }
    }

    /** Deletes the file. Its blocks stay readable. */
    @Override
    public synchronized void close() throws IOException {
        closed = true;
        if (file != null) {
            file.close();
            Files.deleteIfExists(path);
        }
    }

    @GuardedBy("this")
    private RandomAccessFile openFile() throws IOException {
        if (file == null) {
            Files.deleteIfExists(path);
            file = new RandomAccessFile(path.toFile(), "rw");
        }
        return file;
    }

    @GuardedBy("this")
    private void provideSlots(RandomAccessFile target) throws IOException {
        int minFreeCount = slots.size() / SLOTS_PER_FREE_SLOT;
        releaseUnreachableSlots();
        if (freeSlots.size() < minFreeCount && !failing) {
            // Dead blocks take too little heap to cause a collection of the old generation themselves.
            System.gc();
            releaseUnreachableSlots();
        }
        if (freeSlots.size() <= minFreeCount) {
            addSlots(target, Math.max(MIN_ADDED_SLOTS, minFreeCount));
        }
    }

    @GuardedBy("this")
    private void releaseUnreachableSlots() {
        for (Slot slot : slots) {
            if (slot.owner != null && slot.owner.refersTo(null)) {
                slot.owner = null;
                freeSlots.add(slot);
            }
        }
    }

    @GuardedBy("this")
    private void addSlots(RandomAccessFile target, int slotCount) throws IOException {
        long startOffset = (long) slots.size() * BLOCK_BYTES;
        int byteCount = slotCount * BLOCK_BYTES;
        target.setLength(startOffset + byteCount);
        try (FileChannel channel = FileChannel.open(path, READ)) {
            ByteBuffer mapping = channel.map(FileChannel.MapMode.READ_ONLY, startOffset, byteCount);
            for (int offset = 0; offset < byteCount; offset += BLOCK_BYTES) {
                slots.add(new Slot(mapping, offset, startOffset + offset));
                freeSlots.add(slots.getLast());
            }
        }
    }
}
