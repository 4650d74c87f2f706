package com.finchpost.cli.client;

import com.finchpost.files.JsonLines;
import com.finchpost.files.LineErrors;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.bulk.CompanyCheck;
import com.finchpost.store.bulk.ImportRecord;
import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Reports each put of a review that an earlier line of the same input deletes. Not thread-safe. */
final class ReusedIdDetector implements CompanyCheck {
    private static final Bytes DELETE_MARKER = Bytes.ofUtf8("delete");

    private final LineErrors errors;
    private final NavigableSet<Long> companyDeleteLines = new TreeSet<>();

    /** The lines that put {@link #currentKey}, and those that delete it. */
    private final NavigableSet<Long> putLines = new TreeSet<>();

    private final NavigableSet<Long> deleteLines = new TreeSet<>();
    private Bytes currentKey = Bytes.EMPTY;

    ReusedIdDetector(LineErrors errors) {
        this.errors = errors;
    }

    /** Returns the records that this check expects for a line. A deleted company has the empty key, which sorts first. */
    static List<ImportRecord> listRecords(JsonLines.Line line) {
        List<ImportRecord> records = line.parse(Transaction.class, Transaction::operations).stream()
                .filter(operation -> operation.key() == null || operation.key().startsWith(CompanyKeys.REVIEW_PREFIX))
                .map(operation -> new ImportRecord(
                        new RecordKey(
                                CompanyId.parse(operation.company()).partitionHash(),
                                Bytes.ofUtf8(Strings.nullToEmpty(operation.key()))),
                        line.number(),
                        "",
                        "",
                        operation.op() == Operation.Kind.PUT ? Bytes.EMPTY : DELETE_MARKER))
                .toList();
        // A put that its own line deletes afterwards has no effect.
        Set<RecordKey> deletedKeys = new HashSet<>();
        List<ImportRecord> effectiveRecords = new ArrayList<>();
        for (ImportRecord record : records.reversed()) {
            if (record.value().equals(DELETE_MARKER)) {
                deletedKeys.add(record.key());
            } else if (deletedKeys.contains(record.key())
                    || deletedKeys.contains(new RecordKey(record.key().partitionHash(), Bytes.EMPTY))) {
                continue;
            }
            effectiveRecords.add(record);
        }
        return effectiveRecords;
    }

    @Override
    public void checkRecord(ImportRecord record) {
        if (!record.key().sortKey().equals(currentKey)) {
            finishKey();
            currentKey = record.key().sortKey();
        }
        if (currentKey.equals(Bytes.EMPTY)) {
            companyDeleteLines.add(record.lineNumber());
        } else if (record.value().equals(DELETE_MARKER)) {
            deleteLines.add(record.lineNumber());
        } else {
            putLines.add(record.lineNumber());
        }
    }

    @Override
    public void finishCompany() {
        finishKey();
    }

    private void finishKey() {
        // A line that deletes and puts the review replaces it, which is no takedown.
        Optional<Long> firstTakedownLine = putLines.isEmpty()
                ? Optional.empty()
                : Stream.of(deleteLines, companyDeleteLines.tailSet(putLines.first()))
                        .flatMap(lines -> lines.stream()
                                .filter(line -> !putLines.contains(line))
                                .limit(1))
                        .min(Comparator.naturalOrder());
        for (long putLine : putLines) {
            Stream.of(deleteLines.floor(putLine), companyDeleteLines.floor(putLine))
                    .filter(Objects::nonNull)
                    .max(Comparator.naturalOrder())
                    .filter(deleteLine -> !putLines.contains(deleteLine))
                    .or(() -> firstTakedownLine.filter(deleteLine -> deleteLine < putLine))
                    .ifPresent(deleteLine -> errors.addError(
                            putLine,
                            "line %d: '%s' is put after line %d takes it down (--allow-reused-id accepts it)"
                                    .formatted(putLine, currentKey.toUtf8(), deleteLine)));
        }
        putLines.clear();
        deleteLines.clear();
    }
}
