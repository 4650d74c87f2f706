package com.finchpost.tools.cli.demo;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.finchpost.cli.client.PageFormatter;
import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.client.CompanyPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.files.JsonFiles;
import com.finchpost.harness.cluster.ClusterNode;
import com.finchpost.harness.cluster.LocalCluster;
import com.finchpost.harness.cluster.MirrorAttempt;
import com.finchpost.harness.cluster.Polling;
import com.finchpost.harness.data.Dataset;
import com.finchpost.harness.fault.Behavior;
import com.finchpost.origin.archive.ArchiveKey;
import com.finchpost.origin.archive.ArchiveReader;
import com.finchpost.origin.setup.ArchiveVerifier;
import com.finchpost.origin.setup.NetworkFiles;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.rootlog.Receipt;
import com.finchpost.protocol.write.Operation;
import com.finchpost.protocol.write.Transaction;
import com.finchpost.protocol.write.WriteResult;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The steps of the demo, run against a real cluster by the real client. */
final class DemoScenario {
    static final Map<Behavior, Integer> FAULTY_MIRROR_COUNTS =
            Map.of(Behavior.TAMPER, 1, Behavior.OMIT, 1, Behavior.FORGE_ABSENCE, 1, Behavior.FREEZE, 1);

    private static final int SHOWN_REVIEW_COUNT = 2;
    private static final int MAX_LINE_LENGTH = 116;

    private final LocalCluster cluster;
    private final Dataset dataset;
    private final Path stateFile;
    private final PrintWriter output;

    DemoScenario(LocalCluster cluster, Dataset dataset, Path stateFile, PrintWriter output) {
        this.cluster = cluster;
        this.dataset = dataset;
        this.stateFile = stateFile;
        this.output = output;
    }

    void runSteps() throws IOException, InterruptedException {
        String company = dataset.getCompany(0);
        try (FinchpostClient client = FinchpostClient.builder(cluster.getClientConfig())
                .inMemoryState()
                .build()) {
            // The log's next checkpoint spreads during the other steps.
            runSteps(company, client.lookupReceipt(company, SHOWN_REVIEW_COUNT));
        }
    }

    private void runSteps(String company, CompletableFuture<Receipt> receipt) throws IOException, InterruptedException {
        try (FinchpostClient client = FinchpostClient.builder(cluster.getClientConfig())
                .stateFile(stateFile)
                .build()) {
            output.println("\n1. A verified score and page of reviews");
            CompanyPage page =
                    printPage(client.lookupCompany(company, SHOWN_REVIEW_COUNT).join());
            output.println("\n2. A proven absence");
            printPage(client.lookupCompany(dataset.getAbsentCompany(0), SHOWN_REVIEW_COUNT)
                    .join());
            output.println("\n3. A takedown");
            takeDownReview(client, company, page.reviews().getFirst().key());
        }
        output.println("\n4. Dishonest mirrors, each asked for the same page");
        for (ClusterNode mirror : cluster.getMirrors()) {
            if (mirror.behavior() != Behavior.HONEST) {
                queryFaultyMirror(mirror, company);
            }
        }
        output.println("\n5. A private lookup, among the same mirrors");
        lookupPrivately(company);
        output.println("\n6. A rehearsed restore, from the archive alone");
        rehearseRestore();
        output.println("\n7. A receipt, which the public log and its witness back");
        checkReceipt(receipt.join());
    }

    private void checkReceipt(Receipt receipt) throws IOException {
        Path file = stateFile.resolveSibling("receipt.json");
        JsonFiles.writeFile(file, receipt);
        try {
            Receipt.Contents contents = JsonFiles.readFile(file, Receipt.class).verify(cluster.getClientConfig());
            output.printf(
                    "%s verifies offline: version %d is entry %d of the log, cosigned by %s.%n",
                    file, contents.root().getVersion(), contents.entryIndex(), String.join(", ", contents.cosigners()));
        } catch (VerificationException e) {
            throw new IOException("the receipt is invalid: " + e.getMessage(), e);
        }
    }

    private void lookupPrivately(String company) throws IOException {
        try (FinchpostClient client = FinchpostClient.builder(cluster.getClientConfig())
                .stateFile(stateFile)
                .privateLookups(true)
                .build()) {
            CompanyPage page =
                    printPage(client.lookupCompany(company, SHOWN_REVIEW_COUNT).join());
            output.printf(
                    "%s relayed it encrypted. Another operator's mirror decrypted and answered it.%n",
                    page.servedBy().id());
        }
    }

    private void rehearseRestore() throws IOException {
        long servedVersion = cluster.getProbe()
                .fetchVersion(cluster.getOrigins().getFirst())
                .join()
                .orElseThrow();
        NetworkFiles files = cluster.getNetworkFiles();
        ArchiveVerifier.Result result = ArchiveVerifier.verifyArchive(
                ArchiveReader.open(
                        Path.of(requireNonNull(cluster.getTopology().archiveDirectory())),
                        ArchiveKey.readFile(files.getOfflineDirectory().resolve(ArchiveKey.FILE_NAME))),
                files.directory());
        output.printf(
                "Clients could read version %d. The base of version %d and the log after it reproduce version %d.%n",
                servedVersion, result.baseVersion(), result.version());
    }

    private void takeDownReview(FinchpostClient client, String company, String key)
            throws IOException, InterruptedException {
        WriteResult result = cluster.writeTransactions(List.of(Transaction.of(Operation.ofDelete(company, key))))
                .getFirst();
        long version = requireNonNull(result.version());
        output.printf("The origin acknowledged the removal of %s in version %d.%n", key, version);
        long startNanos = System.nanoTime();
        Polling.waitUntil(
                "version " + version,
                Duration.ofMinutes(1),
                () -> client.lookupCompany(company, 0).join().version() >= version);
        output.printf(Locale.ROOT, "Lookups showed it %.1f s later:%n", (System.nanoTime() - startNanos) / 1e9);
        printPage(client.lookupCompany(company, SHOWN_REVIEW_COUNT).join());
    }

    private void queryFaultyMirror(ClusterNode mirror, String company) throws IOException {
        MirrorAttempt attempt = MirrorAttempt.lookupCompany(cluster.getClientConfig(), mirror, stateFile, company);
        String winner = attempt.page().servedBy().id();
        checkState(
                !winner.equals(mirror.id()),
                "the client accepted the answer of %s (%s)",
                mirror.id(),
                mirror.behavior());
        String outcome = attempt.failures().isEmpty()
                ? "did not answer in time"
                : "rejected, "
                        + TerminalText.escapeControls(
                                attempt.failures().getFirst().getMessage());
        output.printf("%s (%s): %s; %s answered instead%n", mirror.id(), mirror.behavior(), outcome, winner);
    }

    private CompanyPage printPage(CompanyPage page) {
        PageFormatter.formatPage(page, SHOWN_REVIEW_COUNT)
                .lines()
                .forEach(line -> output.println(Ascii.truncate(line, MAX_LINE_LENGTH, "...")));
        return page;
    }
}
