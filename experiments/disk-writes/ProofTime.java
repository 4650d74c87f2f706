import com.finchpost.benchmark.store.ImportBenchmark;
import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreOptions;

/** Times the proofs of uniformly drawn first pages in an edited store. Arguments: STORE RECORD_COUNT. */
void main(String[] arguments) {
    Dataset dataset = new Dataset(1, Long.parseLong(arguments[1]));
    int bucketBits = ImportBenchmark.selectBucketBits(dataset.recordCount());
    int lookupCount = 20_000;
    Random random = new Random(1);
    try (var store = MerkleStore.open(Path.of(arguments[0]), StoreOptions.forMirror(bucketBits));
            var snapshot = store.openSnapshot()) {
        // The first round is a warm-up.
        for (int pageSize : new int[] {20, 0, 20}) {
            long startNanos = System.nanoTime();
            for (int index = 0; index < lookupCount; index++) {
                String company = dataset.getCompany(random.nextInt(dataset.getCompanyCount()));
                var bucket = CompanyKeys.createPageQuery(CompanyHost.hashCompany(company), pageSize)
                        .splitByBucket(bucketBits)
                        .getFirst();
                snapshot.prove(TreeId.DATA, bucket.bucketIndex(), bucket.query().ranges());
            }
            System.out.printf("%d reviews: %d us%n", pageSize, (System.nanoTime() - startNanos) / 1000 / lookupCount);
        }
    }
}
