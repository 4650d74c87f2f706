package com.finchpost.mirror.forward;

import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The operators that must not see a partition's name while a private lookup of it is pending. A relay that is asked for
 * a section before its gateway has responded would learn the client's query. Thread-safe.
 */
public final class HolderExclusions {
    private final PeerTable peers;

    /** Guarded by this. One entry per pending lookup and partition. */
    private final ListMultimap<Hash, String> operatorsByPartition = LinkedListMultimap.create();

    public HolderExclusions(PeerTable peers) {
        this.peers = peers;
    }

    /** Until the future of {@code lookup} completes, no search for a section of {@code query} uses {@code operator}. */
    public <T> CompletableFuture<T> runExcluding(Query query, String operator, Supplier<CompletableFuture<T>> lookup) {
        List<Hash> partitions =
                query.ranges().stream().map(KeyRange::partitionHash).distinct().toList();
        synchronized (this) {
            partitions.forEach(partition -> operatorsByPartition.put(partition, operator));
        }
        return CompletableFuture.completedFuture(lookup)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> {
                    synchronized (this) {
                        partitions.forEach(partition -> operatorsByPartition.remove(partition, operator));
                    }
                });
    }

    /** Returns the URLs of the nodes that must not see {@code subQuery}. A shield's operator also runs the origin. */
    Set<String> findExcludedUrls(Query subQuery) {
        Set<String> operators = new HashSet<>();
        synchronized (this) {
            subQuery.ranges().forEach(range -> operators.addAll(operatorsByPartition.get(range.partitionHash())));
        }
        if (operators.isEmpty()) {
            return Set.of();
        }
        Set<String> urls = new HashSet<>();
        for (DirectoryEntry mirror : peers.getMirrors()) {
            if (operators.contains(mirror.operator())) {
                urls.add(mirror.url());
                if (mirror.isShield()) {
                    peers.getShields().forEach(shield -> urls.add(shield.url()));
                    peers.getOrigins().forEach(origin -> urls.add(origin.url()));
                }
            }
        }
        return urls;
    }
}
