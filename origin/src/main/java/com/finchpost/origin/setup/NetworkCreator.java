package com.finchpost.origin.setup;

import static com.google.common.base.Preconditions.checkArgument;

import com.finchpost.consensus.setup.ReplicatedLogs;
import com.finchpost.files.JsonFiles;
import com.finchpost.files.StagingDirectory;
import com.finchpost.origin.config.NetworkSpec;
import com.finchpost.origin.config.NodeFiles;
import com.finchpost.origin.config.NodeSpec;
import com.finchpost.origin.config.OriginConfig;
import com.finchpost.origin.control.ClusterSecret;
import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.KeyEpoch;
import com.finchpost.origin.control.MirrorRecord;
import com.finchpost.origin.control.Tokens;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import com.finchpost.store.bulk.ImportProgress;
import com.finchpost.store.bulk.ImportResult;
import com.finchpost.store.bulk.InputRules;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates a network's keys and its {@link NetworkFiles}. Only the first origin node gets data; the others copy it. */
public final class NetworkCreator {
    private static final String OPERATOR_CREDENTIAL_NAME = "operator";

    private final NetworkSpec spec;
    private final Path directory;
    private final List<SigningKey> offlineKeys;
    private final ClusterSecret secret = ClusterSecret.generate();
    private final String operatorToken = Tokens.generateToken();
    private final ControlState control;

    /** Creates the store of {@code firstNode}, whose data directory exists. */
    interface StoreFactory<T> {
        T createStore(NodeFiles firstNode) throws IOException;
    }

    /** Prepares a new Raft group that signs with {@code onlineKey}, which the last of {@code trustRoots} names. */
    NetworkCreator(
            NetworkSpec spec,
            Path directory,
            List<TrustRoot> trustRoots,
            SigningKey onlineKey,
            List<SigningKey> offlineKeys) {
        this.spec = spec;
        this.offlineKeys = offlineKeys;
        this.directory = directory;

        List<KeyEpoch> keyEpochs = new ArrayList<>();
        trustRoots
                .subList(0, trustRoots.size() - 1)
                .forEach(root -> keyEpochs.add(new KeyEpoch(root.getEncoded().toUtf8(), null)));
        keyEpochs.add(KeyEpoch.of(trustRoots.getLast(), onlineKey, secret));
        Credential operator =
                new Credential(OPERATOR_CREDENTIAL_NAME, Credential.Role.OPERATOR, Tokens.hashToken(operatorToken));
        Map<String, MirrorRecord> mirrors = spec.mirrors().stream()
                .collect(Collectors.toMap(
                        DirectoryEntry::id, entry -> MirrorRecord.ofListed(entry, System.currentTimeMillis())));
        control = new ControlState(keyEpochs, Map.of(operator.name(), operator), Map.of(), mirrors, Map.of())
                .withOrigins(spec.listOriginAddresses())
                .withRegions(spec.regions());
    }

    /** Creates a network from {@code records} that follow the default rules. */
    public static ImportResult createNetwork(
            NetworkSpec spec, Path directory, InputStream records, Consumer<ImportProgress> progressListener)
            throws IOException {
        return createNetwork(spec, directory, records, InputRules.DEFAULT, progressListener);
    }

    /** Creates a network in {@code directory} and imports {@code records}. A failed or killed import can be repeated. */
    public static ImportResult createNetwork(
            NetworkSpec spec,
            Path directory,
            InputStream records,
            InputRules rules,
            Consumer<ImportProgress> progressListener)
            throws IOException {
        NetworkCreator creator = generateKeys(spec, directory);
        return creator.writeNetwork(
                creator.control,
                firstNode -> creator.createGenesis().buildStore(firstNode, records, rules, progressListener));
    }

    /** Creates a network without its data. {@link Genesis#importOnNode} must follow on the first node's host. */
    public static void createWithoutImport(NetworkSpec spec, Path directory) throws IOException {
        NetworkCreator creator = generateKeys(spec, directory);
        try (StagingDirectory staging = new StagingDirectory(directory)) {
            NetworkFiles files = new NetworkFiles(staging.getPath());
            creator.writeFiles(files, creator.control);
            Path genesisFile = creator.getFirstNode(files).getGenesisFile();
            JsonFiles.writePrivateFile(genesisFile, creator.createGenesis());
            staging.mergeIntoParent(genesisFile);
        }
    }

