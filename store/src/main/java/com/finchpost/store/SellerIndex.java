package com.finchpost.store;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.tree.RecordKey;
import java.util.stream.Stream;

/**
 * The sellers among the {@link CompanyNames}, by marketplace. Like a name, an entry outlives its seller's records.
 *
 * <pre>
 * "seller/" marketplace_hash[32] seller_hash[32] -> empty
 * </pre>
 */
public final class SellerIndex {
    private static final Bytes PREFIX = Bytes.ofUtf8("seller/");
    /** Absent in a store whose names an import or an earlier release wrote. */
    private static final Bytes COMPLETE_KEY = Bytes.ofUtf8("seller-index");

    private SellerIndex() {}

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

    /** Returns the partition hashes of the sellers of {@code marketplace}, in ascending order. */
    public static Stream<Hash> streamSellers(StoreReader store, Hash marketplace) {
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
