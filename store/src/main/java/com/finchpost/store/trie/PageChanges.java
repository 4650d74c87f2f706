package com.finchpost.store.trie;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The page writes for one bucket. Deletions apply first, because a page may be both deleted and written again.
 *
 * @param rootPage null if the bucket is empty
 */
public record PageChanges(@Nullable Bytes rootPage, List<Hash> deletedChildPages, Map<Hash, Bytes> writtenChildPages) {}
