package com.finchpost.origin.control;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.tree.Mutation;
import com.finchpost.protocol.trust.TrustRoot;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable value, so request threads read it without locks and a seal finds the changes by comparing two. */
public record ControlState(
        List<KeyEpoch> keyEpochs,
        Map<String, Credential> credentials,
        Map<String, InvitationRecord> invitations,
        Map<String, MirrorRecord> mirrors,
        Map<String, DirectoryEntry> origins,
        Sharding sharding,
        @JsonInclude(NON_EMPTY) @Nullable Map<String, Coordinates> regions) {
    public static final ControlState EMPTY = new ControlState(List.of(), Map.of(), Map.of(), Map.of(), Map.of());

    public ControlState {
        keyEpochs = List.copyOf(keyEpochs);
        // Sorted, because iteration order reaches signed bytes.
        credentials = ImmutableSortedMap.copyOf(credentials);
        invitations = ImmutableSortedMap.copyOf(invitations);
        Integer shardCount = sharding.shardCount();
        // Also converts an enrolment that was planned before a split and is applied after it.
        mirrors = ImmutableSortedMap.copyOf(
                shardCount == null
                        ? mirrors
                        : Maps.transformValues(mirrors, mirror -> mirror.withShardCount(shardCount)));
        origins = ImmutableSortedMap.copyOf(origins);
        regions = ImmutableSortedMap.copyOf(requireNonNullElse(regions, Map.of()));
    }

    /** Creates the state of a network that has not split, and has located no region. */
    public ControlState(
            List<KeyEpoch> keyEpochs,
            Map<String, Credential> credentials,
            Map<String, InvitationRecord> invitations,
            Map<String, MirrorRecord> mirrors,
            Map<String, DirectoryEntry> origins) {
        this(keyEpochs, credentials, invitations, mirrors, origins, Sharding.INITIAL, Map.of());
    }

    /** Returns the located regions. The {@code genesis.json} of release 0.6.0 lacks this member. */
    @Override
    public Map<String, Coordinates> regions() {
        return requireNonNull(regions);
    }

    public List<TrustRoot> listTrustRoots() {
        return keyEpochs.stream().map(KeyEpoch::decodeTrustRoot).toList();
    }

    public List<DirectoryEntry> listMirrorEntries() {
        return mirrors.values().stream().map(MirrorRecord::entry).toList();
    }

    /** Whether the network has an archive, for which roots and log compaction wait. */
    public boolean hasArchiver() {
        return credentials.values().stream().anyMatch(credential -> credential.role() == Credential.Role.ARCHIVER);
    }

    public Optional<Credential> findCredential(String tokenHash) {
        return credentials.values().stream()
                .filter(credential -> credential.tokenHash().equals(tokenHash))
                .findFirst();
    }

    /** Returns the unexpired invitation whose token has the hash {@code tokenHash}. */
    public Optional<InvitationRecord> findInvitation(@Nullable String tokenHash, long nowMillis) {
        return Optional.ofNullable(tokenHash)
                .map(hash -> invitations.get(InvitationRecord.deriveId(hash)))
                .filter(invitation ->
                        invitation.tokenHash().equals(tokenHash) && nowMillis < invitation.expiresAtMillis());
    }

    /** Returns the mutations that turn the directory tree of {@code previous} into this state's. */
    public List<Mutation> diffDirectory(ControlState previous) {
        List<Mutation> mutations = new ArrayList<>();
        diffPartition(
                DirectoryEntry.MIRROR_PARTITION,
                Maps.transformValues(previous.mirrors, MirrorRecord::entry),
                Maps.transformValues(mirrors, MirrorRecord::entry),
                mutations);
        diffPartition(DirectoryEntry.ORIGIN_PARTITION, previous.origins, origins, mutations);
        return mutations;
    }

    /** Appends an epoch, and discards the private keys of the earlier ones. */
    ControlState withKeyEpoch(KeyEpoch next) {
        List<KeyEpoch> extended = Stream.concat(
                        keyEpochs.stream().map(epoch -> new KeyEpoch(epoch.trustRoot(), null)), Stream.of(next))
                .toList();
        return new ControlState(extended, credentials, invitations, mirrors, origins, sharding, regions);
    }

    ControlState withCredential(String name, @Nullable Credential credential) {
        return new ControlState(
                keyEpochs,
                putOrRemove(credentials, name, credential),
                invitations,
                mirrors,
                origins,
                sharding,
                regions);
    }

    ControlState withInvitation(String id, @Nullable InvitationRecord invitation) {
        return new ControlState(
                keyEpochs, credentials, putOrRemove(invitations, id, invitation), mirrors, origins, sharding, regions);
    }

    public ControlState withAccess(
            Map<String, Credential> newCredentials, Map<String, InvitationRecord> newInvitations) {
        return new ControlState(keyEpochs, newCredentials, newInvitations, mirrors, origins, sharding, regions);
    }

    ControlState withMirror(String id, @Nullable MirrorRecord mirror) {
        return withMirrors(putOrRemove(mirrors, id, mirror));
    }

    public ControlState withMirrors(Map<String, MirrorRecord> newMirrors) {
        return new ControlState(keyEpochs, credentials, invitations, newMirrors, origins, sharding, regions);
    }

    public ControlState withSharding(Sharding newSharding) {
        return new ControlState(keyEpochs, credentials, invitations, mirrors, origins, newSharding, regions);
    }

    public ControlState withRegions(Map<String, Coordinates> newRegions) {
        return new ControlState(keyEpochs, credentials, invitations, mirrors, origins, sharding, newRegions);
    }

    ControlState withRegion(String name, @Nullable Coordinates coordinates) {
        return withRegions(putOrRemove(regions(), name, coordinates));
    }

    ControlState withPendingSplit(Sharding.@Nullable PendingSplit pendingSplit) {
        return withSharding(new Sharding(sharding.shardCount(), pendingSplit));
    }

    public ControlState withOrigins(List<NodeAddress> addresses) {
        Map<String, DirectoryEntry> entries = Maps.transformValues(
                Maps.uniqueIndex(addresses, NodeAddress::id),
                node -> new DirectoryEntry(
                        node.id(),
                        node.region(),
                        node.url(),
                        node.weight(),
                        DirectoryEntry.Status.ONLINE,
                        "",
                        "origin",
                        1,
                        List.of(0)));
        return new ControlState(keyEpochs, credentials, invitations, mirrors, entries, sharding, regions);
    }

    private static <V> Map<String, V> putOrRemove(Map<String, V> table, String key, @Nullable V value) {
        Map<String, V> copy = new TreeMap<>(table);
        copy.compute(key, (_, _) -> value);
        return copy;
    }

    private static void diffPartition(
            Hash partition,
            Map<String, DirectoryEntry> before,
            Map<String, DirectoryEntry> after,
            List<Mutation> mutations) {
        before.forEach((id, entry) -> {
            DirectoryEntry successor = after.get(id);
            if (successor == null || !successor.region().equals(entry.region())) {
                mutations.add(new Mutation.Delete(entry.toKey(partition)));
            }
        });
        after.forEach((id, entry) -> {
            if (!entry.equals(before.get(id))) {
                mutations.add(entry.toMutation(partition));
            }
        });
    }
}
