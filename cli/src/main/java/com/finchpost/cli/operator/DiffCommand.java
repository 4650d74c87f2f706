package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.cli.terminal.IdOrderMarker;
import com.finchpost.cli.terminal.InputOptions;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TemporaryDirectory;
import com.finchpost.files.InputFiles;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.origin.log.LogFormat;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.store.bulk.SortedInput;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "diff", description = "Print the transactions that make the network equal to a dump, for 'write'.")
public final class DiffCommand extends PrintingCommand implements Callable<Integer> {
    /** A batch ends between two companies at this size, and inside a company at twice this size. */
    private static final int BATCH_DIFFERENCE_COUNT = 2000;

    private static final int BATCH_BYTES = 2 << 20;

    @Mixin
    private AdminOptions admin;

    @Mixin
    private InputOptions input;

    @Option(names = "--allow-reused-id", description = "Also add records that were taken down, but are in the dump.")
    private boolean allowReusedId;

    @Option(
            names = "--record-takedowns",
            description =
                    "DUMP is an old one: change no record, but mark its reviews that the network lacks as taken down.")
    private boolean recordTakedowns;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description =
                    "Where to sort the dump, which takes about half its size, and to hold the output. Default: the system's.")
    private @Nullable Path temporaryParent;

    @Parameters(paramLabel = "DUMP", description = "All records in the import format, or - for standard input.")
    private Path dumpFile;

    private final List<RecordComparison.Difference> batch = new ArrayList<>();
    private final List<String> unrecordedNames = new ArrayList<>();
    private long exportVersion;
    private boolean hasRestorableDeletes;
    private long batchBytes;
    private long addedCount;
    private long changedCount;
    private long deletedCount;
    private long skippedCount;
    private long unconvertedCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (RecordClient client = admin.openRecordClient();
                TemporaryDirectory directory = new TemporaryDirectory(temporaryParent)) {
            // Sorting takes minutes, so a wrong credential must fail first.
            hasRestorableDeletes = client.fetchLogFormat() >= LogFormat.TAKEDOWN_RECORDS && !recordTakedowns;
            try (SortedInput dump = sortDump(directory.getPath())) {
                checkArgument(dump.getTotals().completedRecords() > 0, "%s holds no records", dumpFile);
                RecordClient.RecordStream export = client.openExport();
                exportVersion = export.version();
                var differences = new RecordComparison(dump.iterateRecords(), export.records(), unrecordedNames::add);
                compareRecords(client, differences, directory.getPath().resolve("pending.jsonl"));
                printNotice(
                        recordTakedowns
                                ? "version %d lacks %d reviews whose takedown is not recorded"
                                        .formatted(export.version(), addedCount)
                                : "against version %d, the dump adds %d records, changes %d and deletes %d"
                                        .formatted(export.version(), addedCount, changedCount, deletedCount));
            }
        }
        if (skippedCount > 0) {
            printNotice("left out " + skippedCount
                    + " records that were taken down; remove them from the database, or pass --allow-reused-id");
        }
        if (unconvertedCount > 0) {
            printNotice("left " + unconvertedCount
                    + " published reviews unconverted; see 'Converting stored ids' in docs/guides/database.md");
        }
        return skippedCount == 0 && unconvertedCount == 0 ? 0 : 1;
    }

    private SortedInput sortDump(Path directory) throws IOException {
        try (InputStream records = InputFiles.openInput(dumpFile)) {
            return SortedInput.sortRecords(records, input.toRules(), directory, _ -> {});
        }
    }

    /** Transactions wait in {@code pendingFile} until the end, because any key can stop the comparison, and a part could remove a moved review. */
    private void compareRecords(RecordClient client, RecordComparison comparison, Path pendingFile)
            throws IOException, InterruptedException {
        try (IdConversionMatcher matcher = new IdConversionMatcher(
                allowReusedId,
                pendingFile.resolveSibling("unmatched-values"),
                group -> addGroup(client, group, pendingFile))) {
            while (comparison.hasNext()) {
                RecordComparison.Difference difference = comparison.compareNext();
                if (difference != null) {
                    matcher.addDifference(difference);
                }
                if (unrecordedNames.size() == RecordApi.MAX_BATCH_SIZE
                        || (!comparison.hasNext() && !unrecordedNames.isEmpty())) {
                    client.recordNames(unrecordedNames);
                    unrecordedNames.clear();
                }
            }
            matcher.finishCompany();
        }
        printBatch(client, pendingFile);
        try (Reader reader = Files.newBufferedReader(pendingFile)) {
            reader.transferTo(getOutput());
        }
        checkOutput();
    }

    /** Adds differences that must be in one transaction. */
    private void addGroup(RecordClient client, List<RecordComparison.Difference> group, Path pendingFile)
            throws IOException, InterruptedException {
        if (recordTakedowns && !group.stream().allMatch(RecordComparison.Difference::isMissingReview)) {
            return;
        }
        boolean isSameCompany = !batch.isEmpty()
                && batch.getLast().company().equals(group.getFirst().company());
        int scale = isSameCompany ? 2 : 1;
        if (batch.size() >= scale * BATCH_DIFFERENCE_COUNT || batchBytes >= (long) scale * BATCH_BYTES) {
            printBatch(client, pendingFile);
        }
        batch.addAll(group);
        batchBytes +=
                group.stream().mapToInt(RecordComparison.Difference::countBytes).sum();
    }

    /** Prints one transaction per company, so that its score and its reviews change in the same version. */
    private void printBatch(RecordClient client, Path pendingFile) throws IOException, InterruptedException {
        List<RecordApi.CompanyKey> addedKeys = batch.stream()
                .filter(difference -> difference.storedValue() == null)
                .map(RecordComparison.Difference::toCompanyKey)
                .toList();
        if (!allowReusedId && !addedKeys.isEmpty()) {
            Set<RecordApi.CompanyKey> removedKeys = new LinkedHashSet<>(client.selectRemovedKeys(addedKeys));
            if (!recordTakedowns) {
                removedKeys.removeAll(listUnchangedConversions());
            }
            // Without its put, the delete of a conversion would remove a review that the dump has.
            Predicate<RecordComparison.Difference> isBlockedDelete = difference -> difference.dumpValue() == null
                    && AscendingIds.isConvertible(difference.key())
                    && removedKeys.contains(toConvertedKey(difference));
            if (!recordTakedowns) {
                reportRemovedKeys(
                        removedKeys, batch.stream().filter(isBlockedDelete).toList());
            }
            batch.removeIf(isBlockedDelete.or(difference -> removedKeys.contains(difference.toCompanyKey())));
        }
        batch.forEach(this::countDifference);
        StringBuilder lines = new StringBuilder();
        for (List<RecordComparison.Difference> differences : Multimaps.asMap(
                        Multimaps.index(batch, RecordComparison.Difference::company))
                .values()) {
            List<Precondition> preconditions = differences.stream()
                    .flatMap(difference -> difference.toPrecondition().stream())
                    .collect(Collectors.toCollection(ArrayList::new));
            if (!input.toRules().allowUnorderedIds()
                    && !recordTakedowns
                    && differences.stream()
                            .anyMatch(difference -> difference.dumpValue() != null
                                    && difference.key().startsWith(CompanyKeys.REVIEW_PREFIX))) {
                preconditions.add(IdOrderMarker.createPrecondition(
                        differences.getFirst().company().toString()));
            }
            Transaction transaction = new Transaction(
                    null,
                    preconditions.isEmpty() ? null : preconditions,
                    Lists.transform(
                            differences,
                            difference -> recordTakedowns ? difference.toDelete() : difference.toOperation()),
                    null,
                    exportVersion,
                    hasRestorableDeletes ? true : null);
            lines.append(Json.encodeLine(transaction)).append('\n');
        }
        Files.writeString(pendingFile, lines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        batch.clear();
        batchBytes = 0;
    }

    /** Returns the converted keys that get the value of a stored form. That value is published already. */
    private Set<RecordApi.CompanyKey> listUnchangedConversions() {
        Map<RecordApi.CompanyKey, RecordComparison.Difference> differences =
                Maps.uniqueIndex(batch, RecordComparison.Difference::toCompanyKey);
        Set<RecordApi.CompanyKey> keys = new HashSet<>();
        for (RecordComparison.Difference delete : batch) {
            if (delete.dumpValue() == null && AscendingIds.isConvertible(delete.key())) {
                RecordComparison.Difference put = differences.get(toConvertedKey(delete));
                if (put != null && put.addsValueOf(delete)) {
                    keys.add(put.toCompanyKey());
                }
            }
        }
        return keys;
    }

    /** {@code blockedDeletes} are those of the stored reviews whose converted key is in {@code removedKeys}. */
    private void reportRemovedKeys(
            Set<RecordApi.CompanyKey> removedKeys, List<RecordComparison.Difference> blockedDeletes) {
        ListMultimap<RecordApi.CompanyKey, RecordComparison.Difference> deletesByConvertedKey =
                Multimaps.index(blockedDeletes, DiffCommand::toConvertedKey);
        for (RecordApi.CompanyKey key : removedKeys) {
            List<RecordComparison.Difference> deletes = deletesByConvertedKey.get(key);
            if (deletes.isEmpty()) {
                printNotice("'" + key.key() + "' of " + key.company() + " was taken down");
                skippedCount++;
            } else {
                // Before log format 6, the origin recorded both causes as the same delete.
                printNotice("'" + deletes.getFirst().key() + "' of " + key.company()
                        + " is published, but stays unconverted: '" + key.key()
                        + "' was taken down, or was deleted when its id was converted back");
                unconvertedCount++;
            }
        }
    }

    private static RecordApi.CompanyKey toConvertedKey(RecordComparison.Difference difference) {
        return new RecordApi.CompanyKey(difference.company().toString(), AscendingIds.complementKey(difference.key()));
    }

    private void countDifference(RecordComparison.Difference difference) {
        if (difference.storedValue() == null) {
            addedCount++;
        } else if (difference.dumpValue() == null) {
            deletedCount++;
        } else {
            changedCount++;
        }
    }
}
