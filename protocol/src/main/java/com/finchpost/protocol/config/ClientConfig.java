package com.finchpost.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.trust.TrustRoot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of {@code client.json}; see docs/protocol.md. */
public record ClientConfig(
        int format,
        String trustRoot,
        String verifierKey,
        List<NodeAddress> origins,
        List<NodeAddress> mirrors,
        @Nullable String region,
        @Nullable String caCertificate,
        @Nullable Boolean allowPrivateAddresses) {
    public static final int FORMAT = 1;

    public ClientConfig {
        ConfigFormat.checkFormat(format, FORMAT);
        origins = List.copyOf(origins);
        mirrors = List.copyOf(mirrors);
    }

    public static ClientConfig of(
            TrustRoot trustRoot,
            List<NodeAddress> origins,
            List<NodeAddress> mirrors,
            @Nullable String caCertificate,
            boolean allowPrivateAddresses) {
        return new ClientConfig(
                FORMAT,
                trustRoot.getEncoded().toUtf8(),
                trustRoot.policy().onlineKey().toString(),
                origins,
                mirrors,
                null,
                caCertificate,
                allowPrivateAddresses);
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

    public ClientConfig withNodes(List<NodeAddress> newOrigins, List<NodeAddress> newMirrors) {
        return new ClientConfig(
                format, trustRoot, verifierKey, newOrigins, newMirrors, region, caCertificate, allowPrivateAddresses);
    }

    public ClientConfig withRegion(@Nullable String newRegion) {
        return new ClientConfig(
                format, trustRoot, verifierKey, origins, mirrors, newRegion, caCertificate, allowPrivateAddresses);
    }
}
