/** A bucket's Patricia trie: nodes, updates, proofs and the page format. Performs no I/O of its own. */
package com.finchpost.store.trie;
