package com.finchpost.checker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The data tree of docs/formats/protocol.md. A node is named by its path, a string of '0' and '1'. */
final class ReplayTree {
    private static final byte[] LEAF_PREFIX = {0};
    private static final byte[] BRANCH_PREFIX = {1};
    private static final byte[] TOP_PREFIX = {2};
    private static final byte[] EMPTY_BUCKET_PREFIX = {3};

    private final int bucketBits;
    private final NavigableMap<String, byte[]> leafHashByPath = new TreeMap<>();
    private final Map<String, byte[]> cachedHashByPath = new HashMap<>();

    ReplayTree(int bucketBits) {
        this.bucketBits = bucketBits;
    }

    static byte[] computeHash(byte[]... parts) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (byte[] part : parts) {
                digest.update(part);
            }
            return digest.digest();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    /** Stores a record, or deletes it if {@code value} is null. */
    void setRecord(String company, String key, @Nullable Value value) {
        byte[] partitionHash = computeHash(company.getBytes(UTF_8));
        byte[] sortKey = key.getBytes(ISO_8859_1);
        String path = formatBits(partitionHash, "") + formatBits(sortKey, "1") + "0";
        if (value == null) {
            leafHashByPath.remove(path);
        } else {
            byte[] length = {(byte) sortKey.length};
            byte[] valueHash = Base64.getDecoder().decode(value.digest());
            leafHashByPath.put(path, computeHash(LEAF_PREFIX, partitionHash, length, sortKey, valueHash));
        }
        for (int depth = 0; depth <= path.length(); depth++) {
            cachedHashByPath.remove(path.substring(0, depth));
        }
    }

    String computeRoot() {
        return Base64.getEncoder().encodeToString(getNodeHash(""));
    }

    private byte[] getNodeHash(String path) {
        byte[] hash = cachedHashByPath.get(path);
        if (hash == null) {
            hash = path.length() < bucketBits ? hashChildren(TOP_PREFIX, path) : hashTrie(path);
            cachedHashByPath.put(path, hash);
        }
        return hash;
    }

    private byte[] hashTrie(String path) {
        NavigableMap<String, byte[]> leaves = leafHashByPath.subMap(path, true, path + "2", false);
        if (leaves.isEmpty()) {
            return computeHash(EMPTY_BUCKET_PREFIX);
        }
        String first = leaves.firstKey();
        String last = leaves.lastKey();
        if (first.equals(last)) {
            return requireNonNull(leaves.get(first));
        }
        int depth = path.length();
        while (first.charAt(depth) == last.charAt(depth)) {
            depth++;
        }
        return hashChildren(BRANCH_PREFIX, first.substring(0, depth));
    }

    private byte[] hashChildren(byte[] prefix, String path) {
        return computeHash(prefix, getNodeHash(path + "0"), getNodeHash(path + "1"));
    }

    private static String formatBits(byte[] bytes, String bytePrefix) {
        StringBuilder bits = new StringBuilder();
        for (byte value : bytes) {
            bits.append(bytePrefix).append(Integer.toBinaryString(0x100 | (value & 0xFF)), 1, 9);
        }
        return bits.toString();
    }
}
