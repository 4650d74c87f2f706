package com.finchpost.server.connection;

import static java.util.Objects.requireNonNull;

import com.finchpost.protocol.write.WriteResponse;
import com.finchpost.server.BodyStream;
import com.finchpost.server.Handler;
import com.finchpost.server.HttpServer;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.AdmissionListener;
import com.finchpost.server.admission.MemoryBudget;
import com.finchpost.server.admission.Rejection;
import com.finchpost.server.admission.Ticket;
import com.finchpost.transport.BodyBuffer;
import com.finchpost.transport.MemoryAccount;
import com.finchpost.transport.SplitHeader;
import io.netty.buffer.ByteBuf;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One request from its head to the last byte of its response: routing, admission, body limits and the handler call. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Exchange {
    private static final byte[] NO_BODY = new byte[0];

    private static final int SMALL_REQUEST_BYTES = 32 * 1024;

    /** TLS records and HTTP/2 frames add at most one byte to so many of a long body. */
    private static final int BODY_BYTES_PER_FRAMING_BYTE = 512;

    /** The heap of an exchange, its stream, its futures and a blocked handler's stack. */
    static final int BASE_BYTES = 3 * 1024;

    private enum State {
        READING,
        /** The request or its response waits for a scheduler. */
        QUEUED,
        HANDLING,
        WRITING,
        AWAITING_CHUNK,
        FINISHED
    }

    /** A routed and admitted request whose body is still arriving. */
    private record Upload(Router.Match match, Request request, BodyBuffer body) {}

    /** Maintained by {@link Connection}. */
    int connectionIndex;

    private final Connection connection;
    private final Dispatcher dispatcher;
    private final ResponseWriter writer;
    private State state = State.READING;
    private TrafficClass trafficClass = TrafficClass.CLIENT;
    private int clientKey;
    private Ticket ticket;
    private boolean forwarded;
    private boolean headOnly;

    /** Whether the request counts towards max_concurrent_requests. */
    private boolean hasPermit;

    private boolean handlerCalled;
    private boolean handlerRunning;
    private boolean requestsPart;

    /** A browser cannot close a connection that it opened for one request, so it asks the node to. */
    private boolean closesConnection;

    /** Not null if the client accepts a split response. */
    private @Nullable CharSequence partBytesValue;

    /** A refusal promises that nothing happened, so the response to such a request is always sent. */
    private boolean hasSideEffects;

    private long headBytes;

    /** Not null while the request is admitted. */
    private MemoryBudget.@Nullable Account memory;

    private long transferStartNanos = System.nanoTime();
    private long transferBytes;

    /** How long the request had waited when a scheduler refused it. */
    private long refusedWaitNanos;

    private @Nullable Upload upload;
    private @Nullable BodyStream bodyStream;
    private @Nullable String altSvcValue;

    /** Releases the request slot of a cancelled exchange whose handler is still running. */
    private @Nullable Future<?> slotReleaseTask;

    Exchange(Connection connection, ResponseWriter writer) {
        this.connection = connection;
        this.dispatcher = connection.dispatcher;
        this.writer = writer;
        this.clientKey = connection.peerKey;
        this.ticket = connection.latestTicket;
    }

    /**
     * Starts the exchange.
     *
     * @param fieldBytes the heap of the decoded header fields
     * @param contentLength 0 if there is no body, -1 if its length is unknown
     * @param forwardedValues all values of the configured forwarded_header
     */
    void receiveHead(
            String method,
            String target,
            Request.HeaderLookup headers,
            long fieldBytes,
            long contentLength,
            List<? extends CharSequence> forwardedValues) {
        long now = transferStartNanos;
        connection.addExchange(this, now);
        if (connection.advertisesHttp3) {
            connection.advertisesHttp3 = false;
            altSvcValue = AltSvcHeader.createValue(headers);
        }
        headOnly = method.equals("HEAD");
        int separator = target.indexOf('?');
        String path = separator < 0 ? target : target.substring(0, separator);
        requestsPart = method.equals("GET") && headers.get(SplitHeader.NAME) != null;
        partBytesValue = headOnly || requestsPart ? null : headers.get(SplitHeader.PART_BYTES_NAME);
        Router.Match match = requestsPart
                ? dispatcher.splitResponses.partRoute
                : dispatcher.router.findRoute(headOnly ? "GET" : method, path);
        if (match != null) {
            trafficClass = match.route().trafficClass();
        }
        hasSideEffects = requestsPart || (!method.equals("GET") && !headOnly && trafficClass.canHaveSideEffects());
        // The target is held again as the path and query.
        headBytes = BASE_BYTES + fieldBytes + 2L * target.length();
        InetAddress clientAddress = identifyClient(forwardedValues);
        ticket = connection.createTicket(trafficClass, clientKey);
        closesConnection = trafficClass.isUsedByBrowsers() && hasCloseParameter(target);
        if (trafficClass != TrafficClass.TIME && !closesConnection) {
            connection.endEvictability();
        }
        MemoryBudget.Account account = tryAdmit(clientAddress, contentLength != 0);
        if (account == null) {
            return;
        }
        if (match == null) {
            sendResponse(dispatcher.createUnroutedResponse(method, path));
            return;
        }
        Request request = new Request(
                match.route().method(),
                path,
                separator < 0 ? "" : target.substring(separator + 1),
                headers,
                NO_BODY,
                clientAddress,
                match.pathParameters(),
                account);
        if (contentLength == 0) {
            scheduleHandler(match, request);
        } else if (contentLength > match.route().maxBodyBytes()) {
            refuseLargeBody(match);
        } else {
            startUpload(match, request, account, contentLength);
        }
    }

    private static boolean hasCloseParameter(String target) {
        return target.endsWith("?close=1") || target.endsWith("&close=1");
    }

    private void startUpload(Router.Match match, Request request, MemoryBudget.Account account, long contentLength) {
        try {
            CompletableFuture<Response> refusal = match.headCheck().findRefusal(request);
            if (refusal != null) {
                callHandler(match, _ -> refusal, request);
                return;
            }
        } catch (RuntimeException e) {
            sendResponse(dispatcher.createErrorResponse(match.route(), e));
            return;
        }
        if (contentLength > SMALL_REQUEST_BYTES && !account.hasHeadroom()) {
            // The rest of the share is for uploads in progress. If new ones competed for it, few would ever complete.
            shedRequest(Rejection.MEMORY);
        } else {
            int maxBytes = contentLength < 0 ? match.route().maxBodyBytes() : (int) contentLength;
            upload = new Upload(match, request, new BodyBuffer(maxBytes, account));
        }
    }

    boolean isReadingBody() {
        return upload != null;
    }

    /** Copies part of the request body, or discards it if the request is already answered. */
    void receiveBody(ByteBuf data, boolean last) {
        Upload current = upload;
        if (current == null) {
            return;
        }
        int length = data.readableBytes();
        transferBytes += length;
        dispatcher.getCounters(trafficClass).requestBytes().add(length);
        boolean withinLimit;
        try {
            withinLimit = current.body().tryAppend(data);
        } catch (MemoryAccount.RefusedException _) {
            shedRequest(Rejection.MEMORY);
            return;
        }
        if (!withinLimit) {
            refuseLargeBody(current.match());
        } else if (last) {
            upload = null;
            transferStartNanos = System.nanoTime();
            scheduleHandler(
                    current.match(), current.request().withBody(current.body().toByteArray()));
        }
    }

    void checkTimeout(long nowNanos) {
        if (nowNanos - transferStartNanos <= dispatcher.computeTransferTimeoutNanos(transferBytes)) {
            return;
        }
        if (state == State.READING) {
            sendResponse(Response.ofText(408, "request body did not arrive within request_timeout_millis\n"));
        } else if (state == State.WRITING) {
            // Resetting one HTTP/2 stream would not free the bytes that are already queued for the socket.
            connection.abort();
        }
    }

    /** Answers a waiting sync request, which would otherwise delay a drain until its own timeout. */
    void endLongPoll() {
        if ((state == State.HANDLING || (state == State.QUEUED && !handlerCalled))
                && trafficClass == TrafficClass.SYNC) {
            releaseTicket();
            shedRequest(Rejection.DRAINING);
        }
    }

    /** Releases the exchange's resources after its response is written or its stream has closed. Idempotent. */
    void finish() {
        if (state == State.FINISHED) {
            return;
        }
        state = State.FINISHED;
        upload = null;
        releaseTicket();
        connection.removeExchange(this);
        connection.shedExchangeCount -= memory == null ? 1 : 0;
        if (handlerRunning) {
            // The handler's work goes on, so cancelling requests must not evade max_concurrent_requests.
            // Its memory stays charged until it completes, because it keeps the request and the connection reachable.
            connection.retainMemoryCharge();
            slotReleaseTask = connection
                    .channel
                    .eventLoop()
                    .schedule(
                            () -> dispatcher.admission.releaseRequest(trafficClass, clientKey),
                            dispatcher.requestTimeoutNanos,
                            TimeUnit.NANOSECONDS);
        } else {
            releaseQuotas();
        }
        if (bodyStream != null) {
            bodyStream.close();
        }
    }

    /** Trusts only a proxy on loopback, and only the last address, which is the one that this proxy appended. */
    private InetAddress identifyClient(List<? extends CharSequence> forwardedValues) {
        if (!forwardedValues.isEmpty() && connection.peerAddress.isLoopbackAddress()) {
            String value = forwardedValues.getLast().toString();
            InetAddress address = NetUtil.createInetAddressFromIpAddressString(
                    value.substring(value.lastIndexOf(',') + 1).strip());
            if (address != null) {
                clientKey = dispatcher.admission.computeClientKey(address);
                forwarded = true;
                return address;
            }
        }
        return connection.peerAddress;
    }

    /** Returns the account of the admitted request, or null after shedding it. */
    private MemoryBudget.@Nullable Account tryAdmit(InetAddress clientAddress, boolean hasBody) {
        dispatcher.getCounters(trafficClass).requests().increment();
        if (forwarded && !dispatcher.admission.mayStayConnected(clientAddress)) {
            connection.shedExchangeCount++;
            dispatcher.admission.recordRejection(trafficClass, Rejection.MONTHLY_CAP);
            completeWrite(false);
            return null;
        }
        Rejection rejection = null;
        if (connection.isDraining() && trafficClass == TrafficClass.SYNC) {
            rejection = Rejection.DRAINING;
        } else if (dispatcher.admission.isRefusedByMonthlyCap(trafficClass)) {
            rejection = Rejection.MONTHLY_CAP;
        } else if ((hasBody || !trafficClass.isUsedByBrowsers()) && !tryAcquirePermit()) {
            // A lookup waits without a permit, because those of a flood would leave none to the other clients.
            rejection = Rejection.CONCURRENCY;
        }
        if (rejection == null) {
            memory = dispatcher.admission.getRequestMemory(trafficClass).openAccount(clientKey);
            if (!memory.tryCharge(headBytes)) {
                releaseQuotas();
                rejection = Rejection.MEMORY;
            }
        }
        if (rejection != null) {
            connection.shedExchangeCount++;
            shedRequest(rejection);
        }
        return memory;
    }

    private boolean tryAcquirePermit() {
        hasPermit = hasPermit || dispatcher.admission.tryAcquireRequest(trafficClass, clientKey);
        return hasPermit;
    }

    private void releaseQuotas() {
        if (memory != null) {
            memory.close();
            memory = null;
            if (hasPermit && (slotReleaseTask == null || slotReleaseTask.cancel(false))) {
                dispatcher.admission.releaseRequest(trafficClass, clientKey);
            }
            if (slotReleaseTask != null) {
                connection.releaseMemoryCharge();
            }
        }
    }

    private void releaseTicket() {
        connection.processor.releaseTicket(ticket);
        dispatcher.uplink.releaseTicket(ticket);
    }

    private void shedRequest(Rejection rejection) {
        shedRequest(rejection, rejection.getResponse());
    }

    private void shedRequest(Rejection rejection, Response response) {
        dispatcher.admission.recordRejection(trafficClass, rejection);
        connection.processor.chargeRefusal(ticket);
        sendResponse(response);
    }

    private void refuseLargeBody(Router.Match match) {
        sendResponse(
                Response.ofText(413, "request body exceeds " + match.route().maxBodyBytes() + " bytes\n"));
    }

    private void scheduleHandler(Router.Match match, Request request) {
        state = State.QUEUED;
        AdmissionListener listener = admitted -> {
            if (admitted) {
                awaitUplink(match, request);
            } else {
                refuseAfterWait(Rejection.CPU);
            }
        };
        if (connection.processor.submitWork(ticket, listener, transferStartNanos)) {
            awaitUplink(match, request);
        }
    }

    private void awaitUplink(Router.Match match, Request request) {
        AdmissionListener listener = admitted -> resumeOnEventLoop(() -> {
            if (admitted) {
                transferStartNanos = System.nanoTime();
                callHandler(match, match.handler(), request);
            } else {
                refuseAfterWait(Rejection.UPLINK);
            }
        });
        if (dispatcher.uplink.submitRequest(ticket, listener)) {
            callHandler(match, match.handler(), request);
        }
    }

    /** Runs {@code task} unless the exchange has been cancelled or answered meanwhile. */
    private void resumeOnEventLoop(Runnable task) {
        connection.channel.eventLoop().execute(() -> {
            if (state == State.QUEUED) {
                task.run();
            }
        });
    }

    private void refuseAfterWait(Rejection rejection) {
        refusedWaitNanos = System.nanoTime() - transferStartNanos;
        // A client of 0.6.0 makes up to ten attempts per lookup, and the text is a third of a refusal's bytes.
        boolean omitsText = connection.hasExplainedRefusal && trafficClass.isUsedByBrowsers();
        connection.hasExplainedRefusal = true;
        shedRequest(rejection, omitsText ? rejection.getResponse().withBody() : rejection.getResponse());
    }

    private void callHandler(Router.Match match, Handler handler, Request request) {
        if (!tryAcquirePermit()) {
            shedRequest(Rejection.CONCURRENCY);
            return;
        }
        state = State.HANDLING;
        handlerCalled = true;
        CompletableFuture<Response> future;
        try {
            future = handler.handle(request);
        } catch (Exception e) {
            future = CompletableFuture.failedFuture(e);
        }
        MemoryBudget.Account account = requireNonNull(memory);
        long requestBytes = headBytes + request.body().length;
        if (future.state() == Future.State.SUCCESS) {
            completeHandler(chargeResponseMemory(future.resultNow(), account, requestBytes));
            return;
        }
        handlerRunning = true;
        // On the handler's thread, so that responses cannot pile up uncharged in the event loop's queue.
        future.handle((response, failure) -> chargeResponseMemory(
                        failure == null ? response : dispatcher.createErrorResponse(match.route(), failure),
                        account,
                        requestBytes))
                .thenAcceptAsync(
                        response -> {
                            handlerRunning = false;
                            transferStartNanos = System.nanoTime();
                            completeHandler(response);
                        },
                        connection.channel.eventLoop());
    }

    /** Replaces the handler's charges by that of its response. Returns the response to send. Runs on any thread. */
    private Response chargeResponseMemory(Response response, MemoryBudget.Account account, long requestBytes) {
        if (account.tryResize(requestBytes + response.getContentLength()) || hasSideEffects) {
            return response;
        }
        closeBodyStream(response);
        dispatcher.admission.recordRejection(trafficClass, Rejection.MEMORY);
        return Rejection.MEMORY.getResponse();
    }

    private void completeHandler(Response response) {
        if (state != State.HANDLING) {
            closeBodyStream(response);
            if (state == State.FINISHED) {
                releaseQuotas();
            }
            return;
        }
        // The parts of a split response are charged with its first part. HEAD costs as much as GET, because the node
        // may have fetched the body from another node.
        int length = requestsPart && response.getStatus() == 200 ? 0 : response.getContentLength();
        submitBody(length, hasSideEffects, () -> sendHandlerResponse(response, length));
    }

    /** Runs {@code sender} when the uplink admits {@code length} bytes. A {@code mandatory} body is never refused. */
    private void submitBody(int length, boolean mandatory, Runnable sender) {
        state = State.QUEUED;
        long chargedBytes = addFraming(length);
        AdmissionListener listener = admitted -> resumeOnEventLoop(() -> {
            if (!admitted && !mandatory) {
                refuseAfterWait(Rejection.UPLINK);
                return;
            }
            if (!admitted) {
                dispatcher.uplink.chargeBytes(ticket, chargedBytes);
            }
            transferStartNanos = System.nanoTime();
            sender.run();
        });
        if (dispatcher.uplink.submitResponse(ticket, chargedBytes, listener)) {
            sender.run();
        }
    }

    private static long addFraming(int bodyLength) {
        return (long) bodyLength + bodyLength / BODY_BYTES_PER_FRAMING_BYTE;
    }

    private void sendHandlerResponse(Response whole, int chargedLength) {
        Response response = partBytesValue == null
                ? whole
                : dispatcher.splitResponses.splitResponse(
                        whole,
                        partBytesValue.toString(),
                        clientKey,
                        requireNonNull(memory),
                        connection.channel.eventLoop(),
                        dispatcher.computeTransferTimeoutNanos(chargedLength));
        if (!headOnly) {
            dispatcher.getCounters(trafficClass).responseBytes().add(chargedLength);
            connection.meter.addPrepaidBytes(addFraming(response.getContentLength()));
        }
        writeResponse(response);
    }

    private void closeBodyStream(Response response) {
        Optional.ofNullable(response.getBodyStream())
                .ifPresent(stream -> connection.channel.eventLoop().execute(stream::close));
    }

    /** Sends a response that no scheduler has admitted, unless the client has caused too many of those. */
    private void sendResponse(Response response) {
        if (!connection.causesExcessOverhead(ticket)) {
            writeResponse(response);
        } else if (connection.isReverseProxy) {
            // The connection also carries other clients.
            completeWrite(false);
        } else {
            finish();
            connection.shed();
        }
    }

    private void writeResponse(Response original) {
        // After status 503, Chromium delays an extension's further requests to the URL, also once the node has
        // recovered.
        Response response =
                original.getStatus() == 503 && trafficClass.isUsedByBrowsers() ? original.withStatus(429) : original;
        if (trafficClass == TrafficClass.WRITE && (response.getStatus() == 429 || response.getStatus() == 503)) {
            response = response.withHeader(WriteResponse.NOT_PROPOSED_HEADER, "true");
        }
        String nodeId = response.getStatus() == 400 ? dispatcher.nodeId : null;
        if (nodeId != null) {
            response = response.withHeader(HttpServer.NODE_ID_HEADER, nodeId);
        }
        if (altSvcValue != null) {
            response = response.withHeader("alt-svc", altSvcValue);
        }
        if (trafficClass.isUsedByBrowsers()) {
            long queueNanos =
                    Math.max(dispatcher.uplink.getQueueNanos(), connection.processor.getQueueNanos(transferStartNanos));
            response = connection.queueTimeHeader.addHeader(response, Math.max(queueNanos, refusedWaitNanos));
        }
        upload = null;
        bodyStream = response.getBodyStream();
        if (response.getStatus() == 500) {
            dispatcher.getCounters(trafficClass).errors().increment();
        }
        boolean includeBody = !headOnly && response.getStatus() != 204;
        startWrite(includeBody ? response.getContentLength() : 0);
        if (bodyStream != null && includeBody) {
            writer.writeStreamHead(response).addListener(written -> continueStream(written.isSuccess()));
        } else {
            writer.writeResponse(response, includeBody).addListener(written -> completeWrite(written.isSuccess()));
        }
    }

    private void startWrite(int byteCount) {
        state = State.WRITING;
        transferBytes = byteCount;
    }

    private void completeWrite(boolean success) {
        finish();
        if (success) {
            writer.onResponseWritten();
            if (closesConnection) {
                connection.drainIfEvictable();
            }
        } else {
            writer.abortResponse();
        }
    }

    private void continueStream(boolean previousWriteSucceeded) {
        if (!previousWriteSucceeded || state == State.FINISHED) {
            completeWrite(false);
            return;
        }
        state = State.AWAITING_CHUNK;
        // Always a new task, so that an endless body cannot monopolize the event loop.
        CompletableFuture.completedFuture(requireNonNull(bodyStream))
                .thenCompose(BodyStream::readChunk)
                .whenCompleteAsync(
                        (chunk, failure) -> {
                            if (failure != null || state == State.FINISHED) {
                                completeWrite(false);
                            } else {
                                submitBody(chunk.length, true, () -> sendChunk(chunk));
                            }
                        },
                        connection.channel.eventLoop());
    }

    private void sendChunk(byte[] chunk) {
        transferStartNanos = System.nanoTime();
        startWrite(chunk.length);
        dispatcher.getCounters(trafficClass).responseBytes().add(chunk.length);
        connection.meter.addPrepaidBytes(addFraming(chunk.length));
        writer.writeChunk(chunk).addListener(written -> {
            if (chunk.length == 0) {
                completeWrite(written.isSuccess());
            } else {
                continueStream(written.isSuccess());
            }
        });
    }
}
