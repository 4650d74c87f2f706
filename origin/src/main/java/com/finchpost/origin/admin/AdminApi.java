package com.finchpost.origin.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.consensus.Member;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.InvitationRecord;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.replica.enrolment.Invitation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The paths and JSON bodies of the admin API; see docs/guides/operator.md. */
public final class AdminApi {
    static final String OVERVIEW_PATH = "/v1/admin/overview";
    static final String COMMANDS_PATH = "/v1/admin/commands";
    static final String KEYS_PATH = "/v1/admin/keys";
    static final String MEMBERS_PATH = "/v1/admin/members";
    static final String GATE_OVERRIDE_PATH = "/v1/admin/gate-override";
    static final String BACKUPS_PATH = "/v1/admin/backups";
    static final String VERSION_PARAMETER = "version";

    /** Asks for {@link Overview#regions} and {@link Overview#witnesses}, which the commands of release 0.6.0 reject. */
    static final String REGIONS_PARAMETER = "regions";

    /** Asks for each mirror's {@code slow_start}, which the commands that introduced {@link #REGIONS_PARAMETER} reject. */
    static final String SLOW_START_PARAMETER = "slow_start";

    static final String EXPECTED_IDS_PARAMETER = "expected_ids";
    static final String SECRET_PROOF_HEADER = "finchpost-secret-proof";
    static final int BACKUP_CHUNK_BYTES = 4 << 20;

    private AdminApi() {}

    /** Returns the value of {@link #EXPECTED_IDS_PARAMETER}. */
    static String formatIds(List<Member> members) {
        return members.stream().map(Member::id).sorted().collect(Collectors.joining(","));
    }

    /** The control state without private keys. Only an operator gets {@code credentials} and {@code invitations}. */
    public record Overview(
            List<String> trustRoots,
            @Nullable String caCertificate,
            boolean allowPrivateAddresses,
            List<Member> members,
            List<NodeAddress> origins,
            List<MirrorRecord> mirrors,
            List<Credential> credentials,
            List<InvitationRecord> invitations,
            @Nullable Map<String, Coordinates> regions,
            @Nullable WitnessPolicy witnesses) {
        public List<TrustRoot> decodeTrustRoots() {
            return trustRoots.stream().map(KeyEpoch::parseTrustRoot).toList();
        }

        /** Returns a current {@code client.json}. */
        public ClientConfig toClientConfig() {
            return ClientConfig.of(
                            decodeTrustRoots().getLast(),
                            origins,
                            mirrors.stream()
                                    .map(mirror -> mirror.entry().toAddress())
                                    .toList(),
                            caCertificate,
                            allowPrivateAddresses)
                    .withRegions(requireNonNullElse(regions, Map.of()))
                    .withWitnesses(witnesses);
        }

        /**
         * An invitation carries the whole trust chain, because a mirror must follow its newest key and relay the rest,
         * and one online mirror per region, so that {@code mirror join} can detect a mistyped region.
         */
        public Invitation toInvitation(String secret) {
            Map<String, NodeAddress> mirrorByRegion = new TreeMap<>();
            mirrors.stream()
                    .map(MirrorRecord::entry)
                    .filter(entry -> entry.status() == DirectoryEntry.Status.ONLINE)
                    .forEach(entry -> mirrorByRegion.putIfAbsent(entry.region(), entry.toAddress()));
            return new Invitation(
                    secret,
                    ClientConfig.of(
                            decodeTrustRoots().getFirst(),
                            origins,
                            List.copyOf(mirrorByRegion.values()),
                            caCertificate,
                            allowPrivateAddresses),
                    trustRoots.size() == 1 ? null : trustRoots.subList(1, trustRoots.size()));
        }
    }

    /** The next trust root and the private form of its online key. */
    record KeyChange(String trustRoot, String onlineKey) {
        @Override
        public String toString() {
            return "KeyChange[" + trustRoot + "]";
        }
    }

    /** The Raft members, and the same nodes' public addresses. */
    public record Membership(List<Member> members, List<NodeAddress> origins) {
        public Membership {
            List<String> ids = members.stream().map(Member::id).sorted().toList();
            checkArgument(
                    !ids.isEmpty() && Set.copyOf(ids).size() == ids.size(),
                    "members must have distinct ids, but has %s",
                    ids);
            checkArgument(
                    ids.equals(origins.stream().map(NodeAddress::id).sorted().toList()),
                    "origins must have the ids %s",
                    ids);
        }
    }

    /** A checkpoint that waits on one node to be downloaded. */
    record Backup(String id, Map<String, Long> fileSizes) {
        Backup {
            fileSizes
                    .keySet()
                    .forEach(name ->
                            checkArgument(name.matches("\\w[\\w.-]*"), "backup file name '%s' is invalid", name));
        }
    }
}
