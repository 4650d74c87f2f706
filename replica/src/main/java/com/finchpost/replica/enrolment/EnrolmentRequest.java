package com.finchpost.replica.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.note.SignedNote;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonWriteFeature;

/**
 * The body of {@code POST /v1/mirrors}, which enrols or updates a mirror and returns its directory entry.
 *
 * @param statement a signed note that holds a {@link MirrorStatement}
 * @param invitationSecret required only if the mirror is not in the directory
 */
public record EnrolmentRequest(String statement, @Nullable String invitationSecret) {
    public static final String PATH = "/v1/mirrors";
    public static final int MAX_BODY_BYTES = 2 * SignedNote.MAX_BYTES;

    /** The response header with the reason for the status of the mirror's entry. Release 0.6.0 sends none. */
    public static final String STATUS_REASON_HEADER = "finchpost-status-reason";

    private static final String TYPE_LINE = "finchpost mirror 1";

    public static EnrolmentRequest sign(
            MirrorStatement statement, String networkId, SigningKey mirrorKey, @Nullable String invitationSecret) {
        // A note is ASCII.
        String json =
                Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(statement);
        SignedNote note = SignedNote.sign(List.of(TYPE_LINE, networkId, json), mirrorKey);
        return new EnrolmentRequest(note.getEncoded().toUtf8(), invitationSecret);
    }

    /** Returns the statement, if it is for {@code networkId} and signed by the key that it names. */
    public MirrorStatement verifyStatement(String networkId) throws VerificationException {
        SignedNote note = SignedNote.decode(statement.getBytes(UTF_8));
        if (note.getSignatureCount() != 1) {
            throw VerificationException.malformed(
                    "statement has " + note.getSignatureCount() + " signatures; expected 1");
        }
        List<String> lines = note.readLines(TYPE_LINE, 3, 3);
        if (!lines.get(1).equals(networkId)) {
            throw new VerificationException(
                    RejectionReason.WRONG_NETWORK, "network id is " + lines.get(1) + ", expected " + networkId);
        }
        try {
            MirrorStatement decoded = Json.decode(lines.get(2).getBytes(UTF_8), MirrorStatement.class);
            note.verifySignatures(List.of(VerifierKey.parse(decoded.key())), 1);
            return decoded;
        } catch (IllegalArgumentException e) {
            throw VerificationException.malformed("statement: " + e.getMessage());
        }
    }

    public byte[] encode() {
        return Json.encode(this);
    }

    @Override
    public String toString() {
        return "EnrolmentRequest[" + statement + "]";
    }
}
