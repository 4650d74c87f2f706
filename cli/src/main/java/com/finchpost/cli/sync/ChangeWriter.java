package com.finchpost.cli.sync;

import static java.util.Objects.requireNonNull;

import com.finchpost.client.write.WriteClient;
import com.finchpost.origin.admin.RecordApi;
import com.finchpost.origin.admin.RecordClient;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the origin equal to a sequence of changes that is ordered by company. Not thread-safe.
 *
 * <p>It reads the state of each record, and sends only differences, on the condition that the records are unchanged since
 * that read. So a moderator's takedown is either seen, or refuses the transaction, which is then planned again.
 *
 * <p>A batch is stored in the outbox before it is sent, and nothing else is read or sent until its outcomes are known. So a
 * request of a killed connector cannot apply after its successor has compared the records.
 */
final class ChangeWriter {
    /** A batch ends with the first company that reaches one of these. */
    private static final int BATCH_CHANGE_COUNT = 20_000;

    private static final int BATCH_BYTES = 16 << 20;

    /** Leaves room for one more change of any size. */
    private static final int FULL_TRANSACTION_BYTES = Limits.MAX_TRANSACTION_BYTES - 2 * Limits.MAX_VALUE_BYTES;

    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final int MAX_LOGGED_CHANGE_COUNT = 10;

    private final RecordClient records;
    private final WriteClient writes;
    private final SyncState state;
    private final SyncMetrics metrics;
    private final Consumer<String> log;

    /** Each group has changes of one company, and fits one transaction. */
    private final List<List<Entry>> groups = new ArrayList<>();

    private int batchChangeCount;
    private long batchBytes;
    private long groupBytes;

    /** @param isHeld whether the change waits for a confirmation if it removes a record */
    private record Entry(RowChange change, boolean isHeld) {}

    /** The states of records at {@code version} or later. */
    private record StoredStates(long version, Map<RecordAddress, RecordApi.RecordState> statesByAddress) {}

    ChangeWriter(RecordClient records, WriteClient writes, SyncState state, SyncMetrics metrics, Consumer<String> log) {
        this.records = records;
        this.writes = writes;
        this.state = state;
        this.metrics = metrics;
        this.log = log;
    }

    /** Call first. The stream delivers the events of these transactions again, so a refusal needs no other handling. */
    void resendOutbox() throws SQLException, IOException, InterruptedException {
        List<Transaction> transactions = state.readOutbox();
        state.commit();
        var _ = sendTransactions(transactions);
    }

