package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Hash;
import org.jspecify.annotations.Nullable;

/** The stored pages of one bucket. */
public interface PageSource {
    byte @Nullable [] readRootPage();

    byte @Nullable [] readLeafLog();

    byte @Nullable [] readChildPage(Hash subtreeHash);

    /** Returns the exception to throw for a page that is missing or wrong. */
    RuntimeException reportCorruption(String cause);
}
