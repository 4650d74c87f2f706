package com.finchpost.mirror.status;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.DAYS;

import com.finchpost.mirror.status.MirrorStatus.Problem;
import com.finchpost.mirror.sync.SyncStatus;
import com.finchpost.mirror.time.ShieldStatus;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.transport.TransportException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Explains why a mirror gets no traffic, or less than it could, and what its operator should change. */
final class Diagnostics {
    /** Far above the age of a root on a working mirror, and far below the age at which clients reject it. */
    private static final long MAX_NORMAL_ROOT_AGE_MILLIS = 30_000;

    /** The version with which a mirror starts counts as an arrival until it is overdue, however old it is. */
    private static final long START_UP_SECONDS = 10;

    /** Shorter than the remaining lifetime at which even a 6-day certificate is renewed. */
    private static final long CERTIFICATE_WARNING_MILLIS = DAYS.toMillis(2);

    private final MirrorStatus status;
    private final List<Problem> problems = new ArrayList<>();

    private Diagnostics(MirrorStatus status) {
        this.status = status;
    }

    static List<Problem> findProblems(
            MirrorStatus status,
            boolean hasCertificateOrderFailed,
            @Nullable String enrolmentFailure,
            @Nullable String statusReason,
            @Nullable String forkAlert,
            @Nullable String diskFailure,
            boolean isOverloaded) {
        Diagnostics diagnostics = new Diagnostics(status);
        if (status.traffic().monthlyCapExhausted()) {
            // Every other symptom follows from this one.
            return List.of(new Problem(
                    "monthly_cap",
                    "The monthly traffic cap is exhausted, so the mirror neither serves nor syncs.",
                    "Raise server.monthly_traffic_gb and restart, or wait for the next UTC month."));
        }
        if (forkAlert != null) {
            diagnostics.addProblem(
                    "fork",
                    "The origin's history has forked: " + forkAlert + ".",
                    "Send the log line \"The history has forked\" to the network's operator. This mirror is not at fault.");
        }
        if (diskFailure != null) {
            diagnostics.addProblem(
                    "disk_write_failed",
                    diskFailure + ".",
                    "Free space on that disk, or check the quota, permissions and hardware. No restart is needed.");
        }
        diagnostics.checkCertificate(hasCertificateOrderFailed);
        diagnostics.checkFreshness();
        if (status.storage().assigned()) {
            diagnostics.checkDirectoryEntry(statusReason == null ? "" : " The origin reports: " + statusReason + ".");
        }
        if (enrolmentFailure != null) {
            diagnostics.addProblem(
                    "update_failed",
                    "The directory entry does not match the configuration: " + enrolmentFailure,
                    "Correct the named setting and restart. The mirror retries by itself.");
        }
        diagnostics.checkShield();
        diagnostics.checkCapacity(isOverloaded);
        return diagnostics.problems;
    }

    private void checkCertificate(boolean hasOrderFailed) {
        if (hasOrderFailed) {
            // The status is public, and the reason names the ACME server's URL and a local path.
            addProblem(
                    "certificate_order",
                    "The last certificate order failed. The mirror's log has the reason, and the time of the next order.",
                    "Check the challenge port's forwarding, the firewall and outbound HTTPS. The mirror retries by itself.");
        }
        Long expiryMillis = status.certificateExpiryMillis();
        if (expiryMillis != null && expiryMillis - status.timeMillis() < CERTIFICATE_WARNING_MILLIS) {
            addProblem(
                    "certificate",
                    "The TLS certificate is valid only until " + Instant.ofEpochMilli(expiryMillis) + ".",
                    "Replace the PEM files or, with ACME, make the challenge port reachable. No restart is needed.");
        }
    }

