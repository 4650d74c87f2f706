import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.proof.*;
import com.finchpost.protocol.tree.*;
import com.finchpost.store.*;
import com.finchpost.store.bulk.*;
import java.nio.file.*;
import java.util.*;

/** Usage: MainLookupBytes RECORDS.jsonl RECORD_COUNT STORE. Imports, and sums the sections of the reference lookups. */
public class MainLookupBytes {
    public static void main(String[] arguments) throws Exception {
        Dataset dataset = new Dataset(1, Long.parseLong(arguments[1]));
        Path directory = Path.of(arguments[2]);
        int bucketBits = (int) Math.round(Math.log(dataset.recordCount() / 57.0) / Math.log(2));
        var system = (com.sun.management.OperatingSystemMXBean) java.lang.management.ManagementFactory.getOperatingSystemMXBean();
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        new BulkImport(new InputRules(true, true, true, true, true, false))
                .createStore(Files.newInputStream(Path.of(arguments[0])), directory, _ -> bucketBits, _ -> {});
        System.out.printf("import %.1f s, %.1f CPU s", (System.nanoTime() - startNanos) / 1e9, (system.getProcessCpuTime() - startCpuNanos) / 1e9);
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(bucketBits));
                StoreSnapshot snapshot = store.openSnapshot()) {
            System.out.printf(", store %d bytes", store.getDiskUsageBytes());
            for (String variant : List.of("lookup", "with counts", "with counts and a redirect point", "with counts, from the redirect")) {
                Random random = new Random(1);
                long byteCount = 0;
                for (int index = 0; index < 5000; index++) {
                    int rank = dataset.sampleRank(random);
                    var hash = CompanyHost.hashCompany(index % 4 == 0 ? dataset.getAbsentCompany(rank) : dataset.getCompany(rank));
                    List<KeyRange> ranges = new ArrayList<>(CompanyKeys.createPageQuery(hash, 20).ranges());
                    if (variant.endsWith("point")) {
                        ranges.add(KeyRange.ofPoint(new RecordKey(hash, Bytes.ofUtf8("redirect"))));
                    } else if (variant.endsWith("redirect")) {
                        ranges.set(1, new KeyRange(hash, Bytes.ofUtf8("redirect"), ranges.get(1).high(), 20));
                    }
                    if (variant.contains("counts")) {
                        ranges.add(KeyRange.ofPoint(new RecordKey(hash, Bytes.wrap(new byte[] {'r', -1, 'c'}))));
                    }
                    Query query = new Query(ranges);
                    byteCount += query.encode().length * 4 / 3
                            + BucketSection.encode(snapshot.prove(TreeId.DATA, hash.getBucketIndex(bucketBits), ranges), query).length;
                }
                System.out.printf(", %s %.1f bytes", variant, byteCount / 5000.0);
            }
        }
        System.out.println();
    }
}
