package com.finchpost.mirror.peer;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.replica.PeerOutcome;
import com.finchpost.replica.ReadyShards;
import com.finchpost.replica.Replica;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** Requests nodes' ready shards, which also opens their connections and measures their latency. Thread-safe. */
final class Prober {
    /** Background probes per round, plus one for each that has just found a ready holder, as in TCP's slow start. */
    static final int MIN_ROUND_PROBES = 2;

    private static final int MAX_ROUND_PROBES = 16;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final PeerTable peers;
    private final LongSupplier latestVersion;
    private final HttpTransport transport;
    private final AtomicInteger readyCount = new AtomicInteger();

    Prober(PeerTable peers, LongSupplier latestVersion, HttpTransport transport) {
        this.peers = peers;
        this.latestVersion = latestVersion;
        this.transport = transport;
    }

    /** Returns the next round's number of background probes. An overloaded fleet fails them, and each costs a handshake. */
    int takeRoundBudget() {
        return Math.min(MAX_ROUND_PROBES, MIN_ROUND_PROBES + readyCount.getAndSet(0));
    }

    /** Returns whether a probe was due. */
    @CanIgnoreReturnValue
    boolean probeIfDue(DirectoryEntry entry, Peer peer) {
        if (!peer.tryStartProbe()) {
            return false;
        }
        boolean warm = transport.isConnected(entry.url());
        long startNanos = peers.getScheduler().getNowNanos();
        HttpRequest request = HttpRequest.get(entry.url() + ReadyShards.PATH)
                .withTimeout(TIMEOUT)
                .withMaxResponseBytes(ReadyShards.MAX_ENCODED_BYTES);
        var _ = transport.send(request).whenComplete((response, failure) -> {
            if (failure instanceof TransportException e
                    && e.getReason() == TransportException.Reason.RESPONSE_TOO_LARGE) {
                peer.finishProbe(Peer.ProbeResult.UNREADABLE, null, e.toString());
            } else if (response == null || PeerOutcome.ofErrorStatus(response.status()) == PeerOutcome.BUSY) {
                peer.finishProbe(Peer.ProbeResult.UNREACHABLE, null, "");
                if (failure instanceof TransportException e && e.isLocal()) {
                    // The node received no request, so a long backoff would save it no work.
                    peer.limitUnreachableProbeDelay();
                }
            } else {
                if (warm) {
                    peer.recordLatency(peers.getScheduler().getNowNanos() - startNanos);
                }
                acceptResponse(entry, peer, response);
            }
        });
        return true;
    }

    private void acceptResponse(DirectoryEntry entry, Peer peer, HttpResponse response) {
        ReadyShards ready;
        try {
            ready = Json.decode(response.body(), ReadyShards.class);
        } catch (IllegalArgumentException e) {
            peer.finishProbe(
                    Peer.ProbeResult.UNREADABLE, null, PeerOutcome.describeResponse(response) + ": " + e.getMessage());
            return;
        }
        if (ready.latestVersion() < Math.max(0, latestVersion.getAsLong() - Replica.WINDOW_SIZE / 4)) {
            peer.finishProbe(Peer.ProbeResult.UNREADY, null, "");
        } else if (entry.shards().stream().allMatch(shard -> ready.containsShard(shard, entry.shardCount()))) {
            readyCount.incrementAndGet();
            peer.finishProbe(Peer.ProbeResult.READY, ready, "");
        } else {
            peer.finishProbe(Peer.ProbeResult.UNREADY, ready, "");
        }
    }
}
