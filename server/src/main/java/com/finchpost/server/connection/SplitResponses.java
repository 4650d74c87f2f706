package com.finchpost.server.connection;

import static java.util.Objects.requireNonNull;

import com.finchpost.server.Handler;
import com.finchpost.server.HttpException;
import com.finchpost.server.Request;
import com.finchpost.server.Response;
import com.finchpost.server.Route;
import com.finchpost.server.Router;
import com.finchpost.server.TrafficClass;
import com.finchpost.server.admission.FairQuota;
import com.finchpost.transport.MemoryAccount;
import com.finchpost.transport.SplitHeader;
import com.google.common.primitives.Ints;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The responses of which a client has received the first part, and fetches the others over any of its connections. A
 * response is admitted and charged whole, and its parts add up to at most its length. So a split gains a client neither
 * uplink nor memory, and the parts need no admission in the response's class. The random id is their credential.
 * Thread-safe.
 */
final class SplitResponses {
    /** Handles a request that has a {@link SplitHeader}, whatever its path. */
    final Router.Match partRoute = new Router.Match(
            new Route("GET", "(part of a split response)", TrafficClass.OPERATIONS, 0),
            _ -> null,
            Handler.ofImmediate(this::servePart),
            Map.of());

    private static final class Entry {
        final Response response;
        final int clientKey;
        final MemoryAccount memory;
        final Future<?> expiry;
        int unsentBytes;

        Entry(Response response, int clientKey, MemoryAccount memory, Future<?> expiry, int unsentBytes) {
            this.response = response;
            this.clientKey = clientKey;
            this.memory = memory;
            this.expiry = expiry;
            this.unsentBytes = unsentBytes;
        }
    }

    /** Guarded by this. */
    private final Map<String, Entry> entriesById = new HashMap<>();

    private final FairQuota quota;

    SplitResponses(FairQuota quota) {
        this.quota = quota;
    }

    /**
     * Returns the first part of {@code response}, or all of it if it is small or cannot be kept.
     *
     * @param partBytesValue the request's {@link SplitHeader#PART_BYTES_NAME}
     * @param timeoutNanos after which unfetched parts are dropped
     */
    Response splitResponse(
            Response response,
            String partBytesValue,
            int clientKey,
            MemoryAccount clientMemory,
            ScheduledExecutorService scheduler,
            long timeoutNanos) {
        Integer partBytes = Ints.tryParse(partBytesValue);
        int length = response.getContentLength();
        if (response.getStatus() != 200
                || length < SplitHeader.MIN_SPLIT_BYTES
                || partBytes == null
                || partBytes < SplitHeader.MIN_PART_BYTES
                || partBytes >= length
                || !quota.tryAcquire(clientKey, length)) {
            return response;
        }
        MemoryAccount memory = clientMemory.fork();
        if (!memory.tryCharge(length)) {
            memory.close();
            quota.release(clientKey, length);
            return response;
        }
        var remainder = new SplitHeader(UUID.randomUUID().toString(), partBytes, length - partBytes);
        synchronized (this) {
            Future<?> expiry =
                    scheduler.schedule(() -> removeEntry(remainder.id()), timeoutNanos, TimeUnit.NANOSECONDS);
            entriesById.put(remainder.id(), new Entry(response, clientKey, memory, expiry, remainder.length()));
        }
        return response.withBody(response.copyRange(0, partBytes))
                .withHeader(SplitHeader.NAME, remainder.formatValue());
    }

    private Response servePart(Request request) {
        SplitHeader part = SplitHeader.parseValue(requireNonNull(request.getHeader(SplitHeader.NAME)));
        if (part == null) {
            throw new HttpException(400, SplitHeader.NAME + " is not of the form ID OFFSET LENGTH");
        }
        Response response = claimPart(part, request.memory());
        if (response == null) {
            throw new HttpException(404, "this node has no such part: it was sent, released or has expired");
        }
        return Response.ofBinary(response.copyRange(part.offset(), part.length()))
                .withHeader(SplitHeader.NAME, part.formatValue());
    }

    /** Counts {@code part} as sent, and returns its response. Charges first, so that a refused request can be repeated. */
    private synchronized @Nullable Response claimPart(SplitHeader part, MemoryAccount requestMemory) {
        Entry entry = entriesById.get(part.id());
        if (entry == null
                || part.length() > entry.unsentBytes
                || part.getEndOffset() > entry.response.getContentLength()) {
            return null;
        }
        requestMemory.charge(part.length());
        entry.unsentBytes -= part.length();
        if (entry.unsentBytes == 0 || part.length() == 0) {
            removeEntry(part.id());
        }
        return entry.response;
    }

    private synchronized void removeEntry(String id) {
        Entry entry = entriesById.remove(id);
        if (entry != null) {
            entry.expiry.cancel(false);
            entry.memory.close();
            quota.release(entry.clientKey, entry.response.getContentLength());
        }
    }
}
