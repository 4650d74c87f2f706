package com.finchpost.origin.archive;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.consensus.CommittedEntry;
import com.finchpost.consensus.LogPosition;
import com.finchpost.consensus.ReplicatedLog;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.google.common.base.Strings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries, as a node sends them and as a segment stores them.
 *
 * @param previousDigest the {@link #digestEntry} of the entry before the first; null at the start of the node's log
 */
public record LogBatch(@Nullable String previousDigest, List<CommittedEntry> entries) {
    /** A node adds no entry to a batch that has this size. */
    static final int TARGET_BYTES = 4 << 20;

    static final int MAX_CONTENT_BYTES = 2 * TARGET_BYTES + ReplicatedLog.MAX_ENTRY_BYTES;

    public LogBatch {
        checkArgument(!entries.isEmpty(), "entries is empty");
        entries = List.copyOf(entries);
    }

    /** Includes the term, so that entries without content differ between two logs too. */
    public static String digestEntry(CommittedEntry entry) {
        return writeEntry(new ByteWriter(), entry).digestBytes().toString();
    }

    /** Returns an upper bound of the entry's encoded size. */
    static long measureEntry(CommittedEntry entry) {
        byte[] content = entry.content();
        return 2L * Long.BYTES + (content == null ? 0 : content.length);
    }

    /** Covers the position and content of every entry. */
    byte[] digestEntries() {
        ByteWriter writer = new ByteWriter().writeLong(getFirstIndex());
        entries.forEach(entry -> writeEntry(writer, entry));
        return writer.digestBytes().toString().getBytes(UTF_8);
    }

    long getFirstIndex() {
        return entries.getFirst().position().index();
    }

    long getLastIndex() {
        return entries.getLast().position().index();
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter()
                .writeU8Prefixed(Bytes.ofUtf8(Strings.nullToEmpty(previousDigest)))
                .writeLong(getFirstIndex());
        entries.forEach(entry -> writeEntry(writer, entry));
        return CompressedBlock.encode(writer.toByteArray());
    }

    static LogBatch decode(byte[] encoded) throws IOException {
        try {
            ByteReader reader = new ByteReader(CompressedBlock.decode(encoded, MAX_CONTENT_BYTES));
            String previousDigest = Strings.emptyToNull(reader.readU8Prefixed().toUtf8());
            long firstIndex = reader.readLong();
            List<CommittedEntry> entries = new ArrayList<>();
            do {
                entries.add(new CommittedEntry(
                        new LogPosition(reader.readLong(), firstIndex + entries.size()),
                        reader.readU8() == 0
                                ? null
                                : reader.readVarintPrefixed(reader.getRemaining())
                                        .array()));
            } while (reader.getRemaining() > 0);
            return new LogBatch(previousDigest, entries);
        } catch (VerificationException e) {
            throw new IOException("malformed log batch: " + e.getMessage(), e);
        }
    }

    private static ByteWriter writeEntry(ByteWriter writer, CommittedEntry entry) {
        writer.writeLong(entry.position().term());
        byte[] content = entry.content();
        return content == null ? writer.writeU8(0) : writer.writeU8(1).writeVarintPrefixed(Bytes.wrap(content));
    }
}
