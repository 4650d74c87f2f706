package com.finchpost.origin.moderation;

import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.log.Annotation;
import com.finchpost.origin.log.EncodedTransaction;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.AscendingIds;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.store.StoreReader;
import com.finchpost.store.trie.TrieLeaf;
import com.google.common.collect.Comparators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one transaction leaves removed, and which of that is a takedown or a move. Part of the log format. */
public final class TransactionRemovals {
    private final EncodedTransaction transaction;

    /** The keys and companies that no later put of the transaction replaces. An empty sort key denotes a company. */
    private final Set<RecordKey> removedKeys = new LinkedHashSet<>();

    private final Set<Hash> deletedCompanies = new LinkedHashSet<>();

    /** The reviews that the transaction leaves stored, by canonical key. Empty if it removes nothing. */
    private final Map<RecordKey, Mutation.Put> reviewPuts = new HashMap<>();

    private final SetMultimap<Bytes, RecordKey> deletesByCanonicalId = LinkedHashMultimap.create();

    private record Content(Bytes canonicalId, Hash valueHash) {}

    public TransactionRemovals(EncodedTransaction transaction) {
        this.transaction = transaction;
        if (transaction.mutations().stream().allMatch(Mutation.Put.class::isInstance)) {
            return;
        }
        Set<RecordKey> laterKeys = new HashSet<>();
        for (Mutation mutation : transaction.mutations().reversed()) {
            RecordKey key = EditVersions.getEditedKey(mutation);
            boolean isFinal = !deletedCompanies.contains(key.partitionHash()) && laterKeys.add(key);
            if (mutation instanceof Mutation.DeletePartition) {
                deletedCompanies.add(key.partitionHash());
            }
            if (!(mutation instanceof Mutation.Put put)) {
                if (isFinal) {
                    removedKeys.add(key);
                    deletesByCanonicalId.put(canonicalizeKey(key).sortKey(), key);
                }
            } else if (isFinal && !key.sortKey().equals(Redirect.SORT_KEY)) {
                laterKeys.add(new RecordKey(key.partitionHash(), Bytes.EMPTY));
                if (isReview(key)) {
                    reviewPuts.put(canonicalizeKey(key), put);
                }
            }
        }
    }

    /**
     * Returns what the transaction would remove or correct, but finds absent, with those reviews' other absent locations.
     * Whatever removed those may be undone later, which must not publish them again.
     *
     * @param isAbsent for an empty sort key, whether the company has no record
     * @param valueReader returns a record's value before the transaction, or null
     */
    public List<RecordKey> listMissedKeys(
            StoreReader metadata, Predicate<RecordKey> isAbsent, Function<RecordKey, @Nullable Bytes> valueReader) {
        List<RecordKey> keys = new ArrayList<>(listTakedowns());
        Set<EncodedTransaction.Condition> conditions = new HashSet<>(transaction.conditions());
        for (Mutation mutation : transaction.mutations()) {
            if (mutation instanceof Mutation.Put put
                    && isReview(put.key())
                    && conditions.contains(new EncodedTransaction.Condition(put.key(), true, null))) {
                keys.add(put.key());
            }
        }
        return keys.stream()
                .filter(isAbsent)
                .flatMap(key -> listLocations(metadata, key, valueReader).stream())
                .filter(isAbsent)
                .toList();
    }

    /** Returns {@code key}, and the same key where its review moved and at the target of its company's alias. */
    static List<RecordKey> listLocations(
            StoreReader metadata, RecordKey key, Function<RecordKey, @Nullable Bytes> valueReader) {
        if (!isReview(key)) {
            return List.of(key);
        }
        List<RecordKey> locations = new ArrayList<>(Withdrawals.listLocations(metadata, key));
        ReviewAliases.resolveAlias(metadata, key, valueReader).ifPresent(locations::add);
        return locations;
    }

    /** Returns the removals other than restorable deletes and id conversions. Only {@link #findMoves} needs the records. */
    List<RecordKey> listTakedowns() {
        Annotation annotation = transaction.annotation();
        boolean isRestorable = annotation != null && annotation.hasRestorableDeletes();
        return removedKeys.stream()
                .filter(key -> key.sortKey().equals(Bytes.EMPTY)
                        || !(isRestorable || reviewPuts.containsKey(canonicalizeKey(key))))
                .toList();
    }

    List<RecordKey> listDeletedReviews() {
        return removedKeys.stream().filter(TransactionRemovals::isReview).toList();
    }

    /** Returns the deleted keys, of any company, that are a form of the id of {@code key}. */
    Set<RecordKey> listDeletesOfId(RecordKey key) {
        return deletesByCanonicalId.isEmpty()
                ? Set.of()
                : deletesByCanonicalId.get(canonicalizeKey(key).sortKey());
    }

    boolean removesKey(RecordKey key) {
        return removedKeys.contains(key) || deletedCompanies.contains(key.partitionHash());
    }

    boolean canMoveReviews() {
        return !reviewPuts.isEmpty();
    }

    /**
     * Returns the new key of each review in {@code records} that the transaction removes and puts again: under another form
     * of its id, or with the same id and value in another company.
     */
    Map<RecordKey, RecordKey> findMoves(StoreReader records) {
        Map<Content, RecordKey> putsByContent = new HashMap<>();
        reviewPuts.forEach((canonicalKey, put) -> putsByContent.merge(
                new Content(canonicalKey.sortKey(), TreeHashes.hashValue(put.value())), put.key(), Comparators::min));
        Map<RecordKey, RecordKey> moves = new LinkedHashMap<>();
        Consumer<TrieLeaf> matcher = leaf -> {
            RecordKey canonicalKey = canonicalizeKey(leaf.key());
            Mutation.Put conversion = reviewPuts.get(canonicalKey);
            RecordKey destination = conversion != null
                    ? conversion.key()
                    : putsByContent.get(new Content(canonicalKey.sortKey(), leaf.valueHash()));
            if (destination != null && !destination.equals(leaf.key())) {
                moves.put(leaf.key(), destination);
            }
        };
        listDeletedReviews().stream()
                .map(key -> records.findLeaf(TreeId.DATA, key))
                .filter(Objects::nonNull)
                .forEach(matcher);
        // A deleted company can have millions of keys, which are too many to canonicalise.
        Set<Hash> valueHashes =
                putsByContent.keySet().stream().map(Content::valueHash).collect(Collectors.toSet());
        for (Hash company : deletedCompanies) {
            new CompanyRecords(records, company).visitWrittenRecords(leaf -> {
                if (valueHashes.contains(leaf.valueHash())) {
                    matcher.accept(leaf);
                }
            });
        }
        return moves;
    }

    static boolean isReview(RecordKey key) {
        return key.sortKey().toUtf8().startsWith(CompanyKeys.REVIEW_PREFIX);
    }

    private static RecordKey canonicalizeKey(RecordKey key) {
        return new RecordKey(
                key.partitionHash(),
                Bytes.ofUtf8(AscendingIds.canonicalizeKey(key.sortKey().toUtf8())));
    }
}
