package com.finchpost.replica.testing;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.time.SignedTime;
import com.finchpost.protocol.time.TimeProof;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.NodeCache;
import com.finchpost.replica.Replica;
import com.finchpost.replica.ReplicaEndpoints;
import com.finchpost.replica.cache.EntryCache;
import com.finchpost.server.NodeRuntime;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.WriteTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A single node that seals versions on request and serves them with the production endpoints. */
public final class TestOrigin implements AutoCloseable {
    public static final int BUCKET_BITS = 7;
    public static final TestNetwork NETWORK = TestNetwork.create();

    private final Replica replica;
    private final MerkleStore store;
    private final TestServer server;
    private final NodeCache cache;
    private long version;

    public TestOrigin(Path directory, NodeRuntime runtime) throws IOException {
        replica = new Replica(List.of(NETWORK.trustRoot()), runtime.getClock());
        server = new TestServer(directory, runtime);
        store = MerkleStore.open(directory.resolve("store"), StoreOptions.forMirror(BUCKET_BITS));
        cache = NodeCache.start(directory, NodeCache.Limits.ofFile(32 << 20), replica, runtime.getClock());
        ReplicaEndpoints.registerOrigin(
                server.getHttpServer(), runtime, replica, cache.getEntries(), TestOrigin::signTime);
    }

    public static CompletableFuture<TimeProof> signTime(Hash batchRoot) {
        return CompletableFuture.completedFuture(new TimeProof(
                SignedTime.sign(TestNetwork.NETWORK_ID, 1, System.currentTimeMillis(), batchRoot, NETWORK.onlineKey()),
                List.of()));
    }

    public static Mutation.Put createPut(RecordKey key, String value) {
        return new Mutation.Put(key, Bytes.ofUtf8(value));
    }

    public static RecordKey createKey(int companyIndex, int reviewIndex) {
        return RecordKey.of("shop-" + companyIndex, "review/%07d".formatted(reviewIndex));
    }

    /** Returns a put with an incompressible value. */
    public static Mutation.Put createRandomPut(RecordKey key, int valueBytes, Random random) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        return new Mutation.Put(key, Bytes.wrap(value));
    }

    /** Returns {@code reviewCount} incompressible records for each of {@code companyCount} companies. */
    public static List<Mutation> createRecords(int companyCount, int reviewCount, int valueBytes, Random random) {
        return IntStream.range(0, companyCount * reviewCount)
                .<Mutation>mapToObj(index ->
                        createRandomPut(createKey(index / reviewCount, index % reviewCount), valueBytes, random))
                .toList();
    }

    public Replica getReplica() {
        return replica;
    }

    public EntryCache getCache() {
        return cache.getEntries();
    }

    public MerkleStore getStore() {
        return store;
    }

    public TestServer getServer() {
        return server;
    }

    /** Commits and publishes the next version, and returns its root without activating it. */
    public synchronized SignedRoot publishVersion(TreeId tree, List<? extends Mutation> mutations) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            mutations.forEach(mutation -> transaction.apply(tree, mutation));
            transaction.commit(Durability.BUFFERED);
        }
        StoreSnapshot snapshot = store.openSnapshot();
        TopTree topTree = snapshot.getTopTree(TreeId.DATA);
        VersionHeader header = new VersionHeader(
                TestNetwork.NETWORK_ID,
                1,
                ++version,
                System.currentTimeMillis(),
                BUCKET_BITS,
                topTree.getRootHash(),
                snapshot.getBucketHash(TreeId.DIRECTORY, 0));
        replica.publish(header, topTree, snapshot);
        return SignedRoot.sign(header, NETWORK.onlineKey());
    }

    /** Publishes and activates the next version. */
    public SignedRoot sealVersion(List<? extends Mutation> mutations) throws VerificationException {
        SignedRoot root = publishVersion(TreeId.DATA, mutations);
        replica.activate(root);
        return root;
    }

    @Override
    public void close() {
        server.close();
        cache.close();
        replica.close();
        store.close();
    }
}
