package com.finchpost.origin.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.company.CompanyId;
import com.finchpost.store.bulk.ReviewOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The paths and JSON bodies with which moderators read records and their history; see docs/openapi.yaml. */
public final class RecordApi {
    static final String COMPANIES_PATH = "/v1/admin/companies";
    static final String ALIASES_PATH = "/v1/admin/aliases";
    static final String REDIRECTS_PATH = "/v1/admin/redirects";
    static final String NAMES_PATH = "/v1/admin/names";
    static final String REMOVED_KEYS_PATH = "/v1/admin/removed-keys";

    /** Omits the reviews that only a move or a restorable delete removed. */
    static final String TAKEDOWNS_ONLY_PARAMETER = "takedowns_only";

    static final String NEW_REVIEWS_PATH = "/v1/admin/new-reviews";

    /** Also lists median reviews without an integer id, which the {@code write} of release 0.6.0 would report as conflicts. */
    static final String ANY_ID_PARAMETER = "any_id";

    /** Adds {@link AliasEntry#hiddenSeller}, which earlier commands would reject as an unknown member. */
    static final String SELLERS_PARAMETER = "sellers";

    static final String LOG_FORMAT_PATH = "/v1/admin/log-format";
    static final String AUDIT_PATH = "/v1/admin/audit";
    static final String EXPORTS_PATH = "/v1/admin/exports";

    /** The limit of the names or keys in one request. */
    public static final int MAX_BATCH_SIZE = 5000;

    private RecordApi() {}

    /** A company's records at a {@code version} that has every write acknowledged before the request. */
    public record CompanySummary(
            long version,
            int recordCount,
            int reviewCount,
            @Nullable String score,
            @Nullable String newestReviewKey) {}

    /** A line of an export. It has {@code companyHash} in place of {@code company} if the origin knows no name. */
    public record ExportedRecord(
            @Nullable String company, @Nullable String companyHash, String key, String value) {
        public CompanyId parseCompany() {
            return CompanyId.parse(requireNonNullElse(company, companyHash));
        }
    }

    /** {@code value} is null if the company has no redirect record. */
    record RedirectRecord(@Nullable String value) {}

    /** {@code alias} is a partition hash if the origin knows no name. {@code hiddenSeller} is one of its sellers that has records. */
    public record AliasEntry(
            String alias, String target, @Nullable String hiddenSeller) {}

    /** Ordered by the alias's partition hash. Further aliases can follow only {@link #MAX_BATCH_SIZE} entries. */
    record AliasList(List<AliasEntry> aliases) {}

    record LogFormatReply(int logFormat) {}

    public record CompanyKey(String company, String key) {}

    record KeyList(List<CompanyKey> keys) {
        KeyList {
            checkBatchSize(keys);
        }
    }

    /** The key at {@code index} of a request is not stored, and {@code stored} is its company's median review. */
    public record NewReview(int index, ReviewOrder stored) {}

    record NewReviewList(List<NewReview> reviews) {}

    record NameList(List<String> names) {
        NameList {
            checkBatchSize(names);
        }
    }

    /** A snapshot that waits on one node to be read, starting at cursor 0. */
    record Export(String id, long version) {}

    /** {@code next} is null in the empty page that ends an export. */
    record ExportPage(
            List<ExportedRecord> records, @Nullable Long next) {}

    private static void checkBatchSize(List<?> items) {
        checkArgument(
                items.size() <= MAX_BATCH_SIZE, "request has %s items; the limit is %s", items.size(), MAX_BATCH_SIZE);
    }
}
