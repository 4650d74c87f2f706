package com.finchpost.store;

/** The store on disk has an unknown format, or another {@code bucket_bits} than its {@link StoreOptions}. */
public final class IncompatibleStoreException extends StoreException {
    private static final long serialVersionUID = 1;

    public IncompatibleStoreException(String message) {
        super(message);
    }
}
