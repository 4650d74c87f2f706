package com.finchpost.server.connection;

import com.finchpost.protocol.QueueTime;
import com.finchpost.server.Response;
import com.finchpost.transport.Headers;
import java.util.Map;

/**
 * Adds the {@link QueueTime} header to the responses of one connection. Consecutive responses nearly always have the same
 * headers and queue time, and then share one map, which {@link Http2HeaderCache} recognizes by its identity.
 */
final class QueueTimeHeader {
    private Map<String, String> source = Map.of();
    private Map<String, String> result = Map.of();
    private int resultMillis = -1;

    Response addHeader(Response response, long queueNanos) {
        int millis = QueueTime.roundToMillis(queueNanos);
        if (millis != resultMillis || !source.equals(response.getHeaders())) {
            source = response.getHeaders();
            result = Headers.copyWith(source, QueueTime.HEADER_NAME, Integer.toString(millis));
            resultMillis = millis;
        }
        return response.withHeaders(result);
    }
}
