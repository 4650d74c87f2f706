package com.finchpost.origin.archive;

import com.finchpost.consensus.CommittedEntry;
import java.io.IOException;
import java.io.UncheckedIOException;

/** What a compromised origin node can send to the archiver. */
public final class ForgedBatches {
    private ForgedBatches() {}

    /** Returns {@code encodedBatch} with {@code content} in every entry, and without the digest that links it to the last. */
    public static byte[] replaceContents(byte[] encodedBatch, byte[] content) {
        try {
            return new LogBatch(
                            null,
                            LogBatch.decode(encodedBatch).entries().stream()
                                    .map(entry -> new CommittedEntry(entry.position(), content))
                                    .toList())
                    .encode();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
