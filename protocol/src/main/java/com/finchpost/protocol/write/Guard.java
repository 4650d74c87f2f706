package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A check that the origin makes at a transaction's position in the log. Guards are not part of a transaction's content, so
 * a repeated id gets its first outcome whichever guards it has. They take effect from log format 4.
 */
public enum Guard {
    /** Refuses a put that would undo the takedown of a review or a company. */
    TAKEDOWNS("would undo a takedown"),
    /** Refuses a {@code delete_company} that matches nothing. */
    EMPTY_COMPANIES("deletes a company that has no records");

    /** Lists all guards of the transactions of a {@link WriteRequest}, so an empty value disables them. */
    public static final String HEADER = "finchpost-guards";

    /** The guards of a request without {@link #HEADER}. */
    public static final Set<Guard> DEFAULTS = Set.of(TAKEDOWNS);

    private static final String REFUSAL_ADVICE =
            "; none of this transaction's operations applied, including its deletes,"
                    + " and its id stays refused; send the others under a new id, or all with a Finchpost-Guards header that omits ";

    private final String violation;

    Guard(String violation) {
        this.violation = violation;
    }

    public static String formatHeader(Set<Guard> guards) {
        return guards.stream().sorted().map(Guard::formatName).collect(Collectors.joining(","));
    }

    /** Throws {@link IllegalArgumentException} if {@code header} names an unknown guard. */
    public static Set<Guard> parseHeader(@Nullable String header) {
        if (header == null) {
            return DEFAULTS;
        }
        Set<Guard> guards = EnumSet.noneOf(Guard.class);
        for (String name : Splitter.on(',').trimResults().omitEmptyStrings().split(header)) {
            Guard guard = Enums.getIfPresent(Guard.class, name.toUpperCase(Locale.ROOT))
                    .orNull();
            checkArgument(
                    guard != null, "%s has '%s'; expected any of %s", HEADER, name, formatHeader(Set.of(values())));
            guards.add(guard);
        }
        return guards;
    }

    public WriteResult createRefusal(String id, long operationIndex) {
        return WriteResult.ofRefused(id, describeViolation(operationIndex) + REFUSAL_ADVICE + formatName());
    }

    /** Returns the operation of {@code transaction} that this guard refused, if {@code result} reports that. */
    public Optional<Operation> findRefusedOperation(Transaction transaction, WriteResult result) {
        String reason = Strings.nullToEmpty(result.reason());
        return IntStream.range(
                        0, reason.isEmpty() ? 0 : transaction.operations().size())
                .filter(index -> reason.startsWith(describeViolation(index)))
                .mapToObj(transaction.operations()::get)
                .findFirst();
    }

    private String describeViolation(long operationIndex) {
        return "operations[" + operationIndex + "] " + violation;
    }

    private String formatName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
