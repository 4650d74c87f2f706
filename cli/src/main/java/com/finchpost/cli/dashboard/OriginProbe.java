package com.finchpost.cli.dashboard;

import com.finchpost.origin.admin.AdminClient;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpTransport;
import java.io.IOException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one origin node's status, and derives its egress from successive readings. Not thread-safe. */
final class OriginProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Pattern SENT_BYTES = Pattern.compile("(?m)^finchpost_network_sent_bytes_total (\\d+)$");

    private final String url;
    private final AdminClient client;
    private final HttpTransport transport;
    private long previousSentBytes = Long.MAX_VALUE;
    private long previousNanos;

    OriginProbe(String url, AdminClient client, HttpTransport transport) {
        this.url = url;
        this.client = client;
        this.transport = transport;
    }

    NetworkSnapshot.Origin probeNode() throws InterruptedException {
        try {
            return new NetworkSnapshot.Origin(url, client.fetchStatus(url), measureEgressMbps());
        } catch (IOException | IllegalArgumentException _) {
            return new NetworkSnapshot.Origin(url, null, null);
        }
    }

    /** Returns null for the first reading, and after a restart has reset the counter. */
    private @Nullable Double measureEgressMbps() throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.get(url + "/metrics").withTimeout(TIMEOUT);
        Matcher sample = SENT_BYTES.matcher(transport.fetchResponse(request).getBodyText());
        if (!sample.find()) {
            return null;
        }
        long sentBytes = Long.parseLong(sample.group(1));
        long nowNanos = System.nanoTime();
        double egressMbps = 8e3 * (double) (sentBytes - previousSentBytes) / (double) (nowNanos - previousNanos);
        boolean hasBaseline = sentBytes >= previousSentBytes;
        previousSentBytes = sentBytes;
        previousNanos = nowNanos;
        return hasBaseline ? egressMbps : null;
    }
}
