package com.finchpost.origin.admin;

import static java.util.Objects.requireNonNullElseGet;

import com.finchpost.origin.apply.ReplicatedState;
import com.finchpost.origin.control.Credential;
import com.finchpost.origin.control.JsonBodies;
import com.finchpost.origin.index.CompanyRecords;
import com.finchpost.origin.log.LogEntry;
import com.finchpost.origin.moderation.AuditTrail;
import com.finchpost.origin.moderation.TakedownGuard;
import com.finchpost.origin.state.StateHead;
import com.finchpost.origin.write.SignedVersionWatch;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.company.CompanyHost;
import com.finchpost.protocol.company.CompanyId;
import com.finchpost.protocol.company.CompanyKeys;
import com.finchpost.protocol.company.SellerName;
import com.finchpost.protocol.tree.RecordKey;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.server.Handler;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.store.CompanyNames;
import com.finchpost.store.StoreSnapshot;
import com.finchpost.store.bulk.ReviewOrder;
import com.finchpost.store.trie.TrieLeaf;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What moderators ask about records. A lookup would lag by the root delay; these answers have every acknowledged write. */
public final class RecordEndpoints {
    private static final int MAX_BODY_BYTES = 4 << 20;
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(10);

    private final ReplicatedState state;
    private final SignedVersionWatch signedVersions;

    public RecordEndpoints(ReplicatedState state, SignedVersionWatch signedVersions) {
        this.signedVersions = signedVersions;
        this.state = state;
    }

