package com.finchpost.server.admission;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A node of a tree that divides a resource by start-time fair queueing. A node's tag is the service that it has
 * received, divided by its weight, and each node selects the backlogged child with the lowest tag. That is deficit round
 * robin with an infinitely small quantum: a cost can be charged after the work, and nobody waits for a round to end.
 * Not thread-safe.
 */
class ShareNode implements Comparable<ShareNode> {
    private final @Nullable ShareNode parent;
    private final int weight;

    /** The most service that a node saves up while it uses less than its share. */
    private final long maxCredit;

    private final TreeSet<ShareNode> backloggedChildren = new TreeSet<>();
    private boolean backlogged;
    private double tag = Double.NEGATIVE_INFINITY;

    /** The highest tag of a child at its selection. */
    private double virtualTime;

    private long activationIndex;
    private long childActivationCount;

    /** Creates a root. */
    ShareNode(long maxCredit) {
        this.parent = null;
        this.weight = 1;
        this.maxCredit = maxCredit;
    }

    ShareNode(ShareNode parent, int weight) {
        this.parent = parent;
        this.weight = weight;
        this.maxCredit = parent.maxCredit;
    }

    final boolean isBacklogged() {
        return backlogged;
    }

    /** Sets whether this leaf has work, and updates its ancestors. */
    final void setBacklogged(boolean value) {
        if (backlogged == value) {
            return;
        }
        backlogged = value;
        if (parent == null) {
            return;
        }
        if (value) {
            limitCredit(parent);
            activationIndex = parent.childActivationCount++;
            parent.backloggedChildren.add(this);
        } else {
            parent.backloggedChildren.remove(this);
        }
        parent.setBacklogged(!parent.backloggedChildren.isEmpty());
    }

    /** Adds {@code cost}, which is negative for a refund, to the service of this node and its ancestors. */
    final void addService(long cost) {
        if (parent == null) {
            return;
        }
        if (backlogged) {
            parent.backloggedChildren.remove(this);
        }
        limitCredit(parent);
        tag += (double) cost / weight;
        if (backlogged) {
            parent.backloggedChildren.add(this);
        }
        parent.addService(cost);
    }

    /** Returns the leaf that is served next. */
    final ShareNode peekLeaf() {
        return backloggedChildren.isEmpty() ? this : backloggedChildren.first().peekLeaf();
    }

    /** Like {@link #peekLeaf}, for a leaf that is served now. */
    final ShareNode selectLeaf() {
        if (backloggedChildren.isEmpty()) {
            return this;
        }
        ShareNode child = backloggedChildren.first();
        virtualTime = Math.max(virtualTime, child.tag);
        return child.selectLeaf();
    }

    /** Of equal siblings the newest is first: in a stampede of new clients, those that are served have not waited. */
    @Override
    public final int compareTo(ShareNode other) {
        int order = Double.compare(tag, other.tag);
        return order != 0 ? order : Long.compare(other.activationIndex, activationIndex);
    }

    private void limitCredit(ShareNode parentNode) {
        tag = Math.max(tag, parentNode.virtualTime - (double) maxCredit / weight);
    }
}
