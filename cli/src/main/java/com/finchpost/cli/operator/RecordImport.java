package com.finchpost.cli.operator;

import com.finchpost.cli.terminal.ProgressDisplay;
import com.finchpost.files.InputFiles;
import com.finchpost.store.bulk.ImportProgress;
import com.finchpost.store.bulk.ImportResult;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a bulk import from a file or standard input, with a progress bar. */
@FunctionalInterface
public interface RecordImport {
    ImportResult importRecords(InputStream records, InputRules rules, Consumer<ImportProgress> progressListener)
            throws IOException;

    /** Imports {@code file}: standard input for {@code -}, and no records for null. */
    static void runImport(@Nullable Path file, InputRules rules, PrintWriter output, RecordImport action)
            throws IOException {
        ImportResult result;
        try (InputStream records = file == null ? InputStream.nullInputStream() : InputFiles.openInput(file);
                ProgressDisplay progress = new ProgressDisplay()) {
            result = action.importRecords(records, rules, progress::showImport);
        }
        output.printf("Imported %d records into 2^%d buckets.%n", result.recordCount(), result.bucketBits());
        if (result.duplicateCount() > 0) {
            output.printf(
                    "%d lines were replaced by a later line with the same company and key.%n", result.duplicateCount());
        }
        if (result.unindexedCount() > 0) {
            output.printf(
                    "%d reviews are stored, but a filter can miss them: their JSON, rating or language is invalid.%n",
                    result.unindexedCount());
        }
    }
}
