package com.finchpost.origin.index;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.IndexSummary;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieLeaf;
import com.finchpost.store.trie.TrieNode;
import com.finchpost.store.trie.TrieSearch;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One company's partition in a store, with the records of writers kept apart from derived ones. */
public final class CompanyRecords {
    private final StoreReader store;
    private final Hash company;
    private final @Nullable TrieNode partition;

    /** The instance does not follow later changes of {@code store}. */
    public CompanyRecords(StoreReader store, Hash company) {
        this.store = store;
        this.company = company;
        partition = store.findPartition(TreeId.DATA, company);
    }

    /** Returns the number of records that writers have put. */
    public int countWrittenRecords() {
        return partition == null
                ? 0
                : partition.leafCount()
                        - listLeaves(IndexKeys.DERIVED_START, IndexKeys.DERIVED_END)
                                .size();
    }

    /** Visits the records that writers have put, in key order. Retains no page that it reads. */
    public void visitWrittenRecords(Consumer<TrieLeaf> visitor) {
        if (partition != null) {
            TrieSearch.visitLeaves(partition, leaf -> {
                if (!IndexKeys.isDerived(leaf.key().sortKey())) {
                    visitor.accept(leaf);
                }
            });
        }
    }

    /** Returns a view that reads pages only for the elements that are used. */
    public List<TrieLeaf> listReviews() {
        return listReviewsFrom(Bytes.ofUtf8(CompanyKeys.REVIEW_PREFIX));
    }

    List<TrieLeaf> listReviewsFrom(Bytes firstKey) {
        KeyRange reviews = CompanyKeys.createReviewRange(company, 1);
        return listLeaves(firstKey, reviews.high());
    }

    Hash getCompany() {
        return company;
    }

    boolean needsIndex() {
        List<TrieLeaf> reviews = listReviews();
        return IndexSummary.needsIndex(
                reviews.size(),
                reviews.stream()
                        .limit(IndexSummary.SCAN_LIMIT)
                        .mapToLong(TrieLeaf::valueLength)
                        .sum());
    }

    @Nullable
    IndexSummary findSummary() {
        Bytes value = findValue(IndexKeys.createSummaryKey(company));
        try {
            return value == null ? null : IndexSummary.decode(value);
        } catch (VerificationException e) {
            throw new IllegalStateException("the index summary of company " + company + " is malformed", e);
        }
    }

    @Nullable
    Bytes findValue(RecordKey key) {
        TrieLeaf closest = partition == null ? null : TrieSearch.findClosestLeaf(partition, key);
        return closest != null && closest.key().equals(key) ? readValue(closest) : null;
    }

    Bytes readValue(TrieLeaf leaf) {
        return store.readValue(TreeId.DATA, leaf);
    }

    private List<TrieLeaf> listLeaves(Bytes firstKey, Bytes endKey) {
        TrieNode root = partition;
        if (root == null) {
            return List.of();
        }
        ContiguousSet<Integer> ranks = ContiguousSet.closedOpen(
                TrieSearch.findRank(root, new RecordKey(company, firstKey)),
                TrieSearch.findRank(root, new RecordKey(company, endKey)));
        return Lists.transform(ranks.asList(), rank -> TrieSearch.getLeaf(root, rank));
    }
}
