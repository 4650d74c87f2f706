import com.finchpost.benchmark.store.ImportBenchmark;
import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.DiskQuota;
import com.finchpost.store.Durability;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.PurgeRequest;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.WriteTransaction;

/**
 * Applies a day's edits (0.432 per record) and one purge to an imported store, and prints the bytes that each kind of
 * thread wrote. Arguments: STORE RECORD_COUNT QUOTA_MIB EDITS_PER_COMMIT. See journal/disk-writes.md.
 */
void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Dataset dataset = new Dataset(1, Long.parseLong(arguments[1]));
    DiskQuota quota = new DiskQuota(directory, Long.parseLong(arguments[2]) << 20);
    int editsPerCommit = Integer.parseInt(arguments[3]);
    long editCount = (long) (0.432 * dataset.recordCount());
    Deque<StoreSnapshot> snapshots = new ArrayDeque<>();
    long peakBytes = 0;
    int refusalCount = 0;
    try (MerkleStore store = MerkleStore.open(
            directory, StoreOptions.forMirror(ImportBenchmark.selectBucketBits(dataset.recordCount()), quota))) {
        for (long firstEdit = 0; firstEdit < editCount; ) {
            try (WriteTransaction transaction = store.beginTransaction()) {
                for (int index = 0; index < editsPerCommit; index++) {
                    transaction.apply(TreeId.DATA, dataset.getEdit(firstEdit + index).toMutation());
                }
                transaction.commit(Durability.BUFFERED);
                firstEdit += editsPerCommit;
            } catch (DiskQuota.ExceededException _) {
                refusalCount++;
                Thread.sleep(200);
            }
            // A replica retains 32 versions.
            snapshots.add(store.openSnapshot());
            if (snapshots.size() > 32) {
                snapshots.remove().close();
            }
            if (firstEdit / editsPerCommit % 200 == 0) {
                peakBytes = Math.max(peakBytes, store.getDiskUsageBytes());
            }
        }
        snapshots.forEach(StoreSnapshot::close);
        Thread.sleep(5000);
        long editBytes = readWrittenBytes(Path.of("/proc/self"));
        System.out.printf(
                "bytes per edit: log %d, flush %d, compaction %d, total %d; edits %d MB; peak %d MB; %d refusals%n",
                readWrittenBytes(Path.of("/proc/thread-self")) / editCount,
                sumWrittenBytes("rocksdb:high") / editCount,
                sumWrittenBytes("rocksdb:low") / editCount,
                editBytes / editCount,
                editBytes / 1_000_000,
                peakBytes / 1_000_000,
                refusalCount);
        try (WriteTransaction transaction = store.beginTransaction()) {
            transaction.apply(TreeId.DIRECTORY, PurgeRequest.createMutation(1));
            transaction.commit(Durability.BUFFERED);
        }
        long startNanos = System.nanoTime();
        while (store.getPurgedVersion() < 1) {
            store.recordVersion(1);
            peakBytes = Math.max(peakBytes, store.getDiskUsageBytes());
            Thread.sleep(100);
        }
        System.out.printf(
                "purge %d MB in %d s; store %d MB; peak %d MB; CPU %d s%n",
                (readWrittenBytes(Path.of("/proc/self")) - editBytes) / 1_000_000,
                (System.nanoTime() - startNanos) / 1_000_000_000,
                store.getDiskUsageBytes() / 1_000_000,
                peakBytes / 1_000_000,
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toSeconds());
    }
}

long sumWrittenBytes(String threadName) throws IOException {
    long byteCount = 0;
    try (DirectoryStream<Path> tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
        for (Path task : tasks) {
            if (Files.readString(task.resolve("comm")).startsWith(threadName)) {
                byteCount += readWrittenBytes(task);
            }
        }
    }
    return byteCount;
}

long readWrittenBytes(Path task) throws IOException {
    return Long.parseLong(Files.readAllLines(task.resolve("io")).get(1).substring("wchar: ".length()));
}
