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
    private static final KeyRange FIRST_PAGE =
            KeyRange.ofPrefix(DirectoryEntry.MIRROR_PARTITION, "", Limits.MAX_QUERY_RECORDS - 1);

    private GatewayReader() {}

    /** An operator in {@code directory} is newer than one in {@code configured}. */
    static @Nullable String findOperator(
            NodeAddress mirror, NodeDirectory directory, Map<String, ConfiguredGateway> configured) {
        ConfiguredGateway gateway = configured.get(mirror.id());
        return directory.getOperatorsByUrl().getOrDefault(mirror.url(), gateway == null ? null : gateway.operator());
    }

    /** Returns null if {@code configured} lacks the relay or a gateway for it. */
    static @Nullable RelayEntry findConfiguredGateways(
            NodeAddress relay,
            NodeDirectory directory,
            Map<String, ConfiguredGateway> configured,
            long day,
            long keyEpoch) {
        String operator = findOperator(relay, directory, configured);
        if (operator == null || !configured.containsKey(relay.id())) {
            return null;
        }
        List<Gateway> gateways = new ArrayList<>();
        for (NodeAddress mirror : rankKnownMirrors(relay, directory, day)) {
            ConfiguredGateway gateway = configured.get(mirror.id());
            String gatewayOperator = findOperator(mirror, directory, configured);
            if (gateway != null && gatewayOperator != null && !gatewayOperator.equals(operator)) {
                gateways.add(new Gateway(mirror, gatewayOperator, gateway.key()));
            }
        }
        return gateways.isEmpty() ? null : createEntry(relay, operator, day, keyEpoch, gateways);
    }

    /** If the known mirrors are few or yield no gateway, their list may be old, so this reads the directory's first page. */
    static RelayEntry readGateways(Attempt attempt, NodeDirectory directory, TimeSynchronizer time, long day)
            throws AttemptException, InterruptedException {
        NodeAddress relay = attempt.getNode();
        List<NodeAddress> ranked = rankKnownMirrors(relay, directory, day);
        RelayEntry entry = ranked.size() < GatewayRanking.GATEWAY_COUNT
                ? null
                : readEntries(attempt, ranked.stream().map(GatewayReader::createEntryRange), time, day);
        if (entry == null || entry.gateways().isEmpty()) {
            entry = readEntries(attempt, Stream.of(FIRST_PAGE), time, day);
        }
        if (entry.gateways().isEmpty()) {
            throw AttemptException.ofUnavailable("this relay has no online gateway of another operator");
        }
        return entry;
    }

    private static RelayEntry readEntries(
            Attempt attempt, Stream<KeyRange> gatewayRanges, TimeSynchronizer time, long day)
            throws AttemptException, InterruptedException {
        NodeAddress relay = attempt.getNode();
        var query = new Query(
                Stream.concat(Stream.of(createEntryRange(relay)), gatewayRanges).toList());
        PendingAnswer pending = time.fetchAnswer(relay, TreeId.DIRECTORY, query, attempt.getTimeout(), attempt);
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
            gateways.add(new Gateway(address, entry.operator(), Objects.requireNonNull(entry.gatewayKey())));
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
