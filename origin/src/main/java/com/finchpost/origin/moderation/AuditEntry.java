package com.finchpost.origin.moderation;

import com.finchpost.protocol.write.Operation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One applied transaction in the {@link AuditTrail}.
 *
 * @param time when {@code version} was signed, in ISO 8601
 * @param credential the name of the credential that sent it
 * @param operations without their values
 */
public record AuditEntry(
        long version,
        String time,
        String credential,
        String id,
        @Nullable String reason,
        List<Operation> operations) {
    /** A decision removes something or states a reason. Other transactions are routine, such as new reviews. */
    boolean isDecision() {
        return reason != null || operations.stream().anyMatch(operation -> operation.op() != Operation.Kind.PUT);
    }
}
