package com.finchpost.origin.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.consensus.Member;
import com.finchpost.consensus.PeerTls;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.config.KnownMembers;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.config.OriginSettings;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.server.tls.CertificateAuthority;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Holds what makes a node a member of one Raft group, and writes node directories from it. */
public final class NodeProvisioner {
    private static final String AUTHORITY_KEY_FILE = "peer-ca.key";

    private final OriginConfig template;
    private final ClusterSecret secret;
    private final CertificateAuthority authority;

    private NodeProvisioner(OriginConfig template, ClusterSecret secret, CertificateAuthority authority) {
        this.template = template;
        this.secret = secret;
        this.authority = authority;
    }

    /** Starts a new Raft group, whose id and certificate authority exclude the nodes of every earlier one. */
    static NodeProvisioner create(NetworkSpec spec, TrustRoot firstTrustRoot, ClusterSecret secret) throws IOException {
        NodeSpec first = spec.origins().getFirst();
        OriginConfig.Cluster cluster = new OriginConfig.Cluster(
                UUID.randomUUID().toString(),
                first.peerAddress(),
                List.of(first.toMember()),
                spec.peerTls(),
                null,
                null);
        OriginConfig template = new OriginConfig(
                OriginConfig.FORMAT,
                first.id(),
                ".",
                first.server(),
                cluster,
                spec.settings(),
                firstTrustRoot.getEncoded().toUtf8(),
                spec.caCertificate(),
                spec.allowPrivateAddresses());
        return new NodeProvisioner(template, secret, CertificateAuthority.create("peers of " + spec.networkId()));
    }

    public static NodeProvisioner load(NetworkFiles network) throws IOException {
        NodeFiles files = getTemplateFiles(network);
        return new NodeProvisioner(
                OriginConfig.readFile(files.getConfigFile()),
                ClusterSecret.readFile(files.getClusterSecretFile()),
                CertificateAuthority.load(
                        files.getPeerTls().caCertificate(), files.directory().resolve(AUTHORITY_KEY_FILE)));
    }

    /** With the template's values, from the network's creation, a new leader could start an irreversible split or ask no witness. */
    NodeProvisioner withCurrentSettings(long maxShardBytes, @Nullable WitnessPolicy witnesses) {
        OriginSettings settings = template.settings();
        return new NodeProvisioner(
                new OriginConfig(
                        template.format(),
                        template.id(),
                        template.directory(),
                        template.server(),
                        template.cluster(),
                        settings.withMaxShardBytes(maxShardBytes).withWitnesses(witnesses),
                        template.trustRoot(),
                        template.caCertificate(),
                        template.allowPrivateAddresses()),
                secret,
                authority);
    }

    void save(NetworkFiles network) throws IOException {
        NodeFiles files = getTemplateFiles(network);
        JsonFiles.writeFile(files.getConfigFile(), template);
        secret.writeFile(files.getClusterSecretFile());
        authority.save(files.getPeerTls().caCertificate(), files.directory().resolve(AUTHORITY_KEY_FILE));
    }

    /** Writes everything that {@code node} needs except its data, which it fetches from the other {@code members}. */
    public void writeNodeDirectory(NodeFiles files, NodeSpec node, List<Member> members) throws IOException {
        String clusterId = template.cluster().id();
        OriginConfig.Cluster cluster = new OriginConfig.Cluster(
                clusterId,
                requireNonNullElse(node.peerListen(), node.peerAddress()),
                members,
                template.cluster().tls(),
                requireNonNullElse(node.runtimeDirectory(), "/dev/shm/finchpost-" + clusterId + "-" + node.id()),
                null);
        PeerTls tls = files.getPeerTls();
        DurableFiles.writeFile(
                tls.caCertificate(), authority.getCertificatePem().getBytes(UTF_8));
        authority.issueCertificate(
                List.of(HostAndPort.fromString(node.peerAddress()).getHost()), tls.certificate(), tls.privateKey());
        secret.writeFile(files.getClusterSecretFile());
        // Copied to a host that had a node before, it replaces that node's file, which would override the
        // configuration.
        KnownMembers.writeMembers(files, members);
        JsonFiles.writeFile(files.getConfigFile(), template.withNode(node.id(), ".", node.server(), cluster));
    }

    static NodeFiles getTemplateFiles(NetworkFiles network) {
        return new NodeFiles(network.getOfflineDirectory().resolve("node-template"));
    }
}
