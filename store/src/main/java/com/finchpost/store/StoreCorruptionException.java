package com.finchpost.store;

/**
 * Stored bytes are missing, or fail a checksum or hash comparison. Recover with {@link
 * MerkleStore#discardCorruptData}, or with {@link MerkleStore#destroy} if the store cannot be opened.
 */
public final class StoreCorruptionException extends StoreException {
    private static final long serialVersionUID = 1;

    public StoreCorruptionException(String message) {
        super(message);
    }

    public StoreCorruptionException(String message, Throwable cause) {
        super(message, cause);
    }
}
