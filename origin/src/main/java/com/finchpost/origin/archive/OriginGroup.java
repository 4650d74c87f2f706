package com.finchpost.origin.archive;

import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.transport.HttpTransport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * The origin nodes as the archiver sees them. Two can supply entries, but only a majority can make the archiver start a
 * timeline, accept a base or delete anything. Thread-safe.
 */
final class OriginGroup implements AutoCloseable {
    private final Context context;
    private final Map<String, OriginLink> links = new ConcurrentHashMap<>();

    /** The transports are separate, so that no report queues behind a large batch. */
    record Context(
            AdminConfig config,
            HttpTransport reportTransport,
            HttpTransport logTransport,
            ArchiveWriter archive,
            Supplier<ArchiveApi.Report> reports) {}

    /** What a majority of the nodes has reached: all of them have at least {@code version}, {@code purgeVersion} and {@code signedMillis}. */
    record Majority(UUID historyId, long version, long index, long purgeVersion, long signedMillis) {}

    OriginGroup(Context context) {
        this.context = context;
        setUrls(context.config().origins());
    }

    synchronized Set<String> getUrls() {
        return Set.copyOf(links.keySet());
    }

    List<OriginLink> listLinks() {
        return List.copyOf(links.values());
    }

    int getMajoritySize() {
        return links.size() / 2 + 1;
    }

    /** Returns the latest state of each responding node that has {@code historyId}. */
    List<OriginLink.Observation> listObservations(UUID historyId) {
        return listObservations().stream()
                .filter(observation -> observation.state().historyId().equals(historyId))
                .toList();
    }

    Optional<Majority> findMajority() {
        int size = getMajoritySize();
        return findLargeGroup(ArchiveApi.NodeState::historyId, size)
                .map(nodes -> new Majority(
                        nodes.getFirst().state().historyId(),
                        selectRank(nodes, node -> node.state().version(), size),
                        selectRank(nodes, node -> node.state().position().index(), size),
                        selectRank(nodes, node -> node.state().purgeVersion(), size),
                        selectRank(nodes, OriginLink.Observation::signedMillis, size)));
    }

    /** Call it just before the request for a backup, whose seal {@link #confirmsSeal} can then check at any later time. */
    void restartSealRecording() {
        links.values().forEach(OriginLink::restartSealRecording);
    }

    boolean confirmsSeal(ArchiveApi.Seal seal) {
        return links.values().stream().filter(link -> link.confirmsSeal(seal)).count() >= getMajoritySize();
    }

    /** Returns the trust roots that a majority reports because they differ from the archive's. */
    Optional<List<String>> findChangedTrustRoots() {
        return findLargeGroup(ArchiveApi.NodeState::trustRoots, getMajoritySize())
                .map(nodes -> nodes.getFirst().state().trustRoots())
                .filter(trustRoots -> !trustRoots.isEmpty());
    }

    /** Follows the replacement of nodes. */
    void updateMembers() {
        findLargeGroup(ArchiveApi.NodeState::originUrls, getMajoritySize())
                .ifPresent(nodes -> setUrls(nodes.getFirst().state().originUrls()));
    }

    @Override
    public void close() {
        setUrls(List.of());
    }

    private synchronized void setUrls(List<String> urls) {
        urls.forEach(url -> links.computeIfAbsent(url, _ -> new OriginLink(url, context)));
        for (OriginLink link : List.copyOf(links.values())) {
            if (!urls.contains(link.getUrl())) {
                links.remove(link.getUrl());
                link.close();
            }
        }
    }

    private List<OriginLink.Observation> listObservations() {
        return links.values().stream()
                .flatMap(link -> link.getObservation().stream())
                .toList();
    }

    private <K> Optional<List<OriginLink.Observation>> findLargeGroup(
            Function<ArchiveApi.NodeState, K> classifier, int size) {
        return listObservations().stream()
                .collect(Collectors.groupingBy(node -> classifier.apply(node.state())))
                .values()
                .stream()
                .filter(nodes -> nodes.size() >= size)
                .findFirst();
    }

    /** Returns the highest value that {@code count} of the nodes reach. */
    static <T> long selectRank(Collection<T> nodes, ToLongFunction<T> value, int count) {
        return nodes.stream().mapToLong(value).sorted().toArray()[nodes.size() - count];
    }
}
