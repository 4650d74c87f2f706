package com.finchpost.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.files.DurableFiles;
import com.finchpost.files.JsonFiles;
import com.finchpost.origin.admin.AdminClient;
import com.finchpost.origin.control.NextEpoch;
import com.finchpost.origin.setup.KeyFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.note.VerifierKey;
import com.finchpost.protocol.trust.TrustPolicy;
import com.finchpost.protocol.trust.TrustRoot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "keys", description = "Manage the online and offline keys. Only 'rotate' uses the network.")
public final class KeysCommand extends PrintingCommand {
    @Command(name = "generate", description = "Create a private key, and print its verifier key.")
    void generateKey(
            @Option(
                            names = "--name",
                            required = true,
                            paramLabel = "NAME",
                            description = "The name in the key's signatures.")
                    String name,
            @Option(
                            names = "--output",
                            required = true,
                            paramLabel = "FILE",
                            description = "The owner-only file to create.")
                    Path keyFile)
            throws IOException {
        SigningKey key = SigningKey.generate(name);
        KeyFiles.writeKey(keyFile, key);
        getOutput().println(key.getVerifierKey());
    }

    @Command(name = "propose", description = "Write the next trust root, with its first signature.")
    void proposeTrustRoot(
            @Option(
                            names = "--client-config",
                            required = true,
                            paramLabel = "FILE",
                            description = "A client.json with the current trust root; see 'admin client-config'.")
                    Path clientConfigFile,
            @Option(
                            names = "--online-verifier",
                            required = true,
                            paramLabel = "KEY",
                            description = "The verifier key of the new online key.")
                    String onlineVerifier,
            @Option(
                            names = "--offline-verifier",
                            paramLabel = "KEY",
                            description = "Repeat it to replace the set of offline keys.")
                    @Nullable
                    List<String> offlineVerifiers,
            @Option(
                            names = "--threshold",
                            paramLabel = "COUNT",
                            description = "Replace the number of required offline signatures.")
                    @Nullable
                    Integer threshold,
            @Option(
                            names = "--recovery",
                            description = "The current key is stolen, so void the versions that it forged.")
                    boolean recovery,
            @Option(names = "--offline-key", required = true, paramLabel = "FILE", description = "Your offline key.")
                    Path offlineKeyFile,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The trust root to create.")
                    Path trustRootFile)
            throws IOException, VerificationException {
        checkArgument(!Files.exists(trustRootFile), "%s already exists", trustRootFile);
        TrustPolicy current = JsonFiles.readFile(clientConfigFile, ClientConfig.class)
                .decodeTrustRoot()
                .policy();
        List<VerifierKey> offlineKeys = new ArrayList<>();
        for (String verifier : requireNonNullElse(offlineVerifiers, List.<String>of())) {
            offlineKeys.add(VerifierKey.parse(verifier.strip()));
        }
        TrustPolicy next = new TrustPolicy(
                current.networkId(),
                current.keyEpoch() + 1,
                recovery,
                requireNonNullElse(threshold, current.threshold()),
                VerifierKey.parse(onlineVerifier.strip()),
                offlineKeys.isEmpty() ? current.offlineKeys() : offlineKeys);
        saveTrustRoot(trustRootFile, TrustRoot.sign(next, List.of(KeyFiles.readKey(offlineKeyFile))));
    }

    @Command(name = "sign", description = "Add your signature to a proposed trust root.")
    void signTrustRoot(
            @Option(names = "--offline-key", required = true, paramLabel = "FILE", description = "Your offline key.")
                    Path offlineKeyFile,
            @Parameters(
                            paramLabel = "TRUST_ROOT",
                            description = "The file from 'keys propose'. It is text: read it first.")
                    Path trustRootFile)
            throws IOException {
        saveTrustRoot(
                trustRootFile, KeyFiles.readTrustRoot(trustRootFile).addSignature(KeyFiles.readKey(offlineKeyFile)));
    }

    @Command(name = "rotate", description = "Switch the running network to a new online key.")
    void rotateKey(@Mixin AdminOptions options, @Mixin NextEpochOptions epochOptions)
            throws IOException, InterruptedException {
        try (AdminClient client = options.openClient()) {
            NextEpoch next = epochOptions
                    .loadFactory()
                    .apply(client.fetchOverview().decodeTrustRoots().getLast());
            client.rotateKey(next);
            getOutput()
                    .printf(
                            "Key epoch %d signs from the next version, with %s%n",
                            next.trustRoot().getKeyEpoch(), next.onlineKey().getVerifierKey());
        }
    }

    private void saveTrustRoot(Path file, TrustRoot trustRoot) throws IOException {
        DurableFiles.writeFile(file, trustRoot.getEncoded().array());
        getOutput().println(trustRoot.getEncoded().toUtf8().strip());
    }
}
