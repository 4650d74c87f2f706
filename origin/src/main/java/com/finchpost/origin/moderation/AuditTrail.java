package com.finchpost.origin.moderation;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who changed which keys, when and why. One table has every transaction of the last {@link #RECENT_DAY_COUNT} days, and
 * another has the {@linkplain AuditEntry#isDecision decisions} for ever. A day expires with a single range deletion.
 *
 * <pre>
 * key   = table prefix || u64 day || u64 timestamp_millis || u64 index of the chunk in its version
 * value = the CompressedBlock of a JSON array of entries
 * </pre>
 */
public final class AuditTrail {
    static final int RECENT_DAY_COUNT = 30;

    private static final Bytes RECENT = Bytes.ofUtf8("audit/recent/");
    private static final Bytes DECISIONS = Bytes.ofUtf8("audit/decisions/");
    private static final int OPERATIONS_PER_CHUNK = 1000;
    private static final int MAX_CHUNK_BYTES = 64 << 20;
    private static final int CHUNKS_PER_SCAN = 64;

    /** Bound the memory and the time of one read. */
    private static final int MAX_PAGE_BYTES = 2 << 20;

    private static final int MAX_SCANNED_BYTES = 64 << 20;

    /** Where a chunk is in the trail. */
    public record Position(long timestampMillis, long chunkIndex) {}

    /** Entries in the order of their versions, and where to continue unless the trail ends. */
    public record Page(List<AuditEntry> entries, @Nullable Position next) {}

    private AuditTrail() {}

    /** Returns entries from {@code start} on, for a non-null {@code company} only those that changed it. */
    public static Page readPage(StoreReader store, Position start, @Nullable CompanyId company)
            throws VerificationException {
        long recentStartMillis = store.scanMetadata(RECENT, Bytes.EMPTY, 1).keySet().stream()
                .mapToLong(key -> decodePosition(key).timestampMillis())
                .findFirst()
                .orElse(Long.MAX_VALUE);
        boolean isRecent = start.timestampMillis() >= recentStartMillis;
        Bytes table = isRecent ? RECENT : DECISIONS;
        List<AuditEntry> entries = new ArrayList<>();
        Position next = start;
        long pageBytes = 0;
        long scannedBytes = 0;
        while (true) {
            Map<Bytes, Bytes> chunks = store.scanMetadata(table, createKey(table, next), CHUNKS_PER_SCAN);
            for (Map.Entry<Bytes, Bytes> chunk : chunks.entrySet()) {
                Position position = decodePosition(chunk.getKey());
                if (!isRecent && position.timestampMillis() >= recentStartMillis) {
                    return new Page(entries, new Position(recentStartMillis, 0));
                }
                byte[] json = CompressedBlock.decode(chunk.getValue().array(), MAX_CHUNK_BYTES);
                boolean hasMatch = entries.addAll(selectEntries(Json.decode(json, AuditEntry[].class), company));
                pageBytes += hasMatch ? json.length : 0;
                scannedBytes += json.length;
                next = new Position(position.timestampMillis(), position.chunkIndex() + 1);
                if (pageBytes >= MAX_PAGE_BYTES || scannedBytes >= MAX_SCANNED_BYTES) {
                    return new Page(entries, next);
                }
            }
            if (chunks.size() < CHUNKS_PER_SCAN) {
                boolean isEnd = isRecent || recentStartMillis == Long.MAX_VALUE;
                return new Page(entries, isEnd ? null : new Position(recentStartMillis, 0));
            }
        }
    }

    /** Adds the {@code entries} of the version at {@code timestampMillis}, and drops the days that have expired. */
    static void appendVersion(
            WriteTransaction store, long previousMillis, long timestampMillis, List<AuditEntry> entries) {
        writeChunks(store, RECENT, timestampMillis, entries);
        writeChunks(
                store,
                DECISIONS,
                timestampMillis,
                entries.stream().filter(AuditEntry::isDecision).toList());
        long previousDay = TimeUnit.MILLISECONDS.toDays(previousMillis);
        long firstKeptDay = TimeUnit.MILLISECONDS.toDays(timestampMillis) - RECENT_DAY_COUNT;
        for (long day = Math.max(0, previousDay - RECENT_DAY_COUNT); day <= previousDay && day < firstKeptDay; day++) {
            store.deleteMetadataPrefix(Bytes.wrap(writeDayPrefix(RECENT, day).toByteArray()));
        }
    }

    private static List<AuditEntry> selectEntries(AuditEntry[] entries, @Nullable CompanyId company) {
        if (company == null) {
            return List.of(entries);
        }
        List<String> spellings = List.of(company.toString(), company.formatHash());
        return Stream.of(entries)
                .filter(entry -> entry.operations().stream().anyMatch(change -> spellings.contains(change.company())))
                .toList();
    }

    private static void writeChunks(
            WriteTransaction store, Bytes table, long timestampMillis, List<AuditEntry> entries) {
        List<List<AuditEntry>> chunks = new ArrayList<>();
        int operationCount = OPERATIONS_PER_CHUNK;
        for (AuditEntry entry : entries) {
            if (operationCount >= OPERATIONS_PER_CHUNK) {
                chunks.add(new ArrayList<>());
                operationCount = 0;
            }
            chunks.getLast().add(entry);
            operationCount += entry.operations().size();
        }
        List<Bytes> values = chunks.parallelStream()
                .map(chunk -> Bytes.wrap(CompressedBlock.encode(Json.encode(chunk))))
                .toList();
        for (int index = 0; index < values.size(); index++) {
            store.putMetadata(createKey(table, new Position(timestampMillis, index)), values.get(index));
        }
    }

    private static Bytes createKey(Bytes table, Position position) {
        return Bytes.wrap(writeDayPrefix(table, TimeUnit.MILLISECONDS.toDays(position.timestampMillis()))
                .writeLong(position.timestampMillis())
                .writeLong(position.chunkIndex())
                .toByteArray());
    }

    private static ByteWriter writeDayPrefix(Bytes table, long day) {
        return new ByteWriter().writeBytes(table.array()).writeLong(day);
    }

    private static Position decodePosition(Bytes key) {
        ByteBuffer suffix = ByteBuffer.wrap(key.array()).position(key.length() - 2 * Long.BYTES);
        return new Position(suffix.getLong(), suffix.getLong());
    }
}
