package com.finchpost.cli.rootlog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.cli.NodeProcessGuards;
import com.finchpost.cli.mirror.BaseUrlConverter;
import com.finchpost.cli.mirror.MirrorServerOptions;
import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.rootlog.WitnessNode;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.note.NoteFields;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.rootlog.WitnessPolicy;
import com.finchpost.server.NodeRuntime;
import com.finchpost.server.ServerConfig;
import com.finchpost.transport.EventLoops;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "witness", description = "Cosign a network's log of roots, so that it cannot show two histories.")
public final class WitnessCommand {
    @Command(name = "run", description = "Run a witness until it is terminated. The first run creates its key.")
    void runWitness(
            @Option(
                            names = "--config",
                            required = true,
                            paramLabel = "FILE",
                            description = "The network's client.json.")
                    Path configFile,
            @Option(
                            names = "--directory",
                            required = true,
                            paramLabel = "DIR",
                            description = "Holds the key, and what it has cosigned. Never restore it from a backup.")
                    Path directory,
            @Option(
                            names = "--url",
                            required = true,
                            converter = BaseUrlConverter.class,
                            paramLabel = "URL",
                            description = "Where the origin and monitors reach this witness.")
                    URI url,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            description = "The name of a new key. Default: the URL's host.")
                    @Nullable
                    String name,
            @Mixin MirrorServerOptions serverOptions)
            throws IOException, InterruptedException {
        ClientConfig network = JsonFiles.readFile(configFile, ClientConfig.class);
        ServerConfig server = serverOptions.buildServerConfig(url);
        if (!WitnessNode.hasKey(directory)) {
            String keyName =
                    Ascii.toLowerCase(requireNonNullElse(name, url.getHost()).strip());
            checkArgument(
                    NoteFields.isName(keyName),
                    "the key name '%s' must be up to 64 of a-z, 0-9, '.', '/' and '-'; pass --name",
                    keyName);
            WitnessNode.createDirectory(directory, SigningKey.generate(keyName), network.decodeTrustRoot());
        }
        NodeProcessGuards guards = NodeProcessGuards.installGuards();
        WitnessNode node = WitnessNode.start(directory, network, server, NodeRuntime.create(EventLoops.create(1)));
        guards.closeOnExit(node);
        PrintWriter output = guards.createOutputWriter();
        output.println("The witness listens on " + node.getUrl()
                + ". The network's operator adds it to witnesses.members as:");
        output.println(Json.encodeLine(new WitnessPolicy.Member(node.getKey().toString(), url.toString())));
        Thread.currentThread().join();
    }
}
