package com.finchpost.harness.fault;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.index.IndexKeys;
import com.finchpost.protocol.index.ReviewFacets;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.Answer;
import com.finchpost.protocol.proof.AnswerEncoder;
import com.finchpost.protocol.proof.AnswerProof;
import com.finchpost.protocol.proof.BucketSection;
import com.finchpost.protocol.proof.ProofNode;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import java.util.Iterator;
import java.util.List;

/** Each forgery turns an honest proof into one that decodes, but gives another result. */
enum Forgery {
    CHANGED_VALUE,
    OMITTED_RECORD,
    OMITTED_ONE_STAR_REVIEW,
    FORGED_ABSENCE;

    private static final Bytes FORGED_VALUE = Bytes.ofUtf8("{\"rating\":5,\"text\":\"forged by a mirror\"}");

    byte[] forgeAnswer(byte[] honestAnswer, TreeId tree, Query query) throws VerificationException {
        Answer answer = Answer.decode(honestAnswer);
        AnswerProof proof = answer.decodeProof(tree, query);
        Iterator<ProofNode> bucketProofs = proof.getBucketProofs().iterator();
        List<byte[]> sections = proof.getBuckets().stream()
                .map(bucket -> encodeForgedSection(bucketProofs.next(), bucket.query()))
                .toList();
        Iterator<Hash> siblings = proof.getSiblingHashes().iterator();
        return AnswerEncoder.encode(answer.getRoot(), tree, (_, _) -> siblings.next(), proof.getBuckets(), sections);
    }

    byte[] forgeSection(byte[] honestSection, Query subQuery) throws VerificationException {
        return encodeForgedSection(BucketSection.decode(honestSection, subQuery), subQuery);
    }

    private byte[] encodeForgedSection(ProofNode proof, Query subQuery) {
        return BucketSection.encode(forgeProof(proof, subQuery), subQuery);
    }

    private ProofNode forgeProof(ProofNode proof, Query subQuery) {
        List<ProofNode> records = proof.listItems().stream()
                .filter(item -> item instanceof ProofNode.ValueLeaf leaf && isTarget(leaf))
                .toList();
        if (records.isEmpty()) {
            return this == CHANGED_VALUE
                    ? new ProofNode.ValueLeaf(subQuery.ranges().getFirst().getLowKey(), FORGED_VALUE)
                    : proof;
        }
        return replaceRecords(proof, this == FORGED_ABSENCE ? records : List.of(records.get((records.size() - 1) / 2)));
    }

    private boolean isTarget(ProofNode.ValueLeaf leaf) {
        return this != OMITTED_ONE_STAR_REVIEW
                || (IndexKeys.isReview(leaf.key().sortKey())
                        && new ReviewFilter(1, null).matchesReview(ReviewFacets.parse(leaf.value())));
    }

    private ProofNode replaceRecords(ProofNode node, List<ProofNode> targets) {
        if (node instanceof ProofNode.Branch honest) {
            var branch = new ProofNode.Branch(
                    replaceRecords(honest.left(), targets), replaceRecords(honest.right(), targets));
            boolean isHidden = branch.left() instanceof ProofNode.Pruned && branch.right() instanceof ProofNode.Pruned;
            return isHidden ? new ProofNode.Pruned(branch.computeHash()) : branch;
        }
        if (node instanceof ProofNode.ValueLeaf leaf && targets.contains(leaf)) {
            return forgeLeaf(leaf);
        }
        return node;
    }

    private ProofNode forgeLeaf(ProofNode.ValueLeaf leaf) {
        return switch (this) {
            case CHANGED_VALUE -> new ProofNode.ValueLeaf(leaf.key(), FORGED_VALUE);
            // Both forms keep the bucket hash, and a different check of the verifier rejects each.
            case OMITTED_RECORD, OMITTED_ONE_STAR_REVIEW ->
                leaf.valueHash().hashCode() % 2 == 0
                        ? new ProofNode.HashLeaf(leaf.key(), leaf.valueHash())
                        : new ProofNode.Pruned(leaf.computeHash());
            case FORGED_ABSENCE -> new ProofNode.Pruned(leaf.computeHash());
        };
    }
}
