package com.finchpost.origin.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.setup.LogReader;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an archive as it was when it was opened, also while its archiver runs. A method either delivers everything that the
 * catalog lists, or throws {@link ArchiveDamageException} after the intact part, or {@link
 * ArchiveChangedException} if the archiver has deleted a needed file meanwhile. Thread-safe.
 */
public final class ArchiveReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveReader.class);

    private final ArchiveDirectory directory;
    private final Catalog catalog;

    private interface OutputFactory {
        OutputStream openOutput(String fileName) throws IOException;
    }

    /** Reads from an archive, with no effect that prevents a repetition after {@link ArchiveChangedException}. */
    public interface ReadOperation<T, E extends Exception> {
        T readArchive(ArchiveReader archive) throws IOException, E;
    }

    private ArchiveReader(ArchiveDirectory directory) throws IOException {
        this.directory = directory;
        catalog = directory.readCatalog();
    }

    public static ArchiveReader open(Path directory, ArchiveKey key) throws IOException {
        checkArgument(Files.isDirectory(directory), "the archive directory %s does not exist", directory);
        return new ArchiveReader(new ArchiveDirectory(directory, key));
    }

    /** Runs {@code operation}, and repeats it on the current catalog whenever the archiver has deleted a file that it needs. */
    public <T, E extends Exception> T readWithRetry(ReadOperation<T, E> operation) throws IOException, E {
        for (ArchiveReader reader = this; ; reader = new ArchiveReader(directory)) {
            try {
                return operation.readArchive(reader);
            } catch (ArchiveChangedException _) {
                LOGGER.info("The archiver has deleted old files of {}; starting over", directory.path());
            }
        }
    }

    /** Returns the timelines, oldest first. */
    public List<Timeline> listTimelines() {
        return catalog.timelines();
    }

    /**
     * Returns the origin's latest trust roots, if they are more than {@code known} and follow from its first, and otherwise
     * {@code known}. A replay misses those after a gap.
     */
    public List<TrustRoot> extendTrustChain(List<TrustRoot> known) {
        if (catalog.trustRoots().size() <= known.size()) {
            return known;
        }
        try {
            List<TrustRoot> successors = catalog.trustRoots().stream()
                    .skip(1)
                    .map(KeyEpoch::parseTrustRoot)
                    .toList();
            new TrustChain(successors).verifyFrom(known.getFirst());
            return Stream.concat(Stream.of(known.getFirst()), successors.stream())
                    .toList();
        } catch (VerificationException | IllegalArgumentException e) {
            // Compromised nodes must not be able to prevent a recovery.
            LOGGER.warn("Ignoring the trust roots in the catalog of {}: {}", directory.path(), e.getMessage());
            return known;
        }
    }

    /** Returns the newest timeline if it has a base. Otherwise any restore would lose entries, which the error names. */
    public Timeline requireLatestTimeline() throws ArchiveDamageException {
        Timeline restorable = listTimelines().reversed().stream()
                .filter(timeline -> !timeline.bases().isEmpty())
                .findFirst()
                .orElseThrow(() -> new ArchiveDamageException(directory.path() + " has no base backup yet"));
        Timeline latest = listTimelines().getLast();
        if (latest.bases().isEmpty()) {
            throw new ArchiveDamageException("%s has a gap, and no base backup after it yet: %s"
                    .formatted(directory.path(), describeGap(restorable, latest)));
        }
        return latest;
    }

    /** Says what separates two timelines. */
    public static String describeGap(Timeline earlier, Timeline later) {
        return earlier.historyId().equals(later.historyId()) && earlier.getLastIndex() + 1 < later.getFirstIndex()
                ? "log entries %d to %d are missing".formatted(earlier.getLastIndex() + 1, later.getFirstIndex() - 1)
                : "history %s ends at log entry %d, and history %s starts at entry %d"
                        .formatted(
                                earlier.historyId(), earlier.getLastIndex(), later.historyId(), later.getFirstIndex());
    }

    /** Writes the files of a backup into {@code targetDirectory}, which must be empty or absent. */
    public void extractBase(Timeline timeline, Base base, Path targetDirectory) throws IOException {
        checkArgument(timeline.bases().contains(base), "the timeline has no base %s", base.getFileName());
        Files.createDirectories(targetDirectory);
        readBase(base, name -> Files.newOutputStream(targetDirectory.resolve(name), StandardOpenOption.CREATE_NEW));
    }

    /** Reads every base and segment and the catalog's copy, and describes each that is damaged. */
    public List<String> listDamage() throws IOException {
        List<String> problems = new ArrayList<>();
        try {
            directory.checkCatalogCopy(catalog.archiveId());
        } catch (ArchiveDamageException e) {
            problems.add(e.getMessage() + "; the archiver rewrites the catalog's copy when it starts");
        }
        for (Timeline timeline : listTimelines()) {
            for (Base base : timeline.bases()) {
                try {
                    readBase(base, _ -> OutputStream.nullOutputStream());
                } catch (ArchiveDamageException e) {
                    problems.add(e.getMessage());
                }
            }
            for (Segment segment : timeline.segments()) {
                try {
                    readSegment(segment, Long.MAX_VALUE, (_, _) -> {});
                } catch (ArchiveDamageException e) {
                    problems.add(e.getMessage());
                }
            }
        }
        return problems;
    }

    private void readBase(Base base, OutputFactory outputs) throws IOException {
        String content = "the base backup of version " + base.version();
        try (FrameFile file = openFile(base.getFileName(), content)) {
            for (BaseContents.StoredFile stored : Json.decode(
                            readFrame(file, base.getFileName(), content), BaseContents.class)
                    .files()) {
                try (OutputStream output = outputs.openOutput(stored.name())) {
                    for (long offset = 0; offset < stored.byteCount(); offset += BaseContents.CHUNK_BYTES) {
                        output.write(readFrame(file, base.getFileName(), content));
                    }
                }
            }
        }
    }

    /** Visits the entries after {@code appliedIndex}, in order. All are committed; the last ones can be unsealed. */
    public void readEntries(Timeline timeline, long appliedIndex, LogReader.EntryVisitor visitor) throws IOException {
        if (appliedIndex + 1 < timeline.getFirstIndex()) {
            throw new ArchiveDamageException("%s lacks log entries %d to %d"
                    .formatted(directory.path(), appliedIndex + 1, timeline.getFirstIndex() - 1));
        }
        for (Segment segment : timeline.segments()) {
            if (segment.lastIndex() > appliedIndex) {
                readSegment(segment, appliedIndex, visitor);
            }
        }
    }

    private void readSegment(Segment segment, long appliedIndex, LogReader.EntryVisitor visitor) throws IOException {
        if (segment.byteCount() == 0) {
            return;
        }
        long nextIndex = segment.firstIndex();
        try (FrameFile file = openFile(segment.getFileName(), describeEntries(nextIndex, segment))) {
            while (nextIndex <= segment.lastIndex()) {
                LogBatch batch =
                        LogBatch.decode(readFrame(file, segment.getFileName(), describeEntries(nextIndex, segment)));
                if (batch.getFirstIndex() != nextIndex) {
                    throw createDamageError(
                            segment.getFileName(),
                            describeEntries(nextIndex, segment),
                            new IOException("the next batch starts at index " + batch.getFirstIndex()));
                }
                for (CommittedEntry entry : batch.entries()) {
                    if (entry.position().index() > appliedIndex) {
                        visitor.visitEntry(entry.position().index(), entry.content());
                    }
                }
                nextIndex = batch.getLastIndex() + 1;
            }
        }
    }

    private static String describeEntries(long firstIndex, Segment segment) {
        return "log entries " + firstIndex + " to " + segment.lastIndex();
    }

    private FrameFile openFile(String fileName, String content) throws IOException {
        try {
            return directory.openFile(catalog, fileName, StandardOpenOption.READ);
        } catch (NoSuchFileException e) {
            if (!directory.readCatalog().listFileNames().contains(fileName)) {
                throw new ArchiveChangedException(directory.path().resolve(fileName));
            }
            throw createDamageError(fileName, content, new IOException("the file is missing", e));
        }
    }

    private byte[] readFrame(FrameFile file, String fileName, String content) throws ArchiveDamageException {
        try {
            return file.readFrame();
        } catch (IOException e) {
            throw createDamageError(fileName, content, e);
        }
    }

    private ArchiveDamageException createDamageError(String fileName, String content, IOException cause) {
        return new ArchiveDamageException(
                "cannot read %s from %s: %s".formatted(content, directory.path().resolve(fileName), cause.getMessage()),
                cause);
    }
}
