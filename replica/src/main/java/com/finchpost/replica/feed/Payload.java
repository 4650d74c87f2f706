package com.finchpost.replica.feed;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.CompressedBlock;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.version.PayloadDigest;
import com.finchpost.protocol.version.ShardDelta;
import com.finchpost.protocol.version.VersionManifest;
import com.finchpost.protocol.version.VersionSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** One version of one topic. The origin compresses it once, and mirrors relay the same bytes. */
public record Payload(int topic, long version, Bytes content) {
    /** A batch exceeds this size only if it consists of one payload. */
    public static final int MAX_BATCH_BYTES = 1024 * 1024;

    /** A manifest precedes the deltas that it names. */
    public static final Comparator<Payload> BATCH_ORDER =
            Comparator.comparingLong(Payload::version).thenComparingInt(Payload::topic);

    /** The most bytes that a batch adds to a payload's content. */
    static final int HEADER_BYTES = 16;

    private static final int BATCH_FORMAT = 1;

    public static Payload ofSummary(VersionManifest manifest, VersionSummary summary) {
        byte[] content = new ByteWriter()
                .writeU16Prefixed(manifest.getEncoded())
                .writeBytes(CompressedBlock.encode(summary.encode()))
                .toByteArray();
        return new Payload(Topics.GLOBAL, manifest.getVersion(), Bytes.wrap(content));
    }

    public static Payload ofDelta(int topic, long version, ShardDelta delta) {
        return delta.mutations().isEmpty()
                ? ofEmptyDelta(topic, version)
                : new Payload(topic, version, Bytes.wrap(CompressedBlock.encode(delta.encode())));
    }

    /** Returns a payload that is never sent, because its receiver derives it from the manifest. */
    public static Payload ofEmptyDelta(int topic, long version) {
        return new Payload(topic, version, Bytes.EMPTY);
    }

    /** Returns the parts of a response body, which share the payloads' arrays. */
    public static List<byte[]> encodeBatch(List<Payload> payloads) {
        List<byte[]> parts = new ArrayList<>();
        parts.add(new byte[] {BATCH_FORMAT});
        for (Payload payload : payloads) {
            parts.add(Topics.writeNumber(new ByteWriter(HEADER_BYTES), payload.topic)
                    .writeLong(payload.version)
                    .writeVarint(payload.getLength())
                    .toByteArray());
            parts.add(payload.content.array());
        }
        return parts;
    }

    public static List<Payload> decodeBatch(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("payload batch", BATCH_FORMAT);
        List<Payload> payloads = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            if (!payloads.isEmpty() && encoded.length > MAX_BATCH_BYTES + 1) {
                throw VerificationException.malformed("batch of several payloads has " + encoded.length + " bytes");
            }
            payloads.add(new Payload(
                    Topics.readNumber(reader), reader.readLong(), reader.readVarintPrefixed(encoded.length)));
        }
        return payloads;
    }

    public static long sumLengths(List<Payload> payloads) {
        return payloads.stream().mapToLong(Payload::getLength).sum();
    }

    public int getLength() {
        return content.length();
    }

    /** Returns the manifest of a global payload, without verifying its signature. */
    public VersionManifest decodeManifest() throws VerificationException {
        return VersionManifest.decode(
                new ByteReader(content.array()).readU16Prefixed().array());
    }

    /** Lazily decodes a shard's payload that has passed {@link #verifyContent}, which bounds its size. */
    public Iterator<Mutation> iterateVerifiedDelta() {
        try {
            return getLength() == 0
                    ? Collections.emptyIterator()
                    : ShardDelta.iterateMutations(CompressedBlock.decode(content.array(), Integer.MAX_VALUE));
        } catch (VerificationException e) {
            throw new IllegalStateException(
                    "the delta of topic " + topic + " and version " + version + " is unverified", e);
        }
    }

    /** Returns the uncompressed summary or shard delta, if it has the digest that its manifest names. */
    public byte[] verifyContent(PayloadDigest expected) throws VerificationException {
        ByteReader reader = new ByteReader(content.array());
        if (topic == Topics.GLOBAL) {
            reader.skipBytes(reader.readU16());
        }
        byte[] uncompressed = CompressedBlock.read(reader, expected.length());
        reader.expectEnd();
        expected.verifyPayload(uncompressed);
        return uncompressed;
    }
}
