package com.finchpost.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes version 1 of the pgoutput protocol, as far as keys go. No I/O. Not thread-safe. */
final class EventDecoder {
    /** PostgreSQL counts from 2000-01-01. */
    private static final long EPOCH_MILLIS = 946_684_800_000L;

    private final SourceSchema schema;

    /** The index in a tuple of each key column, or -1 if old tuples lack it. Only configured tables have an entry. */
    private final Map<Integer, List<Integer>> keyIndexesByOid = new HashMap<>();

    sealed interface Event {}

    record Begin(int transactionId, long commitMillis) implements Event {}

    record Commit(long endLsn) implements Event {}

    record Message(String content) implements Event {}

    /** The keys of one row, before and after its change. */
    record Rows(List<RowKey> keys) implements Event {}

    /** A change whose keys are unknown. */
    record Gap(String reason) implements Event {}

    EventDecoder(SourceSchema schema) {
        this.schema = schema;
    }

    /** Returns null for a message that the connector has no use for. */
    @Nullable
    Event decodeMessage(ByteBuffer message) {
        byte type = message.get();
        return switch (type) {
            case 'B' -> {
                long commitMicros = skipBytes(message, Long.BYTES).getLong();
                yield new Begin(message.getInt(), EPOCH_MILLIS + commitMicros / 1000);
            }
            case 'C' -> new Commit(skipBytes(message, 1 + Long.BYTES).getLong());
            case 'M' -> {
                String prefix = readTerminatedText(skipBytes(message, 1 + Long.BYTES));
                yield prefix.equals(ChangeStream.MARKER_PREFIX) ? new Message(readText(message)) : null;
            }
            case 'R' -> {
                recordRelation(message);
                yield null;
            }
            case 'I', 'U', 'D' -> decodeRow(type, message);
            case 'T' -> decodeTruncate(message);
            default -> null;
        };
    }

    private void recordRelation(ByteBuffer message) {
        int oid = message.getInt();
        SourceTable table = findTable(oid);
        if (table == null) {
            return;
        }
        // The schema's name, the table's name and the kind of replica identity.
        var _ = readTerminatedText(message);
        var _ = readTerminatedText(message);
        int columnCount = skipBytes(message, 1).getShort();
        Map<String, Integer> indexesByName = new HashMap<>();
        for (int index = 0; index < columnCount; index++) {
            boolean isInReplicaIdentity = (message.get() & 1) != 0;
            indexesByName.put(readTerminatedText(message), isInReplicaIdentity ? index : -1);
            skipBytes(message, 2 * Integer.BYTES);
        }
        keyIndexesByOid.put(
                oid,
                table.keyColumns().stream()
                        .map(name -> indexesByName.getOrDefault(name, -1))
                        .toList());
    }

    private @Nullable Event decodeRow(byte type, ByteBuffer message) {
        int oid = message.getInt();
        List<Integer> keyIndexes = keyIndexesByOid.get(oid);
        if (keyIndexes == null) {
            return null;
        }
        // An update has an old tuple only if the replica identity is FULL, has changed, or has a TOASTed column.
        List<List<String>> tuples = new ArrayList<>();
        while (message.hasRemaining()) {
            List<String> tuple = readKeyColumns(skipBytes(message, 1), keyIndexes, tuples);
            if (tuple == null) {
                return new Gap("a change lacks a key column");
            }
            tuples.add(tuple);
        }
        boolean hasSameKey = type == 'U' && tuples.getFirst().equals(tuples.getLast());
        boolean isCompany = oid == (int) schema.companies().oid();
        return new Rows(tuples.stream()
                .<RowKey>map(columns -> isCompany
                        ? new RowKey.Company(columns.get(0), columns.get(1), !hasSameKey)
                        : new RowKey.Review(columns.get(0), columns.get(1), columns.size() > 2 ? columns.get(2) : null))
                .toList());
    }

    /** An unchanged TOASTed column is taken from the first of {@code earlierTuples}. Returns null if one is unknown. */
    private static @Nullable List<String> readKeyColumns(
            ByteBuffer message, List<Integer> keyIndexes, List<List<String>> earlierTuples) {
        Map<Integer, String> valuesByIndex = new HashMap<>();
        int columnCount = message.getShort();
        for (int index = 0; index < columnCount; index++) {
            byte kind = message.get();
            int keyIndex = keyIndexes.indexOf(index);
            if (kind == 't' && keyIndex < 0) {
                skipBytes(message, message.getInt());
            } else if (kind == 't') {
                valuesByIndex.put(index, readText(message));
            } else if (kind == 'n') {
                valuesByIndex.put(index, "");
            } else if (keyIndex >= 0 && !earlierTuples.isEmpty()) {
                valuesByIndex.put(index, earlierTuples.getFirst().get(keyIndex));
            }
        }
        return valuesByIndex.keySet().containsAll(keyIndexes)
                ? keyIndexes.stream().map(valuesByIndex::get).toList()
                : null;
    }

    private @Nullable Event decodeTruncate(ByteBuffer message) {
        int tableCount = message.getInt();
        skipBytes(message, 1);
        for (int index = 0; index < tableCount; index++) {
            SourceTable table = findTable(message.getInt());
            if (table != null) {
                return new Gap(table.name() + " was truncated");
            }
        }
        return null;
    }

    private @Nullable SourceTable findTable(int oid) {
        if (oid == (int) schema.companies().oid()) {
            return schema.companies();
        }
        return oid == (int) schema.reviews().oid() ? schema.reviews() : null;
    }

    private static ByteBuffer skipBytes(ByteBuffer message, int byteCount) {
        return message.position(message.position() + byteCount);
    }

    private static String readText(ByteBuffer message) {
        return readText(message, message.getInt());
    }

    private static String readText(ByteBuffer message, int byteCount) {
        byte[] bytes = new byte[byteCount];
        message.get(bytes);
        return new String(bytes, UTF_8);
    }

    private static String readTerminatedText(ByteBuffer message) {
        int byteCount = 0;
        while (message.get(message.position() + byteCount) != 0) {
            byteCount++;
        }
        String text = readText(message, byteCount);
        skipBytes(message, 1);
        return text;
    }
}
