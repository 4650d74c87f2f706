package com.finchpost.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.finchpost.cli.terminal.IdOrderMarker;
import com.finchpost.cli.terminal.ReasonOption;
import com.finchpost.cli.terminal.TakedownOptions;
import com.finchpost.cli.terminal.TemporaryDirectory;
import com.finchpost.client.write.WriteClient;
import com.finchpost.files.JsonLines;
import com.finchpost.files.LineErrors;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Precondition;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.store.bulk.CompanyCheck;
import com.finchpost.store.bulk.ImportRecord;
import com.finchpost.store.bulk.InputRules;
import com.finchpost.store.bulk.ReviewOrder;
import com.finchpost.store.bulk.SortedInput;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checked transactions of {@code edits.jsonl}. The input may be a pipe or larger than memory, so they wait in an
 * unlinked file, each on the line that it had in the input.
 */
final class EditFile implements Closeable {
    private static final int KEYS_PER_REQUEST = 2000;

    private final FileChannel spool;
    private final InputRules rules;
    private final boolean allowMissing;
    private final boolean allowReusedId;
    private final Set<CompanyId> deletedCompanies = new LinkedHashSet<>();
    private long transactionCount;
    private long deleteCount;
    private boolean hasAlias;
    private long reviewPutCount;
    private boolean hasPutAfterDelete;
    private boolean hasConvertedTextPut;
    private boolean hasRedirectPut;

    /** @param otherForm what a run with the opposite {@code --allow-missing} sends for this line, if that differs */
    record Edit(
            long lineNumber,
            Transaction transaction,
            @Nullable Transaction otherForm) {}

    private record ReviewPut(
            long lineNumber,
            RecordApi.CompanyKey key,
            @Nullable ReviewOrder order) {}

