package com.finchpost.replica;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.VersionManifest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive manifests that end with the first of the latest key epoch. They prove to a restore that a version of a
 * rotated-out key is an ancestor of that epoch. Thread-safe.
 */
public final class ManifestChain {
    public static final String PATH = "/v1/manifest-chain";
    public static final int MAX_ENCODED_BYTES = 1 << 20;

    /** The latest consecutive manifests, oldest first, each with its length prefix. */
    private final Deque<byte[]> recentParts = new ArrayDeque<>();

    private int recentBytes;
    private @Nullable VersionManifest lastManifest;
    private volatile List<byte[]> encodedParts = List.of();

    /** Adds an authenticated manifest. Unless it repeats or succeeds the previous one, it starts a new sequence. */
    synchronized void addManifest(VersionManifest manifest) {
        VersionManifest previous = lastManifest;
        if (previous != null && previous.header().equals(manifest.header())) {
            return;
        }
        lastManifest = manifest;
        if (previous != null && !manifest.previousHash().equals(previous.computeHash())) {
            recentParts.clear();
            recentBytes = 0;
        }
        recentParts.addLast(
                new ByteWriter().writeU16Prefixed(manifest.getEncoded()).toByteArray());
        recentBytes += recentParts.getLast().length;
        while (recentBytes > MAX_ENCODED_BYTES) {
            recentBytes -= recentParts.removeFirst().length;
        }
        if (previous != null && manifest.header().keyEpoch() > previous.header().keyEpoch()) {
            encodedParts = List.copyOf(recentParts);
        }
    }

    /** Returns the parts of the encoding, which the caller must not modify. Empty before the first change of key epoch. */
    public List<byte[]> getEncodedParts() {
        return encodedParts;
    }

    /** Verifies that {@code encoded} ends in a manifest of {@code trustRoot}, and returns the hashes of its ancestors. */
    public static Set<Hash> verifyAncestorHashes(byte[] encoded, TrustRoot trustRoot) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        Set<Hash> hashes = new HashSet<>();
        VersionManifest last = null;
        do {
            VersionManifest manifest =
                    VersionManifest.decode(reader.readU16Prefixed().array());
            if (last != null && !manifest.previousHash().equals(last.computeHash())) {
                throw VerificationException.badProof(
                        "manifest chain is broken before version " + manifest.getVersion());
            }
            hashes.add(manifest.previousHash());
            last = manifest;
        } while (reader.getRemaining() > 0);
        trustRoot.verifyManifest(last);
        return hashes;
    }
}
