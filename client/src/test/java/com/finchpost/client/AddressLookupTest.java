package com.finchpost.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.finchpost.client.time.TimeSource;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.ProofNode.ValueLeaf;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.protocol.version.VersionHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressLookupTest {
    private static final Hash HASH = RecordKey.hashPartition("key");
    private static final SignedRoot ROOT = SignedRoot.sign(
            new VersionHeader("test", 1, 1, 0, 0, HASH, HASH), SigningKey.fromSeed("key", HASH.toByteArray()));

    private final NavigableMap<RecordKey, Bytes> records = new TreeMap<>();
    private final List<Query> queries = new ArrayList<>();
    private Runnable queryListener = () -> {};

    @BeforeEach
    void putRecords() {
        putRecord("shop.example", "score", "3");
        putRecord("second.example", "redirect", "alias shop.example");
        putRecord("market.example", "score", "4.4");
        putRecord("market.example", "redirect", "sellers /stores/{seller}");
        putRecord("markt.example", "redirect", "alias market.example");
        putRecord("market.example~scam", "score", "1");
        putRecord("market.example~own", "redirect", "alias shop.example");
    }

    @ParameterizedTest
    @CsvSource({
        "shop.example/stores/scam, shop.example, 3, 1",
        "absent.example, absent.example, , 1",
        "market.example/help, market.example, 4.4, 1",
        "second.example, shop.example, 3, 2",
        "market.example/stores/scam, market.example~scam, 1, 2",
        "market.example/stores/new, market.example~new, , 2",
        "markt.example/stores/own, shop.example, 3, 4"
    })
    void finalQueryHasEveryRedirectAndItsTarget(String address, String company, String score, int queryCount)
            throws Exception {
        ResolvedPage result = lookupAddresses(List.of(address), 124).getFirst();

        assertThat(result.page())
                .extracting(CompanyPage::company, CompanyPage::score)
                .containsExactly(company, score);
        assertThat(queries).hasSize(queryCount);
        assertThat(queries.getLast().ranges())
                .contains(KeyRange.ofPoint(RecordKey.of(company, "score")))
                .containsAll(result.resolution().dependencies().stream()
                        .map(name -> KeyRange.ofPoint(RecordKey.of(name, "redirect")))
                        .toList());

        queries.clear();
        new AddressLookup(List.of(address), ReviewFilter.ALL, 61, null, result.redirects())
                .fetchBatch(0, (query, _) -> executeQuery(query));
        assertThat(queries).hasSize(1);
    }

    @Test
    void aliasThatChangesBetweenTheQueriesIsResolvedAgain() throws Exception {
        queryListener = () -> putRecord("second.example", "redirect", "alias market.example");

        assertThat(lookupAddresses(List.of("second.example"), 20)
                        .getFirst()
                        .page()
                        .score())
                .isEqualTo("4.4");
    }

    @Test
    void batchIsSplitWhenItsRedirectsExceedOneQuery() throws Exception {
        List<String> addresses = IntStream.range(0, 64)
                .mapToObj(index -> "markt.example/stores/" + index)
                .toList();

        assertThat(lookupAddresses(addresses, 0))
                .map(result -> result.page().company())
                .isEqualTo(IntStream.range(0, 64)
                        .mapToObj(index -> "market.example~" + index)
                        .toList());
    }

    private List<ResolvedPage> lookupAddresses(List<String> addresses, int reviewCount) throws Exception {
        var lookup = new AddressLookup(addresses, null, reviewCount, null, Map.of());
        List<ResolvedPage> pages = new ArrayList<>();
        while (pages.size() < addresses.size()) {
            pages.addAll(lookup.fetchBatch(pages.size(), (query, _) -> executeQuery(query)));
        }
        return pages;
    }

    private void putRecord(String company, String key, String value) {
        records.put(RecordKey.of(company, key), Bytes.ofUtf8(value));
    }

    private QueryResult executeQuery(Query query) {
        List<RangeResult> results = query.ranges().stream()
                .map(range -> new RangeResult(
                        records.subMap(range.getLowKey(), true, range.getHighKey(), true).entrySet().stream()
                                .map(entry -> new ValueLeaf(entry.getKey(), entry.getValue()))
                                .toList(),
                        null))
                .toList();
        queries.add(query);
        queryListener.run();
        return new QueryResult(
                ROOT, results, new NodeAddress("a", "https://a.example", "europe", 1), TimeSource.PROOF, Bytes.EMPTY);
    }
}
