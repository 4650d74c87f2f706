package com.finchpost.origin.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.version.VersionManifest;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveFormatTest {
    private static final UUID HISTORY_ID = new UUID(1, 2);
    private static final long BASE_INDEX = 3;
    private static final long LAST_INDEX = 18;

    private final ArchiveKey key = ArchiveKey.generate();

    @TempDir
    Path root;

    @Test
    void readsBaseAndEveryLaterEntry() throws IOException {
        assertThat(readContents(createArchive("archive"))).isEqualTo(listExpectedContents(LAST_INDEX));
    }

    @Test
    void storesNoPlaintext() throws IOException {
        for (Path file : MoreFiles.listFiles(createArchive("archive"))) {
            assertThat(new String(Files.readAllBytes(file), UTF_8)).doesNotContain("review", HISTORY_ID.toString());
        }
    }

    @Test
    void anyDamageIsReportedWithItsFile() throws IOException {
        Path original = createArchive("original");
        Path foreign = createArchive("foreign");
        List<String> names = List.of("catalog", "00000001.log", "00000002.base", "00000003.log", "00000004.log");
        Random random = new Random(20270109);
        for (int round = 0; round < 300; round++) {
            String name = names.get(random.nextInt(names.size()));
            Path file = original.resolve(name);
            byte[] intact = Files.readAllBytes(file);
            byte[] damaged = intact.clone();
            int offset = random.nextInt(intact.length - 1);
            switch (round % 6) {
                case 0 -> damaged[offset] ^= (byte) (1 << random.nextInt(8));
                case 1 -> damaged = Arrays.copyOf(intact, offset);
                case 2 -> damaged = Files.readAllBytes(foreign.resolve(name));
                case 3 ->
                    damaged = Files.readAllBytes(original.resolve(names.get((names.indexOf(name) + 1) % names.size())));
                // Whole frames are dropped or reordered.
                case 4 -> damaged = Arrays.copyOf(intact, measureFirstFrame(intact));
                default -> {
                    int split = measureFirstFrame(intact);
                    System.arraycopy(intact, split, damaged, 0, intact.length - split);
                    System.arraycopy(intact, 0, damaged, intact.length - split, split);
                }
            }
            Files.write(file, damaged);
            assertThatThrownBy(() -> readContents(original), "round %d, %s", round, name)
                    .isInstanceOf(ArchiveDamageException.class)
                    // A foreign catalog is authentic, and makes the first file that it lists foreign.
                    .hasMessageContaining(name.equals("catalog") ? original.toString() : name);
            Files.delete(file);
            assertThatThrownBy(() -> readContents(original)).hasMessageContainingAll(name, "missing");
            Files.write(file, intact);
        }
    }

    @Test
    void missingSegmentIsReportedWithItsEntries() throws IOException {
        Path archive = createArchive("archive");
        Files.delete(archive.resolve("00000003.log"));
        assertThatThrownBy(() -> readContents(archive)).hasMessageContaining("log entries 7 to 12");
    }

    @Test
    void tornTailIsIgnoredAndOverwritten() throws IOException {
        Path archive = createArchive("archive");
        Files.write(archive.resolve("00000004.log"), new byte[] {0, 0, 1, 0, 42}, StandardOpenOption.APPEND);
        assertThat(readContents(archive)).isEqualTo(listExpectedContents(LAST_INDEX));
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            writer.appendBatch(createBatch(LAST_INDEX + 1));
        }
        assertThat(readContents(archive)).isEqualTo(listExpectedContents(LAST_INDEX + 3));
    }

    @Test
    void appendToAFullDiskCanBeRepeated() throws IOException {
        Path archive = createArchive("archive");
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            writer.startSegment();
            Path segment = Files.createSymbolicLink(archive.resolve("00000005.log"), Path.of("/dev/full"));
            assertThatThrownBy(() -> writer.appendBatch(createBatch(LAST_INDEX + 1)))
                    .isInstanceOf(IOException.class);
            assertThat(writer.listTimelines().getLast().getLastIndex()).isEqualTo(LAST_INDEX);
            Files.delete(segment);
            writer.appendBatch(createBatch(LAST_INDEX + 1));
        }
        assertThat(readContents(archive)).isEqualTo(listExpectedContents(LAST_INDEX + 3));
    }

    @Test
    void outdatedCatalogYieldsEveryEntryOrAnError() throws IOException {
        Path archive = createArchive("archive");
        byte[] outdated = Files.readAllBytes(archive.resolve("catalog.copy"));
        Files.write(archive.resolve("catalog"), outdated);
        assertThat(readContents(archive)).isEqualTo(listExpectedContents(LAST_INDEX));
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            writer.startSegment();
            writer.appendBatch(createBatch(LAST_INDEX + 1));
        }
        Files.write(archive.resolve("catalog"), outdated);
        assertThatThrownBy(() -> readContents(archive)).hasMessageContaining("00000005.log is newer than the catalog");
        assertThatThrownBy(() -> ArchiveWriter.open(archive, key)).isInstanceOf(ArchiveDamageException.class);
    }

    @Test
    void timelineWithoutBaseIsReportedAsGap() throws IOException {
        Path archive = createArchive("archive");
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            Timeline previous = writer.listTimelines().getLast();
            writer.startTimeline(HISTORY_ID, 50);
            assertThatThrownBy(() -> addBase(writer, previous, 60)).hasMessageContaining("does not continue");
        }
        assertThatThrownBy(() -> readContents(archive)).hasMessageContaining("log entries 19 to 49 are missing");
    }

    @Test
    void wrongKeyIsNamedAsTheCause() throws IOException {
        Path archive = createArchive("archive");
        assertThatThrownBy(() -> ArchiveReader.open(archive, ArchiveKey.generate()))
                .hasMessageContaining("needs the archive key with fingerprint " + key.computeFingerprint());
    }

    @Test
    void deletionKeepsWhatTheOldestBaseNeeds() throws IOException {
        Path archive = createArchive("archive");
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            addBase(writer, writer.listTimelines().getLast(), 12);
            writer.deleteBefore(writer.listTimelines().getLast().bases().getLast());
        }
        assertThat(new ArchiveDirectory(archive, key).listDataFiles())
                .containsOnlyKeys("00000004.log", "00000005.base");
        assertThat(readContents(archive))
                .hasSize(1 + 6)
                .startsWith("review in the base")
                .endsWith("18: review 18");
    }

    @Test
    void reopenedArchiveExcludesAWriterInAnotherProcess() throws IOException {
        Path archive = createArchive("archive");
        try (ArchiveWriter _ = ArchiveWriter.open(archive, key)) {
            assertThat(lockInChildProcess(archive)).contains("in use by another archiver");
        }
        assertThat(lockInChildProcess(archive)).endsWith("locked");
    }

    @Test
    void entriesThatAreNoPartOfTheArchiveAreNotOpened() throws IOException {
        Path archive = createArchive("archive");
        // Unlike a directory without permissions, it fails for root too.
        Files.createSymbolicLink(archive.resolve("lost+found"), root.resolve("absent"));
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            writer.appendBatch(createBatch(LAST_INDEX + 1));
        }
    }

    @Test
    void writerDoesNotChangeADirectoryThatHasReplacedItsOwn() throws IOException {
        Path archive = createArchive("archive");
        Path volume = createArchive("volume");
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            Timeline timeline = writer.listTimelines().getLast();
            addBase(writer, timeline, 12);
            Files.move(archive, root.resolve("hidden"));
            Files.move(volume, archive);

            assertThat(List.<ThrowingCallable>of(
                            () -> writer.appendBatch(createBatch(LAST_INDEX + 1)),
                            writer::startSegment,
                            () -> addBase(writer, timeline, 15),
                            () -> writer.deleteBefore(
                                    writer.listTimelines().getLast().bases().getLast())))
                    .allSatisfy(change -> assertThatThrownBy(change).hasMessageContaining("no longer the file"));
        }
        assertThat(readContents(archive)).isEqualTo(listExpectedContents(LAST_INDEX));
    }

    @Test
    void deletionFreesSpaceWhileNoCatalogCanBeWritten() throws IOException {
        Path archive = createArchive("archive");
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            addBase(writer, writer.listTimelines().getLast(), 12);
            Path catalog = archive.resolve("catalog");
            Files.delete(catalog);
            Files.createDirectory(catalog);

            assertThatThrownBy(() -> writer.deleteBefore(
                            writer.listTimelines().getLast().bases().getLast()))
                    .isInstanceOf(IOException.class);

            assertThat(new ArchiveDirectory(archive, key).listDataFiles())
                    .containsOnlyKeys("00000004.log", "00000005.base");
            Files.delete(catalog);
            writer.repairCatalogCopy();
        }
        assertThat(ArchiveReader.open(archive, key).listDamage()).isEmpty();
    }

    @Test
    void readerStartsOverAfterADeletion() throws IOException {
        Path archive = createArchive("archive");
        ArchiveReader reader = ArchiveReader.open(archive, key);
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            addBase(writer, writer.listTimelines().getLast(), 12);
            writer.deleteBefore(writer.listTimelines().getLast().bases().getLast());
        }
        assertThatThrownBy(reader::listDamage).isInstanceOf(ArchiveChangedException.class);
        assertThat(reader.readWithRetry(ArchiveReader::listDamage)).isEmpty();
    }

    @Test
    void damagedForeignOrOutdatedCatalogCopyIsReportedAndRepaired() throws IOException {
        Path archive = createArchive("archive");
        Path copy = archive.resolve("catalog.copy");
        byte[] outdated = Files.readAllBytes(copy);
        byte[] foreign = Files.readAllBytes(createArchive("foreign").resolve("catalog.copy"));
        try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
            addBase(writer, writer.listTimelines().getLast(), 12);
        }
        for (byte[] content : List.of(outdated, foreign, Arrays.copyOf(outdated, 100))) {
            Files.write(copy, content);
            assertThat(ArchiveReader.open(archive, key).listDamage())
                    .singleElement()
                    .asString()
                    .contains("catalog.copy");
            try (ArchiveWriter writer = ArchiveWriter.open(archive, key)) {
                writer.repairCatalogCopy();
            }
            assertThat(ArchiveReader.open(archive, key).listDamage()).isEmpty();
        }
    }

    private static String lockInChildProcess(Path archive) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        LockProgram.class.getName(),
                        archive.toString())
                .redirectErrorStream(true)
                .start();
        try (var output = process.inputReader(UTF_8)) {
            return output.readAllAsString();
        }
    }

    static final class LockProgram {
        private LockProgram() {}

        public static void main(String[] arguments) throws IOException {
            try (ArchiveLock _ = new ArchiveLock(Path.of(arguments[0]))) {
                System.out.print("locked");
            }
        }
    }

    private static int measureFirstFrame(byte[] file) {
        return Math.clamp(Integer.BYTES + (long) Ints.fromByteArray(file), 1, file.length - 1);
    }

    /** Creates a base, and three segments of two batches each. */
    private Path createArchive(String name) throws IOException {
        try (ArchiveWriter writer = ArchiveWriter.open(root.resolve(name), key)) {
            writer.startTimeline(HISTORY_ID, 1);
            addBase(writer, writer.listTimelines().getLast(), BASE_INDEX);
            for (long firstIndex = 1; firstIndex < LAST_INDEX; firstIndex += 6) {
                writer.startSegment();
                writer.appendBatch(createBatch(firstIndex));
                writer.appendBatch(createBatch(firstIndex + 3));
            }
        }
        return root.resolve(name);
    }

    private void addBase(ArchiveWriter writer, Timeline timeline, long index) throws IOException {
        Path backup = Files.createTempDirectory(root, "backup");
        Files.writeString(backup.resolve("table"), "review in the base");
        Files.createFile(backup.resolve("empty"));
        StateHead head = new StateHead(
                1, new LogPosition(1, index), index, 0, VersionManifest.NO_PREVIOUS, new OutcomeTable(0, 0));
        writer.addBase(timeline, backup, head, new Base.Cutoff(index, 0));
    }

    private static LogBatch createBatch(long firstIndex) {
        return new LogBatch(
                null,
                LongStream.range(firstIndex, firstIndex + 3)
                        .mapToObj(index -> new CommittedEntry(
                                new LogPosition(1, index), index % 5 == 0 ? null : ("review " + index).getBytes(UTF_8)))
                        .toList());
    }

    private static List<String> listExpectedContents(long lastIndex) {
        return Stream.concat(
                        Stream.of("review in the base"),
                        LongStream.rangeClosed(BASE_INDEX + 1, lastIndex)
                                .mapToObj(index -> index + ": " + (index % 5 == 0 ? "none" : "review " + index)))
                .toList();
    }

    private List<String> readContents(Path archive) throws IOException {
        ArchiveReader reader = ArchiveReader.open(archive, key);
        Timeline timeline = reader.requireLatestTimeline();
        Base base = timeline.bases().getLast();
        Path target = Files.createTempDirectory(root, "extracted");
        reader.extractBase(timeline, base, target);
        List<String> contents = new ArrayList<>(List.of(Files.readString(target.resolve("table"))));
        reader.readEntries(
                timeline,
                base.index(),
                (index, entry) -> contents.add(index + ": " + (entry == null ? "none" : new String(entry, UTF_8))));
        return contents;
    }
}