    private void checkFreshness() {
        SyncStatus sync = status.sync();
        Long signedAtMillis = status.signedAtMillis();
        long ageMillis = signedAtMillis == null ? Long.MAX_VALUE : status.timeMillis() - signedAtMillis;
        long newestAgeMillis =
                status.timeMillis() - requireNonNullElse(sync.newestTimestampMillis(), status.timeMillis());
        if (sync.applyFailure() != null) {
            addProblem(
                    "apply_failed",
                    "The newest version cannot be applied: " + sync.applyFailure(),
                    "Check free disk space, permissions and outbound connections. The mirror retries by itself.");
        } else if (sync.overdue() && (!status.fresh() || ageMillis > MAX_NORMAL_ROOT_AGE_MILLIS)) {
            addProblem(
                    "no_updates",
                    "No peer or origin node supplies new versions.",
                    "If the origin is down or not signing, wait: the mirror resumes by itself. If other mirrors are"
                            + " current, check this machine's DNS and outbound HTTPS. HTTP status 403 means that the mirror is not enrolled."
                            + (sync.originFailure() == null
                                    ? ""
                                    : " For the network's operator, the last request to the origin ended with: "
                                            + sync.originFailure() + "."));
        } else if (signedAtMillis == null) {
            addProblem(
                    "starting",
                    "The mirror is downloading the current top tree and directory.",
                    "Wait; it answers as soon as it has them.");
        } else if (!sync.overdue()
                && status.uptimeSeconds() > START_UP_SECONDS
                && Math.abs(newestAgeMillis) > MAX_NORMAL_ROOT_AGE_MILLIS) {
            addProblem(
                    "clock",
                    "Versions arrive, but by this machine's clock the newest is " + newestAgeMillis / 1000 + " s old.",
                    "Enable time synchronisation (NTP). If the clock is right, the network or processor cannot keep up.");
        } else if (!sync.overdue() && !status.storage().assigned()) {
            addProblem(
                    "starting",
                    "The mirror is downloading the directory, which assigns its shards.",
                    "Wait; the mirror answers by forwarding meanwhile.");
        }
    }

    private void checkDirectoryEntry(String originReport) {
        DirectoryEntry entry = status.directoryEntry();
        if (entry == null || !entry.key().equals(status.key())) {
            addProblem(
                    "not_enrolled",
                    "The directory does not list this mirror with its key: it was revoked or never enrolled.",
                    "Ask the network's operator for an invitation, and run finchpost mirror join.");
            return;
        }
        switch (entry.status()) {
            case OFFLINE ->
                addProblem(
                        "offline",
                        "No audit of " + entry.url() + " has passed lately, so clients try this mirror last."
                                + originReport,
                        selectOfflineRemedy(originReport));
            case DELISTED ->
                addProblem(
                        "delisted",
                        "An audit or the network's operator has delisted " + entry.url() + "." + originReport,
                        "Ask the network's operator, who can see the reason and list the mirror again.");
            case ONLINE -> {}
        }
        Long quotaBytes = status.storage().quotaBytes();
        if (entry.shards().isEmpty() && quotaBytes != null) {
            addProblem(
                    "disk_quota",
                    "The origin assigns no shard to a disk quota of " + quotaBytes
                            + " bytes, so every lookup is forwarded.",
                    "Raise disk_quota_bytes and restart, or remove other files from the data directory.");
        }
        int heldCount = status.storage().heldShards().size();
        if (heldCount < entry.shards().size()) {
            addProblem(
                    "disk_quota",
                    "The disk quota holds " + heldCount + " of the "
                            + entry.shards().size() + " assigned shards.",
                    "Raise disk_quota_bytes and restart, or remove other files from the data directory.");
        }
    }

    private String selectOfflineRemedy(String originReport) {
        if (TransportException.namesUntrustedChain(originReport)) {
            return "Use a certificate of a public authority, and append its intermediate certificates to the PEM file.";
        }
        return problems.isEmpty()
                ? "If this lasts more than 2 minutes, check DNS, the firewall, port forwarding and the certificate of that URL."
                : "Solve the problems above first: audits fail without a valid certificate and a recent version.";
    }

    private void checkShield() {
        ShieldStatus shield = status.shield();
        if (shield != null && !shield.signing()) {
            addProblem(
                    "shield_not_signing",
                    "This shield has no current delegation, so other signers get its region's time requests.",
                    "Check that it reaches one of the origins in mirror.json, that the origin has a majority, and that the shield is not delisted. It retries by itself.");
        }
    }

    private void checkCapacity(boolean isOverloaded) {
        MirrorStatus.Storage storage = status.storage();
        if (!storage.readyShards().containsAll(storage.heldShards())) {
            addProblem(
                    "repairing",
                    storage.remainingBucketCount() + " of " + storage.heldBucketCount()
                            + " buckets remain to be downloaded.",
                    "Wait; the mirror answers by forwarding meanwhile.");
        }
        if (isOverloaded) {
            addProblem(
                    "overloaded",
                    "The mirror has refused many requests within the last minute.",
                    "Set server.uplink_mbps to the rate that the line sustains, or provide more processor time.");
        }
    }

    private void addProblem(String code, String cause, String remedy) {
        problems.add(new Problem(code, cause, remedy));
    }
}
