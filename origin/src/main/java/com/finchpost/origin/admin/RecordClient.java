package com.finchpost.origin.admin;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.finchpost.origin.log.LogFormat;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.config.AdminConfig;
import com.finchpost.transport.HttpRequest;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Calls the {@link RecordApi}. A refused request throws {@link IllegalArgumentException} with the node's reason. */
public final class RecordClient implements AutoCloseable {
    private final AdminClient client;
    private final ExecutorService prefetcher = Executors.newVirtualThreadPerTaskExecutor();

    /** The URL of each export that was opened, without a cursor's value. */
    private final List<String> exportUrls = new ArrayList<>();

    /** The records of {@code version}, in the order of company hash and key. The iterator blocks on the network. */
    public record RecordStream(long version, Iterator<RecordApi.ExportedRecord> records) {}

    public RecordClient(AdminConfig config) {
        client = new AdminClient(config);
    }

    public RecordApi.CompanySummary fetchCompany(CompanyId company) throws IOException, InterruptedException {
        return client.fetchJson(RecordApi.COMPANIES_PATH + "/" + company.formatHash(), RecordApi.CompanySummary.class);
    }

    /** Returns the value of the company's redirect record, or null. */
    public @Nullable String fetchRedirect(CompanyId company) throws IOException, InterruptedException {
        return client.fetchJson(RecordApi.REDIRECTS_PATH + "/" + company.formatHash(), RecordApi.RedirectRecord.class)
                .value();
    }

    /** Returns all aliases, or those that have {@code company} as their name or target. */
    public List<RecordApi.AliasEntry> listAliases(@Nullable CompanyId company)
            throws IOException, InterruptedException {
        List<RecordApi.AliasEntry> aliases = new ArrayList<>();
        List<RecordApi.AliasEntry> page;
        do {
            StringJoiner query = new StringJoiner("&", "?", "").add(RecordApi.SELLERS_PARAMETER + "=1");
            if (company != null) {
                query.add("company=" + company.formatHash());
            }
            if (!aliases.isEmpty()) {
                query.add("after=" + CompanyId.parse(aliases.getLast().alias()).formatHash());
            }
            page = client.fetchJson(RecordApi.ALIASES_PATH + query, RecordApi.AliasList.class)
                    .aliases();
            aliases.addAll(page);
        } while (page.size() == RecordApi.MAX_BATCH_SIZE);
        return aliases;
    }

    public int fetchLogFormat() throws IOException, InterruptedException {
        return client.fetchJson(RecordApi.LOG_FORMAT_PATH, RecordApi.LogFormatReply.class)
                .logFormat();
    }

    /** Call before a put of an alias or of seller rules. Throws if a node of release 0.6.0 could store it unchecked. */
    public void requireRedirectChecks() throws IOException, InterruptedException {
        requireLogFormat(LogFormat.ALIASES, "aliases and seller rules", "hide reviews");
    }

    /** Call before a put of a converted text id. Throws if the origin would accept it after a takedown of the text id. */
    public void requireTextIdForms() throws IOException, InterruptedException {
        requireLogFormat(LogFormat.TEXT_ID_FORMS, "converted text ids", "undo a takedown");
    }

    private void requireLogFormat(int requiredFormat, String subject, String risk)
            throws IOException, InterruptedException {
        int format = fetchLogFormat();
        checkState(
                format >= requiredFormat,
                "%s need log format %s, or they could %s, but it is %s"
                        + " until every origin node is upgraded and running; nothing was changed",
                subject,
                requiredFormat,
                risk,
                format);
    }

    /** Returns those of {@code keys} whose put would undo a takedown. A move or a restorable delete is none. */
    public List<RecordApi.CompanyKey> selectRemovedKeys(List<RecordApi.CompanyKey> keys)
            throws IOException, InterruptedException {
        return client.queryJson(
                        RecordApi.REMOVED_KEYS_PATH + "?" + RecordApi.TAKEDOWNS_ONLY_PARAMETER + "=1",
                        new RecordApi.KeyList(keys),
                        RecordApi.KeyList.class)
                .keys();
    }

    /** Returns those of {@code keys} that are not stored, each with its company's median review. */
    public List<RecordApi.NewReview> selectNewReviews(List<RecordApi.CompanyKey> keys)
            throws IOException, InterruptedException {
        return client.queryJson(
                        RecordApi.NEW_REVIEWS_PATH + "?" + RecordApi.ANY_ID_PARAMETER + "=1",
                        new RecordApi.KeyList(keys),
                        RecordApi.NewReviewList.class)
                .reviews();
    }

    public void recordNames(List<String> names) throws IOException, InterruptedException {
        client.postJson(RecordApi.NAMES_PATH, new RecordApi.NameList(names));
    }

    public AuditTrail.Page fetchAuditPage(AuditTrail.Position start, @Nullable CompanyId company)
            throws IOException, InterruptedException {
        return client.fetchJson(
                RecordApi.AUDIT_PATH + "?timestamp_millis=" + start.timestampMillis() + "&chunk_index="
                        + start.chunkIndex()
                        + (company == null ? "" : "&company=" + URLEncoder.encode(company.toString(), UTF_8)),
                AuditTrail.Page.class);
    }

    /** Starts an export, of which at most two pages are in memory: one is fetched while the caller reads another. */
    public RecordStream openExport() throws IOException, InterruptedException {
        AdminClient.Reply reply = client.postJson(RecordApi.EXPORTS_PATH, Map.of());
        RecordApi.Export export = Json.decode(reply.body().array(), RecordApi.Export.class);
        String url = reply.baseUrl() + RecordApi.EXPORTS_PATH + "/" + export.id() + "?cursor=";
        exportUrls.add(url);
        Iterator<Iterator<RecordApi.ExportedRecord>> pages = new AbstractIterator<>() {
            private CompletableFuture<RecordApi.ExportPage> nextPage = fetchPage(url + 0);

            @Override
            protected @Nullable Iterator<RecordApi.ExportedRecord> computeNext() {
                RecordApi.ExportPage page = nextPage.join();
                if (page.next() == null) {
                    return endOfData();
                }
                nextPage = fetchPage(url + page.next());
                return page.records().iterator();
            }
        };
        return new RecordStream(export.version(), Iterators.concat(pages));
    }

    @Override
    public void close() {
        prefetcher.shutdownNow();
        // An unfinished export would delay purges on its node until it expires.
        exportUrls.forEach(url -> client.notifyNode(HttpRequest.get(url + ExportEndpoints.END_CURSOR)));
        client.close();
    }

    private CompletableFuture<RecordApi.ExportPage> fetchPage(String url) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return Json.decode(client.fetchFromNode(url).array(), RecordApi.ExportPage.class);
                    } catch (IOException | InterruptedException e) {
                        throw new CompletionException(e);
                    }
                },
                prefetcher);
    }
}
