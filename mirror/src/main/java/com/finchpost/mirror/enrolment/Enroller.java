package com.finchpost.mirror.enrolment;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.finchpost.files.JsonFiles;
import com.finchpost.mirror.MirrorConfig;
import com.finchpost.mirror.peer.PeerTable;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.note.SigningKey;
import com.finchpost.protocol.oblivious.GatewaySecret;
import com.finchpost.replica.enrolment.EnrolmentRequest;
import com.finchpost.replica.enrolment.MirrorStatement;
import com.finchpost.transport.HttpRequest;
import com.finchpost.transport.HttpResponse;
import com.finchpost.transport.HttpTransport;
import com.finchpost.transport.TransportException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Declares a mirror's URL, region, disk quota and uplink to the origin. */
public final class Enroller {
    private static final Logger LOG = LoggerFactory.getLogger(Enroller.class);
    private static final long MIN_RETRY_DELAY_MILLIS = 2_000;
    private static final long MAX_RETRY_DELAY_MILLIS = 600_000;

    /** How soon a mirror declares its gateway key after the origin's upgrade. */
    private static final long RECHECK_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

    private static final long REASON_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

    /** The origin rejected the statement, so the directory is unchanged. */
    public static class RefusedException extends IOException {
        private static final long serialVersionUID = 1L;

        RefusedException(String reason) {
            super("the origin refused the enrolment: " + reason);
        }
    }

    /** The origin is of release 0.6.0, or has not reached log format 5. Both name the member. */
    private static final class GatewayKeyRefusedException extends RefusedException {
        private static final long serialVersionUID = 1L;

        GatewayKeyRefusedException(String reason) {
            super(reason);
        }
    }

    /** The last statement that the origin accepted, and the mirror's key epoch at that time; null means the first. */
    record EnrolmentFile(
            int format, MirrorStatement statement, @Nullable Long keyEpoch) {
        static final int FORMAT = 1;

        EnrolmentFile {
            ConfigFormat.checkFormat(format, FORMAT);
        }
    }

    private final MirrorConfig config;
    private final SigningKey key;
    private final HttpTransport transport;
    private final Clock clock;
    private final Path file;
    private volatile @Nullable String lastFailure;
    private volatile @Nullable String statusReason;
    private long keyEpoch = 1;
    private long usableBytes;
    private long nextReasonNanos = System.nanoTime();

    public Enroller(MirrorConfig config, SigningKey key, HttpTransport transport, Clock clock) {
        this.config = config;
        this.key = key;
        this.transport = transport;
        this.clock = clock;
        usableBytes = requireNonNullElse(config.diskQuotaBytes(), Long.MAX_VALUE);
        this.file = config.resolvePath("enrolment.json");
    }

    /** Sends the mirror's statement to the first origin node that can process it. Repeating the call is harmless. */
    public DirectoryEntry submitStatement(List<String> originUrls, @Nullable String invitationSecret)
            throws IOException, InterruptedException {
        EnrolmentFile accepted = readAcceptedStatement();
        MirrorStatement statement = createStatement(Math.max(
                clock.millis(), accepted == null ? 0 : accepted.statement().sequence() + 1));
        try {
            return sendStatement(statement, originUrls, invitationSecret);
        } catch (GatewayKeyRefusedException _) {
            return sendStatement(statement.withGatewayKey(null), originUrls, invitationSecret);
        }
    }

    private DirectoryEntry sendStatement(
            MirrorStatement statement, List<String> originUrls, @Nullable String invitationSecret)
            throws IOException, InterruptedException {
        HttpResponse response = postStatement(statement, originUrls, invitationSecret);
        JsonFiles.writeFile(file, new EnrolmentFile(EnrolmentFile.FORMAT, statement, keyEpoch > 1 ? keyEpoch : null));
        return decodeEntry(response);
    }

    private HttpResponse postStatement(
            MirrorStatement statement, List<String> originUrls, @Nullable String invitationSecret)
            throws IOException, InterruptedException {
        byte[] body = EnrolmentRequest.sign(
                        statement, config.decodeTrustRoot().policy().networkId(), key, invitationSecret)
                .encode();
        List<String> failures = new ArrayList<>();
        for (String url : originUrls) {
            try {
                HttpResponse response = transport.fetchResponse(HttpRequest.post(url + EnrolmentRequest.PATH, body)
                        .withHeader("content-type", "application/json"));
                if (response.status() == 200) {
                    return response;
                }
                if (response.status() != 429 && response.status() < 500) {
                    String reason = response.getBodyText().strip();
                    throw reason.contains("gateway_key")
                            ? new GatewayKeyRefusedException(reason)
                            : new RefusedException(reason);
                }
                failures.add(url + ": " + response.getBodyText().strip());
            } catch (TransportException e) {
                failures.add(url + ": " + e.getMessage());
            }
        }
        throw new IOException("no origin node processed the enrolment: " + String.join("; ", failures));
    }

