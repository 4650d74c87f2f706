package com.finchpost.replica.rootlog;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.LogProof;
import com.finchpost.protocol.rootlog.PublishedCheckpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.rootlog.TiledLog;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies logs from untrusted nodes into a {@link RootLogDirectory}, and reports a second history. Not thread-safe. */
public final class LogFollower {
    /** A partial copy starts this far from the end, which is over half an hour at a version per second. */
    private static final int INITIAL_ENTRY_COUNT = 2048;

    /** A partial copy grows to two days at a version per second, or 31 MB. */
    private static final int RETAINED_ENTRY_COUNT = 172_800;

    private final RootLogDirectory directory;
    private final HttpTransport transport;
    private final Consumer<ForkProof> forkListener;

    /** How much of a log to keep. */
    public enum Retention {
        ALL,
        RECENT
    }

    /** A verified response. The entries of {@code proof} are consecutive. */
    public record Update(PublishedCheckpoint published, LogProof proof) {}

    public LogFollower(RootLogDirectory directory, HttpTransport transport, Consumer<ForkProof> forkListener) {
        this.directory = directory;
        this.transport = transport;
        this.forkListener = forkListener;
    }

    /**
     * Copies what the node at {@code url} has beyond the stored log of {@code keyEpoch}, and returns whether there was any.
     *
     * @param chain verified trust roots, which include that of {@code keyEpoch}
     */
    @CanIgnoreReturnValue
    public boolean copyLog(String url, List<TrustRoot> chain, long keyEpoch, Retention retention)
            throws IOException, VerificationException, InterruptedException {
        if (retention == Retention.ALL && directory.readFirstIndex(keyEpoch) > 0) {
            directory.deleteLog(keyEpoch);
        }
        boolean hasCopied = false;
        try {
            while (copyBatch(url, chain, keyEpoch, retention)) {
                hasCopied = true;
                RootLogDirectory.Head head = requireNonNull(directory.getHead(keyEpoch));
                if (head.getSize() == head.lastProof().checkpoint().size()) {
                    break;
                }
            }
        } catch (NoSuchElementException e) {
            directory.deleteLog(keyEpoch);
            throw new IOException(
                    "deleted the damaged copy of the log of key epoch " + keyEpoch + ": " + e.getMessage(), e);
        }
        return hasCopied;
    }

    private boolean copyBatch(String url, List<TrustRoot> chain, long keyEpoch, Retention retention)
            throws IOException, VerificationException, InterruptedException {
        RootLogDirectory.Head head = directory.getHead(keyEpoch);
        long size = head == null ? 0 : head.getSize();
        PublishedCheckpoint stored = directory.readCheckpoint(keyEpoch);
        Update update = fetchUpdate(
                transport,
                url,
                chain,
                keyEpoch,
                size,
                stored == null ? 0 : stored.checkpoint().countCosignatureLines());
        if (update == null) {
            return false;
        }
        long recentIndex = alignToTile(update.published().checkpoint().size() - INITIAL_ENTRY_COUNT);
        if (retention == Retention.RECENT && size <= recentIndex && recentIndex > 0) {
            return restartCopy(url, chain, keyEpoch, recentIndex);
        }
        List<LogProof.Entry> entries = update.proof().entries();
        if (entries.isEmpty()) {
            return false;
        }
        TiledLog log = directory.openLog(keyEpoch);
        List<LogProof> proofs = head == null ? List.of(update.proof()) : List.of(head.lastProof(), update.proof());
        if (head != null && !log.computeRootHash(size).equals(head.lastProof().findPrefixHash(size))) {
            throw new NoSuchElementException("the tiles do not have the stored hash");
        }
        ForkProof.find(truncateChain(chain, keyEpoch), List.of(), proofs).ifPresent(forkListener);
        if (head != null && !log.computeRootHash(size).equals(update.proof().findPrefixHash(size))) {
            throw VerificationException.badProof("the log does not extend the stored " + size + " entries");
        }
        long newSize = entries.getLast().index() + 1;
        boolean isPublished = newSize == update.published().checkpoint().size()
                && update.published().supersedes(stored);
        if (newSize == size && !isPublished) {
            return false;
        }
        long firstIndex = retention == Retention.ALL
                ? 0
                : Math.max(directory.readFirstIndex(keyEpoch), alignToTile(newSize - RETAINED_ENTRY_COUNT));
        directory.writeLog(
                keyEpoch,
                log.appendEntries(size, listTexts(entries, size)),
                new RootLogDirectory.Head(firstIndex, update.proof(), isPublished ? update.published() : stored));
        return true;
    }

