import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.data.DatasetWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.TestNetwork;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.Replica;
import com.finchpost.replica.cache.TieredCache;
import com.finchpost.replica.lookup.LookupHandler;
import com.finchpost.replica.lookup.SectionLoader;
import com.finchpost.replica.lookup.SectionSource;
import com.finchpost.server.Metrics;
import com.finchpost.server.Request;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.TopTree;
import com.finchpost.store.bulk.BulkImport;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Measures the CPU time and allocation of each stage of a lookup, without HTTP, under a full-size top tree. */
public final class LookupCost {
    private static final int BUCKET_BITS = 20;
    private static final Dataset DATASET = new Dataset(1, 500_000);
    private static final TestNetwork NETWORK = TestNetwork.create();

    /** One second of a saturated core. */
    private static final int LOOKUPS_PER_VERSION = 50_000;

    private static final int EDITS_PER_VERSION = 300;

    private interface Operation {
        Object run(int index) throws Exception;
    }

    private static volatile Object sink;

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        if (!Files.exists(directory)) {
            BulkImport.importRecords(DatasetWriter.openStream(DATASET), directory, _ -> BUCKET_BITS, _ -> {});
        }
        MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(BUCKET_BITS));
        StoreSnapshot snapshot = store.openSnapshot();
        // Distinct hashes in the unused buckets give the tree its full size in memory.
        TopTree topTree = TopTree.build(BUCKET_BITS, index -> {
            Hash hash = snapshot.getBucketHash(TreeId.DATA, index);
            return hash.equals(TreeHashes.EMPTY_BUCKET) ? new Hash(index, 0, 0, 0) : hash;
        });
        Replica replica = new Replica(List.of(NETWORK.trustRoot()), InstantSource.system());
        SplittableRandom random = new SplittableRandom(1);
        Operation publishVersion = _ -> {
            // The edits change top-tree paths but no stored bucket, so that every lookup stays a cache hit.
            Map<Integer, Hash> edits = new HashMap<>();
            random.ints(EDITS_PER_VERSION, 0, 1 << BUCKET_BITS)
                    .filter(index -> snapshot.getBucketHash(TreeId.DATA, index).equals(TreeHashes.EMPTY_BUCKET))
                    .forEach(index -> edits.put(index, new Hash(random.nextLong(), 0, 0, 0)));
            TopTree edited = (replica.getLatest() == null ? topTree : replica.getLatest().topTree()).withBucketHashes(edits);
            VersionHeader header = new VersionHeader(
                    TestNetwork.NETWORK_ID,
                    1,
                    replica.getLatestVersion() + 1,
                    System.currentTimeMillis(),
                    BUCKET_BITS,
                    edited.getRootHash(),
                    TreeHashes.EMPTY_BUCKET);
            replica.publish(header, edited, store.openSnapshot());
            replica.activate(SignedRoot.sign(header, NETWORK.onlineKey()));
            return header;
        };
        SectionLoader sections = new SectionLoader(replica, SectionSource.NONE, new TieredCache(1L << 30, null),
                () -> false, Runnable::run, new Metrics());
        LookupHandler handler = new LookupHandler(TreeId.DATA, replica, sections, Runnable::run);

        int companyCount = DATASET.getCompanyCount();
        Query[] queries = new Query[companyCount];
        int[] buckets = new int[companyCount];
        Request[] requests = new Request[companyCount];
        publishVersion.run(0);
        for (int rank = 0; rank < companyCount; rank++) {
            Hash partition = CompanyHost.hashCompany(DATASET.getCompany(rank));
            queries[rank] = CompanyKeys.createPageQuery(partition, CompanyKeys.DEFAULT_PAGE_SIZE);
            buckets[rank] = partition.getBucketIndex(BUCKET_BITS);
            String target = "/v1/lookup?q=" + BinaryParameters.encode(queries[rank].encode()) + "&min_version=0";
            requests[rank] = Request.of("GET", target, new byte[0]);
            Answer.decode(handler.handle(requests[rank]).join().getBody()).verifyProof(TreeId.DATA, queries[rank]);
        }

        int[] ranks = IntStream.generate(() -> DATASET.sampleRank(random)).limit(500_000).toArray();
        measureOperation("cached lookup, Zipf over " + companyCount, ranks.length, index -> {
            if (index % LOOKUPS_PER_VERSION == 0) {
                publishVersion.run(0);
            }
            return handler.handle(requests[ranks[index]]).join();
        });

        // The most popular companies have full pages.
        ProofNode[] proofs = new ProofNode[2000];
        byte[][] encoded = new byte[proofs.length][];
        measureOperation("read and prove a page", proofs.length, rank -> {
            return proofs[rank] = snapshot.prove(TreeId.DATA, buckets[rank], queries[rank].ranges());
        });
        measureOperation("encode and compress it", proofs.length, rank -> {
            return encoded[rank] = BucketSection.encode(proofs[rank], queries[rank]);
        });
        measureOperation("verify it when forwarded", proofs.length, rank -> {
            return BucketSection.verify(encoded[rank], queries[rank], topTree.getBucketHash(buckets[rank]));
        });
        double meanBytes = Arrays.stream(encoded).mapToInt(section -> section.length).average().orElseThrow();
        System.out.printf("mean section: %.0f B%n", meanBytes);
        store.close();
    }

    /** Prints three rounds, after three warm-up rounds. */
    private static void measureOperation(String name, int count, Operation operation) throws Exception {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        System.out.printf("%-34s", name);
        for (int round = -3; round < 3; round++) {
            long startNanos = threads.getCurrentThreadCpuTime();
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int index = 0; index < count; index++) {
                sink = operation.run(index);
            }
            if (round >= 0) {
                System.out.printf(
                        "%9.2f us %7d B",
                        (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / count,
                        (threads.getCurrentThreadAllocatedBytes() - startBytes) / count);
            }
        }
        System.out.println();
    }
}
