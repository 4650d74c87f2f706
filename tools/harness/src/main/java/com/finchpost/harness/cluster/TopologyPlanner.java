package com.finchpost.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.harness.fault.Behavior;
import com.finchpost.harness.load.ClientLocations;
import com.finchpost.harness.network.EmulatedAddresses;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.config.TimeZones;
import com.finchpost.transport.LoopbackPorts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives each node of a {@link ClusterSpec} its region, address, behaviour and process. */
final class TopologyPlanner {
    static final String LOOPBACK_HOST = "127.0.0.1";

    private static final int FIRST_REMOTE_PORT = 10_000;

    private static final double REFERENCE_OFFLINE_FRACTION = 0.2;
    private static final double REFERENCE_FAULTY_FRACTION = 0.1;

    private final ClusterSpec spec;
    private final Map<String, Integer> portCountByHost = new HashMap<>();
    private final Map<Integer, Integer> hostCountByRegion = new HashMap<>();

    TopologyPlanner(ClusterSpec spec) {
        checkArgument(spec.tls || spec.originHosts.isEmpty(), "a cluster on several hosts needs TLS");
        checkArgument(
                spec.mirrorHosts.size() % spec.regionCount == 0,
                "%s mirror hosts do not divide into %s regions",
                spec.mirrorHosts.size(),
                spec.regionCount);
        this.spec = spec;
    }

    ClusterTopology planTopology() {
        List<ClusterNode> nodes = new ArrayList<>();
        for (int index = 0; index < spec.originCount; index++) {
            String id = "origin-" + index;
            String host = spec.originHosts.isEmpty()
                    ? allocateLocalHost(index)
                    : spec.originHosts.get(index % spec.originHosts.size());
            nodes.add(new ClusterNode(
                    id, ClusterNode.Role.ORIGIN, getRegion(index), allocateUrl(host), Behavior.HONEST, id));
        }
        List<Behavior> behaviors = assignBehaviors();
        Map<String, List<String>> idsByHost = new HashMap<>();
        for (int index = 0; index < spec.mirrorCount; index++) {
            String id = "mirror-" + index;
            String host = getMirrorHost(index);
            List<String> hostIds = idsByHost.computeIfAbsent(
                    spec.mirrorHosts.isEmpty() ? LOOPBACK_HOST : host, _ -> new ArrayList<>());
            hostIds.add(id);
            String process = hostIds.get((hostIds.size() - 1) / spec.mirrorsPerProcess * spec.mirrorsPerProcess);
            nodes.add(new ClusterNode(
                    id, ClusterNode.Role.MIRROR, getRegion(index), allocateUrl(host), behaviors.get(index), process));
        }
        for (int index = 0; index < spec.shieldCount; index++) {
            String id = "shield-" + index;
            String host = spec.shieldHosts.isEmpty()
                    ? getMirrorHost(index)
                    : spec.shieldHosts.get(index % spec.shieldHosts.size());
            nodes.add(new ClusterNode(
                    id, ClusterNode.Role.SHIELD, getRegion(index), allocateUrl(host), Behavior.HONEST, id));
        }
        return new ClusterTopology(
                ClusterTopology.FORMAT,
                spec.roundTrips,
                spec.originJvmOptions,
                spec.mirrorJvmOptions,
                nodes,
                spec.archiveDirectory);
    }

    /** Returns an unused {@code host:port}. Only loopback ports can be probed; other hosts count up from 10000. */
    String allocateAddress(String host) {
        int port = host.equals(LOOPBACK_HOST)
                ? LoopbackPorts.findFreePort()
                : FIRST_REMOTE_PORT + portCountByHost.merge(host, 1, Integer::sum) - 1;
        return host + ":" + port;
    }

    private String allocateUrl(String host) {
        return (spec.tls ? "https://" : "http://") + allocateAddress(host);
    }

    private String allocateLocalHost(int nodeIndex) {
        int regionIndex = nodeIndex % spec.regionCount;
        return spec.emulatedNetwork
                ? EmulatedAddresses.getNodeHost(regionIndex, hostCountByRegion.merge(regionIndex, 1, Integer::sum) - 1)
                : LOOPBACK_HOST;
    }

    /** Locates the regions for which {@link ClientLocations} has a time zone. */
    Map<String, Coordinates> locateRegions() {
        return IntStream.range(0, Math.min(spec.regionCount, ClientLocations.MAX_REGION_COUNT))
                .boxed()
                .collect(Collectors.toMap(
                        this::getRegion,
                        index -> TimeZones.findCoordinates(
                                        ClientLocations.getRegionTimeZone(index).getId())
                                .orElseThrow()));
    }

    private String getRegion(int nodeIndex) {
        return "region-" + nodeIndex % spec.regionCount;
    }

    private String getMirrorHost(int index) {
        int hostsPerRegion = spec.mirrorHosts.size() / spec.regionCount;
        return hostsPerRegion == 0
                ? allocateLocalHost(index)
                : spec.mirrorHosts.get(
                        index % spec.regionCount * hostsPerRegion + index / spec.regionCount % hostsPerRegion);
    }

    private List<Behavior> assignBehaviors() {
        Random random = new Random(spec.seed);
        List<Behavior> behaviors = new ArrayList<>();
        spec.faultyCounts.forEach((behavior, count) -> behaviors.addAll(Collections.nCopies(count, behavior)));
        if (spec.referenceFaults) {
            int offlineCount = (int) Math.round(spec.mirrorCount * REFERENCE_OFFLINE_FRACTION);
            behaviors.addAll(Collections.nCopies(offlineCount, Behavior.OFFLINE));
            List<Behavior> faults = new ArrayList<>(Behavior.listFaults());
            Collections.shuffle(faults, random);
            for (int index = 0;
                    index < Math.round((spec.mirrorCount - offlineCount) * REFERENCE_FAULTY_FRACTION);
                    index++) {
                behaviors.add(faults.get(index % faults.size()));
            }
        }
        checkArgument(
                behaviors.size() <= spec.mirrorCount,
                "%s faulty mirrors exceed the %s mirrors in all",
                behaviors.size(),
                spec.mirrorCount);
        behaviors.addAll(Collections.nCopies(spec.mirrorCount - behaviors.size(), Behavior.HONEST));
        Collections.shuffle(behaviors, random);
        return behaviors;
    }
}
