package com.finchpost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.store.engine.TableFileWriter;
import java.util.stream.Stream;

/** The metadata that maps partition hashes back to host names. It is not signed: a name is checked by hashing it. */
public final class CompanyNames {
    private static final byte[] PREFIX = "company/".getBytes(UTF_8);

    private CompanyNames() {}

    public static CompanyId findCompany(StoreReader store, Hash partitionHash) {
        Bytes name = store.getMetadata(createKey(partitionHash));
        return new CompanyId(partitionHash, name == null ? null : name.toUtf8());
    }

    public static void putName(WriteTransaction store, Hash partitionHash, String name) {
        store.putMetadata(createKey(partitionHash), Bytes.ofUtf8(name));
        SellerIndex.addName(store, name);
    }

    static Stream<String> streamNames(StoreReader store) {
        return store.streamMetadata(Bytes.wrap(PREFIX))
                .map(entry -> entry.getValue().toUtf8());
    }

    /** Adds a name to a table file of the metadata column. {@code partitionHash} must ascend. */
    public static void appendName(TableFileWriter writer, Hash partitionHash, String name) {
        writer.put(MetadataKeys.encodeKey(createKey(partitionHash)), name.getBytes(UTF_8));
    }

    private static Bytes createKey(Hash partitionHash) {
        return Bytes.wrap(new ByteWriter(PREFIX.length + Hash.BYTES)
                .writeBytes(PREFIX)
                .writeHash(partitionHash)
                .toByteArray());
    }
}
