package com.finchpost.store.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyRecord;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.testing.ReferenceTree;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.MerkleStore;
import com.finchpost.store.StoreFixtures;
import com.finchpost.store.StoreOptions;
import com.finchpost.store.StoreSnapshot;
import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("integration")
class BulkImportTest {
    @TempDir
    Path directory;

    private final List<ImportProgress> progressReports = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 12})
    void unsortedInputWithDuplicatesEqualsApplyingItsLinesInOrder(int bucketBits) throws IOException {
        Random random = new Random(bucketBits);
        Map<RecordKey, Bytes> model = new TreeMap<>();
        StringBuilder input = new StringBuilder();
        int lineCount = 20_000;
        for (int index = 0; index < lineCount; index++) {
            String company = "shop" + (int) Math.pow(500, Math.pow(random.nextDouble(), 2)) + ".example";
            String key = "review/" + random.nextInt(5000);
            String value = HexFormat.of()
                    .formatHex(StoreFixtures.createRandomBytes(random, random.nextInt(1500))
                            .array());
            input.append(formatLine(company, key, value));
            model.put(RecordKey.of(company, key), Bytes.ofUtf8(value));
        }

        ImportResult result = importText(input.toString(), bucketBits);

        long valueBytes = model.values().stream().mapToLong(Bytes::length).sum();
        assertThat(result)
                .isEqualTo(new ImportResult(bucketBits, model.size(), lineCount - model.size(), valueBytes, 0));
        assertThat(result.duplicateCount()).isPositive();
        assertThat(progressReports.getLast())
                .isEqualTo(new ImportProgress(ImportProgress.Phase.BUILDING, lineCount, lineCount, input.length()));
        assertThat(StoreFixtures.listFiles(directory)).containsExactly(getStoreDirectory());
        // No value has a rating or a language, so an index is only its summary.
        model.keySet().stream()
                .collect(Collectors.groupingBy(RecordKey::partitionHash, Collectors.summingInt(_ -> 1)))
                .forEach((company, reviewCount) -> {
                    if (reviewCount >= 20) {
                        var counts = ReviewCounts.of(Collections.nCopies(reviewCount, ReviewFacets.NONE));
                        model.put(IndexKeys.createSummaryKey(company), new IndexSummary(counts, null).encode());
                    }
                });
        assertThat(readRootHash(bucketBits)).isEqualTo(new ReferenceTree(bucketBits, model).getRoot());
        StoreFixtures.assertCanonicalEntries(getStoreDirectory(), bucketBits, model);
    }

    @Test
    void bucketLargerThanThePageBufferImportsAndEditsInLogarithmicSpace() throws Exception {
        int reviewCount = 250_000;
        String value = "v".repeat(120);
        String input = IntStream.range(0, reviewCount)
                .mapToObj(index -> formatLine("shop.example", "review/" + index, value))
                .collect(Collectors.joining());
        importText(input, 4);
        RecordKey key = RecordKey.of("shop.example", "review/123456");
        int bucketIndex = key.partitionHash().getBucketIndex(4);

        try (MerkleStore store = MerkleStore.open(getStoreDirectory(), StoreOptions.forMirror(4))) {
            StoreFixtures.commitMutations(store, List.of(new Mutation.Put(key, Bytes.ofUtf8("edited"))));
            long logBytes = StoreFixtures.listFiles(getStoreDirectory()).stream()
                    .filter(file -> file.toString().endsWith(".log"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
            assertThat(logBytes).isBetween(1L, 20_000L);
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                assertThat(snapshot.readRecords(TreeId.DATA, bucketIndex).size())
                        .as("the reviews and their index summary")
                        .isEqualTo(reviewCount + 1);
                Query query = Query.of(KeyRange.ofPoint(key));
                byte[] section = BucketSection.encode(snapshot.prove(TreeId.DATA, bucketIndex, query.ranges()), query);
                assertThat(BucketSection.verify(section, query, snapshot.getBucketHash(TreeId.DATA, bucketIndex))
                                .getFirst()
                                .findFirstValue())
                        .contains(Bytes.ofUtf8("edited"));
            }
        }
    }

    @Test
    void byteOrderMarkCarriageReturnsBlankLinesAndHostSpellingDoNotChangeTheRoot() throws IOException {
        importText(
                "\uFEFF" + formatLine("WWW.Shop.Example", "score", "4.5").replace("\n", "\r\n\r\n  \n")
                        + formatLine("shop.example.", "review/1", "très bien").strip(),
                4);

        Map<RecordKey, Bytes> expected = Map.of(
                RecordKey.of("shop.example", "score"),
                Bytes.ofUtf8("4.5"),
                RecordKey.of("shop.example", "review/1"),
                Bytes.ofUtf8("très bien"));
        assertThat(readRootHash(4)).isEqualTo(new ReferenceTree(4, expected).getRoot());
    }

    @Test
    void emptyInputCreatesAnEmptyStore() throws IOException {
        assertThat(importText("", 6)).isEqualTo(new ImportResult(6, 0, 0, 0, 0));
        assertThat(readRootHash(6)).isEqualTo(new ReferenceTree(6, Map.of()).getRoot());
    }

    @Test
    void invalidInputNamesItsFirstBadLineAndLeavesNoFiles() throws IOException {
        Map<String, String> causeByLine = Map.of(
                "{\"company\": \n",
                "invalid JSON",
                "{\"company\": \"shop.example\", \"key\": \"score\"}\n",
                "value",
                formatLine("not a host", "score", "1"),
                "is not a host name",
                formatLine("shop.example", "k".repeat(256), "1"),
                "key has 256 bytes",
                formatLine("shop.example", "score", "v".repeat(131_073)),
                "value has 131073 bytes",
                formatLine("shop.example", "score", "v".repeat(2_000_000)),
                "longer than the limit");
        String validLines = formatLine("shop.example", "score", "v".repeat(200)).repeat(3000);
        for (Map.Entry<String, String> entry : causeByLine.entrySet()) {
            assertThatThrownBy(() -> importText(validLines + entry.getKey() + "later error\n".repeat(100_000), 4))
                    .isInstanceOf(IllegalArgumentException.class)
                    .hasMessageStartingWith("line 3001: ")
                    .hasMessageContaining(entry.getValue());
            assertThat(StoreFixtures.listFiles(directory)).isEmpty();
        }
    }

    /** Each line is {@code company key}. Every order of the lines must give the same verdict. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            true,  www.shop.test score; shop.test score
            true,  www.shop.test review/1; shop.test review/1; shop.test review/1
            true,  https://market.test/sellers/a score; market.test score
            true,  https://market.test/sellers/a review/1; market.test score
            true,  market.test review/1; market.test/?seller=a review/2
            true,  market.test/a review/1; market.test/b review/2
            false, SHOP.test. score; https://shop.test:443/ score
            false, www.shop.test review/1; shop.test review/2; https://shop.test/ score
            true,  https://shop.test/page review/1; http://shop.test/page/ score
            false, www.shop.test score; www.other.test score; other.shop.test score
            """)
    void spellingsThatDescribeTwoCompaniesAreRefused(boolean expectedRefusal, String lines) throws IOException {
        for (List<String> order : Collections2.permutations(Splitter.on("; ").splitToList(lines))) {
            String input = order.stream()
                    .map(line -> line.split(" ", 2))
                    .map(fields -> formatLine(fields[0], fields[1], "1"))
                    .collect(Collectors.joining());
            if (expectedRefusal) {
                assertThatThrownBy(() -> importText(input, 4)).hasMessageContaining("--allow-merged-companies");
            } else {
                assertThat(importText(input, 4).recordCount()).isPositive();
                MerkleStore.destroy(getStoreDirectory());
            }
        }
    }

    @Test
    void readFailureLeavesNoFiles() throws IOException {
        InputStream closedStream = InputStream.nullInputStream();
        closedStream.close();
        InputStream input = new SequenceInputStream(
                new ByteArrayInputStream(
                        formatLine("shop.example", "score", "1").repeat(20_000).getBytes(UTF_8)),
                closedStream);

        assertThatThrownBy(() -> BulkImport.importRecords(input, getStoreDirectory(), _ -> 4, _ -> {}))
                .isInstanceOf(IOException.class);
        assertThat(StoreFixtures.listFiles(directory)).isEmpty();
    }

    @Test
    void existingStoreIsRefusedAndKept() throws IOException {
        importText(formatLine("shop.example", "score", "1"), 4);
        Hash rootHash = readRootHash(4);

        assertThatThrownBy(() -> importText("", 4)).hasMessageContaining("already exists");
        assertThat(readRootHash(4)).isEqualTo(rootHash);
    }

    private ImportResult importText(String text, int bucketBits) throws IOException {
        return new BulkImport(
                        new WorkerGroup(3, 1 << 20),
                        new InputRules(false, false, false, false, /* allowUnorderedIds= */ true, false))
                .createStore(
                        new ByteArrayInputStream(text.getBytes(UTF_8)),
                        getStoreDirectory(),
                        _ -> bucketBits,
                        progressReports::add);
    }

    private Hash readRootHash(int bucketBits) {
        try (MerkleStore store = MerkleStore.open(getStoreDirectory(), StoreOptions.forMirror(bucketBits));
                StoreSnapshot snapshot = store.openSnapshot()) {
            return snapshot.getTopTree(TreeId.DATA).getRootHash();
        }
    }

    private Path getStoreDirectory() {
        return directory.resolve("store");
    }

    private static String formatLine(String company, String key, String value) {
        return Json.encodeLine(new CompanyRecord(company, key, value)) + "\n";
    }
}
