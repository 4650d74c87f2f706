package com.finchpost.consensus.peer;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.CompressedBlock;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A request as a {@link CompressedBlock} in fragments, which may arrive in any order and more than once. They have no effect
 * by themselves: the request is executed by the one call that carries its header, or the headers of its consecutive parts.
 *
 * <pre>
 * header   = 16-byte random id || u32 fragment count
 * fragment = header || u32 index || content
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Fragments(byte[] header, List<byte[]> fragments) {
    static final String WRITE_METHOD_NAME = "WRITE_FRAGMENT";

    private static final int HEADER_BYTES = 20;
    private static final int PREFIX_BYTES = HEADER_BYTES + Integer.BYTES;
    private static final int MAX_PART_COUNT = 3;
    private static final int MAX_COUNT = PeerMethod.MAX_MESSAGE_BYTES / PeerClient.FRAGMENT_BYTES + 1;

    /** Returns the name of the gRPC method that executes {@code method} on the request that a header names. */
    static String getMethodName(PeerMethod method) {
        return method.name() + "_FROM_FRAGMENTS";
    }

    static Fragments splitRequest(byte[] request) {
        byte[] block = CompressedBlock.encode(request);
        int count = Math.ceilDiv(block.length, PeerClient.FRAGMENT_BYTES);
        UUID id = UUID.randomUUID();
        byte[] header = ByteBuffer.allocate(HEADER_BYTES)
                .putLong(id.getMostSignificantBits())
                .putLong(id.getLeastSignificantBits())
                .putInt(count)
                .array();
        return new Fragments(
                header,
                IntStream.range(0, count)
                        .mapToObj(index -> {
                            int offset = index * PeerClient.FRAGMENT_BYTES;
                            int length = Math.min(PeerClient.FRAGMENT_BYTES, block.length - offset);
                            return ByteBuffer.allocate(PREFIX_BYTES + length)
                                    .put(header)
                                    .putInt(index)
                                    .put(block, offset, length)
                                    .array();
                        })
                        .toList());
    }

    /** Returns the request whose {@code parts} have these fragment contents. */
    static byte[] joinContents(List<List<byte[]>> parts) throws IOException {
        try {
            List<byte[]> decoded = new ArrayList<>();
            int remainingBytes = PeerMethod.MAX_MESSAGE_BYTES;
            for (List<byte[]> contents : parts) {
                decoded.add(CompressedBlock.decode(Bytes.concat(contents.toArray(byte[][]::new)), remainingBytes));
                remainingBytes -= decoded.getLast().length;
            }
            return decoded.size() == 1 ? decoded.getFirst() : Bytes.concat(decoded.toArray(byte[][]::new));
        } catch (VerificationException e) {
            throw new IOException("the fragments of a request are malformed: " + e.getMessage(), e);
        }
    }

    /** Collects the fragments of all senders. Thread-safe, and never blocks. */
    static final class Assembler {
        /** Removes the fragments whose header never arrives, and repetitions that arrive after it. */
        private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

        private record Header(UUID id, int fragmentCount) {
            static Header read(ByteBuffer buffer) {
                Header header = new Header(new UUID(buffer.getLong(), buffer.getLong()), buffer.getInt());
                checkArgument(
                        header.fragmentCount > 0 && header.fragmentCount <= MAX_COUNT,
                        "fragment count is %s; expected 1 to %s",
                        header.fragmentCount,
                        MAX_COUNT);
                return header;
            }
        }

        private record Assembly(SortedMap<Integer, byte[]> contentsByIndex, CompletableFuture<List<byte[]>> contents) {}

        private final LoadingCache<Header, Assembly> assemblies = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterAccess(IDLE_TIMEOUT)
                .build(CacheLoader.from(() -> new Assembly(new TreeMap<>(), new CompletableFuture<>())));

        void addFragment(byte[] fragment) {
            ByteBuffer buffer = ByteBuffer.wrap(fragment);
            Header header = Header.read(buffer);
            int index = buffer.getInt();
            checkArgument(
                    index >= 0 && index < header.fragmentCount() && buffer.remaining() <= PeerClient.FRAGMENT_BYTES,
                    "fragment %s of %s with %s bytes is out of range",
                    index,
                    header.fragmentCount(),
                    buffer.remaining());
            byte[] content = new byte[buffer.remaining()];
            buffer.get(content);
            Assembly assembly = assemblies.getUnchecked(header);
            synchronized (assembly.contentsByIndex()) {
                assembly.contentsByIndex().putIfAbsent(index, content);
                if (assembly.contentsByIndex().size() == header.fragmentCount()) {
                    assembly.contents()
                            .complete(List.copyOf(assembly.contentsByIndex().values()));
                }
            }
        }

        /** Completes with the argument of {@link #joinContents}. Cancelling the future discards the fragments. */
        CompletableFuture<List<List<byte[]>>> takeContents(byte[] encodedHeaders) {
            int partCount = encodedHeaders.length / HEADER_BYTES;
            checkArgument(
                    partCount > 0 && partCount <= MAX_PART_COUNT && encodedHeaders.length % HEADER_BYTES == 0,
                    "the headers have %s bytes; expected 1 to %s times %s",
                    encodedHeaders.length,
                    MAX_PART_COUNT,
                    HEADER_BYTES);
            ByteBuffer buffer = ByteBuffer.wrap(encodedHeaders);
            List<Header> headers =
                    Stream.generate(() -> Header.read(buffer)).limit(partCount).toList();
            List<CompletableFuture<List<byte[]>>> parts = headers.stream()
                    .map(header -> assemblies.getUnchecked(header).contents())
                    .toList();
            CompletableFuture<List<List<byte[]>>> contents = CompletableFuture.allOf(
                            parts.toArray(CompletableFuture[]::new))
                    .thenApply(_ ->
                            parts.stream().map(CompletableFuture::resultNow).toList());
            var _ = contents.whenComplete((_, _) -> assemblies.invalidateAll(headers));
            return contents;
        }
    }
}