    /** @param allowMissing whether a delete may match nothing */
    EditFile(InputRules rules, boolean allowMissing, boolean allowReusedId) throws IOException {
        this.allowReusedId = allowReusedId;
        this.rules = rules;
        this.allowMissing = allowMissing;
        spool = FileChannel.open(Files.createTempFile("finchpost-write", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    /** Reads {@code input}, deriving missing ids from any {@code idPrefix}, or throws a list of its invalid lines. */
    void readInput(InputStream input, @Nullable String idPrefix, ReasonOption reason, AdminConfig config)
            throws IOException, InterruptedException {
        JsonLines lines = new JsonLines(input, WriteRequest.MAX_BODY_BYTES);
        LineErrors errors = new LineErrors();
        Writer writer = Channels.newWriter(spool, UTF_8);
        long spoolLineNumber = 1;
        for (JsonLines.Line line = errors.readLine(lines); line != null; line = errors.readLine(lines)) {
            String defaultId = idPrefix == null ? null : WriteClient.formatId(idPrefix, transactionCount);
            transactionCount++;
            Transaction checked = errors.parseLine(
                    line,
                    Transaction.class,
                    parsed -> checkTransaction(reason.addReason(
                            parsed.id() == null && defaultId != null ? parsed.withId(defaultId) : parsed)));
            for (; spoolLineNumber < line.number(); spoolLineNumber++) {
                writer.append('\n');
            }
            if (checked != null) {
                writer.append(Json.encodeLine(checked));
            }
        }
        writer.flush();
        if (hasAlias || reviewPutCount > 1) {
            checkCompanies(EditFile::listPuts, () -> rules.createChecks(errors));
        }
        if (hasPutAfterDelete && !allowReusedId) {
            checkCompanies(ReusedIdDetector::listRecords, () -> List.of(new ReusedIdDetector(errors)));
        }
        try {
            if (reviewPutCount > 0 && !rules.allowUnorderedIds()) {
                compareWithOrigin(config, errors);
            }
        } finally {
            // Invalid lines are listed even if the origin cannot be asked.
            errors.throwIfAny();
        }
        if (hasRedirectPut) {
            try (RecordClient client = new RecordClient(config)) {
                client.requireRedirectChecks();
            }
        }
        if (hasConvertedTextPut) {
            try (RecordClient client = new RecordClient(config)) {
                client.requireTextIdForms();
            }
        }
    }

    long getTransactionCount() {
        return transactionCount;
    }

    /** Passes the number of records that the lines remove to {@code options}. The origin counts those of whole companies. */
    void confirmRemovals(TakedownOptions options, AdminConfig config) throws IOException, InterruptedException {
        long recordCount = deleteCount;
        String companies = "";
        if (!deletedCompanies.isEmpty()) {
            try (RecordClient client = new RecordClient(config)) {
                for (CompanyId company : deletedCompanies) {
                    recordCount += client.fetchCompany(company).recordCount();
                }
            }
            companies = ", including all of " + deletedCompanies.size() + " company(ies)";
        }
        options.confirmTakedown(recordCount, recordCount + " records" + companies);
    }

    /** Starts again at the first line, which invalidates earlier iterators. */
    Iterator<Edit> iterateEdits() throws IOException {
        JsonLines lines = openLines();
        return new AbstractIterator<>() {
            @Override
            protected @Nullable Edit computeNext() {
                try {
                    JsonLines.Line line = lines.readLine();
                    return line == null ? endOfData() : parseEdit(line);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    private void checkCompanies(SortedInput.LineParser parser, Supplier<List<CompanyCheck>> checkFactory)
            throws IOException {
        try (TemporaryDirectory directory = new TemporaryDirectory(null)) {
            SortedInput.checkCompanies(openLines(), parser, directory.getPath(), checkFactory);
        }
    }

    /** Reports the new reviews that would sort wrongly beside stored ones. */
    private void compareWithOrigin(AdminConfig config, LineErrors errors) throws IOException, InterruptedException {
        Iterator<List<ReviewPut>> batches = Iterators.partition(
                Iterators.concat(Iterators.transform(iterateEdits(), this::iterateReviewPuts)), KEYS_PER_REQUEST);
        try (RecordClient client = new RecordClient(config)) {
            while (batches.hasNext()) {
                List<ReviewPut> puts = batches.next();
                client.selectNewReviews(Lists.transform(puts, ReviewPut::key))
                        .forEach(review -> checkOrder(puts.get(review.index()), review.stored(), errors));
            }
        }
    }

    private Iterator<ReviewPut> iterateReviewPuts(Edit edit) {
        // With --ascending-ids, the keys are no longer those that diff has checked.
        boolean isOrderChecked = IdOrderMarker.hasMarker(edit.transaction()) && !rules.ascendingIds();
        return edit.transaction().operations().stream()
                .filter(EditFile::isReviewPut)
                .map(put -> new ReviewPut(
                        edit.lineNumber(),
                        new RecordApi.CompanyKey(
                                CompanyId.parse(put.company()).formatHash(), requireNonNull(put.key())),
                        isOrderChecked ? null : ReviewOrder.of(put.key(), Bytes.ofUtf8(requireNonNull(put.value())))))
                .iterator();
    }

    private void checkOrder(ReviewPut put, ReviewOrder stored, LineErrors errors) {
        ReviewOrder added = put.order();
        if (added == null) {
            return;
        }
        boolean followsOlderReview = added.key().compareTo(stored.key()) > 0 && added.compareDates(stored) > 0;
        if (added.differsInForm(stored) || (followsOlderReview && !rules.ascendingIds())) {
            errors.addError(
                    put.lineNumber(),
                    "line " + put.lineNumber() + ": " + added.describeConflict(stored, "in the network"));
        }
    }

    private JsonLines openLines() throws IOException {
        return new JsonLines(Channels.newInputStream(spool.position(0)), Integer.MAX_VALUE);
    }

    private Edit parseEdit(JsonLines.Line line) {
        return line.parse(Transaction.class, input -> {
            Transaction sent = guardDeletes(input, allowMissing);
            Transaction opposite = guardDeletes(input, !allowMissing);
            return new Edit(
                    line.number(), sent, opposite.equals(sent) || !isWithinStepLimit(opposite) ? null : opposite);
        });
    }

    private static boolean isWithinStepLimit(Transaction transaction) {
        return transaction.operations().size() + transaction.listPreconditions().size()
                <= Limits.MAX_TRANSACTION_OPERATIONS;
    }

    /** Returns the puts with only the hash and date of each value. A line with the {@link IdOrderMarker} loses the dates. */
    private static Stream<Operation> reducePuts(Transaction transaction) {
        boolean isOrderChecked = IdOrderMarker.hasMarker(transaction);
        return transaction.operations().stream()
                .filter(operation -> operation.op() == Operation.Kind.PUT)
                .map(put -> Operation.ofPut(
                        put.company(),
                        requireNonNull(put.key()),
                        Hash.digest(requireNonNull(put.value()).getBytes(UTF_8))
                                + (isOrderChecked ? "" : ReviewOrder.extractDateMember(requireNonNull(put.value())))));
    }

    private static boolean isReviewPut(Operation operation) {
        return operation.op() == Operation.Kind.PUT
                && requireNonNull(operation.key()).startsWith(CompanyKeys.REVIEW_PREFIX);
    }

    private static List<ImportRecord> listPuts(JsonLines.Line line) {
        InputRules noRules = new InputRules(true, true, true, true, true, false);
        return line.parse(Transaction.class, EditFile::reducePuts)
                .map(put -> ImportRecord.of(
                        new CompanyRecord(put.company(), requireNonNull(put.key()), requireNonNull(put.value())),
                        line.number(),
                        noRules))
                .toList();
    }

    /** Applies the rules, and converts the ids. */
    private Transaction checkTransaction(Transaction input) {
        var _ = input.toMutations();
        List<Precondition> preconditions = input.listPreconditions().stream()
                .map(given ->
                        new Precondition(given.company(), rules.convertKey(given.key()), given.exists(), given.value()))
                .toList();
        Transaction converted = input.withSteps(
                preconditions,
                input.operations().stream().map(this::checkOperation).toList());
        Transaction guarded = guardDeletes(converted, allowMissing);
        if (!guarded.equals(input)) {
            try {
                var _ = guarded.toMutations();
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(
                        e.getMessage() + " (each delete adds a precondition, unless you pass --allow-missing)", e);
            }
        }
        return converted;
    }

    private Operation checkOperation(Operation given) {
        CompanyId company = rules.parseCompany(given.company());
        if (given.key() == null) {
            deletedCompanies.add(company);
            return given;
        }
        if (given.op() == Operation.Kind.PUT) {
            rules.checkPut(company, given.key());
            rules.checkValue(given.key(), requireNonNull(given.value()));
            hasPutAfterDelete |= isReviewPut(given) && (deleteCount > 0 || !deletedCompanies.isEmpty());
            hasRedirectPut |= given.key().equals(Redirect.KEY) && Redirect.hasKeyword(requireNonNull(given.value()));
            hasConvertedTextPut |= AscendingIds.isConvertedText(rules.convertKey(given.key()));
            reviewPutCount += isReviewPut(given) ? 1 : 0;
            hasAlias |= !ImportRecord.deriveAlias(given.company(), company).isEmpty();
        } else {
            deleteCount++;
        }
        return new Operation(given.op(), given.company(), rules.convertKey(given.key()), given.value());
    }

    /** Makes deletes conditional on their records, so that the origin refuses a transaction in which one misses. */
    private Transaction guardDeletes(Transaction input, boolean isMissAllowed) {
        if (input.operations().stream().noneMatch(operation -> operation.op() == Operation.Kind.DELETE)) {
            return input;
        }
        List<Precondition> preconditions = new ArrayList<>(input.listPreconditions());
        Set<RecordKey> usedKeys = new HashSet<>(Lists.transform(preconditions, Precondition::toRecordKey));
        for (Operation operation : input.operations()) {
            String key = operation.key();
            if (key != null
                    && usedKeys.add(CompanyKeys.parseKey(operation.company(), key))
                    && operation.op() == Operation.Kind.DELETE
                    && !(isMissAllowed && (rules.allowAnyKey() || InputRules.isStandardKey(key)))) {
                preconditions.add(new Precondition(operation.company(), key, true, null));
            }
        }
        return input.withSteps(preconditions, input.operations());
    }
}
