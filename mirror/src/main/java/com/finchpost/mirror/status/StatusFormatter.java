package com.finchpost.mirror.status;

import static com.google.common.html.HtmlEscapers.htmlEscaper;
import static java.util.stream.Collectors.joining;

import com.finchpost.mirror.sync.SyncStatus;
import com.finchpost.mirror.time.ShieldStatus;
import com.finchpost.protocol.directory.DirectoryEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats a status for people. The status page and the command line show the same rows. */
public final class StatusFormatter {
    private static final List<String> BYTE_UNITS = List.of("B", "kB", "MB", "GB", "TB", "PB", "EB");

    private static final List<String> UNLISTED_CODES = List.of("not_enrolled", "delisted");
    private static final String NO_DIRECTORY = "unknown until a peer or the origin has supplied the directory";

    private StatusFormatter() {}

    public static String formatHeadline(MirrorStatus status) {
        boolean serving = status.fresh() && !status.traffic().monthlyCapExhausted();
        boolean unlisted = status.problems().stream().anyMatch(problem -> UNLISTED_CODES.contains(problem.code()));
        boolean offline =
                status.problems().stream().anyMatch(problem -> problem.code().equals("offline"));
        String servingText = offline ? " is ready, but has passed no recent audit" : " is serving";
        return (status.shield() == null ? "Mirror " : "Shield ")
                + status.id()
                + (unlisted ? " is not listed for clients" : serving ? servingText : " is not serving");
    }

    /** Returns texts by label, in display order. */
    public static Map<String, String> formatRows(MirrorStatus status) {
        MirrorStatus.Storage storage = status.storage();
        MirrorStatus.Traffic traffic = status.traffic();
        DirectoryEntry entry = status.directoryEntry();
        Long signedAtMillis = status.signedAtMillis();
        List<String> upstreamIds = status.sync().upstreams().stream()
                .filter(peer -> peer.announcedVersion() != null)
                .map(SyncStatus.Peer::id)
                .toList();
        String noUpstreamText = traffic.monthlyCapExhausted() ? "none" : "none; updates are requested from the origin";
        Map<String, String> rows = new LinkedHashMap<>();
        rows.put(
                "Version",
                signedAtMillis == null
                        ? "none"
                        : status.version() + ", signed " + (status.timeMillis() - signedAtMillis) / 1000 + " s ago");
        rows.put(
                "Directory",
                entry == null
                        ? (storage.assigned() ? "no entry" : NO_DIRECTORY)
                        : "%s at %s, region %s, weight %s"
                                .formatted(
                                        entry.status().name().toLowerCase(Locale.ROOT),
                                        entry.url(),
                                        entry.region(),
                                        entry.weight()));
        ShieldStatus shield = status.shield();
        if (shield != null) {
            rows.put(
                    "Time proofs",
                    shield.signing()
                            ? "signing, for another " + shield.remainingSeconds() + " s without a renewal"
                            : "not signing");
        }
        rows.put(
                "Shards",
                !storage.assigned()
                        ? NO_DIRECTORY
                        : "%s ready of %s held %s"
                                .formatted(
                                        storage.readyShards().size(),
                                        storage.heldShards().size(),
                                        storage.heldShards()));
        rows.put(
                "Disk",
                formatUsage(storage.usedBytes(), storage.quotaBytes())
                        + "; includes the space reserved for the page file");
        rows.put("Upstreams", upstreamIds.isEmpty() ? noUpstreamText : String.join(", ", upstreamIds));
        rows.put("Subscribers", Integer.toString(status.sync().subscriberCount()));
        rows.put(
                "Traffic",
                "%s lookups answered for clients; %s sent and %s received in %s s"
                        .formatted(
                                traffic.clientRequestCount(),
                                formatBytes(traffic.sentBytes()),
                                formatBytes(traffic.receivedBytes()),
                                status.uptimeSeconds()));
        rows.put("This month", formatUsage(traffic.monthlyBytes(), traffic.monthlyCapBytes()));
        return rows;
    }

    static String formatPage(MirrorStatus status) {
        String problems = status.problems().stream()
                .map(problem -> "<p class=problem><strong>%s</strong><br>%s</p>"
                        .formatted(escapeHtml(problem.cause()), escapeHtml(problem.remedy())))
                .collect(joining("\n"));
        String rows = formatRows(status).entrySet().stream()
                .map(row -> "<dt>%s</dt><dd>%s</dd>".formatted(row.getKey(), escapeHtml(row.getValue())))
                .collect(joining("\n"));
        return """
                <!doctype html>
                <html lang=en>
                <meta name=viewport content="width=device-width, initial-scale=1">
                <meta http-equiv=refresh content=10>
                <link rel=icon href="data:,">
                <title>%1$s</title>
                <style>
                :root { color-scheme: light dark; font: 16px/1.5 system-ui, sans-serif }
                body { max-width: 48rem; margin: 2.5rem auto; padding: 0 1rem; overflow-wrap: anywhere }
                h1 { font-size: 1.5rem }
                dl { display: grid; grid-template-columns: 8rem 1fr }
                dt, dd { margin: 0; padding: .5rem 0; border-top: 1px solid #8884 }
                dt { font-weight: 600 }
                .problem { padding: .75rem 1rem; border-left: 4px solid #d97706; background: #d9770622 }
                </style>
                <h1>%1$s</h1>
                %2$s
                <dl>
                %3$s
                </dl>
                <p>A Finchpost mirror: <a href=v1/status>JSON</a>, <a href=metrics>metrics</a></p>
                """.formatted(escapeHtml(formatHeadline(status)), problems, rows);
    }

    private static String escapeHtml(String text) {
        return htmlEscaper().escape(text);
    }

    private static String formatUsage(long usedBytes, @Nullable Long limitBytes) {
        return formatBytes(usedBytes) + (limitBytes == null ? ", no limit" : " of " + formatBytes(limitBytes));
    }

    private static String formatBytes(long byteCount) {
        int unitIndex = (int) (Math.log10((double) Math.max(1, byteCount)) / 3);
        return String.format(
                Locale.ROOT,
                unitIndex == 0 ? "%.0f %s" : "%.1f %s",
                byteCount / Math.pow(1000, unitIndex),
                BYTE_UNITS.get(unitIndex));
    }
}
