package com.finchpost.protocol.vectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.RejectionReason;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.AcceptanceRules;
import com.finchpost.protocol.trust.TrustChain;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.trust.TrustState;
import com.finchpost.protocol.trust.VerifiedAnswer;
import com.finchpost.protocol.version.SignedRoot;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One case of test-vectors/answers.json. */
public record AnswerVector(
        String name,
        String trustRoot,
        @Nullable String floor,
        @Nullable String trustChain,
        long now,
        TreeId tree,
        String query,
        String answer,
        @Nullable RejectionReason rejection,
        @Nullable Long version,
        @Nullable List<Result> results) {
    public record Result(List<KeyValue> records, @Nullable String cursor) {
        public static Result of(RangeResult result) {
            return new Result(
                    result.records().stream()
                            .map(leaf -> new KeyValue(
                                    encodeBase64(leaf.key().sortKey().array()),
                                    encodeBase64(leaf.value().array())))
                            .toList(),
                    result.cursor() == null
                            ? null
                            : encodeBase64(result.cursor().array()));
        }
    }

    public record KeyValue(String key, String value) {}

    public static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    /** Runs the case through the acceptance rules, as a client does. */
    public VerifiedAnswer acceptAnswer() throws VerificationException {
        var state = new TrustState(
                TrustRoot.decode(trustRoot.getBytes(UTF_8)),
                floor == null ? null : SignedRoot.decode(floor.getBytes(UTF_8)));
        var rules = new AcceptanceRules(state, InstantSource.fixed(Instant.ofEpochMilli(now)));
        Answer decoded = Answer.decode(Base64.getDecoder().decode(answer));
        if (trustChain != null) {
            // As a client does with a fetched page: one entry per missing epoch, the first being the next epoch.
            long missingEpochCount =
                    decoded.getRoot().header().keyEpoch() - state.trustRoot().getKeyEpoch();
            var page = new TrustChain(TrustChain.decode(Base64.getDecoder().decode(trustChain)).roots().stream()
                    .limit(missingEpochCount)
                    .toList());
            page.verifyFrom(state.trustRoot());
            rules.adoptChain(page, decoded.getRoot());
        }
        VerifiedAnswer verified =
                rules.verifyAnswer(tree, Query.decode(Base64.getDecoder().decode(query)), decoded);
        rules.acceptRoot(verified);
        return verified;
    }
}