    /** Returns the absences among {@code changes} whose record is stored. */
    List<RecordAddress> selectRemovals(List<RowChange> changes) throws IOException, InterruptedException {
        return fetchStates(changes.stream().filter(RowChange::isAbsence).toList()).statesByAddress().entrySet().stream()
                .filter(entry -> entry.getValue().valueDigest() != null)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Adds {@code change} to the batch, and may first send a full one. Each address occurs once until {@link #flush}. */
    void addChange(RowChange change, boolean isHeld) throws SQLException, IOException, InterruptedException {
        CompanyId company = change.address().company();
        if (groups.isEmpty()
                || !groups.getLast()
                        .getFirst()
                        .change()
                        .address()
                        .company()
                        .partitionHash()
                        .equals(company.partitionHash())
                || groups.getLast().size() == Limits.MAX_TRANSACTION_OPERATIONS
                || groupBytes >= FULL_TRANSACTION_BYTES) {
            if (batchChangeCount >= BATCH_CHANGE_COUNT || batchBytes >= BATCH_BYTES) {
                flush();
            }
            groups.add(new ArrayList<>());
            groupBytes = 0;
        }
        groups.getLast().add(new Entry(change, isHeld));
        int byteCount = 2 * Hash.BYTES
                + Utf8.encodedLength(change.address().key())
                + Utf8.encodedLength(Strings.nullToEmpty(change.value()));
        groupBytes += byteCount;
        batchBytes += byteCount;
        batchChangeCount++;
    }

    /** Returns once each added change is acknowledged, unnecessary, or recorded as unsent. */
    void flush() throws SQLException, IOException, InterruptedException {
        List<List<Entry>> remainingGroups = List.copyOf(groups);
        groups.clear();
        batchChangeCount = 0;
        batchBytes = 0;
        for (int attempt = 1; !remainingGroups.isEmpty(); attempt++) {
            remainingGroups = sendGroups(remainingGroups, attempt == MAX_ATTEMPT_COUNT);
        }
    }

    /** Records changes whose {@link RowChange#error} is set. */
    void reportErrors(List<RowChange> changes) throws SQLException {
        reportUnsent(Lists.transform(changes, ChangeWriter::toInvalidChange));
        state.commit();
    }

    /** Returns the groups that were refused, and can be planned again. */
    private List<List<Entry>> sendGroups(List<List<Entry>> sentGroups, boolean isLastAttempt)
            throws SQLException, IOException, InterruptedException {
        List<RowChange> changes =
                sentGroups.stream().flatMap(List::stream).map(Entry::change).toList();
        StoredStates stored = fetchStates(changes);
        Set<RecordAddress> takedowns = selectTakedowns(stored);
        List<SyncState.UnsentChange> unsent = new ArrayList<>();
        List<Transaction> transactions = new ArrayList<>();
        List<List<Entry>> transactionGroups = new ArrayList<>();
        String idPrefix = "sync-" + UUID.randomUUID();
        for (List<Entry> group : sentGroups) {
            List<Operation> operations = planOperations(group, stored, takedowns, unsent);
            if (!operations.isEmpty()) {
                String id = WriteClient.formatId(idPrefix, transactions.size());
                transactions.add(new Transaction(id, null, operations, null, stored.version()));
                transactionGroups.add(group);
            }
        }
        state.removeUnsent(Lists.transform(changes, change -> change.address().toCompanyKey()));
        reportUnsent(unsent);
        state.writeOutbox(transactions);
        state.commit();

        List<WriteResult> results = sendTransactions(transactions);
        List<List<Entry>> refusedGroups = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            WriteResult result = results.get(index);
            if (result.outcome() == WriteResult.Outcome.REFUSED && isLastAttempt) {
                reportErrors(Lists.transform(
                        transactionGroups.get(index),
                        entry -> new RowChange(entry.change().address(), null, "refused: " + result.reason())));
            } else if (result.outcome() == WriteResult.Outcome.REFUSED) {
                refusedGroups.add(transactionGroups.get(index));
            }
        }
        return refusedGroups;
    }

    /** Adds the differences that must not be sent to {@code unsent}, and returns the others. */
    private static List<Operation> planOperations(
            List<Entry> group, StoredStates stored, Set<RecordAddress> takedowns, List<SyncState.UnsentChange> unsent) {
        List<Operation> operations = new ArrayList<>();
        boolean hasHeldRemoval = false;
        for (Entry entry : group) {
            RowChange change = entry.change();
            RecordAddress address = change.address();
            RecordApi.RecordState record = stored.statesByAddress().get(address);
            String value = change.value();
            if (change.error() != null) {
                unsent.add(toInvalidChange(change));
                continue;
            }
            if (record == null || Objects.equals(record.valueDigest(), digestValue(value))) {
                continue;
            }
            if (takedowns.contains(address)) {
                unsent.add(new SyncState.UnsentChange(
                        change, SyncState.Status.TAKEN_DOWN, "it was taken down; unpublish it in the database"));
            } else if (value == null ? entry.isHeld() : hasHeldRemoval && change.isScore()) {
                hasHeldRemoval = true;
                unsent.add(new SyncState.UnsentChange(
                        change,
                        SyncState.Status.HELD,
                        "it is part of a mass removal; restore the rows, or run 'finchpost sync confirm'"));
            } else {
                String company = address.company().toString();
                operations.add(
                        value == null
                                ? Operation.ofDelete(company, address.key())
                                : Operation.ofPut(company, address.key(), value));
            }
        }
        return operations;
    }

    /** A removed record counts as taken down unless its last edit is the connector's own delete. */
    private Set<RecordAddress> selectTakedowns(StoredStates stored) throws SQLException {
        Map<RecordAddress, RecordApi.RecordState> removed =
                Maps.filterValues(stored.statesByAddress(), record -> record.takedownVersion() != null);
        Map<RecordApi.CompanyKey, Long> ownVersions = state.readUnpublishedVersions(
                removed.keySet().stream().map(RecordAddress::toCompanyKey).toList());
        Set<RecordAddress> takedowns = new HashSet<>();
        removed.forEach((address, record) -> {
            Long ownVersion = ownVersions.get(address.toCompanyKey());
            if (ownVersion == null || requireNonNull(record.takedownVersion()) > ownVersion) {
                takedowns.add(address);
            }
        });
        return takedowns;
    }

    /** Omits the changes that have an error or an invalid address. */
    private StoredStates fetchStates(List<RowChange> changes) throws IOException, InterruptedException {
        List<RecordAddress> addresses = changes.stream()
                .filter(change -> change.error() == null && change.address().error() == null)
                .map(RowChange::address)
                .toList();
        long version = Long.MAX_VALUE;
        Map<RecordAddress, RecordApi.RecordState> states = new HashMap<>();
        for (List<RecordAddress> part : Lists.partition(addresses, RecordApi.MAX_BATCH_SIZE)) {
            RecordApi.RecordStateList reply =
                    records.fetchRecordStates(Lists.transform(part, RecordAddress::toCompanyKey));
            version = Math.min(version, reply.version());
            for (int index = 0; index < part.size(); index++) {
                states.put(part.get(index), reply.states().get(index));
            }
        }
        return new StoredStates(version, states);
    }

    /** Sends the contents of the outbox, and empties it. Throws {@link IOException} if an outcome stays unknown. */
    private List<WriteResult> sendTransactions(List<Transaction> transactions)
            throws SQLException, IOException, InterruptedException {
        if (transactions.isEmpty()) {
            return List.of();
        }
        List<WriteResult> results = writes.writeTransactions(transactions);
        Map<Operation, Long> versionsByOperation = new HashMap<>();
        long editCount = 0;
        for (int index = 0; index < results.size(); index++) {
            WriteResult result = results.get(index);
            if (result.outcome() == WriteResult.Outcome.UNKNOWN) {
                throw new IOException("the origin has not decided a write: " + result.reason());
            }
            if (result.outcome() == WriteResult.Outcome.ACKNOWLEDGED) {
                List<Operation> operations = transactions.get(index).operations();
                editCount += operations.size();
                operations.stream()
                        .filter(operation -> !CompanyKeys.SCORE.equals(operation.key()))
                        .forEach(operation -> versionsByOperation.put(operation, requireNonNull(result.version())));
            }
        }
        state.recordOperations(versionsByOperation);
        state.writeOutbox(List.of());
        state.commit();
        metrics.recordEdits(editCount);
        return results;
    }

    private void reportUnsent(List<SyncState.UnsentChange> changes) throws SQLException {
        if (changes.isEmpty()) {
            return;
        }
        state.addUnsent(changes);
        for (SyncState.UnsentChange unsent : changes.subList(0, Math.min(changes.size(), MAX_LOGGED_CHANGE_COUNT))) {
            RecordAddress address = unsent.change().address();
            log.accept("did not send '" + address.key() + "' of " + address.company() + ": " + unsent.reason());
        }
        if (changes.size() > MAX_LOGGED_CHANGE_COUNT) {
            log.accept("did not send " + (changes.size() - MAX_LOGGED_CHANGE_COUNT)
                    + " more; 'finchpost sync status' lists them");
        }
    }

    private static SyncState.UnsentChange toInvalidChange(RowChange change) {
        return new SyncState.UnsentChange(change, SyncState.Status.INVALID, requireNonNull(change.error()));
    }

    private static @Nullable String digestValue(@Nullable String value) {
        return value == null ? null : RecordApi.digestValue(Bytes.ofUtf8(value));
    }
}
