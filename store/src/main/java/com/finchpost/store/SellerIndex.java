package com.finchpost.store;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.ReservedPartitions;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.redirect.Redirect;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sellers among the {@link CompanyNames}, by marketplace. Like a name, an entry outlives its seller's records.
 *
 * <pre>
 * "seller/" marketplace_hash[32] seller_hash[32] -> empty
 * </pre>
 *
 * A restore from mirrors lists each company without a name under the marketplace {@link #UNKNOWN}, and gives every
 * marketplace the seller {@link #UNKNOWN}, which stands for those that still have no name.
 */
public final class SellerIndex {
    private static final Bytes PREFIX = Bytes.ofUtf8("seller/");
    /** Absent in a store whose names an import or an earlier release wrote. */
    private static final Bytes COMPLETE_KEY = Bytes.ofUtf8("seller-index");

    private static final Hash UNKNOWN = new Hash(0, 0, 0, 0);

    private SellerIndex() {}

    /** Scans all companies, and makes those without a name possible sellers of each company that has seller rules. */
    public static void addUnnamedCompanies(WriteTransaction store) {
        for (RecordKey key = store.findFirstKey(TreeId.DATA, UNKNOWN); key != null; key = findNextCompany(store, key)) {
            Hash company = key.partitionHash();
            Bytes value = store.getValue(TreeId.DATA, Redirect.createKey(company));
            Redirect redirect = value == null ? null : Redirect.decode(value.toUtf8());
            if (redirect instanceof Redirect.Marketplace) {
                store.putMetadata(appendHash(createPrefix(company), UNKNOWN), Bytes.EMPTY);
            } else if (redirect == null && !ReservedPartitions.isReserved(company) && isUnnamed(store, company)) {
                store.putMetadata(appendHash(createPrefix(UNKNOWN), company), Bytes.EMPTY);
            }
        }
    }

    /** Scans all names, once per store. Afterwards, no earlier release may write to {@code store}. */
    public static void completeIndex(WriteTransaction store) {
        if (store.getMetadata(COMPLETE_KEY) == null) {
            // Each page of a scan visits all pending changes, so the scan precedes the puts.
            CompanyNames.streamNames(store)
                    .filter(SellerName::isSeller)
                    .toList()
                    .forEach(name -> addName(store, name));
            store.putMetadata(COMPLETE_KEY, Bytes.EMPTY);
        }
    }

    /** Ignores a {@code name} that is not a seller's. */
    public static void addName(WriteTransaction store, String name) {
        if (SellerName.isSeller(name)) {
            Bytes prefix = createPrefix(RecordKey.hashPartition(SellerName.extractHost(name)));
            store.putMetadata(appendHash(prefix, RecordKey.hashPartition(name)), Bytes.EMPTY);
        }
    }

    /** Returns the partition hashes of the known and possible sellers of {@code marketplace}. */
    public static Stream<Hash> streamSellers(StoreReader store, Hash marketplace) {
        return streamEntries(store, marketplace)
                .flatMap(seller -> seller.equals(UNKNOWN)
                        ? streamEntries(store, UNKNOWN).filter(company -> isUnnamed(store, company))
                        : Stream.of(seller));
    }

    private static boolean isUnnamed(StoreReader store, Hash company) {
        return CompanyNames.findCompany(store, company).name() == null;
    }

    private static @Nullable RecordKey findNextCompany(StoreReader store, RecordKey key) {
        Hash successor = key.partitionHash().findSuccessor();
        return successor == null ? null : store.findFirstKey(TreeId.DATA, successor);
    }

    private static Stream<Hash> streamEntries(StoreReader store, Hash marketplace) {
        Bytes prefix = createPrefix(marketplace);
        return store.streamMetadata(prefix)
                .map(entry -> Hash.read(entry.getKey().array(), prefix.length()));
    }

    private static Bytes createPrefix(Hash marketplace) {
        return appendHash(PREFIX, marketplace);
    }

    private static Bytes appendHash(Bytes prefix, Hash hash) {
        return Bytes.wrap(
                new ByteWriter().writeBytes(prefix.array()).writeHash(hash).toByteArray());
    }
}
