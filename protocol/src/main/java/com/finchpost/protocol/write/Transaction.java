package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.tree.Mutation;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonDeserialize;

/**
 * Operations that apply atomically, at most once per {@code id}. It is also one line of {@code edits.jsonl}, where the
 * id is optional; the write API requires it. {@code reason} goes to the audit trail, and does not distinguish two
 * transactions.
 *
 * @param ifUnchangedSince a version. It replaces {@link Guard#TAKEDOWNS}: the transaction is refused if one of its
 *     records was put or deleted, or its company deleted, in a later version
 * @param restorableDeletes whether its deletes only follow a dump, so that {@code finchpost diff} may put those reviews again
 */
public record Transaction(
        @Nullable String id,
        @Nullable List<Precondition> preconditions,
        List<Operation> operations,
        @Nullable String reason,

        @JsonDeserialize(using = VersionDeserializer.class) @Nullable
        Long ifUnchangedSince,

        @Nullable Boolean restorableDeletes) {
    private static final CharMatcher ID_CHARACTERS = CharMatcher.inRange('!', '~');
    private static final int MAX_ID_LENGTH = 128;
    private static final int MAX_REASON_LENGTH = 1000;

    public Transaction(@Nullable String id, @Nullable List<Precondition> preconditions, List<Operation> operations) {
        this(id, preconditions, operations, null, null);
    }

    public Transaction(
            @Nullable String id,
            @Nullable List<Precondition> preconditions,
            List<Operation> operations,
            @Nullable String reason) {
        this(id, preconditions, operations, reason, null);
    }

    public Transaction(
            @Nullable String id,
            @Nullable List<Precondition> preconditions,
            List<Operation> operations,
            @Nullable String reason,
            @Nullable Long ifUnchangedSince) {
        this(id, preconditions, operations, reason, ifUnchangedSince, null);
    }

    public static Transaction of(Operation... operations) {
        return new Transaction(null, null, List.of(operations));
    }

    public Transaction withId(String newId) {
        return new Transaction(newId, preconditions, operations, reason, ifUnchangedSince, restorableDeletes);
    }

    /** Returns this transaction with {@code defaultReason}, unless it has a reason. */
    public Transaction withDefaultReason(@Nullable String defaultReason) {
        return reason != null
                ? this
                : new Transaction(id, preconditions, operations, defaultReason, ifUnchangedSince, restorableDeletes);
    }

    public Transaction withSteps(List<Precondition> newPreconditions, List<Operation> newOperations) {
        return new Transaction(
                id,
                newPreconditions.isEmpty() ? null : newPreconditions,
                newOperations,
                reason,
                ifUnchangedSince,
                restorableDeletes);
    }

    /** Returns the precondition whose failure {@code result}, an outcome of this transaction, reports. */
    public Optional<Precondition> findFailedPrecondition(WriteResult result) {
        return IntStream.range(0, listPreconditions().size())
                .filter(index ->
                        WriteResult.ofFailedPrecondition(result.id(), index).equals(result))
                .mapToObj(listPreconditions()::get)
                .findFirst();
    }

    public boolean hasRestorableDeletes() {
        return Boolean.TRUE.equals(restorableDeletes);
    }

    public List<Precondition> listPreconditions() {
        return requireNonNullElse(preconditions, List.of());
    }

    /** Validates the whole transaction, or throws {@link IllegalArgumentException} naming the member or limit. */
    public List<Mutation> toMutations() {
        checkArgument(
                id == null || (!id.isEmpty() && id.length() <= MAX_ID_LENGTH && ID_CHARACTERS.matchesAllOf(id)),
                "id must be 1 to 128 printable ASCII characters without spaces");
        checkArgument(
                reason == null || reason.codePointCount(0, reason.length()) <= MAX_REASON_LENGTH,
                "reason is longer than the limit of %s characters",
                MAX_REASON_LENGTH);
        checkArgument(!operations.isEmpty(), "operations is empty");
        int stepCount = operations.size() + listPreconditions().size();
        checkArgument(
                stepCount <= Limits.MAX_TRANSACTION_OPERATIONS,
                "transaction has %s operations and preconditions; the limit is %s",
                stepCount,
                Limits.MAX_TRANSACTION_OPERATIONS);
        List<Mutation> mutations = convertEach("operations", operations, Operation::toMutation);
        // A precondition has the same key and value limits as a put.
        List<Mutation> conditions = convertEach(
                "preconditions",
                listPreconditions(),
                condition -> new CompanyRecord(
                                condition.company(), condition.key(), requireNonNullElse(condition.value(), ""))
                        .toMutation());
        long byteCount = Mutation.countBytes(mutations) + Mutation.countBytes(conditions);
        checkArgument(
                byteCount <= Limits.MAX_TRANSACTION_BYTES,
                "transaction has %s bytes; the limit is %s",
                byteCount,
                Limits.MAX_TRANSACTION_BYTES);
        return mutations;
    }

    private static <T> List<Mutation> convertEach(String memberName, List<T> items, Function<T, Mutation> converter) {
        List<Mutation> mutations = new ArrayList<>(items.size());
        for (T item : items) {
            try {
                mutations.add(converter.apply(item));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(memberName + "[" + mutations.size() + "]: " + e.getMessage(), e);
            }
        }
        return mutations;
    }
}
