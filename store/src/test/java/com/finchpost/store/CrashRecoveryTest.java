package com.finchpost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Env;
import org.rocksdb.Priority;

/** After a crash, the store must equal a replay of the number of commits that its metadata records. */
class CrashRecoveryTest {
    private static final int BUCKET_BITS = 3;

    /** The small write buffer keeps flushes and compactions running. */
    private static final StoreOptions OPTIONS =
            new StoreOptions(BUCKET_BITS, 256 << 10, Duration.ofSeconds(1), null, true);

    private static final Bytes COMMIT_COUNT_KEY = Bytes.ofUtf8("commit_count");

    private static final int BURST_START = 3;
    private static final int BURST_END = 200;

    @TempDir
    Path directory;

    /** Commits until it is killed, and prints the commit count after each logged commit. */
    static final class WriterProcess {
        public static void main(String[] arguments) {
            try (MerkleStore store = MerkleStore.open(Path.of(arguments[0]), OPTIONS)) {
                while (!System.out.checkError()) {
                    for (int index = 0; Boolean.parseBoolean(arguments[1]) && index < 2; index++) {
                        var _ = commitInBackground(store, 1);
                    }
                    System.out.println(commitNextBatch(store));
                }
            }
        }
    }

    /** Where {@link BurstProcess} halts, after {@link #BURST_START} logged commits and a background commit. */
    enum CrashPoint {
        BEFORE_WRITE,
        BEFORE_FLUSH,
        DURING_FLUSH,
        DURING_TWO_FLUSHES,
        AFTER_SYNC,
        AFTER_LOGGED_COMMIT,
        AFTER_CHECKPOINT
    }

    static final class BurstProcess {
        public static void main(String[] arguments) {
            MerkleStore store = MerkleStore.open(Path.of(arguments[0]), StoreOptions.forOrigin(BUCKET_BITS));
            CrashPoint point = CrashPoint.valueOf(arguments[1]);
            IntStream.range(0, BURST_START).forEach(_ -> commitNextBatch(store));
            if (point != CrashPoint.DURING_FLUSH && point != CrashPoint.DURING_TWO_FLUSHES) {
                // Unless the store waits for the flush, the process halts before the flush starts.
                setBackgroundThreadCount(0);
                CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS).execute(() -> setBackgroundThreadCount(1));
            }
            CompletableFuture<StoreSnapshot> written = commitInBackground(store, BURST_END - BURST_START);
            if (point != CrashPoint.BEFORE_WRITE && point != CrashPoint.AFTER_CHECKPOINT) {
                written.join();
            }
            switch (point) {
                case BEFORE_WRITE, BEFORE_FLUSH, DURING_FLUSH -> {}
                // The second flush is much smaller, so it may write its files first.
                case DURING_TWO_FLUSHES -> commitInBackground(store, 1).join();
                case AFTER_SYNC -> store.sync();
                case AFTER_LOGGED_COMMIT -> commitNextBatch(store);
                case AFTER_CHECKPOINT -> store.createCheckpoint(Path.of(arguments[0], "checkpoint"));
            }
            Runtime.getRuntime().halt(0);
        }

