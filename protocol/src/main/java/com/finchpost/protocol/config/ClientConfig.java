package com.finchpost.protocol.config;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_EMPTY;
import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.google.common.collect.ImmutableSortedMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The contents of {@code client.json}; see docs/formats/protocol.md. */
public record ClientConfig(
        int format,
        String trustRoot,
        String verifierKey,
        List<NodeAddress> origins,
        List<NodeAddress> mirrors,
        @JsonInclude(NON_EMPTY) @Nullable List<NodeAddress> shields,
        @JsonInclude(NON_EMPTY) @Nullable Map<String, Coordinates> regions,
        @Nullable WitnessPolicy witnesses,
        @Nullable String region,
        @Nullable String caCertificate,
        @Nullable Boolean allowPrivateAddresses,
        @JsonInclude(NON_EMPTY) @Nullable Map<String, ConfiguredGateway> gateways) {
    public static final int FORMAT = 2;

    /** The format without {@code shields}, {@code regions} and {@code witnesses}. Release 0.6.0 reads no other. */
    public static final int FORMAT_1 = 1;

    public ClientConfig {
        checkArgument(
                format == FORMAT_1 || format == FORMAT,
                "format is %s, but this release reads formats %s and %s",
                format,
                FORMAT_1,
                FORMAT);
        checkArgument(
                format == FORMAT || (shields == null && regions == null),
                "format is %s, but shields and regions need format %s",
                format,
                FORMAT);
        checkArgument(
                format == FORMAT || gateways == null, "format is %s, but gateways need format %s", format, FORMAT);
        gateways = gateways == null || gateways.isEmpty() ? null : ImmutableSortedMap.copyOf(gateways);
        checkArgument(
                format == FORMAT || witnesses == null, "format is %s, but witnesses needs format %s", format, FORMAT);
        origins = List.copyOf(origins);
        mirrors = List.copyOf(mirrors);
        shields = shields == null || shields.isEmpty() ? null : List.copyOf(shields);
        regions = regions == null || regions.isEmpty() ? null : ImmutableSortedMap.copyOf(regions);
        if (shields != null) {
            Set<String> shieldUrls = collectUrls(shields);
            mirrors.forEach(mirror -> checkArgument(
                    !shieldUrls.contains(mirror.url()), "%s is listed in both mirrors and shields", mirror.url()));
        }
        if (regions != null) {
            regions.keySet().forEach(name -> NodeAddress.checkLabel("region", name));
        }
    }

    /** Returns a configuration of format 1. */
    public static ClientConfig of(
            TrustRoot trustRoot,
            List<NodeAddress> origins,
            List<NodeAddress> mirrors,
            @Nullable String caCertificate,
            boolean allowPrivateAddresses) {
        return new ClientConfig(
                FORMAT_1,
                trustRoot.getEncoded().toUtf8(),
                trustRoot.policy().onlineKey().toString(),
                origins,
                mirrors,
                null,
                null,
                null,
                null,
                caCertificate,
                allowPrivateAddresses,
                null);
    }

    /** Throws {@link IllegalArgumentException} if the trust root is invalid or does not name {@code verifierKey}. */
    public TrustRoot decodeTrustRoot() {
        try {
            TrustRoot root = TrustRoot.decode(trustRoot.getBytes(UTF_8));
            checkArgument(
                    root.policy().onlineKey().toString().equals(verifierKey),
                    "verifier_key is not the online key of trust_root");
            return root;
        } catch (VerificationException e) {
            throw new IllegalArgumentException("trust_root: " + e.getMessage(), e);
        }
    }

    public boolean permitsPrivateAddresses() {
        return requireNonNullElse(allowPrivateAddresses, false);
    }

    /** Returns the listed shields, which {@link #mirrors} does not repeat. */
    @Override
    public List<NodeAddress> shields() {
        return requireNonNullElse(shields, List.of());
    }

    /** Returns the located regions by name. */
    @Override
    public Map<String, Coordinates> regions() {
        return requireNonNullElse(regions, Map.of());
    }

    /** Returns the gateways by mirror id, which spare a new client a round trip before its first private lookup. */
    @Override
    public Map<String, ConfiguredGateway> gateways() {
        return requireNonNullElse(gateways, Map.of());
    }

    /** Returns a configuration with the gateways of those {@code entries} that it lists. Without any, the format stays. */
    public ClientConfig withGatewaysOf(List<DirectoryEntry> entries) {
        Set<String> urls = collectUrls(mirrors);
        Map<String, ConfiguredGateway> listed = new HashMap<>();
        for (DirectoryEntry entry : entries) {
            if (entry.gatewayKey() != null && urls.contains(entry.url())) {
                listed.put(entry.id(), new ConfiguredGateway(entry.operator(), entry.gatewayKey()));
            }
        }
        return listed.isEmpty()
                ? this
                : new ClientConfig(
                        FORMAT,
                        trustRoot,
                        verifierKey,
                        origins,
                        mirrors,
                        shields,
                        regions,
                        witnesses,
                        region,
                        caCertificate,
                        allowPrivateAddresses,
                        listed);
    }

    public List<NodeAddress> listMirrorsAndShields() {
        return Stream.concat(mirrors.stream(), shields().stream()).toList();
    }

    /** Returns a configuration that lists no other node, and so no shield. */
    public ClientConfig withNodes(List<NodeAddress> newOrigins, List<NodeAddress> newMirrors) {
        return copyWith(format, newOrigins, newMirrors, null, regions, region);
    }

    /** Returns a configuration of format 2 with these shields, which it removes from the mirrors. */
    public ClientConfig withShields(List<NodeAddress> newShields) {
        Set<String> urls = collectUrls(newShields);
        List<NodeAddress> volunteers =
                mirrors.stream().filter(mirror -> !urls.contains(mirror.url())).toList();
        return copyWith(FORMAT, origins, volunteers, newShields, regions, region);
    }

    /** Moves the mirrors that {@code entries} lists as shields to {@link #shields}. Without any, the format stays. */
    public ClientConfig withShieldsOf(List<DirectoryEntry> entries) {
        List<NodeAddress> listed = entries.stream()
                .filter(DirectoryEntry::isShield)
                .map(DirectoryEntry::toAddress)
                .filter(mirrors::contains)
                .toList();
        return listed.isEmpty() ? this : withShields(listed);
    }

    /** Returns a configuration of format 2 with these located regions. */
    public ClientConfig withRegions(Map<String, Coordinates> newRegions) {
        return copyWith(FORMAT, origins, mirrors, shields, newRegions, region);
    }

    /** Returns a configuration of format 2 with these witnesses. Without any, the format stays. */
    public ClientConfig withWitnesses(@Nullable WitnessPolicy newWitnesses) {
        return new ClientConfig(
                newWitnesses == null ? format : FORMAT,
                trustRoot,
                verifierKey,
                origins,
                mirrors,
                shields,
                regions,
                newWitnesses,
                region,
                caCertificate,
                allowPrivateAddresses,
                gateways);
    }

    public ClientConfig withRegion(@Nullable String newRegion) {
        return copyWith(format, origins, mirrors, shields, regions, newRegion);
    }

    /** Returns the configuration that release 0.6.0 reads: it lists shields as mirrors, and locates no region. */
    public ClientConfig toFormat1() {
        return copyWith(FORMAT_1, origins, listMirrorsAndShields(), null, null, region);
    }

    private ClientConfig copyWith(
            int newFormat,
            List<NodeAddress> newOrigins,
            List<NodeAddress> newMirrors,
            @Nullable List<NodeAddress> newShields,
            @Nullable Map<String, Coordinates> newRegions,
            @Nullable String newRegion) {
        return new ClientConfig(
                newFormat,
                trustRoot,
                verifierKey,
                newOrigins,
                newMirrors,
                newShields,
                newRegions,
                newFormat == FORMAT ? witnesses : null,
                newRegion,
                caCertificate,
                allowPrivateAddresses,
                newFormat == FORMAT_1 ? null : gateways);
    }

    private static Set<String> collectUrls(List<NodeAddress> nodes) {
        return nodes.stream().map(NodeAddress::url).collect(toSet());
    }
}
