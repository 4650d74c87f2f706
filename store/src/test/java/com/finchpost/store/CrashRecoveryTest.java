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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a crash, the store must equal a replay of the number of commits that its metadata records. */
@Tag("integration")
class CrashRecoveryTest {
    private static final int BUCKET_BITS = 3;

    /** The small write buffer keeps flushes and compactions running. */
    private static final StoreOptions OPTIONS =
            new StoreOptions(BUCKET_BITS, 256 << 10, Duration.ofSeconds(1), null, true);

    private static final Bytes COMMIT_COUNT_KEY = Bytes.ofUtf8("commit_count");

    @TempDir
    Path directory;

    /** Commits until it is killed, and prints the commit count after each commit. */
    static final class WriterProcess {
        public static void main(String[] arguments) {
            try (MerkleStore store = MerkleStore.open(Path.of(arguments[0]), OPTIONS)) {
                while (!System.out.checkError()) {
                    System.out.println(commitNextBatch(store));
                }
            }
        }
    }

    /** Halts while a flush is on its way to a write error. */
    static final class FailingFlushProcess {
        public static void main(String[] arguments) throws IOException, InterruptedException {
            MerkleStore store = MerkleStore.open(
                    Path.of(arguments[0]), new StoreOptions(BUCKET_BITS, 256 << 10, Duration.ofDays(1), null, false));
            // Opening a named pipe blocks the flush until a reader appears, and syncing it then fails.
            String pipes = "$(seq -f %06g.sst 1 60)";
            File directory = new File(arguments[0]);
            new ProcessBuilder("sh", "-c", "mkfifo " + pipes)
                    .directory(directory)
                    .start()
                    .waitFor();
            // The second commit finds the write buffer full, and starts its flush.
            try (WriteTransaction transaction = store.beginTransaction()) {
                transaction.putMetadata(Bytes.ofUtf8("large"), Bytes.wrap(new byte[512 << 10]));
                transaction.commit(Durability.BUFFERED);
            }
            commitNextBatch(store);
            new ProcessBuilder("sh", "-c", "sleep 2; for pipe in " + pipes + "; do sleep 20 <>$pipe & done")
                    .directory(directory)
                    .start();
            Runtime.getRuntime().halt(0);
        }
    }

    @Test
    void processExitsAlthoughAFlushFailsWhileItHalts() throws Exception {
        Process process = startProcess(FailingFlushProcess.class);
        try {
            assertThat(process.waitFor(Duration.ofMinutes(1))).isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void killedWriterLosesNoCommit() throws Exception {
        for (int round = 0; round < 4; round++) {
            Process writer = startProcess(WriterProcess.class);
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

    private Process startProcess(Class<?> mainClass) throws IOException {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "-XX:ActiveProcessorCount=8",
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString())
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
        try (WriteTransaction transaction = store.beginTransaction()) {
            int commitCount = readCommitCount(transaction) + 1;
            transaction.applyAll(TreeId.DATA, createBatch(commitCount - 1));
            transaction.putMetadata(COMMIT_COUNT_KEY, Bytes.ofUtf8(Integer.toString(commitCount)));
            transaction.commit(Durability.BUFFERED);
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
