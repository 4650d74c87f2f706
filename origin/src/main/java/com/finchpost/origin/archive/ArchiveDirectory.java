package com.finchpost.origin.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.files.DurableFiles;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Json;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of an archive, and the encoding of its {@link Catalog}. */
record ArchiveDirectory(Path path, ArchiveKey key) {
    static final String CATALOG_NAME = "catalog";

    /** The catalog without the latest appends, which {@link #readCatalog} finds in the last segment. */
    static final String CATALOG_COPY_NAME = "catalog.copy";

    private static final String HEADER_PREFIX = "finchpost archive 1, key ";
    private static final Pattern DATA_FILE_NAME = Pattern.compile("(\\d{8,18})\\.(base|log)");

    /** Returns the numbers of the bases and segments on disk, by file name. */
    Map<String, Long> listDataFiles() throws IOException {
        Map<String, Long> numbers = new TreeMap<>();
        for (Path file : MoreFiles.listFiles(path)) {
            Matcher matcher = DATA_FILE_NAME.matcher(file.getFileName().toString());
            if (matcher.matches()) {
                numbers.put(matcher.group(), Long.parseLong(matcher.group(1)));
            }
        }
        return numbers;
    }

    /** Returns whether the directory has any part of an archive. */
    boolean containsArchive() throws IOException {
        return Files.isDirectory(path)
                && (Files.exists(path.resolve(CATALOG_NAME))
                        || Files.exists(path.resolve(CATALOG_COPY_NAME))
                        || !listDataFiles().isEmpty());
    }

    /** Throws unless the directory has the archive {@code expectedId}. It changes nothing. */
    void checkIdentity(UUID expectedId) throws IOException {
        String advice =
                "; is its volume mounted? To change to another archive, revoke the archiver's credential and run 'finchpost archive init'";
        if (!containsArchive()) {
            throw new IOException("expected archive %s in %s, found none%s".formatted(expectedId, path, advice));
        }
        UUID actualId = decodeCatalog(CATALOG_NAME).archiveId();
        if (!actualId.equals(expectedId)) {
            throw new IOException(
                    "expected archive %s in %s, found %s%s".formatted(expectedId, path, actualId, advice));
        }
    }

    FrameFile openFile(Catalog catalog, String fileName, OpenOption... options) throws IOException {
        return new FrameFile(path.resolve(fileName), catalog.archiveId(), key, options);
    }

    void writeCatalog(String fileName, Catalog catalog) throws IOException {
        DurableFiles.writeFile(
                path.resolve(fileName),
                new ByteWriter()
                        .writeBytes(createHeader().getBytes(UTF_8))
                        .writeBytes(key.encryptBytes(Json.encode(catalog), createHeader()))
                        .toByteArray());
    }

    /** Returns the catalog, extended by the intact batches that follow it in the last segment. */
    Catalog readCatalog() throws IOException {
        Catalog catalog = decodeCurrentCatalog(CATALOG_NAME);
        return catalog.timelines().isEmpty() ? catalog : catalog.withLastTimeline(readTail(catalog));
    }

    /** Throws unless the catalog's copy could replace the catalog of {@code archiveId}. */
    void checkCatalogCopy(UUID archiveId) throws IOException {
        if (!decodeCurrentCatalog(CATALOG_COPY_NAME).archiveId().equals(archiveId)) {
            throw new ArchiveDamageException(path.resolve(CATALOG_COPY_NAME) + " is of another archive");
        }
    }

    private Catalog decodeCurrentCatalog(String fileName) throws IOException {
        // In this order, because a running archiver lists a file before it creates it.
        Map<String, Long> fileNumbers = listDataFiles();
        Catalog catalog = decodeCatalog(fileName);
        for (Map.Entry<String, Long> file : fileNumbers.entrySet()) {
            if (file.getValue() >= catalog.nextFileNumber()) {
                throw new ArchiveDamageException(
                        "%s is newer than the %s beside it: that is outdated, or the file is of another archive"
                                .formatted(path.resolve(file.getKey()), fileName));
            }
        }
        return catalog;
    }

    private Timeline readTail(Catalog catalog) throws IOException {
        Timeline timeline = catalog.timelines().getLast();
        Segment segment = timeline.segments().getLast();
        try (FrameFile file = openFile(catalog, segment.getFileName(), StandardOpenOption.READ)) {
            file.setOffset(segment.byteCount());
            for (Optional<byte[]> frame = file.tryReadFrame(); frame.isPresent(); frame = file.tryReadFrame()) {
                timeline = timeline.withBatch(LogBatch.decode(frame.get()), file.getOffset());
            }
        } catch (NoSuchFileException _) {
            // The segment is empty, or reading its entries reports the loss.
        }
        return timeline;
    }

    private Catalog decodeCatalog(String fileName) throws IOException {
        Path file = path.resolve(fileName);
        String advice = fileName.equals(CATALOG_NAME) && Files.exists(path.resolve(CATALOG_COPY_NAME))
                ? "; copy " + CATALOG_COPY_NAME
                        + " over it, after which a truncation of the last segment goes unnoticed"
                : "";
        if (!Files.exists(file)) {
            throw new ArchiveDamageException(path + " is not a complete archive: " + file + " is missing" + advice);
        }
        byte[] bytes = Files.readAllBytes(file);
        int headerLength = Math.min(bytes.length, createHeader().length());
        String header = new String(bytes, 0, headerLength, UTF_8);
        if (!header.equals(createHeader()) && header.matches(HEADER_PREFIX + "\\p{XDigit}{16}\n")) {
            throw new ArchiveDamageException("%s needs the archive key with fingerprint %s, but the given key has %s"
                    .formatted(file, header.substring(HEADER_PREFIX.length()).strip(), key.computeFingerprint()));
        }
        return Json.decode(
                key.decryptBytes(Arrays.copyOfRange(bytes, headerLength, bytes.length), header)
                        .orElseThrow(() -> new ArchiveDamageException(file + " is damaged" + advice)),
                Catalog.class);
    }

    private String createHeader() {
        return HEADER_PREFIX + key.computeFingerprint() + "\n";
    }
}
