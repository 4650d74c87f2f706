package com.finchpost.origin.apply;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.store.WriteTransaction;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Permanent rows that keep a delayed request from undoing a later command: the reply to each command id, and the hash of
 * each token that was revoked or used up. The latter also covers requests without an id. Not thread-safe.
 */
final class CommandLedger {
    private static final String REPLY_PREFIX = "command-reply/";
    private static final String RETIRED_TOKEN_PREFIX = "retired-token/";

    private final VersionCommitter committer;
    private final Map<Bytes, Bytes> pendingRows = new HashMap<>();

    CommandLedger(VersionCommitter committer) {
        this.committer = committer;
    }

    Optional<byte[]> findReply(Hash commandId) {
        return findRow(REPLY_PREFIX + commandId.toBase64()).map(Bytes::array);
    }

    void recordReply(Hash commandId, byte[] reply) {
        pendingRows.put(Bytes.ofUtf8(REPLY_PREFIX + commandId.toBase64()), Bytes.wrap(reply));
    }

    /** Retires the tokens that {@code next} lacks, or throws {@link IllegalArgumentException} if it adds a retired one. */
    void recordTokenChanges(ControlState previous, ControlState next) {
        Set<String> previousHashes = collectTokenHashes(previous);
        Set<String> nextHashes = collectTokenHashes(next);
        for (String added : Sets.difference(nextHashes, previousHashes)) {
            checkArgument(
                    findRow(RETIRED_TOKEN_PREFIX + added).isEmpty(),
                    "token_hash belongs to a token that was revoked or used up; generate a new token");
        }
        Sets.difference(previousHashes, nextHashes)
                .forEach(removed -> pendingRows.put(Bytes.ofUtf8(RETIRED_TOKEN_PREFIX + removed), Bytes.EMPTY));
    }

    void writeVersion(WriteTransaction store) {
        pendingRows.forEach(store::putMetadata);
        pendingRows.clear();
    }

    private Optional<Bytes> findRow(String name) {
        Bytes key = Bytes.ofUtf8(name);
        return Optional.ofNullable(
                pendingRows.getOrDefault(key, committer.getTransaction().getMetadata(key)));
    }

    private static Set<String> collectTokenHashes(ControlState state) {
        return Stream.concat(
                        state.credentials().values().stream().map(Credential::tokenHash),
                        state.invitations().values().stream().map(InvitationRecord::tokenHash))
                .collect(Collectors.toSet());
    }
}
