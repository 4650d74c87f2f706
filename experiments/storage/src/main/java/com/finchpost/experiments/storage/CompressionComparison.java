package com.finchpost.experiments.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.harness.data.Dataset;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Compares compressing a page's values per answer with splicing values that were compressed when written. A spliced
 * frame concatenates each value's zstd block, so clients would decode it like any other.
 */
public final class CompressionComparison {
    private static final Dataset DATASET = new Dataset(1, 1_000_000);
    private static final int VALUE_COUNT = 6000;
    private static final int ROUND_COUNT = 5;

    /** The magic number, and the descriptor of a single segment with a four-byte content size. */
    private static final byte[] FRAME_PREFIX = HexFormat.of().parseHex("28b52ffda0");

    /** Without a content size, a frame header is the magic number, a descriptor and a window size. */
    private static final int SIZELESS_HEADER_BYTES = 6;

    private static final byte[] EMPTY_LAST_BLOCK = {1, 0, 0};

    private record Page(Bytes content, List<Bytes> blocks) {}

    private CompressionComparison() {}

    public static void main(String[] arguments) {
        try (var fastCompressor = new ZstdCompressCtx().setLevel(1);
                var defaultCompressor = new ZstdCompressCtx().setLevel(3)) {
            Map<String, Function<Page, byte[]>> encoders = new LinkedHashMap<>();
            encoders.put(
                    "level 3", page -> defaultCompressor.compress(page.content().array()));
            encoders.put(
                    "level 1", page -> fastCompressor.compress(page.content().array()));
            encoders.put("spliced", CompressionComparison::spliceFrame);
            for (int reviewCount : new int[] {1, 2, 5, 10, 20}) {
                List<Page> pages = IntStream.range(0, VALUE_COUNT / reviewCount)
                        .mapToObj(rank -> createPage(IntStream.range(0, reviewCount)
                                .mapToObj(index -> DATASET.getReview(rank, index))
                                .toList()))
                        .toList();
                encoders.forEach((name, encoder) -> measureEncoder(reviewCount + " reviews, " + name, pages, encoder));
            }
        }
        // A block may use the frame's initial repeat offsets, which the blocks spliced before it have changed.
        Page page = createPage(List.of(DATASET.getReview(0, 0), "Great" + "!".repeat(40) + DATASET.getReview(0, 1)));
        System.out.println("spliced frame with a run of one character decodes correctly: "
                + decodesCorrectly(page, spliceFrame(page)));
    }

    private static Page createPage(List<String> values) {
        List<Bytes> blocks = new ArrayList<>();
        try (var compressor = new ZstdCompressCtx().setLevel(3).setContentSize(false)) {
            for (String value : values) {
                byte[] frame = compressor.compress(value.getBytes(UTF_8));
                byte[] block = Arrays.copyOfRange(frame, SIZELESS_HEADER_BYTES, frame.length);
                block[0] &= ~1; // Clears the last-block flag.
                blocks.add(Bytes.wrap(block));
            }
        }
        return new Page(Bytes.ofUtf8(String.join("", values)), blocks);
    }

    private static byte[] spliceFrame(Page page) {
        int contentLength = page.content().length();
        ByteWriter frame = new ByteWriter(contentLength).writeBytes(FRAME_PREFIX);
        frame.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                .putInt(Integer.reverseBytes(contentLength))
                .array());
        page.blocks().forEach(block -> frame.writeBytes(block.array()));
        return frame.writeBytes(EMPTY_LAST_BLOCK).toByteArray();
    }

    private static void measureEncoder(String label, List<Page> pages, Function<Page, byte[]> encoder) {
        double[] micros = new double[ROUND_COUNT];
        long frameBytes = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = System.nanoTime();
            frameBytes =
                    pages.stream().mapToLong(page -> encoder.apply(page).length).sum();
            micros[round] = (System.nanoTime() - startNanos) / 1e3 / pages.size();
        }
        Arrays.sort(micros);
        long wrongCount = pages.stream()
                .filter(page -> !decodesCorrectly(page, encoder.apply(page)))
                .count();
        System.out.printf(
                "%s: %d B, %.1f/%.1f/%.1f us, %d of %d wrong%n",
                label,
                frameBytes / pages.size(),
                micros[0],
                micros[ROUND_COUNT / 2],
                micros[ROUND_COUNT - 1],
                wrongCount,
                pages.size());
    }

    private static boolean decodesCorrectly(Page page, byte[] frame) {
        return Bytes.wrap(Zstd.decompress(frame, page.content().length())).equals(page.content());
    }
}