    public void registerRoutes(Router router, Executor executor) {
        new AliasEndpoint(state).registerRoutes(router, executor);
        router.get(
                RecordApi.COMPANIES_PATH + "/{company}",
                TrafficClass.OPERATIONS,
                Handler.ofBlocking(executor, this::getCompany));
        router.get(
                RecordApi.LOG_FORMAT_PATH, TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::getLogFormat));
        router.get(RecordApi.AUDIT_PATH, TrafficClass.OPERATIONS, Handler.ofBlocking(executor, this::readAuditTrail));
        router.post(
                RecordApi.NAMES_PATH,
                TrafficClass.OPERATIONS,
                MAX_BODY_BYTES,
                Handler.ofBlocking(executor, this::recordNames));
        router.post(
                RecordApi.REMOVED_KEYS_PATH,
                TrafficClass.OPERATIONS,
                MAX_BODY_BYTES,
                Handler.ofBlocking(executor, this::selectRemovedKeys));
        router.post(
                RecordApi.NEW_REVIEWS_PATH,
                TrafficClass.OPERATIONS,
                MAX_BODY_BYTES,
                Handler.ofBlocking(executor, this::selectNewReviews));
    }

    private Response getCompany(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        CompanyId company = JsonBodies.validateInput(() -> CompanyId.parse(request.getPathParameter("company")));
        try (StoreSnapshot snapshot = state.openCurrentSnapshot()) {
            return JsonBodies.createResponse(summarizeCompany(snapshot, company));
        }
    }

    private Response readAuditTrail(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        var start = new AuditTrail.Position(
                request.getLongParameter("timestamp_millis", 0), request.getLongParameter("chunk_index", 0));
        String companyText = request.getParameter("company");
        try (StoreSnapshot snapshot = state.openCurrentSnapshot()) {
            CompanyId company =
                    companyText == null ? null : JsonBodies.validateInput(() -> CompanyId.parse(companyText));
            if (company != null && company.name() == null) {
                company = CompanyNames.findCompany(snapshot, company.partitionHash());
            }
            return JsonBodies.createResponse(AuditTrail.readPage(snapshot, start, company));
        } catch (VerificationException e) {
            throw new IllegalStateException("the stored audit trail is malformed", e);
        }
    }

    private Response recordNames(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        List<String> names =
                JsonBodies.decodeRequest(request, RecordApi.NameList.class).names();
        LogEntry entry = JsonBodies.validateInput(() -> new LogEntry.Names(names.stream()
                .map(name -> Bytes.ofUtf8(
                        requireNonNullElseGet(SellerName.normalize(name), () -> CompanyHost.normalize(name))))
                .toList()));
        long version = Longs.fromByteArray(state.commitEntry(entry));
        // An export that follows this response must have the names.
        signedVersions.waitForVersion(version, SEAL_TIMEOUT).join();
        return Response.ofNoContent();
    }

    private Response selectRemovedKeys(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        List<RecordApi.CompanyKey> keys =
                JsonBodies.decodeRequest(request, RecordApi.KeyList.class).keys();
        boolean allowsWithdrawn = request.getLongParameter(RecordApi.TAKEDOWNS_ONLY_PARAMETER, 0) != 0;
        try (StoreSnapshot snapshot = state.openCurrentSnapshot()) {
            TakedownGuard guard = TakedownGuard.of(snapshot);
            return JsonBodies.createResponse(new RecordApi.KeyList(keys.stream()
                    .filter(key -> guard.refusesPut(
                            JsonBodies.validateInput(() -> CompanyKeys.parseKey(key.company(), key.key())),
                            allowsWithdrawn))
                    .toList()));
        }
    }

    private Response selectNewReviews(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        List<RecordApi.CompanyKey> keys =
                JsonBodies.decodeRequest(request, RecordApi.KeyList.class).keys();
        boolean listsAnyId = request.getLongParameter(RecordApi.ANY_ID_PARAMETER, 0) != 0;
        List<RecordApi.NewReview> reviews = new ArrayList<>();
        try (StoreSnapshot snapshot = state.openCurrentSnapshot()) {
            for (int index = 0; index < keys.size(); index++) {
                RecordApi.CompanyKey given = keys.get(index);
                RecordKey key = JsonBodies.validateInput(() -> CompanyKeys.parseKey(given.company(), given.key()));
                ReviewOrder stored = findMedianReview(snapshot, key);
                if (stored != null && (listsAnyId || ReviewOrder.hasIntegerId(stored.key()))) {
                    reviews.add(new RecordApi.NewReview(index, stored));
                }
            }
        }
        return JsonBodies.createResponse(new RecordApi.NewReviewList(reviews));
    }

    private Response getLogFormat(Request request) throws InterruptedException {
        state.authenticateAfterBarrier(request, Credential.Role.MODERATOR);
        return JsonBodies.createResponse(
                new RecordApi.LogFormatReply(state.machine().getLogFormat()));
    }

    /** Returns null if {@code newKey} is stored. Unlike the first review, the median is rarely one of {@code review add}. */
    private static @Nullable ReviewOrder findMedianReview(StoreSnapshot snapshot, RecordKey newKey) {
        List<TrieLeaf> reviews = new CompanyRecords(snapshot, newKey.partitionHash()).listReviews();
        if (reviews.isEmpty() || snapshot.findLeaf(TreeId.DATA, newKey) != null) {
            return null;
        }
        TrieLeaf median = reviews.get(reviews.size() / 2);
        return ReviewOrder.of(median.key().sortKey().toUtf8(), snapshot.readValue(TreeId.DATA, median));
    }

    private static RecordApi.CompanySummary summarizeCompany(StoreSnapshot snapshot, CompanyId company) {
        long version = StateHead.read(snapshot).version();
        CompanyRecords records = new CompanyRecords(snapshot, company.partitionHash());
        List<TrieLeaf> reviews = records.listReviews();
        Bytes score = snapshot.getValue(TreeId.DATA, CompanyKeys.parseKey(company, CompanyKeys.SCORE));
        return new RecordApi.CompanySummary(
                version,
                records.countWrittenRecords(),
                reviews.size(),
                score == null ? null : score.toUtf8(),
                reviews.isEmpty() ? null : reviews.getFirst().key().sortKey().toUtf8());
    }
}
