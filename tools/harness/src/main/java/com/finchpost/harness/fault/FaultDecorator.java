package com.finchpost.harness.fault;

import static com.finchpost.replica.lookup.SectionHandler.BASE_PARAMETER;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.protocol.ReadPaths;
import com.finchpost.protocol.VerificationException;
import com.finchpost.protocol.oblivious.PrivateLookup;
import com.finchpost.protocol.proof.Query;
import com.finchpost.protocol.tree.TreeId;
import com.finchpost.protocol.version.SignedRoot;
import com.finchpost.replica.BinaryParameters;
import com.finchpost.replica.feed.Announcement;
import com.finchpost.replica.feed.PayloadQuery;
import com.finchpost.replica.lookup.SectionBatch;
import com.finchpost.replica.lookup.SectionDifference;
import com.finchpost.replica.lookup.SectionHandler;
import com.finchpost.server.Handler;
import com.finchpost.server.HandlerDecorator;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Route;
import com.finchpost.server.TrafficClass;
import com.finchpost.transport.MemoryAccount;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Behavior} to the responses of an otherwise honest mirror. Status and metrics stay honest. */
final class FaultDecorator implements HandlerDecorator {
    static final Duration LAG = Duration.ofSeconds(10);
    private static final Duration DIFFERENCE_DELAY = Duration.ofMillis(1500);

    private final Supplier<Behavior> behavior;
    private final Supplier<@Nullable PinnedVersion> oldVersion;
    private final Supplier<@Nullable SignedRoot> newestRoot;

    FaultDecorator(
            Supplier<Behavior> behavior,
            Supplier<@Nullable PinnedVersion> oldVersion,
            Supplier<@Nullable SignedRoot> newestRoot) {
        this.behavior = behavior;
        this.oldVersion = oldVersion;
        this.newestRoot = newestRoot;
    }

    @Override
    public Handler decorate(Route route, Handler honest) {
        return route.trafficClass() == TrafficClass.OPERATIONS ? honest : new FaultyHandler(route, honest);
    }

    private final class FaultyHandler implements Handler {
        private final String path;
        private final boolean carriesSyncData;
        private final Handler honest;
        private final AtomicLong requestCount = new AtomicLong();

        FaultyHandler(Route route, Handler honest) {
            this.honest = honest;
            path = route.path();
            carriesSyncData = path.startsWith("/v1/repair/") || path.equals(PayloadQuery.PATH);
        }

        @Override
        public CompletableFuture<Response> handle(Request request) throws Exception {
            return switch (behavior.get()) {
                case HONEST, VANISH, CHURN, UNREACHABLE, OFFLINE -> honest.handle(request);
                case TAMPER -> forgeResponse(request, Forgery.CHANGED_VALUE);
                case OMIT -> forgeResponse(request, Forgery.OMITTED_RECORD);
                case HIDE_ONE_STAR ->
                    path.equals(ReadPaths.LOOKUP)
                            ? forgeResponse(request, Forgery.OMITTED_ONE_STAR_REVIEW)
                            : honest.handle(request);
                case FORGE_ABSENCE -> forgeResponse(request, Forgery.FORGED_ABSENCE);
                case INTERMITTENT ->
                    requestCount.incrementAndGet() % 5 == 0
                            ? forgeResponse(request, Forgery.CHANGED_VALUE)
                            : honest.handle(request);
                case LIE_TO_CLIENTS ->
                    path.equals(ReadPaths.LOOKUP)
                            ? forgeResponse(request, Forgery.CHANGED_VALUE)
                            : honest.handle(request);
                case MIX_VERSIONS -> serveOldVersion(request, newestRoot.get(), 0);
                case FREEZE -> serveOldVersion(request, null, 0);
                case ROLLBACK ->
                    requestCount.incrementAndGet() % 2 == 0
                            ? serveOldVersion(request, null, 0)
                            : honest.handle(request);
                case LAG ->
                    path.equals(Announcement.PATH)
                            ? honest.handle(request).thenCompose(response -> FaultyResponses.delayValue(response, LAG))
                            : serveOldVersion(
                                    request, null, getParameters(request).getLongParameter("min_version", 0));
                case STALL -> FaultyResponses.stallResponse();
                case TRICKLE -> honest.handle(request).thenApply(FaultyResponses::trickleBody);
                case ENDLESS -> FaultyResponses.createEndlessResponse().toFuture();
                case CORRUPT_SYNC ->
                    carriesSyncData
                            ? honest.handle(request).thenApply(FaultyResponses::flipRandomBit)
                            : honest.handle(request);
                case CORRUPT_DIFFERENCES ->
                    hasBase(request) ? forgeResponse(request, Forgery.CHANGED_VALUE) : honest.handle(request);
                case WITHHOLD_DIFFERENCES ->
                    hasBase(request) ? FaultyResponses.stallResponse() : honest.handle(request);
                case DELAY_DIFFERENCES ->
                    hasBase(request)
                            ? honest.handle(request)
                                    .thenCompose(response -> FaultyResponses.delayValue(response, DIFFERENCE_DELAY))
                            : honest.handle(request);
                case IGNORE_BASE ->
                    path.equals(SectionBatch.PATH)
                            ? Response.ofText(404, "no such route").toFuture()
                            : honest.handle(removeBase(request));
                case WITHHOLD_SYNC, OCCUPY_SLOTS ->
                    carriesSyncData ? FaultyResponses.stallResponse() : honest.handle(request);
            };
        }

