package com.finchpost.cli.sync;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.operator.RecordComparison;
import com.finchpost.cli.terminal.TemporaryDirectory;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.store.bulk.ImportRecord;
import com.finchpost.store.bulk.InputRules;
import com.finchpost.store.bulk.SortedInput;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares all rows of one snapshot with an export, as {@code finchpost diff} does, and writes the differences. */
record Reconciliation(SourceReader reader, RecordClient records, ChangeWriter writer, int maxRemovals) {
    /** {@link RowChange#ofRow} has checked each row, and a check across rows would stop all companies. */
    private static final InputRules NO_RULES = new InputRules(true, true, true, true, true, false);

    /** Stand in the dump for rows that cannot be sent, so that their records are not removed. No row has these values. */
    private static final String INVALID_VALUE = "invalid";

    private static final String CONFLICTING_VALUE = "conflicting";

    private static final int ROWS_PER_CHUNK = 200;

    void reconcileRecords() throws SQLException, IOException, InterruptedException {
        try (TemporaryDirectory directory = new TemporaryDirectory(null);
                ResultSet rows = reader.openAllRows();
                SortedInput dump = SortedInput.sortRecords(openDump(rows), NO_RULES, directory.getPath(), _ -> {})) {
            // The first pass decides whether the removals are held, before any is sent.
            long removalCount = 0;
            boolean hasDifference = false;
            for (Iterator<RowChange> changes = compareRecords(dump); changes.hasNext(); ) {
                removalCount += changes.next().isAbsence() ? 1 : 0;
                hasDifference = true;
            }
            if (hasDifference) {
                for (Iterator<RowChange> changes = compareRecords(dump); changes.hasNext(); ) {
                    writer.addChange(changes.next(), removalCount > maxRemovals);
                }
                writer.flush();
            }
        }
    }

    /** Returns the rows in the import format, and reports those that cannot be sent. It needs no closing. */
    private InputStream openDump(ResultSet rows) {
        return new SequenceInputStream(Iterators.asEnumeration(new AbstractIterator<InputStream>() {
            @Override
            protected @Nullable InputStream computeNext() {
                try {
                    String lines = readLines(rows);
                    return lines == null ? endOfData() : new ByteArrayInputStream(lines.getBytes(UTF_8));
                } catch (SQLException e) {
                    throw new UncheckedIOException(new IOException(e.getMessage(), e));
                }
            }
        }));
    }

    private @Nullable String readLines(ResultSet rows) throws SQLException {
        StringBuilder lines = new StringBuilder();
        List<RowChange> errors = new ArrayList<>();
        int rowCount = 0;
        for (; rowCount < ROWS_PER_CHUNK && rows.next(); rowCount++) {
            RowChange change = reader.readChange(rows);
            RecordAddress address = change.address();
            if (change.error() != null) {
                errors.add(change);
            }
            if (address.error() == null) {
                String value = requireNonNullElse(change.value(), INVALID_VALUE);
                lines.append(Json.encodeLine(new CompanyRecord(address.company().toString(), address.key(), value)))
                        .append('\n');
            }
        }
        if (!errors.isEmpty()) {
            writer.reportErrors(errors);
        }
        return rowCount == 0 ? null : lines.toString();
    }

    private Iterator<RowChange> compareRecords(SortedInput dump) throws IOException, InterruptedException {
        var comparison = new RecordComparison(
                markConflicts(dump.iterateRecords()), records.openExport().records(), _ -> {});
        return new AbstractIterator<>() {
            @Override
            protected @Nullable RowChange computeNext() {
                while (comparison.hasNext()) {
                    RecordComparison.Difference difference = comparison.compareNext();
                    if (difference != null
                            && isManagedKey(difference.key())
                            && !INVALID_VALUE.equals(difference.dumpValue())) {
                        return toChange(difference.company(), difference.key(), difference.dumpValue());
                    }
                }
                return endOfData();
            }
        };
    }

    private static RowChange toChange(CompanyId company, String key, @Nullable String value) {
        RecordAddress address = new RecordAddress(company, key, null);
        return CONFLICTING_VALUE.equals(value)
                ? new RowChange(address, null, RowChange.CONFLICT_ERROR)
                : new RowChange(address, value, null);
    }

    private static boolean isManagedKey(String key) {
        return key.equals(CompanyKeys.SCORE) || key.startsWith(CompanyKeys.REVIEW_PREFIX);
    }

    /** A table has no last line that could win among the rows of one key, such as those of www.HOST and HOST. */
    private static Iterator<ImportRecord> markConflicts(Iterator<ImportRecord> sortedRecords) {
        PeekingIterator<ImportRecord> source = Iterators.peekingIterator(sortedRecords);
        return Iterators.transform(source, first -> {
            boolean hasConflict = false;
            while (source.hasNext() && requireNonNull(source.peek()).key().equals(first.key())) {
                hasConflict |= !requireNonNull(source.next()).value().equals(first.value());
            }
            return hasConflict
                    ? new ImportRecord(first.key(), 0, first.name(), "", Bytes.ofUtf8(CONFLICTING_VALUE))
                    : first;
        });
    }
}
