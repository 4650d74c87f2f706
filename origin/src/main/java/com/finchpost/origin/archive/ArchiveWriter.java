package com.finchpost.origin.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.files.DurableFiles;
import com.finchpost.origin.state.StateHead;
import com.finchpost.protocol.codec.Json;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes an archive, which it locks against other writers. A change is durable when its method returns. After an exception
 * or a crash it is absent or complete, and can be repeated. Thread-safe; storing a base does not delay appends.
 *
 * <p>Files are addressed by path, so every write and deletion first checks that the path still leads to the locked directory.
 */
public final class ArchiveWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);
    private static final long MAX_SEGMENT_BYTES = 256L << 20;

    private final ArchiveDirectory directory;
    private final ArchiveLock lock;

    /** Written only under this object's lock. */
    private volatile Catalog catalog;

    /** False from the start, because the copy can be damaged or outdated. Guarded by this object's lock. */
    private boolean isCopyCurrent;

    private ArchiveWriter(ArchiveDirectory directory, ArchiveLock lock) throws IOException {
        this.directory = directory;
        this.lock = lock;
        boolean isNew = !directory.containsArchive();
        catalog = isNew ? new Catalog(UUID.randomUUID(), 1, List.of(), List.of()) : directory.readCatalog();
        // First, because a partial base can have filled the disk.
        deleteFiles(Sets.difference(directory.listDataFiles().keySet(), catalog.listFileNames()));
        try (DirectoryStream<Path> temporaryFiles =
                Files.newDirectoryStream(directory.path(), "." + ArchiveDirectory.CATALOG_NAME + "*.tmp")) {
            for (Path file : temporaryFiles) {
                Files.delete(file);
            }
        }
        if (isNew) {
            commitStructure(catalog);
            LOGGER.info("Created the new archive {} in {}", catalog.archiveId(), directory.path());
        }
        // A killed writer can have left the last batch and catalog in the page cache alone.
        for (String fileName : directory.listDataFiles().keySet()) {
            DurableFiles.syncPath(directory.path().resolve(fileName));
        }
        DurableFiles.syncPath(directory.path());
    }

    /** Opens the archive in {@code directory}, or creates one if the directory holds no part of one. */
    public static ArchiveWriter open(Path directory, ArchiveKey key) throws IOException {
        DurableFiles.createDirectories(directory);
        ArchiveLock lock = new ArchiveLock(directory);
        try {
            return new ArchiveWriter(new ArchiveDirectory(directory, key), lock);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    UUID getArchiveId() {
        return catalog.archiveId();
    }

    ArchiveLock getLock() {
        return lock;
    }

    /** Returns the timelines, oldest first. */
    public List<Timeline> listTimelines() {
        return catalog.timelines();
    }

    List<String> listTrustRoots() {
        return catalog.trustRoots();
    }

    /** Replaces the stored trust roots, which are oldest first. */
    synchronized void storeTrustRoots(List<String> trustRoots) throws IOException {
        if (!trustRoots.equals(listTrustRoots())) {
            commitStructure(catalog.withTrustRoots(trustRoots));
        }
    }

    /** Starts a timeline whose first entry will have {@code firstIndex}. */
    public synchronized void startTimeline(UUID historyId, long firstIndex) throws IOException {
        Timeline timeline = new Timeline(
                historyId, List.of(), List.of(Segment.createEmpty(catalog.nextFileNumber(), firstIndex)), 0, null);
        commitStructure(catalog.withReservedFile().withTimelines(appendElement(listTimelines(), timeline)));
    }

    /** Appends {@code batch}, which must follow the last entry of the last timeline. */
    public synchronized void appendBatch(LogBatch batch) throws IOException {
        if (getLastSegment().byteCount() >= MAX_SEGMENT_BYTES || !isLastSegmentComplete()) {
            startSegment();
        }
        Segment segment = getLastSegment();
        Timeline extended;
        lock.checkHeld();
        try (FrameFile file = directory.openFile(
                catalog, segment.getFileName(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            checkArgument(
                    batch.getFirstIndex() == segment.lastIndex() + 1,
                    "the batch starts at index %s, expected %s",
                    batch.getFirstIndex(),
                    segment.lastIndex() + 1);
            file.truncateAt(segment.byteCount());
            file.writeFrame(batch.encode());
            file.syncFrames();
            extended = listTimelines().getLast().withBatch(batch, file.getOffset());
        }
        if (segment.byteCount() == 0) {
            DurableFiles.syncPath(directory.path());
        }
        Catalog updated = catalog.withLastTimeline(extended);
        writeCatalog(ArchiveDirectory.CATALOG_NAME, updated);
        catalog = updated;
    }

    /** Makes later entries go to a new file, so that a following base can replace all earlier ones. */
    public synchronized void startSegment() throws IOException {
        Timeline timeline = listTimelines().getLast();
        if (getLastSegment().byteCount() > 0) {
            Segment next = Segment.createEmpty(catalog.nextFileNumber(), timeline.getLastIndex() + 1);
            commitStructure(catalog.withReservedFile()
                    .withLastTimeline(timeline.withSegments(appendElement(timeline.segments(), next))));
        }
    }

    /**
     * Stores the verified backup in {@code backupDirectory}, whose state is {@code head}, as a base of the last timeline.
     *
     * @param expected that timeline, as it was at any time before the backup was taken
     * @throws IOException also if another timeline has started since
     */
    public void addBase(Timeline expected, Path backupDirectory, StateHead head, Base.Cutoff cutoff)
            throws IOException {
        long fileNumber = reserveFile();
        long byteCount;
        try {
            byteCount = writeBase(Base.formatFileName(fileNumber), backupDirectory);
        } catch (IOException | RuntimeException e) {
            deleteFiles(Set.of(Base.formatFileName(fileNumber)));
            throw e;
        }
        Base base = new Base(
                fileNumber, byteCount, head.position().index(), head.version(), head.timestampMillis(), cutoff);
        synchronized (this) {
            Timeline timeline = listTimelines().getLast();
            long segmentNumber = expected.segments().getLast().fileNumber();
            if (timeline.segments().stream().noneMatch(segment -> segment.fileNumber() == segmentNumber)
                    || base.index() + 1 < timeline.getFirstIndex()) {
                deleteFiles(Set.of(base.getFileName()));
                throw new IOException("the archived log does not continue the base backup at index " + base.index());
            }
            commitStructure(catalog.withLastTimeline(timeline.withBases(appendElement(timeline.bases(), base))));
        }
    }

    /** Deletes every base before {@code oldest}, and every segment that only those need. It needs no free space. */
    public synchronized void deleteBefore(Base oldest) throws IOException {
        List<Timeline> kept = new ArrayList<>(listTimelines().stream()
                .dropWhile(timeline -> !timeline.bases().contains(oldest))
                .toList());
        checkArgument(!kept.isEmpty(), "the archive has no base %s", oldest.getFileName());
        Timeline first = kept.getFirst();
        List<Base> bases =
                first.bases().stream().dropWhile(base -> !base.equals(oldest)).toList();
        List<Segment> segments = first.segments().stream()
                .dropWhile(segment -> segment.lastIndex() <= oldest.index()
                        && !segment.equals(first.segments().getLast()))
                .toList();
        kept.set(0, first.withBases(bases).withSegments(segments));
        Catalog updated = catalog.withTimelines(kept);
        // Also what an earlier, failed call has left. A base that is being stored has a higher number.
        Set<String> obsoleteNames = Sets.difference(
                Sets.union(
                        catalog.listFileNames(),
                        Maps.filterValues(directory.listDataFiles(), number -> number < oldest.fileNumber())
                                .keySet()),
                updated.listFileNames());
        if (!updated.equals(catalog)) {
            try {
                commitStructure(updated);
            } catch (IOException _) {
                // A full disk has space for the catalog only after the deletion. Any later write completes the change.
                catalog = updated;
                isCopyCurrent = false;
                deleteFiles(obsoleteNames);
                commitStructure(updated);
            }
        }
        deleteFiles(obsoleteNames);
    }

    /** Rewrites the catalog and its copy, if the copy is missing or may be outdated. */
    synchronized void repairCatalogCopy() throws IOException {
        if (!isCopyCurrent || !Files.exists(directory.path().resolve(ArchiveDirectory.CATALOG_COPY_NAME))) {
            commitStructure(catalog);
        }
    }

    /** Returns whether the newest base of {@code timeline} and every later segment have their listed sizes. */
    boolean isComplete(Timeline timeline) {
        if (timeline.bases().isEmpty()) {
            return false;
        }
        Base base = timeline.bases().getLast();
        return measureFile(base.getFileName()) >= base.byteCount()
                && timeline.segments().stream()
                        .filter(segment -> segment.lastIndex() > base.index())
                        .allMatch(this::isSegmentComplete);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private Segment getLastSegment() {
        return listTimelines().getLast().segments().getLast();
    }

    private boolean isLastSegmentComplete() {
        return isSegmentComplete(getLastSegment());
    }

    private boolean isSegmentComplete(Segment segment) {
        return measureFile(segment.getFileName()) >= segment.byteCount();
    }

    /** Returns 0 for a missing file. */
    private long measureFile(String fileName) {
        return directory.path().resolve(fileName).toFile().length();
    }

    private synchronized long reserveFile() throws IOException {
        commitStructure(catalog.withReservedFile());
        return catalog.nextFileNumber() - 1;
    }

    /** Returns the size of the file. */
    private long writeBase(String fileName, Path backupDirectory) throws IOException {
        List<BaseContents.StoredFile> files = new ArrayList<>();
        for (Path file : MoreFiles.listFiles(backupDirectory)) {
            files.add(new BaseContents.StoredFile(file.getFileName().toString(), Files.size(file)));
        }
        lock.checkHeld();
        try (FrameFile output =
                directory.openFile(catalog, fileName, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            output.writeFrame(Json.encode(new BaseContents(files)));
            for (BaseContents.StoredFile file : files) {
                try (InputStream input = Files.newInputStream(backupDirectory.resolve(file.name()))) {
                    for (long offset = 0; offset < file.byteCount(); offset += BaseContents.CHUNK_BYTES) {
                        output.writeFrame(input.readNBytes(BaseContents.CHUNK_BYTES));
                    }
                }
                // Gigabytes of dirty pages would delay the fsyncs of the log.
                output.syncFrames();
            }
            output.syncFrames();
            DurableFiles.syncPath(directory.path());
            return output.getOffset();
        }
    }

    /** The copy comes last, so it never lists what the catalog lacks. */
    private void commitStructure(Catalog updated) throws IOException {
        writeCatalog(ArchiveDirectory.CATALOG_NAME, updated);
        catalog = updated;
        isCopyCurrent = false;
        writeCatalog(ArchiveDirectory.CATALOG_COPY_NAME, updated);
        isCopyCurrent = true;
    }

    private void writeCatalog(String fileName, Catalog updated) throws IOException {
        lock.checkHeld();
        directory.writeCatalog(fileName, updated);
    }

    private void deleteFiles(Set<String> fileNames) throws IOException {
        for (String fileName : fileNames) {
            lock.checkHeld();
            Path file = directory.path().resolve(fileName);
            if (Files.exists(file)) {
                DurableFiles.deleteRecursively(file);
                LOGGER.info("Deleted {}", file);
            }
        }
    }

    private static <T> List<T> appendElement(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }
}