    /** Replaces the copy by one that starts at {@code firstIndex}, the start of a tile. */
    private boolean restartCopy(String url, List<TrustRoot> chain, long keyEpoch, long firstIndex)
            throws IOException, VerificationException, InterruptedException {
        Update update = fetchUpdate(transport, url, chain, keyEpoch, firstIndex + 1, 0);
        if (update == null || update.proof().entries().isEmpty()) {
            return false;
        }
        Map<Tile, byte[]> tiles = new HashMap<>();
        for (int level = 1; level <= Tile.MAX_LEVEL; level++) {
            Tile tile = Tile.ofEntry(level, firstIndex);
            var prefix = new Tile.Prefix(tile, tile.computeWidth(firstIndex));
            if (prefix.width() > 0) {
                byte[] hashes = fetchBody(transport, url + LogEndpoints.formatLogPath(keyEpoch) + prefix.formatPath());
                if (hashes.length != prefix.width() * Hash.BYTES) {
                    throw VerificationException.malformed(prefix.formatPath() + " has " + hashes.length + " bytes");
                }
                tiles.put(tile, hashes);
            }
        }
        TiledLog log = new TiledLog(tiles::get);
        if (!log.computeRootHash(firstIndex).equals(update.proof().findPrefixHash(firstIndex))) {
            throw VerificationException.badProof("the tiles do not hash to the first " + firstIndex + " entries");
        }
        List<LogProof.Entry> entries = update.proof().entries();
        tiles.putAll(log.appendEntries(firstIndex, listTexts(entries, firstIndex)));
        boolean isComplete =
                entries.getLast().index() + 1 == update.published().checkpoint().size();
        directory.deleteLog(keyEpoch);
        directory.writeLog(
                keyEpoch,
                tiles,
                new RootLogDirectory.Head(firstIndex, update.proof(), isComplete ? update.published() : null));
        return true;
    }

    /** Returns null if the node has nothing beyond {@code size} entries with {@code cosignatureCount} cosignatures. */
    public static @Nullable Update fetchUpdate(
            HttpTransport transport, String url, List<TrustRoot> chain, long keyEpoch, long size, int cosignatureCount)
            throws IOException, VerificationException, InterruptedException {
        byte[] body = fetchBody(
                transport,
                url + LogEndpoints.ENTRIES_PATH + "?epoch=" + keyEpoch + "&size=" + size + "&cosignatures="
                        + cosignatureCount);
        if (body.length == 0) {
            return null;
        }
        ByteReader reader = new ByteReader(body);
        SignedNote endorsement = SignedNote.decode(reader.readU16Prefixed().array());
        LogProof proof = LogProof.read(reader);
        proof.verify(truncateChain(chain, keyEpoch).getLast());
        var published = new PublishedCheckpoint(proof.checkpoint(), endorsement);
        published.verifyEndorsement(chain);
        long expectedIndex = Math.max(0, size - 1);
        for (LogProof.Entry entry : proof.entries()) {
            if (entry.index() != expectedIndex) {
                throw VerificationException.badProof(
                        "entry has index " + entry.index() + ", expected " + expectedIndex);
            }
            expectedIndex++;
        }
        // Shorter batches would let a node occupy the follower for hours.
        if (!proof.entries().isEmpty()
                && expectedIndex != Math.min(proof.checkpoint().size(), size + Tile.WIDTH)) {
            throw VerificationException.badProof("the batch from size " + size + " ends at " + expectedIndex);
        }
        return new Update(published, proof);
    }

    private static byte[] fetchBody(HttpTransport transport, String url) throws IOException, InterruptedException {
        HttpResponse response = transport.fetchResponse(HttpRequest.get(url).withMaxResponseBytes(LogProof.MAX_BYTES));
        if (response.status() != 200 && response.status() != 204) {
            throw new IOException("HTTP " + response.status());
        }
        return response.body();
    }

    public static List<Bytes> listTexts(List<LogProof.Entry> entries, long firstIndex) {
        return entries.stream()
                .filter(entry -> entry.index() >= firstIndex)
                .map(LogProof.Entry::text)
                .toList();
    }

    private static List<TrustRoot> truncateChain(List<TrustRoot> chain, long keyEpoch) {
        return chain.stream().filter(root -> root.getKeyEpoch() <= keyEpoch).toList();
    }

    private static long alignToTile(long index) {
        return Math.max(0, index) / Tile.WIDTH * Tile.WIDTH;
    }
}
