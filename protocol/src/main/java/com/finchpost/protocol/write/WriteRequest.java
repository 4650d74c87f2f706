package com.finchpost.protocol.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.Limits;
import java.util.List;

/** The body of {@code POST /v1/write}: transactions that apply in order, each with its own outcome. */
public record WriteRequest(List<Transaction> transactions) {
    public static final String PATH = "/v1/write";

    /** Fits the largest transaction even if JSON escapes every byte as six. */
    public static final int MAX_BODY_BYTES = 7 * Limits.MAX_TRANSACTION_BYTES;

    public static final int MAX_TRANSACTIONS = 10_000;

    public WriteRequest {
        checkArgument(
                transactions.size() <= MAX_TRANSACTIONS,
                "request has %s transactions; the limit is %s",
                transactions.size(),
                MAX_TRANSACTIONS);
    }
}
