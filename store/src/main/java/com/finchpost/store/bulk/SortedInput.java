package com.finchpost.store.bulk;

import static java.util.Objects.requireNonNull;

import com.finchpost.files.JsonLines;
import com.finchpost.files.LineErrors;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.company.ReservedPartitions;
import com.google.common.collect.Iterators;
import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a JSON Lines input of any size, checked and sorted by key in bounded memory. They wait on disk, as
 * compressed runs in one spill file per hash prefix.
 */
public final class SortedInput implements AutoCloseable {
    /** Fits the largest value with every byte written as a six-character escape. */
    private static final int MAX_RECORD_LINE_BYTES = 8 * Limits.MAX_VALUE_BYTES;

    private final List<SpillFile> spillFiles;
    private final ImportProgress totals;
    private final AliasCollector aliases;
    private SpillFile.@Nullable RunMerge openMerge;

    /** Converts a line to its records. Called on several threads. */
    public interface LineParser {
        List<ImportRecord> parseRecords(JsonLines.Line line);
    }

    private SortedInput(List<SpillFile> spillFiles, ImportProgress totals, AliasCollector aliases) {
        this.aliases = aliases;
        this.spillFiles = spillFiles;
        this.totals = totals;
    }

    /**
     * Sorts {@code records.jsonl} into the existing {@code directory}, which the caller deletes.
     *
     * @throws IllegalArgumentException listing the invalid lines
     */
    public static SortedInput sortRecords(
            InputStream input, InputRules rules, Path directory, Consumer<ImportProgress> progressListener)
            throws IOException {
        return sortRecords(input, rules, directory, progressListener, WorkerGroup.createForHeap());
    }

    /** Sorts the records of {@code lines} in {@code directory}, and passes each company's to new checks. */
    public static void checkCompanies(
            JsonLines lines, LineParser parser, Path directory, Supplier<List<CompanyCheck>> checkFactory)
            throws IOException {
        WorkerGroup workers = WorkerGroup.createForHeap();
        List<SpillFile> spillFiles = createSpillFiles(directory);
        new SpillPhase(lines, parser, new LineErrors(), spillFiles, _ -> {}).spillInput(workers);
        scanFiles(spillFiles, checkFactory, workers);
    }

    static SortedInput sortRecords(
            InputStream input,
            InputRules rules,
            Path directory,
            Consumer<ImportProgress> progressListener,
            WorkerGroup workers)
            throws IOException {
        CountingInputStream countedInput = new CountingInputStream(input);
        LongFunction<ImportProgress> toProgress =
                count -> new ImportProgress(ImportProgress.Phase.READING, count, 0, countedInput.getCount());
        LineErrors errors = new LineErrors();
        AliasCollector aliases = new AliasCollector(errors);
        LineParser parser = line -> {
            ImportRecord record = errors.parseLine(
                    line, CompanyRecord.class, parsed -> ImportRecord.of(parsed, line.number(), rules));
            if (record == null) {
                return List.of();
            }
            aliases.addRecord(record);
            return List.of(record);
        };
        List<SpillFile> spillFiles = createSpillFiles(directory);
        long lineCount = new SpillPhase(
                        new JsonLines(countedInput, MAX_RECORD_LINE_BYTES),
                        parser,
                        errors,
                        spillFiles,
                        count -> progressListener.accept(toProgress.apply(count)))
                .spillInput(workers);
        aliases.checkChains();
        aliases.checkSellers();
        Set<SpillFile> filesWithRedirects = aliases.getCompanies().stream()
                .map(company -> selectFile(spillFiles, company))
                .collect(Collectors.toSet());
        scanFiles(
                spillFiles.stream()
                        .filter(file -> file.needsChecks(rules) || filesWithRedirects.contains(file))
                        .toList(),
                () -> {
                    List<CompanyCheck> checks = new ArrayList<>(rules.createDumpChecks(errors));
                    checks.add(aliases::checkRecord);
                    return checks;
                },
                workers);
        errors.throwIfAny();
        return new SortedInput(spillFiles, toProgress.apply(lineCount), aliases);
    }

    /** Returns the records in order, duplicates included. The iterator is valid until {@link #close}. */
    public Iterator<ImportRecord> iterateRecords() {
        return Iterators.concat(Iterators.transform(spillFiles.iterator(), file -> {
            close();
            openMerge = file.openMerge();
            return openMerge;
        }));
    }

    @Override
    public void close() {
        if (openMerge != null) {
            openMerge.close();
            openMerge = null;
        }
    }

    /** Returns the progress at the end of the input. */
    public ImportProgress getTotals() {
        return totals;
    }

    /** Adds the derived records that list the input's aliases. */
    void appendAliasEntries() throws IOException {
        List<ImportRecord> entries = aliases.listEntries();
        if (!entries.isEmpty()) {
            selectFile(spillFiles, ReservedPartitions.ALIASES).appendRun(entries);
        }
    }

    private static SpillFile selectFile(List<SpillFile> spillFiles, Hash company) {
        return spillFiles.get(company.getBucketIndex(SpillFile.PREFIX_BITS));
    }

    List<SpillFile> getSpillFiles() {
        return spillFiles;
    }

    private static List<SpillFile> createSpillFiles(Path directory) {
        return IntStream.range(0, 1 << SpillFile.PREFIX_BITS)
                .mapToObj(prefix -> new SpillFile(directory.resolve(prefix + ".runs")))
                .toList();
    }

    private static void scanFiles(
            List<SpillFile> spillFiles, Supplier<List<CompanyCheck>> checkFactory, WorkerGroup workers)
            throws IOException {
        Queue<SpillFile> remainingFiles = new ConcurrentLinkedQueue<>(spillFiles);
        workers.runOnAllThreads(() -> {
            for (SpillFile file = remainingFiles.poll(); file != null; file = remainingFiles.poll()) {
                checkFile(file, checkFactory);
            }
        });
    }

    private static void checkFile(SpillFile file, Supplier<List<CompanyCheck>> checkFactory) {
        Hash company = null;
        List<CompanyCheck> checks = List.of();
        try (SpillFile.RunMerge records = file.openMerge()) {
            while (records.hasNext()) {
                ImportRecord record = requireNonNull(records.next());
                if (!record.key().partitionHash().equals(company)) {
                    checks.forEach(CompanyCheck::finishCompany);
                    checks = checkFactory.get();
                    company = record.key().partitionHash();
                }
                checks.forEach(check -> check.checkRecord(record));
            }
        }
        checks.forEach(CompanyCheck::finishCompany);
    }
}
