package com.finchpost.client.oblivious;

import com.finchpost.client.oblivious.GatewayCache.Gateway;
import com.finchpost.client.oblivious.GatewayCache.RelayEntry;
import com.finchpost.client.policy.NodeDirectory;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.SearchTask.Attempt;
import com.finchpost.client.time.PendingAnswer;
import com.finchpost.client.time.TimeSynchronizer;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.config.ConfiguredGateway;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.oblivious.GatewayRanking;
import com.finchpost.protocol.proof.KeyRange;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.trust.VerifiedAnswer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds a relay's gateways in the configuration, or in signed entries. The client names those, so the relay cannot add any. */
final class GatewayReader {
    private GatewayReader() {}

    /** Returns null if {@code configured} lacks the relay or a gateway for it. An operator in {@code directory} is newer. */
    static @Nullable RelayEntry findConfiguredGateways(
            NodeAddress relay,
            NodeDirectory directory,
            Map<String, ConfiguredGateway> configured,
            long day,
            long keyEpoch) {
        ConfiguredGateway own = configured.get(relay.id());
        if (own == null) {
            return null;
        }
        Map<String, String> operatorsByUrl = directory.getOperatorsByUrl();
        String operator = operatorsByUrl.getOrDefault(relay.url(), own.operator());
        List<Gateway> gateways = new ArrayList<>();
        for (NodeAddress mirror : rankKnownMirrors(relay, directory, day)) {
            ConfiguredGateway gateway = configured.get(mirror.id());
            if (gateway != null && !operator.equals(operatorsByUrl.getOrDefault(mirror.url(), gateway.operator()))) {
                gateways.add(new Gateway(mirror, gateway.key()));
            }
        }
        return gateways.isEmpty() ? null : createEntry(relay, operator, day, keyEpoch, gateways);
    }

    static RelayEntry readGateways(Attempt attempt, NodeDirectory directory, TimeSynchronizer time, long day)
            throws AttemptException, InterruptedException {
        NodeAddress relay = attempt.getNode();
        PendingAnswer pending = time.fetchAnswer(
                relay,
                TreeId.DIRECTORY,
                createQuery(relay, rankKnownMirrors(relay, directory, day)),
                attempt.getTimeout(),
                attempt);
        VerifiedAnswer answer = pending.getAnswer();
        // Entries rarely change, so a root that looks fresh does not wait for a time proof. The lookup's answer does.
        if (time.estimateAgeMillis(answer.root()) > Limits.MAX_ROOT_AGE_MILLIS) {
            time.checkAnswer(pending);
        }
        Map<String, DirectoryEntry> entriesById = new HashMap<>();
        answer.results().stream()
                .flatMap(result -> result.records().stream())
                .map(leaf -> DirectoryEntry.decode(leaf.value()))
                .forEach(entry -> entriesById.put(entry.id(), entry));
        return selectGateways(relay, entriesById, day, answer.root().header().keyEpoch());
    }

    private static List<NodeAddress> rankKnownMirrors(NodeAddress relay, NodeDirectory directory, long day) {
        List<NodeAddress> active = directory.getMirrors().stream()
                .filter(mirror -> !directory.getInactiveUrls().contains(mirror.url()))
                .toList();
        return GatewayRanking.rankGateways(relay, active, day);
    }

    /** A client that knows few mirrors may have an old list, so it reads the directory's first page instead. */
    private static Query createQuery(NodeAddress relay, List<NodeAddress> ranked) {
        Stream<KeyRange> gatewayRanges = ranked.size() < GatewayRanking.GATEWAY_COUNT
                ? Stream.of(KeyRange.ofPrefix(DirectoryEntry.MIRROR_PARTITION, "", Limits.MAX_QUERY_RECORDS - 1))
                : ranked.stream().map(GatewayReader::createEntryRange);
        return new Query(
                Stream.concat(Stream.of(createEntryRange(relay)), gatewayRanges).toList());
    }

    private static KeyRange createEntryRange(NodeAddress mirror) {
        return KeyRange.ofPoint(RecordKey.of("mirror", mirror.region() + "/" + mirror.id()));
    }

    private static RelayEntry selectGateways(
            NodeAddress relay, Map<String, DirectoryEntry> entriesById, long day, long keyEpoch)
            throws AttemptException {
        DirectoryEntry own = entriesById.get(relay.id());
        if (own == null || !own.url().equals(relay.url()) || (own.gatewayKey() == null && !own.isShield())) {
            throw AttemptException.ofUnavailable("the signed directory does not list this node as a relay");
        }
        List<NodeAddress> usable = entriesById.values().stream()
                .filter(entry -> entry.isGatewayFor(own))
                .map(DirectoryEntry::toAddress)
                .toList();
        List<Gateway> gateways = new ArrayList<>();
        for (NodeAddress address : GatewayRanking.rankGateways(relay, usable, day)) {
            DirectoryEntry entry = Objects.requireNonNull(entriesById.get(address.id()));
            gateways.add(new Gateway(address, Objects.requireNonNull(entry.gatewayKey())));
        }
        if (gateways.isEmpty()) {
            throw AttemptException.ofUnavailable("this relay has no online gateway of another operator");
        }
        return createEntry(relay, own.operator(), day, keyEpoch, gateways);
    }

    /** Orders {@code gateways} at random, those of the relay's region first. */
    private static RelayEntry createEntry(
            NodeAddress relay, String operator, long day, long keyEpoch, List<Gateway> gateways) {
        Collections.shuffle(gateways);
        gateways.sort(
                Comparator.comparing(gateway -> !gateway.address().region().equals(relay.region())));
        return new RelayEntry(relay.url(), operator, day, keyEpoch, List.copyOf(gateways));
    }
}