    /**
     * Sends a statement until it is accepted, if the configuration or the usable disk space has changed, and at each new key epoch, because a
     * restored origin has the statements of its backup. Runs until the thread is interrupted.
     */
    public void updateEntry(PeerTable peers, LongSupplier keyEpochSupplier, LongSupplier usableBytesSupplier) {
        try {
            while (true) {
                keyEpoch = keyEpochSupplier.getAsLong();
                usableBytes = usableBytesSupplier.getAsLong();
                for (long delayMillis = MIN_RETRY_DELAY_MILLIS;
                        !tryUpdateEntry(peers);
                        delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS)) {
                    Thread.sleep(delayMillis);
                }
                long checkedNanos = System.nanoTime();
                while (keyEpoch == keyEpochSupplier.getAsLong()
                        && usableBytes == usableBytesSupplier.getAsLong()
                        && System.nanoTime() - checkedNanos < RECHECK_INTERVAL_NANOS) {
                    Thread.sleep(MIN_RETRY_DELAY_MILLIS);
                    refreshStatusReason(peers);
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns why {@link #updateEntry} has not succeeded yet. Thread-safe. */
    public @Nullable String getLastFailure() {
        return lastFailure;
    }

    /** Returns why the origin does not list the mirror as online, if it has said so. Thread-safe. */
    public @Nullable String getStatusReason() {
        return statusReason;
    }

    /** Repeats the accepted statement, which changes nothing, because the directory does not publish the reason. */
    private void refreshStatusReason(PeerTable peers) throws InterruptedException {
        DirectoryEntry entry = peers.getOwnEntry();
        if (entry == null || entry.status() == DirectoryEntry.Status.ONLINE) {
            statusReason = null;
        } else if (System.nanoTime() - nextReasonNanos >= 0) {
            nextReasonNanos = System.nanoTime() + REASON_INTERVAL_NANOS;
            EnrolmentFile accepted = readAcceptedStatement();
            try {
                HttpResponse response =
                        accepted == null ? null : postStatement(accepted.statement(), listOriginUrls(peers), null);
                statusReason = response == null || decodeEntry(response).status() == DirectoryEntry.Status.ONLINE
                        ? null
                        : response.getHeader(EnrolmentRequest.STATUS_REASON_HEADER);
            } catch (IOException | IllegalArgumentException _) {
                statusReason = null;
            }
        }
    }

    private static List<String> listOriginUrls(PeerTable peers) {
        return peers.getOrigins().stream().map(DirectoryEntry::url).toList();
    }

    private static DirectoryEntry decodeEntry(HttpResponse response) {
        return DirectoryEntry.decode(Bytes.wrap(response.body()));
    }

    private boolean tryUpdateEntry(PeerTable peers) throws InterruptedException {
        try {
            EnrolmentFile accepted = readAcceptedStatement();
            if (accepted == null
                    || requireNonNullElse(accepted.keyEpoch(), 1L) < keyEpoch
                    || !accepted.statement()
                            .equals(createStatement(accepted.statement().sequence()))) {
                submitStatement(listOriginUrls(peers), null);
            }
            lastFailure = null;
            return true;
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("Cannot update the directory entry: {}", e.getMessage());
            lastFailure = e.getMessage();
            return false;
        }
    }

    private MirrorStatement createStatement(long sequence) {
        return new MirrorStatement(
                config.id(),
                key.getVerifierKey().toString(),
                requireNonNull(config.url()),
                config.region(),
                usableBytes,
                config.computeUplinkMbps(),
                sequence,
                config.contact(),
                GatewaySecret.derive(key).getKey().toString());
    }

    /** A missing or damaged file only causes one more statement. */
    private @Nullable EnrolmentFile readAcceptedStatement() {
        try {
            return JsonFiles.readFile(file, EnrolmentFile.class);
        } catch (IOException | IllegalArgumentException e) {
            return null;
        }
    }
}
