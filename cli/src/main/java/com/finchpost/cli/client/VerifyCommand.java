package com.finchpost.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.client.CompanyPage;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.redirect.Resolution;
import com.finchpost.protocol.rootlog.Checkpoint;
import com.finchpost.protocol.rootlog.ForkProof;
import com.finchpost.protocol.rootlog.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "verify", description = "Check a receipt, or evidence of a fork, without a network.")
public final class VerifyCommand extends PrintingCommand implements Callable<Integer> {
    /** Above the largest answer in base64, and the largest evidence. */
    private static final int MAX_FILE_BYTES = 16 << 20;

    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The network's client.json, for its offline keys and witnesses.")
    private Path configFile;

    @Option(names = "--json", description = "Print a receipt's records as lookup --json does.")
    private boolean json;

    @Parameters(
            paramLabel = "FILE",
            description = "Written by lookup --receipt, by monitor, or by a client that found a fork.")
    private Path file;

    record ReceiptLine(
            String company,
            long version,
            String signedAt,
            @JsonInclude @Nullable String score,
            List<CompanyPage.Review> reviews,
            List<String> cosigners,
            @Nullable String requested,
            @Nullable String seller) {}

    @Override
    public Integer call() throws IOException {
        ClientConfig config = JsonFiles.readFile(configFile, ClientConfig.class);
        checkArgument(
                Files.size(file) <= MAX_FILE_BYTES,
                "%s has over %s bytes, so it is no receipt or evidence",
                file,
                MAX_FILE_BYTES);
        try {
            if (JsonFiles.readFile(file, JsonNode.class).has("log_proofs")) {
                getOutput()
                        .println("Valid evidence of a fork: "
                                + JsonFiles.readFile(file, ForkProof.class).verify(config.decodeTrustRoot()));
            } else {
                Receipt receipt = JsonFiles.readFile(file, Receipt.class);
                getOutput().println(formatReceipt(receipt, config, json));
                if (receipt.address() == null) {
                    printNotice("a receipt of format 1 does not show whether its company is an alias or a marketplace");
                }
            }
            return 0;
        } catch (VerificationException e) {
            printNotice(file + " is invalid: " + e.getMessage());
            return 1;
        }
    }

    /** Verifies {@code receipt}, and formats what it proves. */
    static String formatReceipt(Receipt receipt, ClientConfig config, boolean isJson) throws VerificationException {
        Receipt.Contents contents = receipt.verify(config);
        Resolution resolution = contents.resolution();
        var line = new ReceiptLine(
                CompanyId.parse(receipt.company()).toString(),
                contents.root().getVersion(),
                Instant.ofEpochMilli(contents.root().header().timestampMillis()).toString(),
                contents.score().findFirstValue().map(Bytes::toUtf8).orElse(null),
                contents.reviews().records().stream()
                        .map(leaf -> new CompanyPage.Review(
                                leaf.key().sortKey().toUtf8(), leaf.value().toUtf8()))
                        .toList(),
                contents.cosigners(),
                resolution == null ? null : PageFormatter.findRedirectedName(resolution),
                resolution == null ? null : resolution.seller());
        if (isJson) {
            return Json.encodeLine(line);
        }
        StringBuilder text = new StringBuilder("%s: verified at version %s, signed %s\n  entry %d of %s, %s\n"
                .formatted(
                        line.company(),
                        line.version(),
                        line.signedAt(),
                        contents.entryIndex(),
                        Checkpoint.formatLogName(
                                contents.checkpoint().networkId(),
                                contents.checkpoint().keyEpoch()),
                        line.cosigners().isEmpty()
                                ? "which has no configured witnesses"
                                : "cosigned by " + String.join(", ", line.cosigners())));
        PageFormatter.appendScore(text, line.score());
        line.reviews().forEach(review -> PageFormatter.appendRecord(text, review.key(), review.value()));
        if (receipt.reviewCount() > 0 && contents.reviews().cursor() == null) {
            text.append("  no further reviews (proven absent)\n");
        }
        return (resolution == null ? "" : PageFormatter.formatResolution(resolution, contents.redirects())) + text;
    }
}
