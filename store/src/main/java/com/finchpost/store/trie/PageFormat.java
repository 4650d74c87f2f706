package com.finchpost.store.trie;

/**
 * How a trie is cut into pages, and the bytes of a page.
 *
 * <p>A subtree's size class is 0 up to 64 leaves and rises with each further factor of 16. A subtree starts a page when
 * its size class is below its parent's, unless it is too small to be worth a read. Boundaries thus depend only on the
 * contents, and a path crosses at most one page per size class: 5 for a million leaves.
 *
 * <pre>
 * page      = node... || u64 root_offset         children precede their parent
 * node      = 0x00 || partition_hash || record
 *           | 0x01 || varint partition_hash_offset || record
 *           | 0x02 || hash || varint leaf_count || varint split_bit || varint left_offset || varint right_offset
 *           | 0x03 || hash || varint leaf_count   the root of the child page with that hash
 * record    = u8 length || sort_key || varint value_length || (value if short, otherwise value_hash)
 * </pre>
 *
 * Offsets let a reader decode only the nodes on its path, and stored branch hashes spare it from hashing the rest.
 */
final class PageFormat {
    static final int LEAF = 0;
    static final int LEAF_WITH_SHARED_PARTITION = 1;
    static final int BRANCH = 2;
    static final int PAGE_REFERENCE = 3;

    private static final int LEAF_PAGE_BITS = 6;
    private static final int SIZE_CLASS_BITS = 4;
    private static final int MIN_PAGE_LEAVES = 4;

    private PageFormat() {}

    static boolean startsPage(int parentLeafCount, int leafCount) {
        return leafCount >= MIN_PAGE_LEAVES && getSizeClass(leafCount) < getSizeClass(parentLeafCount);
    }

    static boolean mayHaveChildPages(int leafCount) {
        return getSizeClass(leafCount) > 0;
    }

    private static int getSizeClass(int leafCount) {
        int countBits = Integer.SIZE - Integer.numberOfLeadingZeros(leafCount - 1);
        return Math.ceilDiv(Math.max(0, countBits - LEAF_PAGE_BITS), SIZE_CLASS_BITS);
    }
}
