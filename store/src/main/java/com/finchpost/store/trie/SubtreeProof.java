package com.finchpost.store.trie;

import com.finchpost.protocol.proof.ProofNode;

/**
 * The part of a bucket's proof that lies in one subtree.
 *
 * @param needsPredecessor whether the bucket's proof also reveals the leaf before the subtree, if there is one
 * @param needsSuccessor the same for the leaf after it
 */
public record SubtreeProof(ProofNode root, boolean needsPredecessor, boolean needsSuccessor) {}
