package com.finchpost.replica.lookup;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.ProofCodec;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.transport.MemoryAccount;
import com.google.common.base.Suppliers;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The requester's side of a {@link SectionDifference}: the items of an outdated section. Immutable. */
public final class SectionBase {
    private static final SecureRandom SALTS = new SecureRandom();

    private final List<byte[]> items;
    private final Supplier<byte[]> fingerprints;

    SectionBase(List<byte[]> items, long salt) {
        this.items = items;
        // A base that only decodes a response needs none.
        fingerprints = Suppliers.memoize(() -> SectionDifference.encodeFingerprints(items, salt));
    }

    /**
     * Splits {@code section} into items, which it charges to {@code memory}. Returns null if the section is too large
     * for a difference or for {@code memory}, or does not decode.
     */
    public static @Nullable SectionBase fromSection(byte[] section, Query subQuery, MemoryAccount memory) {
        try (MemoryAccount workingMemory = memory.fork()) {
            int contentLength = CompressedBlock.readContentLength(section, SectionDifference.MAX_CONTENT_BYTES);
            if (!workingMemory.tryCharge(SectionDifference.computeWorkingBytes(contentLength))
                    || !memory.tryCharge(2L * contentLength)) {
                return null;
            }
            ProofCodec codec = ProofCodec.forQuery(subQuery);
            List<ProofNode> items = BucketSection.decode(section, subQuery).listItems();
            return new SectionBase(
                    items.stream()
                            .limit(SectionDifference.MAX_ITEM_COUNT)
                            .map(codec::encode)
                            .toList(),
                    SALTS.nextLong());
        } catch (VerificationException e) {
            return null;
        }
    }

    /** Returns the {@code fingerprints} that describe this base to a holder. The caller must not modify them. */
    public byte[] getFingerprints() {
        return fingerprints.get();
    }

    /** Returns {@code response}, or uncompressed the section that it encodes. The caller must verify either. */
    public byte[] decodeResponse(byte[] response, MemoryAccount memory) throws VerificationException {
        if (!SectionDifference.isDifference(response)) {
            return response;
        }
        ByteReader header = new ByteReader(response);
        header.skipBytes(1);
        int contentLength = header.readVarint(SectionDifference.MAX_CONTENT_BYTES);
        memory.charge(SectionDifference.computeWorkingBytes(contentLength));
        // An item of at least 4 bytes follows each literal but the last, so the instructions at most double the length.
        byte[] instructions = CompressedBlock.read(header, 2 * contentLength + 1);
        header.expectEnd();

        ByteReader reader = new ByteReader(instructions);
        ByteBuffer content = ByteBuffer.allocate(contentLength);
        while (true) {
            int literalLength = reader.readVarint(content.remaining());
            content.put(instructions, reader.skipBytes(literalLength), literalLength);
            if (reader.getRemaining() == 0) {
                break;
            }
            int itemIndex = reader.readU8();
            if (itemIndex >= items.size() || items.get(itemIndex).length > content.remaining()) {
                throw VerificationException.malformed("item_index " + itemIndex + " exceeds the base of " + items.size()
                        + " items or content_length " + contentLength);
            }
            content.put(items.get(itemIndex));
        }
        if (content.hasRemaining()) {
            throw VerificationException.malformed(
                    "difference yields " + content.position() + " bytes; content_length is " + contentLength);
        }
        return CompressedBlock.encodeUncompressed(content.array());
    }
}
