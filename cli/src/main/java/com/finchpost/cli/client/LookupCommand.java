package com.finchpost.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.finchpost.cli.terminal.PrintingCommand;
import com.finchpost.cli.terminal.TerminalText;
import com.finchpost.client.AddressLookup;
import com.finchpost.client.ClientBuilder;
import com.finchpost.client.CompanyPage;
import com.finchpost.client.FilteredLookup;
import com.finchpost.client.FilteredPage;
import com.finchpost.client.FinchpostClient;
import com.finchpost.client.NotIndexedException;
import com.finchpost.client.ResolvedPage;
import com.finchpost.client.selection.AttemptException;
import com.finchpost.client.selection.AttemptListener;
import com.finchpost.client.time.TimeSource;
import com.finchpost.files.JsonFiles;
import com.finchpost.protocol.Limits;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.config.ClientConfig;
import com.finchpost.protocol.directory.NodeAddress;
import com.finchpost.protocol.index.ReviewCounts;
import com.finchpost.protocol.index.ReviewFilter;
import com.finchpost.protocol.proof.RangeResult;
import com.finchpost.protocol.redirect.Resolution;
import com.finchpost.protocol.rootlog.Receipt;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "lookup", description = "Print the verified score and reviews of companies, or their proven absence.")
public final class LookupCommand extends PrintingCommand implements Callable<Integer> {
    private static final int MAX_CONCURRENT_BATCHES = 8;
    private static final String FORK_WARNING =
            "warning: an earlier answer conflicts with the network's public log, so answers may be forged. The evidence, for 'finchpost verify', is the state file's name followed by .log-fork";

