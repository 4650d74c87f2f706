package com.finchpost.replica;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.protocol.version.SignedRoot;
import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.stream.Stream;

/** The verified trust roots of consecutive key epochs. Immutable. */
public record TrustHistory(List<TrustRoot> roots) {
    /** Five lines of text, the empty line and one signature. */
    private static final int SIGNED_ROOT_LINE_COUNT = 7;

    public TrustHistory {
        checkArgument(!roots.isEmpty(), "roots is empty; expected at least the configured trust root");
        roots = List.copyOf(roots);
    }

    TrustHistory withSuccessor(TrustRoot next) throws VerificationException {
        roots.getLast().verifySuccessor(next);
        return new TrustHistory(Stream.concat(roots.stream(), Stream.of(next)).toList());
    }

    public void verifyRoot(SignedRoot root) throws VerificationException {
        // Anyone can append signatures by unknown keys, and the root is copied into every answer.
        if (CharMatcher.is('\n').countIn(root.getEncoded().toUtf8()) != SIGNED_ROOT_LINE_COUNT) {
            throw VerificationException.malformed("signed root has more than one signature");
        }
        selectRoot(root.header().keyEpoch()).verifyRoot(root);
    }

    /** Returns the root of {@code keyEpoch}. For an unknown or voided epoch, returns a root that rejects it. */
    public TrustRoot selectRoot(long keyEpoch) {
        for (TrustRoot root : roots.reversed()) {
            if (root.getKeyEpoch() <= keyEpoch || root.policy().recovery()) {
                return root;
            }
        }
        return roots.getFirst();
    }
}
