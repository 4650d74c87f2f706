package com.finchpost.protocol.company;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.RecordKey;
import com.google.common.base.CharMatcher;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A company as a write or an import gives it: by host name or {@link SellerName}, or by the 64 hexadecimal digits of its partition hash. The
 * two cannot be confused, because a label of a host name has at most 63 characters.
 *
 * @param name the normalised name, or null if only the hash was given
 */
public record CompanyId(Hash partitionHash, @Nullable String name) {
    private static final CharMatcher HEX_DIGITS = CharMatcher.anyOf("0123456789abcdefABCDEF");

    /** Throws {@link IllegalArgumentException} if {@code input} is no host name, URL or hash. */
    public static CompanyId parse(String input) {
        if (input.length() == 2 * Hash.BYTES && HEX_DIGITS.matchesAllOf(input)) {
            Hash hash = Hash.read(HexFormat.of().parseHex(input), 0);
            checkArgument(
                    !ReservedPartitions.isReserved(hash),
                    "company hash %s is reserved for a journal of the origin",
                    input);
            return new CompanyId(hash, null);
        }
        String seller = SellerName.normalize(input);
        String name = seller != null ? seller : CompanyHost.normalize(input);
        return new CompanyId(RecordKey.hashPartition(name), name);
    }

    public String formatHash() {
        return HexFormat.of().formatHex(partitionHash.toByteArray());
    }

    /** Returns text that {@link #parse} accepts. */
    @Override
    public String toString() {
        return name != null ? name : formatHash();
    }
}
