package com.finchpost.protocol.rootlog;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.version.SignedRoot;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A client's request for the entries of some versions. It names no company. */
public record LogQuery(long keyEpoch, List<Item> items) {
    public static final String PATH = "/v1/log-proof";
    public static final int MAX_ITEM_COUNT = 64;

    private static final int FORMAT = 1;

    /** The node omits the entry's text if it has {@code leafHash}. */
    public record Item(long version, Hash leafHash) {}

    /** Returns the query for {@code roots}, which are of one key epoch. */
    public static LogQuery of(List<SignedRoot> roots) {
        return new LogQuery(
                roots.getFirst().header().keyEpoch(),
                roots.stream()
                        .map(root -> new Item(
                                root.getVersion(), LogTree.hashLeaf(root.note().getText())))
                        .toList());
    }

    public static LogQuery decode(byte[] encoded) throws VerificationException {
        ByteReader reader = new ByteReader(encoded);
        reader.expectFormat("log query", FORMAT);
        long keyEpoch = reader.readLong();
        List<Item> items = new ArrayList<>();
        for (int remaining = reader.readVarint(MAX_ITEM_COUNT); remaining > 0; remaining--) {
            items.add(new Item(reader.readLong(), reader.readHash()));
        }
        reader.expectEnd();
        return new LogQuery(keyEpoch, items);
    }

    public byte[] encode() {
        ByteWriter writer = new ByteWriter().writeU8(FORMAT).writeLong(keyEpoch).writeVarint(items.size());
        items.forEach(item -> writer.writeLong(item.version()).writeHash(item.leafHash()));
        return writer.toByteArray();
    }

    /** Returns the path and query string of the request. */
    public String formatTarget() {
        return PATH + "?q=" + Base64.getUrlEncoder().withoutPadding().encodeToString(encode());
    }
}