    private static final int MAX_REVIEW_COUNT = Limits.MAX_QUERY_RECORDS - 1;

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The network's client.json.")
    private Path configFile;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description = "Holds the version floor. Default: a file under ~/.local/state/finchpost.")
    private @Nullable Path stateFile;

    @Option(names = "--reviews", paramLabel = "COUNT", description = "Reviews per company, 0 to 127.")
    private int reviewCount = CompanyKeys.DEFAULT_PAGE_SIZE;

    @Option(names = "--after", paramLabel = "KEY", description = "Start after this review key. For one company.")
    private @Nullable String afterKey;

    @Option(names = "--rating", paramLabel = "STARS", description = "Only reviews with 1 to 5 stars.")
    private @Nullable Integer rating;

    @Option(names = "--language", paramLabel = "CODE", description = "Only reviews in this language, such as de.")
    private @Nullable String language;

    @Option(names = "--counts", description = "Also print the counts by rating and language, as a filter does.")
    private boolean printsCounts;

    @Option(
            names = "--private",
            description =
                    "Look up through two mirrors of different operators, so that neither learns both this address and the company. Never falls back to a direct lookup.")
    private boolean isPrivate;

    @Option(
            names = "--receipt",
            paramLabel = "FILE",
            description =
                    "Wait until the public log has the answer, and write a receipt for 'finchpost verify'. For one company.")
    private @Nullable Path receiptFile;

    @Option(names = "--json", description = "Print one JSON object per company.")
    private boolean json;

    @Option(
            names = "--require-time-proof",
            description = "Demand the origin's time proof: fail instead of using a shield's, or this device's clock.")
    private boolean requireTimeProof;

    @Option(
            names = "--retry-duration",
            paramLabel = "SECONDS",
            description =
                    "How long to keep asking nodes that are unreachable, busy or behind. Default: 15, or 60 while one is busy or behind.")
    private @Nullable Integer retrySeconds;

    @Option(names = "--verbose", description = "Report each attempt on standard error.")
    private boolean verbose;

    @Parameters(
            arity = "1..*",
            paramLabel = "COMPANY",
            description = "A host name, a URL, or a seller as MARKETPLACE~ID. Aliases and seller pages are followed.")
    private List<String> companies;

    /** A line of {@code --json}. {@code truncated} appears only if the byte cap ended the page early, {@code requested} if
     * an alias or rule led to another company, and {@code seller} if a rule matched. */
    record PageLine(
            String company,
            long version,
            String signedAt,
            @JsonInclude @Nullable String score,
            List<CompanyPage.Review> reviews,
            @Nullable Boolean truncated,
            String timeSource,
            @Nullable CountsLine counts,
            @Nullable String requested,
            @Nullable String seller) {}

    /** All of a company's reviews, by language and for 1 to 5 stars. {@code matching} applies the filter. */
    record CountsLine(int total, int matching, List<Integer> ratings, Map<String, Integer> languages) {
        static CountsLine of(ReviewCounts counts, ReviewFilter filter) {
            return new CountsLine(
                    counts.countReviews(ReviewFilter.ALL),
                    counts.countReviews(filter),
                    counts.computeHistogram(null),
                    Maps.toMap(counts.listLanguages(), code -> counts.countReviews(new ReviewFilter(null, code))));
        }
    }

    @Override
    public Integer call() throws IOException {
        ReviewFilter filter = new ReviewFilter(rating, language);
        boolean usesIndex = printsCounts || !filter.equals(ReviewFilter.ALL);
        int maxUnfilteredCount = receiptFile == null ? MAX_REVIEW_COUNT : AddressLookup.MAX_REVIEW_COUNT;
        int maxReviewCount = usesIndex ? FilteredLookup.MAX_REVIEW_COUNT : maxUnfilteredCount;
        checkArgument(
                reviewCount >= 0 && reviewCount <= maxReviewCount,
                "--reviews is %s; expected 0 to %s (use --after for further pages)",
                reviewCount,
                maxReviewCount);
        Bytes cursor = parseCursor();
        companies.forEach(CompanyId::parse);
        checkArgument(
                receiptFile == null || (companies.size() == 1 && !usesIndex && cursor == null),
                "--receipt needs one company, and excludes --after, --rating, --language and --counts");
        try (FinchpostClient client = buildClient()) {
            if (client.getLogStatus().fork() != null) {
                printNotice(FORK_WARNING);
            }
            if (receiptFile != null) {
                writeReceipt(
                        client.lookupReceipt(companies.getFirst(), reviewCount).join(), receiptFile);
                return 0;
            }
            if (usesIndex) {
                return printFilteredPages(client, filter, cursor);
            }
            List<List<String>> batches = Lists.partition(companies, AddressLookup.computeBatchSize(reviewCount));
            Queue<CompletableFuture<List<ResolvedPage>>> pending = new ArrayDeque<>();
            long printedVersion = 0;
            for (int index = 0; index < batches.size(); index++) {
                // The first batch runs alone, so that only one search selects a node.
                int endIndex = index == 0 ? 1 : Math.min(batches.size(), index + MAX_CONCURRENT_BATCHES);
                while (index + pending.size() < endIndex) {
                    pending.add(lookupBatch(client, batches.get(index + pending.size()), cursor));
                }
                List<ResolvedPage> pages = pending.remove().join();
                for (List<String> addresses = batches.get(index);
                        !addresses.isEmpty();
                        addresses = addresses.subList(1, addresses.size())) {
                    // Batches complete in any order and then wait, and a truncated page is repeated at a later version.
                    CompanyPage page = pages.getFirst().page();
                    if (page.version() < printedVersion
                            || client.estimateAge(page).toMillis() > Limits.MAX_ROOT_AGE_MILLIS) {
                        pages = lookupBatch(client, addresses, cursor).join();
                    }
                    ResolvedPage result = pages.getFirst();
                    if (isTruncated(result.page())) {
                        // The byte cap grows with the limit, so the largest limit fits the most oversized reviews.
                        result = lookupAddress(client, addresses.getFirst(), null, MAX_REVIEW_COUNT, cursor)
                                .join();
                    }
                    printPage(result, null);
                    printedVersion = result.page().version();
                    pages = pages.subList(1, pages.size());
                }
            }
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw new IOException(TerminalText.escapeControls(String.valueOf(failure.getMessage())), e);
            }
            throw e;
        }
        return 0;
    }

    private void writeReceipt(Receipt receipt, Path file) throws IOException {
        try {
            String contents =
                    VerifyCommand.formatReceipt(receipt, JsonFiles.readFile(configFile, ClientConfig.class), json);
            JsonFiles.writeFile(file, receipt);
            getOutput().println(contents);
        } catch (VerificationException e) {
            throw new IOException("the receipt does not verify: " + e.getMessage(), e);
        }
    }

    /** Returns the exit status. A company without an index is reported, and does not hide the others. */
    private int printFilteredPages(FinchpostClient client, ReviewFilter filter, @Nullable Bytes cursor) {
        int status = 0;
        for (String address : companies) {
            try {
                ResolvedPage result = lookupAddress(client, address, filter, reviewCount, cursor)
                        .join();
                ReviewCounts counts = result.counts();
                printPage(result, counts == null ? null : CountsLine.of(counts, filter));
                if (counts == null) {
                    printNotice("the origin has not counted the reviews of "
                            + result.page().company() + " yet");
                    status = 1;
                }
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof NotIndexedException failure)) {
                    throw e;
                }
                printNotice(String.valueOf(failure.getMessage()));
                status = 1;
            }
        }
        return status;
    }

    private CompletableFuture<List<ResolvedPage>> lookupBatch(
            FinchpostClient client, List<String> addresses, @Nullable Bytes cursor) {
        return addresses.size() > 1
                ? client.lookupAddresses(addresses, reviewCount)
                : lookupAddress(client, addresses.getFirst(), null, reviewCount, cursor)
                        .thenApply(List::of);
    }

    /** The largest pages leave no room for redirect records. An alias has no other record, so any record rules one out. */
    private static CompletableFuture<ResolvedPage> lookupAddress(
            FinchpostClient client, String address, @Nullable ReviewFilter filter, int count, @Nullable Bytes cursor) {
        int maxCount = filter == null ? AddressLookup.MAX_REVIEW_COUNT : AddressLookup.MAX_FILTERED_REVIEW_COUNT;
        if (count <= maxCount || !CompanyHost.extractPath(address).isEmpty()) {
            return client.lookupAddress(address, filter, Math.min(count, maxCount), cursor, Map.of());
        }
        CompletableFuture<FilteredPage> exact = filter == null
                ? client.lookupPage(address, count, cursor).thenApply(page -> new FilteredPage(page, null))
                : client.lookupFiltered(address, filter, count, cursor);
        return exact.thenCompose(result -> result.page().score() == null
                        && result.page().reviews().isEmpty()
                ? client.lookupAddress(address, filter, maxCount, cursor, Map.of())
                : CompletableFuture.completedFuture(new ResolvedPage(
                        Resolution.resolveAddress(address, Map.of()), result.page(), result.counts(), Map.of())));
    }

    private @Nullable Bytes parseCursor() {
        if (afterKey == null) {
            return null;
        }
        checkArgument(companies.size() == 1, "--after needs one company, not %s", companies.size());
        checkArgument(
                afterKey.startsWith(CompanyKeys.REVIEW_PREFIX),
                "--after '%s' must start with '%s'",
                afterKey,
                CompanyKeys.REVIEW_PREFIX);
        return RangeResult.computeCursor(
                CompanyKeys.parseKey(companies.getFirst(), afterKey).sortKey());
    }

    private FinchpostClient buildClient() throws IOException {
        ClientBuilder builder = FinchpostClient.builder(JsonFiles.readFile(configFile, ClientConfig.class))
                .privateLookups(isPrivate);
        builder.forkListener(_ -> printNotice(FORK_WARNING));
        if (stateFile != null) {
            builder.stateFile(stateFile);
        }
        if (requireTimeProof) {
            builder.minTimeSource(TimeSource.PROOF);
        }
        if (retrySeconds != null) {
            checkArgument(retrySeconds >= 0, "--retry-duration is %s; expected at least 0", retrySeconds);
            builder.retryDuration(Duration.ofSeconds(retrySeconds));
        }
        if (verbose) {
            builder.listener(new AttemptPrinter(getErrorOutput()));
        }
        return builder.build();
    }

    private boolean isTruncated(CompanyPage page) {
        return page.cursor() != null && page.reviews().size() < reviewCount;
    }

    private void printPage(ResolvedPage result, @Nullable CountsLine counts) {
        CompanyPage page = result.page();
        Resolution resolution = result.resolution();
        PrintWriter output = getOutput();
        if (json) {
            output.println(Json.encodeLine(new PageLine(
                    page.company(),
                    page.version(),
                    page.signedAt().toString(),
                    page.score(),
                    page.reviews().stream().limit(reviewCount).toList(),
                    isTruncated(page) ? true : null,
                    page.timeSource().getWireName(),
                    counts,
                    PageFormatter.findRedirectedName(resolution),
                    resolution.seller())));
        } else {
            output.println(PageFormatter.formatResolution(resolution, result.redirects())
                    + PageFormatter.formatPage(page, reviewCount, afterKey == null, counts));
        }
    }

    private record AttemptPrinter(PrintWriter output) implements AttemptListener {
        @Override
        public void onAttemptStarted(Purpose purpose, NodeAddress node) {
            printEvent(purpose, node, "asking " + node.url());
        }

        @Override
        public void onAttemptFailed(Purpose purpose, NodeAddress node, AttemptException failure) {
            printEvent(purpose, node, "failed: " + failure.getMessage());
        }

        @Override
        public void onAttemptAccepted(Purpose purpose, NodeAddress node, Duration responseTime) {
            printEvent(purpose, node, "accepted after " + responseTime.toMillis() + " ms");
        }

        private void printEvent(Purpose purpose, NodeAddress node, String event) {
            output.printf("%-6s %s: %s%n", purpose, node.id(), TerminalText.escapeControls(event));
        }
    }
}
