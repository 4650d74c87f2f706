package com.finchpost.store;

import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Bytes;
import java.util.Arrays;

/** Maps callers' metadata keys to engine keys, apart from the store's own entries. */
final class MetadataKeys {
    private static final byte TAG = 1;

    private MetadataKeys() {}

    static byte[] encodeKey(Bytes key) {
        return new ByteWriter(1 + key.length())
                .writeU8(TAG)
                .writeBytes(key.array())
                .toByteArray();
    }

    static Bytes decodeKey(byte[] engineKey) {
        return Bytes.wrap(Arrays.copyOfRange(engineKey, 1, engineKey.length));
    }

    /** Returns the smallest engine key above all keys that start with {@code prefix}. */
    static byte[] encodeUpperBound(Bytes prefix) {
        byte[] key = encodeKey(prefix);
        int length = key.length;
        while (key[length - 1] == (byte) 0xFF) {
            length--;
        }
        key[length - 1]++;
        return Arrays.copyOf(key, length);
    }

    static boolean hasPrefix(Bytes key, Bytes prefix) {
        return key.length() >= prefix.length()
                && Arrays.equals(key.array(), 0, prefix.length(), prefix.array(), 0, prefix.length());
    }
}
