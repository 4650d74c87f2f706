package com.finchpost.client.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteRequest;
import com.finchpost.protocol.write.WriteResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The transactions of one request, and what its attempts have established about each. No I/O. Not thread-safe. */
final class WriteBatch {
    /** With the largest transaction added, a batch still fits {@link WriteRequest#MAX_BODY_BYTES}. */
    private static final int FULL_BYTES = 6 * 1024 * 1024;

    private static final byte[] REQUEST_PREFIX = "{\"transactions\":[".getBytes(UTF_8);

    private static final class Entry {
        final String id;
        final byte[] json;
        boolean mayBeInLog;

        @Nullable
        WriteResult loggedResult;

        Entry(Transaction transaction, String newId) {
            this.id = requireNonNullElse(transaction.id(), newId);
            this.json = Json.encode(transaction.withId(id));
            this.mayBeInLog = transaction.id() != null;
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private long encodedBytes;
    private String failure = "";
    private boolean failureIsFromNode;

    /** Adds {@code transaction}, with {@code newId} unless it has an id. */
    void addTransaction(Transaction transaction, String newId) {
        Entry entry = new Entry(transaction, newId);
        entries.add(entry);
        encodedBytes += entry.json.length;
    }

    boolean isFull() {
        return entries.size() == WriteRequest.MAX_TRANSACTIONS || encodedBytes >= FULL_BYTES;
    }

    boolean isDecided() {
        return selectUndecided().isEmpty();
    }

    int countUndecided() {
        return selectUndecided().size();
    }

    /** Returns the JSON of a {@link WriteRequest} with the undecided transactions. */
    byte[] encodeRequest() {
        ByteWriter body = new ByteWriter(Math.toIntExact(REQUEST_PREFIX.length + encodedBytes + entries.size() + 2))
                .writeBytes(REQUEST_PREFIX);
        for (Entry entry : selectUndecided()) {
            if (body.size() > REQUEST_PREFIX.length) {
                body.writeU8(',');
            }
            body.writeBytes(entry.json);
        }
        return body.writeU8(']').writeU8('}').toByteArray();
    }

    /** Returns why some transactions are undecided. */
    String getFailure() {
        return failure;
    }

    /** Records the response to {@link #encodeRequest}, or throws {@link IllegalArgumentException} if it is not one. */
    void recordResults(List<WriteResult> results) {
        List<Entry> sent = selectUndecided();
        checkArgument(
                results.stream()
                        .map(WriteResult::id)
                        .toList()
                        .equals(sent.stream().map(entry -> entry.id).toList()),
                "the result ids are not those of the request");
        for (int index = 0; index < sent.size(); index++) {
            WriteResult result = results.get(index);
            sent.get(index).mayBeInLog = true;
            if (result.outcome() == WriteResult.Outcome.UNKNOWN) {
                setNodeFailure(requireNonNullElse(result.reason(), "the origin node does not know the outcome"));
            } else {
                sent.get(index).loggedResult = result;
            }
        }
    }

    void recordUnknown(String reason) {
        entries.forEach(entry -> entry.mayBeInLog = true);
        setNodeFailure(reason);
    }

    void recordNotProposed(String reason) {
        setNodeFailure(reason);
    }

    /** Keeps the reason of a node that was reached, such as a lost quorum, which tells the user more. */
    void recordUnreachable(String reason) {
        if (!failureIsFromNode) {
            failure = reason;
        }
    }

    List<WriteResult> listResults() {
        return entries.stream().map(this::deriveResult).toList();
    }

    private WriteResult deriveResult(Entry entry) {
        if (entry.loggedResult != null) {
            return entry.loggedResult;
        }
        return entry.mayBeInLog ? WriteResult.ofUnknown(entry.id, failure) : WriteResult.ofRefused(entry.id, failure);
    }

    private void setNodeFailure(String reason) {
        failure = reason;
        failureIsFromNode = true;
    }

    private List<Entry> selectUndecided() {
        return entries.stream().filter(entry -> entry.loggedResult == null).toList();
    }
}
