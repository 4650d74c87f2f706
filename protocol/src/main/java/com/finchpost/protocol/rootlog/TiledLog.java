package com.finchpost.protocol.rootlog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.NoSuchElementException;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One log, computed from its tiles. It caches what it reads, so each operation uses a new instance. Methods throw {@link
 * NoSuchElementException} if a tile is missing or too short. Not thread-safe.
 */
public final class TiledLog {
    private final Function<Tile, byte @Nullable []> tileReader;
    private final Map<Tile, byte[]> tiles = new HashMap<>();
    private final Map<Tile, List<Bytes>> bundles = new HashMap<>();

    /** {@code tileReader} returns a tile at its largest stored width, or null. */
    public TiledLog(Function<Tile, byte @Nullable []> tileReader) {
        this.tileReader = tileReader;
    }

    public Hash computeRootHash(long size) {
        return computeHash(new Subtree(0, size));
    }

    public Bytes readEntry(long index) {
        return readEntries(Tile.ofEntry(Tile.ENTRIES, index), (int) (index % Tile.WIDTH) + 1)
                .getLast();
    }

    public Hash readLeafHash(long index) {
        return computeHash(Subtree.ofLeaf(index));
    }

    public byte[] encodeTile(Tile.Prefix prefix) {
        if (prefix.width() == 0) {
            return new byte[0];
        }
        if (prefix.tile().level() != Tile.ENTRIES) {
            return Arrays.copyOf(readHashes(prefix.tile(), prefix.width()), prefix.width() * Hash.BYTES);
        }
        ByteWriter writer = new ByteWriter();
        readEntries(prefix.tile(), prefix.width()).forEach(writer::writeU16Prefixed);
        return writer.toByteArray();
    }

    public LogProof proveEntries(Checkpoint checkpoint, List<LogProof.Entry> entries) {
        NavigableSet<Long> indexes = new TreeSet<>(Lists.transform(entries, LogProof.Entry::index));
        return new LogProof(
                checkpoint, entries, computeHashes(LogTree.listInclusionSubtrees(checkpoint.size(), indexes)));
    }

    /** Proves the entries from {@code start} to before {@code end}. */
    public LogProof proveRange(Checkpoint checkpoint, long start, long end) {
        return proveEntries(
                checkpoint,
                LongStream.range(start, end)
                        .mapToObj(index -> new LogProof.Entry(index, readEntry(index)))
                        .toList());
    }

    public List<Hash> proveConsistency(long oldSize, long size) {
        return computeHashes(LogTree.listConsistencySubtrees(oldSize, size));
    }

    /** Appends to the first {@code size} entries, and returns the changed tiles, which the caller stores. */
    public Map<Tile, byte[]> appendEntries(long size, List<Bytes> entries) {
        Map<Tile, byte[]> changed = new LinkedHashMap<>();
        long index = size;
        for (Bytes entry : entries) {
            appendItem(
                    Tile.ENTRIES,
                    index,
                    new ByteWriter().writeU16Prefixed(entry).toByteArray(),
                    changed);
            appendItem(0, index, LogTree.hashLeaf(entry).toByteArray(), changed);
            for (int level = 1; level * Tile.HEIGHT <= Long.numberOfTrailingZeros(index + 1); level++) {
                var completed = new Subtree(index + 1 - (1L << (level * Tile.HEIGHT)), index + 1);
                Hash hash = LogTree.hashChildren(computeHash(completed.getLeft()), computeHash(completed.getRight()));
                appendItem(level, index, hash.toByteArray(), changed);
            }
            index++;
        }
        return changed;
    }

    private void appendItem(int level, long entryIndex, byte[] item, Map<Tile, byte[]> changed) {
        Tile tile = Tile.ofEntry(level, entryIndex);
        // A stored tile can be wider than the log, if a crash preceded the update of the size.
        byte[] previous = changed.containsKey(tile)
                ? changed.get(tile)
                : encodeTile(new Tile.Prefix(tile, tile.computeWidth(entryIndex)));
        byte[] extended = new ByteWriter(previous.length + item.length)
                .writeBytes(previous)
                .writeBytes(item)
                .toByteArray();
        changed.put(tile, extended);
        tiles.put(tile, extended);
        bundles.remove(tile);
    }

    private List<Hash> computeHashes(List<Subtree> subtrees) {
        return subtrees.stream().map(this::computeHash).toList();
    }

    private Hash computeHash(Subtree subtree) {
        return requireNonNull(LogTree.computeHash(subtree, this::readStoredHash));
    }

    /** Returns null unless the size of {@code subtree} is a power of 256. */
    private @Nullable Hash readStoredHash(Subtree subtree) {
        int height = Long.numberOfTrailingZeros(subtree.getSize());
        if (Long.bitCount(subtree.getSize()) != 1 || height % Tile.HEIGHT != 0) {
            return null;
        }
        Tile tile = Tile.ofEntry(height / Tile.HEIGHT, subtree.start());
        int position = tile.computeWidth(subtree.start());
        return Hash.read(readHashes(tile, position + 1), position * Hash.BYTES);
    }

    private byte[] readHashes(Tile tile, int minWidth) {
        byte[] hashes = readTile(tile);
        checkWidth(tile, hashes.length / Hash.BYTES, minWidth);
        return hashes;
    }

    private List<Bytes> readEntries(Tile tile, int width) {
        List<Bytes> entries = bundles.computeIfAbsent(tile, this::decodeBundle);
        checkWidth(tile, entries.size(), width);
        return entries.subList(0, width);
    }

    private List<Bytes> decodeBundle(Tile tile) {
        List<Bytes> entries = new ArrayList<>();
        try {
            for (ByteReader reader = new ByteReader(readTile(tile)); reader.getRemaining() > 0; ) {
                entries.add(reader.readU16Prefixed());
            }
        } catch (VerificationException e) {
            throw new NoSuchElementException(tile.formatPath() + " is damaged", e);
        }
        return entries;
    }

    private byte[] readTile(Tile tile) {
        return tiles.computeIfAbsent(tile, _ -> requireNonNullElse(tileReader.apply(tile), new byte[0]));
    }

    private static void checkWidth(Tile tile, int width, int minWidth) {
        if (width < minWidth) {
            throw new NoSuchElementException(tile.formatPath() + " has " + width + " items here, expected " + minWidth);
        }
    }
}