        private static void setBackgroundThreadCount(int threadCount) {
            Env.getDefault()
                    .setBackgroundThreads(threadCount, Priority.HIGH)
                    .setBackgroundThreads(threadCount, Priority.LOW);
        }
    }

    @ParameterizedTest
    @EnumSource
    void crashAroundABackgroundCommitLeavesAPrefixWithEveryDurableCommit(CrashPoint point) throws Exception {
        assertThat(startProcess(BurstProcess.class, point.name()).waitFor()).isZero();

        int commitCount =
                verifyAgainstReplay(point == CrashPoint.AFTER_CHECKPOINT ? directory.resolve("checkpoint") : directory);
        switch (point) {
            case BEFORE_WRITE, BEFORE_FLUSH, DURING_FLUSH ->
                assertThat(commitCount).isIn(BURST_START, BURST_END);
            case DURING_TWO_FLUSHES -> assertThat(commitCount).isIn(BURST_START, BURST_END, BURST_END + 1);
            case AFTER_SYNC, AFTER_CHECKPOINT -> assertThat(commitCount).isEqualTo(BURST_END);
            case AFTER_LOGGED_COMMIT -> assertThat(commitCount).isEqualTo(BURST_END + 1);
        }
    }

    /** Halts while a flush is on its way to a write error. */
    static final class FailingFlushProcess {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            MerkleStore store = MerkleStore.open(Path.of(arguments[0]), StoreOptions.forOrigin(BUCKET_BITS));
            IntStream.range(0, BURST_START).forEach(_ -> commitNextBatch(store));
            // Opening a named pipe blocks the flush until a reader appears, and syncing it then fails.
            String pipes = "$(seq -f %06g.sst 1 60)";
            File directory = new File(arguments[0]);
            new ProcessBuilder("sh", "-c", "mkfifo " + pipes)
                    .directory(directory)
                    .start()
                    .waitFor();
            commitInBackground(store, 1).join();
            new ProcessBuilder("sh", "-c", "sleep 2; for pipe in " + pipes + "; do sleep 20 <>$pipe & done")
                    .directory(directory)
                    .start();
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void processExitsAlthoughAFlushFailsWhileItHalts() throws Exception {
        Process process = startProcess(FailingFlushProcess.class, "");
        try {
            assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void failedBackgroundCommitFailsTheCommitThatBuildsOnIt(@TempDir Path otherDirectory) throws IOException {
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forOrigin(BUCKET_BITS))) {
            commitNextBatch(store);
            Path movedDirectory = Files.move(directory, otherDirectory.resolve("store"));
            Files.createFile(directory);
            var _ = commitInBackground(store, 1);
            assertThatThrownBy(() -> commitNextBatch(store)).isInstanceOf(StoreException.class);
            Files.delete(directory);
            Files.move(movedDirectory, directory);
        }
        assertThat(verifyAgainstReplay(directory)).isIn(1, 2);
    }

    @ParameterizedTest(name = "with background commits: {0}")
    @ValueSource(booleans = {false, true})
    void killedWriterLosesNoCommit(boolean background) throws Exception {
        for (int round = 0; round < 4; round++) {
            Process writer = startProcess(WriterProcess.class, Boolean.toString(background));
            int reportedCount = 0;
            try {
                for (int line = 0; line < 20 + 7 * round; line++) {
                    reportedCount = Integer.parseInt(writer.inputReader().readLine());
                }
            } finally {
                writer.destroyForcibly().waitFor();
            }
            assertThat(verifyAgainstReplay(directory)).isGreaterThanOrEqualTo(reportedCount);
        }
    }

    @Test
    void tornLogTailLeavesAPrefixOfWholeCommits() throws IOException {
        try (MerkleStore store = MerkleStore.open(directory, StoreOptions.forMirror(BUCKET_BITS))) {
            for (int index = 0; index < 20; index++) {
                commitNextBatch(store);
            }
        }
        Path log = StoreFixtures.listFiles(directory).stream()
                .filter(file -> file.toString().endsWith(".log"))
                .findFirst()
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
            file.setLength(file.length() / 2);
        }

        assertThat(verifyAgainstReplay(directory)).isBetween(1, 19);
    }

    @Test
    void commitsResumeAfterATransientDiskFailure(@TempDir Path otherDirectory) throws IOException {
        int commitCount;
        try (MerkleStore store = MerkleStore.open(directory, OPTIONS)) {
            // With a regular file in the directory's place, RocksDB cannot create its next log file.
            Path movedDirectory = Files.move(directory, otherDirectory.resolve("store"));
            Files.createFile(directory);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(() -> assertThatThrownBy(() -> commitNextBatch(store))
                            .hasMessageStartingWith("cannot create " + directory));
            Files.delete(directory);
            Files.move(movedDirectory, directory);

            commitCount = await().atMost(Duration.ofMinutes(1))
                    .ignoreException(StoreException.class)
                    .until(() -> commitNextBatch(store), count -> count > 1);
        }

        assertThat(verifyAgainstReplay(directory)).isEqualTo(commitCount);
    }

    private Process startProcess(Class<?> mainClass, String argument) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:ActiveProcessorCount=8",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString(),
                        argument)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    private static int verifyAgainstReplay(Path directory) {
        Map<RecordKey, Bytes> model = new TreeMap<>();
        try (MerkleStore store = MerkleStore.open(directory, OPTIONS);
                StoreSnapshot snapshot = store.openSnapshot()) {
            int commitCount = readCommitCount(snapshot);
            for (int index = 0; index < commitCount; index++) {
                createBatch(index).forEach(mutation -> ReferenceTree.applyMutation(model, mutation));
            }
            assertThat(snapshot.getTopTree(TreeId.DATA).getRootHash())
                    .isEqualTo(new ReferenceTree(BUCKET_BITS, model).getRoot());
            assertThat(StoreFixtures.readAllRecords(store)).isEqualTo(model);
            return commitCount;
        }
    }

    private static int commitNextBatch(MerkleStore store) {
        return commitBatches(store, 1, transaction -> transaction.commit(Durability.BUFFERED));
    }

    private static CompletableFuture<StoreSnapshot> commitInBackground(MerkleStore store, int batchCount) {
        CompletableFuture<StoreSnapshot> written = new CompletableFuture<>();
        commitBatches(store, batchCount, transaction -> transaction.commitInBackground(written::complete));
        return written.whenComplete((snapshot, _) -> snapshot.close());
    }

    private static int commitBatches(MerkleStore store, int batchCount, Consumer<WriteTransaction> committer) {
        try (WriteTransaction transaction = store.beginTransaction()) {
            int commitCount = readCommitCount(transaction) + batchCount;
            for (int index = commitCount - batchCount; index < commitCount; index++) {
                transaction.applyAll(TreeId.DATA, createBatch(index));
            }
            transaction.putMetadata(COMMIT_COUNT_KEY, Bytes.ofUtf8(Integer.toString(commitCount)));
            committer.accept(transaction);
            return commitCount;
        }
    }

    private static int readCommitCount(StoreReader reader) {
        Bytes value = reader.getMetadata(COMMIT_COUNT_KEY);
        return value == null ? 0 : Integer.parseInt(value.toUtf8());
    }

    private static List<Mutation> createBatch(int commitIndex) {
        Random random = new Random(commitIndex);
        List<Mutation> mutations = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            RecordKey key = RecordKey.of("company-" + random.nextInt(10), "review/" + random.nextInt(300));
            mutations.add(
                    random.nextInt(4) == 0
                            ? new Mutation.Delete(key)
                            : new Mutation.Put(key, StoreFixtures.createRandomBytes(random, random.nextInt(2000))));
        }
        return mutations;
    }
}
