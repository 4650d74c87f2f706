package com.finchpost.protocol.time;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeHashes;
import java.util.ArrayList;
import java.util.List;

/** A Merkle tree over nonces. Its root is itself a nonce, so batches nest: mirror batches inside an origin batch. */
public final class NonceBatch {
    private final List<List<Hash>> levels = new ArrayList<>();

    public NonceBatch(List<Hash> nonces) {
        checkArgument(!nonces.isEmpty(), "nonces is empty");
        levels.add(List.copyOf(nonces));
        while (levels.getLast().size() > 1) {
            List<Hash> children = levels.getLast();
            List<Hash> parents = new ArrayList<>();
            for (int index = 0; index < children.size(); index += 2) {
                parents.add(
                        index + 1 == children.size()
                                ? children.get(index)
                                : TreeHashes.hashNonceNode(children.get(index), children.get(index + 1)));
            }
            levels.add(parents);
        }
    }

    public Hash getRoot() {
        return levels.getLast().getFirst();
    }

    /** Turns {@code rootProof}, a proof for {@link #getRoot}, into a proof for the nonce at {@code nonceIndex}. */
    public TimeProof proveNonce(int nonceIndex, TimeProof rootProof) {
        List<TimeProof.Step> steps = new ArrayList<>();
        int index = nonceIndex;
        for (List<Hash> level : levels) {
            int siblingIndex = index ^ 1;
            if (siblingIndex < level.size()) {
                steps.add(new TimeProof.Step(siblingIndex > index, level.get(siblingIndex)));
            }
            index /= 2;
        }
        steps.addAll(rootProof.steps());
        return new TimeProof(rootProof.time(), steps, rootProof.delegation());
    }
}
