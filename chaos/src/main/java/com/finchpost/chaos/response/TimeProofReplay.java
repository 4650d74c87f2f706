package com.finchpost.chaos.response;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/** Answers every nonce with the first time proof that it saw, which would make a frozen mirror look fresh. */
public final class TimeProofReplay implements ResponseFault {
    private byte @Nullable [] firstProof;

    @Override
    public synchronized byte[] rewriteBody(String path, byte[] body) {
        if (!path.equals("/v1/time")) {
            return body;
        }
        firstProof = requireNonNullElse(firstProof, body);
        return firstProof;
    }
}