    /** Checks that {@code directory} holds no network, and returns the files of the node that gets the data. */
    static NodeFiles checkUnused(NetworkSpec spec, Path directory) throws IOException {
        StagingDirectory.deleteAbandonedDirectories(directory);
        NetworkFiles files = new NetworkFiles(directory);
        List<NodeFiles> nodes = spec.origins().stream()
                .map(node -> files.getNodeFiles(node.id()))
                .toList();
        Stream.concat(
                        Stream.of(files.getOfflineDirectory(), files.getAdminConfigFile()),
                        nodes.stream().flatMap(node -> Stream.of(node.getConfigFile(), node.getDataDirectory())))
                .forEach(path -> checkArgument(!Files.exists(path), "%s already exists; use a new directory", path));
        return nodes.getFirst();
    }

    ControlState getControl() {
        return control;
    }

    /** Moves the files into the directory only when all are complete, and returns the result of {@code storeFactory}. */
    <T> T writeNetwork(ControlState initialState, StoreFactory<T> storeFactory) throws IOException {
        try (StagingDirectory staging = new StagingDirectory(directory)) {
            NetworkFiles files = new NetworkFiles(staging.getPath());
            NodeFiles firstNode = getFirstNode(files);
            writeFiles(files, initialState);
            ReplicatedLogs.format(
                    OriginConfig.readFile(firstNode.getConfigFile()).toLogConfig());
            T result = storeFactory.createStore(firstNode);
            staging.mergeIntoParent(firstNode.getDataDirectory());
            return result;
        }
    }

    private NodeFiles getFirstNode(NetworkFiles files) {
        return files.getNodeFiles(spec.origins().getFirst().id());
    }

    private void writeFiles(NetworkFiles files, ControlState initialState) throws IOException {
        List<TrustRoot> trustRoots = initialState.listTrustRoots();
        for (int index = 0; index < offlineKeys.size(); index++) {
            KeyFiles.writeKey(files.getOfflineKeyFile(index + 1), offlineKeys.get(index));
        }
        NodeProvisioner provisioner = NodeProvisioner.create(spec, trustRoots.getFirst(), secret);
        provisioner.save(files);
        for (NodeSpec node : spec.origins()) {
            provisioner.writeNodeDirectory(
                    files.getNodeFiles(node.id()),
                    node,
                    spec.origins().stream().map(NodeSpec::toMember).toList());
        }
        List<DirectoryEntry> listedMirrors = initialState.listMirrorEntries().stream()
                .filter(entry -> entry.status() != DirectoryEntry.Status.DELISTED)
                .toList();
        JsonFiles.writeFile(
                files.getClientConfigFile(),
                ClientConfig.of(
                                trustRoots.getLast(),
                                spec.listOriginAddresses(),
                                listedMirrors.stream()
                                        .map(DirectoryEntry::toAddress)
                                        .toList(),
                                spec.caCertificate(),
                                spec.allowPrivateAddresses())
                        .withShieldsOf(listedMirrors)
                        .withGatewaysOf(listedMirrors)
                        .withRegions(initialState.regions())
                        .withWitnesses(spec.settings().witnesses()));
        JsonFiles.writePrivateFile(
                files.getAdminConfigFile(),
                new AdminConfig(
                        AdminConfig.FORMAT,
                        spec.origins().stream().map(NodeSpec::url).toList(),
                        operatorToken,
                        spec.caCertificate()));
    }

    private Genesis createGenesis() {
        return new Genesis(Genesis.FORMAT, control, spec.expectedRecordCount(), spec.bucketBits(), spec.shardCount());
    }

    private static NetworkCreator generateKeys(NetworkSpec spec, Path directory) throws IOException {
        checkUnused(spec, directory);
        SigningKey onlineKey = SigningKey.generate(spec.networkId());
        List<SigningKey> offlineKeys = IntStream.rangeClosed(1, spec.offlineKeyCount())
                .mapToObj(number -> SigningKey.generate("offline-" + number))
                .toList();
        TrustPolicy policy = new TrustPolicy(
                spec.networkId(),
                1,
                false,
                spec.offlineThreshold(),
                onlineKey.getVerifierKey(),
                offlineKeys.stream().map(SigningKey::getVerifierKey).toList());
        return new NetworkCreator(
                spec, directory, List.of(TrustRoot.sign(policy, offlineKeys)), onlineKey, offlineKeys);
    }
}
