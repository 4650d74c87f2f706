package com.finchpost.protocol.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.Tile;
import com.finchpost.protocol.rootlog.TiledLog;
import com.finchpost.protocol.rootlog.WitnessKey;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A log of roots in memory, of key epoch 1 of {@link TestNetwork}. Entry {@code i} is version {@code FIRST_VERSION + i - 1}. */
public final class TestLog {
    public static final TestNetwork NETWORK = TestNetwork.create();
    public static final long FIRST_VERSION = 5000;
    public static final List<SigningKey> WITNESS_KEYS = Stream.of("a.example/witness", "b.example", "c.example")
            .map(TestNetwork::deriveKey)
            .toList();
    public static final WitnessPolicy WITNESSES = new WitnessPolicy(
            2,
            WITNESS_KEYS.stream()
                    .map(key -> new WitnessPolicy.Member(
                            WitnessKey.of(key).toString(),
                            "https://" + key.getVerifierKey().name()))
                    .toList());

    private final Map<Tile, byte[]> tiles = new ConcurrentHashMap<>();
    private long size;

    public TestLog(long initialSize) {
        appendEntries(List.of(NETWORK.trustRoot().note().getText()));
        growTo(initialSize, "honest");
    }

    /** Returns the header of {@code version} in the history named {@code history}. Versions are a second apart. */
    public static VersionHeader createHeader(long version, String history) {
        return new VersionHeader(
                TestNetwork.NETWORK_ID,
                1,
                version,
                1_800_000_000_000L + version * 1000,
                10,
                Hash.digest((history + version).getBytes(UTF_8)),
                TreeHashes.EMPTY_BUCKET);
    }

    public static SignedRoot signRoot(long version, String history) {
        return SignedRoot.sign(createHeader(version, history), NETWORK.onlineKey());
    }

    @CanIgnoreReturnValue
    public TestLog growTo(long newSize, String history) {
        appendEntries(LongStream.range(size, newSize)
                .mapToObj(index -> formatEntry(createHeader(FIRST_VERSION + index - 1, history)))
                .toList());
        return this;
    }

    public void appendEntries(List<Bytes> entries) {
        tiles.putAll(open().appendEntries(size, entries));
        size += entries.size();
    }

    public long getSize() {
        return size;
    }

    public Map<Tile, byte[]> getTiles() {
        return tiles;
    }

    public TiledLog open() {
        return new TiledLog(tiles::get);
    }

    /** Signs the first {@code checkpointSize} entries, with the cosignatures of {@code witnessCount} witnesses. */
    public Checkpoint signCheckpoint(long checkpointSize, int witnessCount) {
        Checkpoint checkpoint = Checkpoint.sign(
                TestNetwork.NETWORK_ID, 1, checkpointSize, open().computeRootHash(checkpointSize), NETWORK.onlineKey());
        for (SigningKey key : WITNESS_KEYS.subList(0, witnessCount)) {
            checkpoint = checkpoint.withNote(
                    checkpoint.note().addSignature(WitnessKey.cosign(checkpoint, key, 1_800_000_000)));
        }
        return checkpoint;
    }

    /** Spells out the text, because signing a large log's roots would take seconds. */
    private static Bytes formatEntry(VersionHeader header) {
        return Bytes.ofUtf8("finchpost root 1\ntest\n1 " + header.version() + " " + header.timestampMillis() + " 10\n"
                + header.dataRoot().toBase64() + "\n" + header.directoryRoot().toBase64() + "\n");
    }
}
