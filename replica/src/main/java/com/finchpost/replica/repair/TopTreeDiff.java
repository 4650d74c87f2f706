package com.finchpost.replica.repair;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.ByteReader;
import com.finchpost.protocol.codec.ByteWriter;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.tree.TreeHashes;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.TopTree;
import java.util.ArrayList;
import java.util.List;

/**
 * The top-tree exchange. For each node whose hash the requester has verified, it sends the fingerprints of its own
 * eight descendants three levels down and receives the hashes that differ. Each node is verified by itself.
 */
final class TopTreeDiff {
    static final int MAX_NODES = 2048;
    private static final int MAX_STEP_BITS = 3;

    /** A top-tree node with its authentic hash. */
    record Node(int index, Hash hash) {}

    /** Nodes of one depth. */
    record Chunk(int depth, List<Node> nodes) {}

    private TopTreeDiff() {}

    /** Returns the verified descendants of {@code chunk} whose hashes differ from those in {@code local}. */
    static Chunk fetchDifferences(RepairClient client, VersionHeader header, TopTree local, Chunk chunk)
            throws RepairException, VerificationException, InterruptedException {
        int stepBits = getStepBits(local, chunk.depth());
        int childCount = 1 << stepBits;
        ByteWriter request = client.startRequest()
                .writeLong(header.version())
                .writeHash(header.dataRoot())
                .writeVarint(chunk.depth())
                .writeVarint(chunk.nodes().size());
        Hash[][] children = new Hash[chunk.nodes().size()][childCount];
        for (int position = 0; position < children.length; position++) {
            int index = chunk.nodes().get(position).index();
            request.writeVarint(index);
            for (int child = 0; child < childCount; child++) {
                children[position][child] = local.getNodeHash(chunk.depth() + stepBits, index * childCount + child);
                client.getFingerprinter().writeFingerprint(request, children[position][child]);
            }
        }

        ByteReader response = new ByteReader(
                client.sendRequest(RepairMethod.TOP_TREE, request, children.length * (1 + childCount * Hash.BYTES)));
        List<Node> differing = new ArrayList<>();
        for (int position = 0; position < children.length; position++) {
            Node parent = chunk.nodes().get(position);
            int mask = response.readU8();
            for (int child = 0; child < childCount; child++) {
                if (((mask >>> child) & 1) != 0) {
                    children[position][child] = response.readHash();
                    differing.add(new Node(parent.index() * childCount + child, children[position][child]));
                }
            }
            if (mask >>> childCount != 0
                    || !hashSubtree(children[position], 0, childCount).equals(parent.hash())) {
                throw VerificationException.badProof(
                        "descendants do not match top-tree node " + parent.index() + " at depth " + chunk.depth());
            }
        }
        response.expectEnd();
        return new Chunk(chunk.depth() + stepBits, differing);
    }

    /** Answers a request whose version and data root have been read and name {@code topTree}. */
    static byte[] answerRequest(ByteReader request, Fingerprinter fingerprinter, TopTree topTree)
            throws VerificationException {
        int depth = request.readVarint(topTree.getBucketBits() - 1);
        int stepBits = getStepBits(topTree, depth);
        ByteWriter response = new ByteWriter();
        for (int remaining = request.readVarint(MAX_NODES); remaining > 0; remaining--) {
            int firstChild = request.readVarint((1 << depth) - 1) << stepBits;
            List<Hash> differing = new ArrayList<>();
            int mask = 0;
            for (int child = 0; child < 1 << stepBits; child++) {
                Hash hash = topTree.getNodeHash(depth + stepBits, firstChild + child);
                if (Fingerprinter.readFingerprint(request) != fingerprinter.computeFingerprint(hash)) {
                    mask |= 1 << child;
                    differing.add(hash);
                }
            }
            response.writeU8(mask);
            differing.forEach(response::writeHash);
        }
        request.expectEnd();
        return response.toByteArray();
    }

    /** Only the first step is shorter, where there are fewest nodes. */
    private static int getStepBits(TopTree tree, int depth) {
        return (tree.getBucketBits() - depth - 1) % MAX_STEP_BITS + 1;
    }

    private static Hash hashSubtree(Hash[] hashes, int offset, int count) {
        int half = count / 2;
        return half == 0
                ? hashes[offset]
                : TreeHashes.hashTopNode(hashSubtree(hashes, offset, half), hashSubtree(hashes, offset + half, half));
    }
}
