package com.finchpost.replica.repair;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.store.TopTree;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Turns any top tree into that of one version. An unfinished job's tree is the cheapest base for the next job. */
public final class TopTreeJob implements RepairJob {
    private final VersionHeader header;
    private final Consumer<TopTree> progressListener;

    @GuardedBy("this")
    private final Deque<TopTreeDiff.Chunk> pending = new ArrayDeque<>();

    @GuardedBy("this")
    private TopTree topTree;

    /** Creates a job for {@code header}, which the caller has authenticated. */
    public TopTreeJob(VersionHeader header, TopTree base) {
        this(header, base, _ -> {});
    }

    /** Creates a job that passes each new state of the tree to {@code progressListener}. */
    public TopTreeJob(VersionHeader header, TopTree base, Consumer<TopTree> progressListener) {
        this.progressListener = progressListener;
        checkArgument(
                base.getBucketBits() == header.bucketBits(),
                "store has bucket_bits %s; the network has %s",
                base.getBucketBits(),
                header.bucketBits());
        this.header = header;
        this.topTree = base;
        if (!isComplete()) {
            addDifferences(new TopTreeDiff.Chunk(0, List.of(new TopTreeDiff.Node(0, header.dataRoot()))));
        }
    }

    /** Returns the base tree with every bucket hash that has been verified so far. */
    public synchronized TopTree getTopTree() {
        return topTree;
    }

    @Override
    public boolean isComplete() {
        return getTopTree().getRootHash().equals(header.dataRoot());
    }

    @Override
    public synchronized boolean hasPendingStep() {
        return !pending.isEmpty();
    }

    @Override
    public synchronized Step takeStep(RepairSource source) {
        TopTreeDiff.Chunk chunk = pending.removeFirst();
        return client -> {
            TopTreeDiff.Chunk remaining = chunk;
            try {
                remaining = TopTreeDiff.fetchDifferences(client, header, getTopTree(), chunk);
            } finally {
                addDifferences(remaining);
            }
        };
    }

    private synchronized void addDifferences(TopTreeDiff.Chunk chunk) {
        if (chunk.depth() == header.bucketBits()) {
            topTree = topTree.withBucketHashes(
                    chunk.nodes().stream().collect(Collectors.toMap(TopTreeDiff.Node::index, TopTreeDiff.Node::hash)));
            progressListener.accept(topTree);
        } else {
            Lists.partition(chunk.nodes(), TopTreeDiff.MAX_NODES)
                    .forEach(nodes -> pending.addFirst(new TopTreeDiff.Chunk(chunk.depth(), nodes)));
        }
    }
}