        private CompletableFuture<Response> forgeResponse(Request request, Forgery forgery) throws Exception {
            return honest.handle(removeBase(request)).thenApply(response -> {
                try {
                    return response.getStatus() != 200
                            ? response
                            : switch (path) {
                                case ReadPaths.LOOKUP ->
                                    response.withBody(
                                            forgery.forgeAnswer(response.getBody(), TreeId.DATA, decodeQuery(request)));
                                case ReadPaths.DIRECTORY ->
                                    response.withBody(forgery.forgeAnswer(
                                            response.getBody(), TreeId.DIRECTORY, decodeQuery(request)));
                                case SectionHandler.PATH -> forgeSection(request, response, forgery);
                                case ReadPaths.TIME, SectionBatch.PATH, PrivateLookup.RELAY_PATH + "{gateway}" ->
                                    FaultyResponses.flipRandomBit(response);
                                default -> response;
                            };
                } catch (VerificationException e) {
                    throw new IllegalStateException("the honest response does not decode", e);
                }
            });
        }

        /** Encodes the forgery as a difference if {@code request} has a base. */
        private Response forgeSection(Request request, Response response, Forgery forgery)
                throws VerificationException {
            if (SectionDifference.isDifference(response.getBody())) {
                return FaultyResponses.flipRandomBit(response);
            }
            Query subQuery = decodeQuery(request);
            byte[] section = forgery.forgeSection(response.getBody(), subQuery);
            String base = getParameters(request).getParameter(BASE_PARAMETER);
            return response.withBody(
                    base == null
                            ? section
                            : SectionDifference.fromFingerprints(BinaryParameters.decode(BASE_PARAMETER, base))
                                    .encodeResponse(section, subQuery, MemoryAccount.UNLIMITED));
        }

        private boolean hasBase(Request request) {
            return path.equals(SectionBatch.PATH)
                    || (path.equals(SectionHandler.PATH)
                            && getParameters(request).getParameter(BASE_PARAMETER) != null);
        }

        /** Has no effect on a POST request, whose parameters are in its body. */
        private Request removeBase(Request request) {
            return hasBase(request) && request.method().equals("GET")
                    ? request.withQuery("q=" + request.requireParameter("q") + "&bucket_hash="
                            + request.requireParameter("bucket_hash"))
                    : request;
        }

        /** Serves the pinned version under {@code claimedRoot}, or under its own root if that is null. */
        private CompletableFuture<Response> serveOldVersion(
                Request request, @Nullable SignedRoot claimedRoot, long minVersion) throws Exception {
            PinnedVersion version = oldVersion.get();
            if (version == null || !(path.equals(ReadPaths.LOOKUP) || path.equals(ReadPaths.ROOT))) {
                return honest.handle(request);
            }
            SignedRoot root = requireNonNullElse(claimedRoot, version.root());
            if (path.equals(ReadPaths.ROOT) || root.getVersion() < minVersion) {
                return Response.ofText(
                                path.equals(ReadPaths.ROOT) ? 200 : 409,
                                root.getEncoded().toUtf8())
                        .toFuture();
            }
            return version.answerQuery(decodeQuery(request), root).toFuture();
        }
    }

    private static Query decodeQuery(Request request) throws VerificationException {
        return Query.decode(BinaryParameters.decode("q", getParameters(request).requireParameter("q")));
    }

    private static Request getParameters(Request request) {
        return request.method().equals("POST")
                ? request.withQuery(request.getBodyText().strip())
                : request;
    }
}
