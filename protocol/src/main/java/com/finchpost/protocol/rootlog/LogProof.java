package com.finchpost.protocol.rootlog;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Some entries of a log, and the hashes that lead from them to a checkpoint. It is untrusted until {@link #verify} passes. */
public record LogProof(Checkpoint checkpoint, List<Entry> entries, List<Hash> hashes) {
    public static final int MAX_ENTRY_COUNT = 512;
    public static final int MAX_BYTES = 1 << 20;

    private static final int FORMAT = 1;

    /** {@code text} is empty in the response to a {@link LogQuery} that has its hash. */
    public record Entry(long index, Bytes text) {}

    public static LogProof decode(byte[] encoded) throws VerificationException {
        return read(new ByteReader(encoded));
    }

    /** Reads to the end of {@code reader}. */
    public static LogProof read(ByteReader reader) throws VerificationException {
        reader.expectFormat("log proof", FORMAT);
        Checkpoint checkpoint = Checkpoint.decode(reader.readU16Prefixed().array());
        List<Entry> entries = new ArrayList<>();
        for (int remaining = reader.readVarint(MAX_ENTRY_COUNT); remaining > 0; remaining--) {
            entries.add(new Entry(reader.readLong(), reader.readU16Prefixed()));
        }
        List<Hash> hashes = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            hashes.add(reader.readHash());
        }
        return new LogProof(checkpoint, entries, hashes);
    }

    /** Returns a proof of no entry. */
    public static LogProof of(Checkpoint checkpoint) {
        return new LogProof(checkpoint, List.of(), List.of());
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeU8(FORMAT)
                .writeU16Prefixed(checkpoint.getEncoded())
                .writeVarint(entries.size());
        entries.forEach(entry -> writer.writeLong(entry.index()).writeU16Prefixed(entry.text()));
        hashes.forEach(writer::writeHash);
        return writer.toByteArray();
    }

    /** Inserts the texts that a node has omitted from its response to the query for {@code roots}. */
    public LogProof withTextsOf(List<SignedRoot> roots) throws VerificationException {
        if (entries.size() != roots.size()) {
            throw VerificationException.badProof("proof has " + entries.size() + " entries, expected " + roots.size());
        }
        List<Entry> completed = new ArrayList<>();
        for (Entry entry : entries) {
            completed.add(
                    entry.text().length() > 0
                            ? entry
                            : new Entry(
                                    entry.index(),
                                    roots.get(completed.size()).note().getText()));
        }
        return new LogProof(checkpoint, completed, hashes);
    }

    /** Checks that the online key of {@code trustRoot} has signed a log with these entries. */
    public void verify(TrustRoot trustRoot) throws VerificationException {
        checkpoint.verify(trustRoot);
        Hash computed = LogTree.computeHash(new Subtree(0, checkpoint.size()), collectHashes()::get);
        if (!entries.isEmpty() && !checkpoint.hash().equals(computed)) {
            throw VerificationException.badProof(
                    "the entries do not hash to the checkpoint of size " + checkpoint.size());
        }
    }

    public boolean containsRoot(SignedRoot root) {
        Bytes text = root.note().getText();
        return entries.stream().anyMatch(entry -> entry.text().equals(text));
    }

    /** Returns the entries that are roots. */
    public List<VersionHeader> listHeaders() {
        return entries.stream()
                .flatMap(entry -> SignedRoot.parseText(entry.text()).stream())
                .toList();
    }

    /** Returns whether the entries after the trust roots can be those of consecutive versions of the log's key epoch. */
    public boolean hasConsecutiveRoots() {
        Set<Long> versionOffsets = new HashSet<>();
        for (Entry entry : entries) {
            Optional<VersionHeader> header = SignedRoot.parseText(entry.text());
            if (header.isPresent()) {
                versionOffsets.add(header.get().version() - entry.index());
            }
            if (header.map(root -> root.keyEpoch() != checkpoint.keyEpoch())
                    .orElse(entry.index() >= checkpoint.keyEpoch())) {
                return false;
            }
        }
        return versionOffsets.size() <= 1;
    }

    /** Returns the hash that the log had with {@code size} entries, or null if this proof does not determine it. */
    public @Nullable Hash findPrefixHash(long size) throws VerificationException {
        return size == checkpoint.size()
                ? checkpoint.hash()
                : LogTree.computeHash(new Subtree(0, size), collectHashes()::get);
    }

    private Map<Subtree, Hash> collectHashes() throws VerificationException {
        NavigableMap<Long, Bytes> texts = new TreeMap<>();
        for (Entry entry : entries) {
            if (entry.index() < 0
                    || entry.index() >= checkpoint.size()
                    || !texts.computeIfAbsent(entry.index(), _ -> entry.text()).equals(entry.text())) {
                throw VerificationException.badProof(
                        "entry " + entry.index() + " is outside the log, or has two texts");
            }
        }
        Map<Subtree, Hash> known =
                LogTree.assignHashes(LogTree.listInclusionSubtrees(checkpoint.size(), texts.navigableKeySet()), hashes);
        texts.forEach((index, text) -> known.put(Subtree.ofLeaf(index), LogTree.hashLeaf(text)));
        return known;
    }
}
