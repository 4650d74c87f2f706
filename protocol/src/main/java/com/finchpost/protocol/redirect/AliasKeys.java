package com.finchpost.protocol.redirect;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.company.ReservedPartitions;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.tree.RecordKey;
import org.jspecify.annotations.Nullable;

/**
 * The origin's list of all aliases: derived records in one reserved partition. It is in the signed data, because a restore
 * from mirrors recovers no metadata.
 *
 * <pre>
 * "r" 0xFF "a" alias_hash[32] -> target_hash[32]
 * </pre>
 */
public final class AliasKeys {
    private static final Bytes PREFIX = IndexKeys.DERIVED_START.appendByte('a');

    private AliasKeys() {}

    public static RecordKey createEntryKey(Hash alias) {
        return new RecordKey(
                ReservedPartitions.ALIASES,
                Bytes.wrap(new ByteWriter()
                        .writeBytes(PREFIX.array())
                        .writeHash(alias)
                        .toByteArray()));
    }

    public static Mutation.Put createEntry(Hash alias, Hash target) {
        return new Mutation.Put(createEntryKey(alias), Bytes.wrap(target.toByteArray()));
    }

    public static Hash extractAlias(RecordKey entryKey) {
        return Hash.read(entryKey.sortKey().array(), PREFIX.length());
    }

    /** Returns the partition hash of the target if {@code value}, of a {@link Redirect} record, is an alias. */
    public static @Nullable Hash findTarget(Bytes value) {
        return Redirect.decode(value.toUtf8()) instanceof Redirect.Alias(String target)
                ? RecordKey.hashPartition(target)
                : null;
    }
}
