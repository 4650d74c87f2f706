package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import java.time.Duration;
import java.util.List;

/** The body of {@code POST /v1/write}: transactions that apply in order, each with its own outcome. */
public record WriteRequest(List<Transaction> transactions) {
    public static final String PATH = "/v1/write";

    /** Fits the largest transaction even if JSON escapes every byte as six. */
    public static final int MAX_BODY_BYTES = 7 * Limits.MAX_TRANSACTION_BYTES;

    public static final int MAX_TRANSACTIONS = 10_000;

    public static final int BYTES_PER_TIMEOUT_SECOND = 256 * 1024;

    public WriteRequest {
        checkArgument(
                transactions.size() <= MAX_TRANSACTIONS,
                "request has %s transactions; the limit is %s",
                transactions.size(),
                MAX_TRANSACTIONS);
    }

    /** Returns the time after which a node proposes no more of a request of {@code byteCount}, and answers with what it has. */
    public static Duration computeProposalTimeout(int byteCount) {
        return Duration.ofSeconds(10L + byteCount / BYTES_PER_TIMEOUT_SECOND);
    }
}
