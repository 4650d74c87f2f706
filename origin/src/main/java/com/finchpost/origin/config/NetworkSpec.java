package com.finchpost.origin.config;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.config.Coordinates;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.tree.TreeLayout;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operator's description of a network; see docs/guides/operator.md. Null selects the default.
 *
 * @param origins the first one imports the records
 * @param mirrors initial directory entries, whose shards stay fixed until the mirror itself sends an update
 * @param regions the coordinates of regions, as {@code admin locate-region} sets them
 * @param expectedRecordCount the size to which the data will grow
 * @param bucketBits by default chosen from the larger of the expected and the imported number of records
 * @param peerTls whether Raft traffic uses mutual TLS; false is accepted only on loopback
 */
public record NetworkSpec(
        int format,
        String networkId,
        List<NodeSpec> origins,
        List<DirectoryEntry> mirrors,
        @JsonInclude(NON_EMPTY) Map<String, Coordinates> regions,
        Long expectedRecordCount,
        @Nullable Integer bucketBits,
        Integer shardCount,
        Integer offlineKeyCount,
        Integer offlineThreshold,
        @Nullable String caCertificate,
        Boolean allowPrivateAddresses,
        Boolean peerTls,
        OriginSettings settings) {
    public static final int FORMAT = 1;
    public static final long DEFAULT_EXPECTED_RECORD_COUNT = 60_000_000;

    public NetworkSpec(
            int format,
            String networkId,
            List<NodeSpec> origins,
            @Nullable List<DirectoryEntry> mirrors,
            @Nullable Map<String, Coordinates> regions,
            @Nullable Long expectedRecordCount,
            @Nullable Integer bucketBits,
            @Nullable Integer shardCount,
            @Nullable Integer offlineKeyCount,
            @Nullable Integer offlineThreshold,
            @Nullable String caCertificate,
            @Nullable Boolean allowPrivateAddresses,
            @Nullable Boolean peerTls,
            @Nullable OriginSettings settings) {
        ConfigFormat.checkFormat(format, FORMAT);
        this.format = format;
        this.networkId = networkId;
        this.origins = List.copyOf(origins);
        this.mirrors = List.copyOf(requireNonNullElse(mirrors, List.of()));
        this.regions = ImmutableSortedMap.copyOf(requireNonNullElse(regions, Map.of()));
        this.expectedRecordCount = requireNonNullElse(expectedRecordCount, DEFAULT_EXPECTED_RECORD_COUNT);
        this.bucketBits = bucketBits;
        this.shardCount = requireNonNullElse(shardCount, TreeLayout.DEFAULT_SHARD_COUNT);
        this.offlineKeyCount = requireNonNullElse(offlineKeyCount, 3);
        this.offlineThreshold = requireNonNullElse(offlineThreshold, this.offlineKeyCount / 2 + 1);
        this.caCertificate = caCertificate;
        this.allowPrivateAddresses = requireNonNullElse(allowPrivateAddresses, false);
        this.peerTls = requireNonNullElse(peerTls, true);
        this.settings = requireNonNullElse(settings, OriginSettings.DEFAULT);

        checkArgument(
                NoteFields.isName(networkId),
                "network_id '%s' must be up to 64 of a-z, 0-9, '.', '/' and '-'",
                networkId);
        checkArgument(
                this.expectedRecordCount >= 0, "expected_record_count is %s; expected at least 0", expectedRecordCount);
        this.regions.keySet().forEach(name -> NodeAddress.checkLabel("region", name));
        checkArgument(!origins.isEmpty(), "origins is empty");
        checkArgument(
                caCertificate == null || caCertificate.contains("-----BEGIN CERTIFICATE-----"),
                "ca_certificate must be the PEM text of a certificate, not a file name");
        var _ = new TreeLayout(requireNonNullElse(bucketBits, Limits.MAX_BUCKET_BITS), this.shardCount);
        checkDistinct(
                "id",
                Stream.concat(
                        origins.stream().map(NodeSpec::id),
                        this.mirrors.stream().map(DirectoryEntry::id)));
        checkDistinct("url", origins.stream().map(NodeSpec::url));
        checkDistinct("peer_address", origins.stream().map(NodeSpec::peerAddress));
        for (DirectoryEntry mirror : this.mirrors) {
            checkArgument(
                    mirror.shardCount() == this.shardCount
                            && mirror.shards().stream().allMatch(shard -> shard >= 0 && shard < mirror.shardCount()),
                    "the shards of mirror '%s' do not match shard_count %s",
                    mirror.id(),
                    this.shardCount);
        }
    }

    public List<NodeAddress> listOriginAddresses() {
        return origins.stream().map(NodeSpec::toAddress).toList();
    }

    private static void checkDistinct(String key, Stream<String> values) {
        Set<String> seen = new HashSet<>();
        values.forEach(value -> checkArgument(seen.add(value), "two nodes have the %s '%s'", key, value));
    }
}
