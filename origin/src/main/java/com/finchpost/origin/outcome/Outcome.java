package com.finchpost.origin.outcome;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The result of a transaction in the log.
 *
 * @param detail the version that contains the transaction, or the index of the failed precondition or operation
 */
public record Outcome(Kind kind, long detail) {
    public static final int ENCODED_BYTES = 1 + Long.BYTES;

    private static final List<Kind> KINDS_BY_TAG = List.of(
            Kind.APPLIED,
            Kind.PRECONDITION_FAILED,
            Kind.ID_REUSED,
            Kind.CREDENTIAL_REVOKED,
            Kind.TAKEN_DOWN,
            Kind.EMPTY_COMPANY,
            Kind.DELETION_TOO_LARGE,
            Kind.DEFERRED,
            Kind.ALIAS_CHAIN,
            Kind.ALIAS_WITH_RECORDS,
            Kind.EDITED_LATER,
            Kind.PUBLISHED_ELSEWHERE);

    public enum Kind {
        APPLIED,
        PRECONDITION_FAILED,
        ID_REUSED,
        /** Not final: an earlier attempt may have applied, and another credential may retry the id. */
        CREDENTIAL_REVOKED,
        TAKEN_DOWN,
        EMPTY_COMPANY,
        DELETION_TOO_LARGE,
        EDITED_LATER,
        /** Not final: company deletions have filled the version, so the rest of the entry must be proposed again. */
        DEFERRED,
        ALIAS_CHAIN,
        ALIAS_WITH_RECORDS,
        /** A takedown matches nothing, but its review is stored under another key. */
        PUBLISHED_ELSEWHERE
    }

    public static List<Outcome> decodeAll(byte[] reply) {
        ByteReader reader = new ByteReader(reply);
        List<Outcome> outcomes = new ArrayList<>();
        try {
            while (reader.getRemaining() > 0) {
                outcomes.add(read(reader));
            }
        } catch (VerificationException e) {
            throw new IllegalStateException("the leader's reply is not a list of outcomes", e);
        }
        return outcomes;
    }

    static Outcome read(ByteReader reader) throws VerificationException {
        return new Outcome(KINDS_BY_TAG.get(reader.readVarint(KINDS_BY_TAG.size() - 1)), reader.readLong());
    }

    /** Returns whether the transaction was examined, and will never apply under its id. */
    public boolean isRefusal() {
        return kind != Kind.APPLIED && kind != Kind.DEFERRED && kind != Kind.CREDENTIAL_REVOKED;
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeU8(KINDS_BY_TAG.indexOf(kind)).writeLong(detail);
    }
}
