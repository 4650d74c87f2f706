package com.finchpost.replica;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.version.VersionHeader;
import com.finchpost.protocol.version.VersionManifest;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises an alert when the online key has signed two different states as one version. That proves that the origin lost
 * its log or that the key is stolen. The node keeps serving, since it cannot tell which history is the right one.
 *
 * <p>Callers pass only what they have authenticated. The alert lasts until a key recovery or a restart. Thread-safe.
 */
public final class ForkDetector {
    private static final Logger LOG = LoggerFactory.getLogger(ForkDetector.class);

    /** Over three lifetimes of a root, at one version a second. */
    private static final int RETAINED_VERSION_COUNT = 1024;

    private final NavigableMap<Long, KnownHeader> headers = new TreeMap<>();
    private long minKeyEpoch;
    private volatile @Nullable String alert;
    private volatile @Nullable ForkEvidence evidence;

    /** {@code note} is the shortest encoded root or manifest that was seen with {@code header}. */
    private record KnownHeader(
            VersionHeader header, @Nullable Bytes note) {}

    /** Returns the description of the first fork, or null if there is none. */
    public @Nullable String getAlert() {
        return alert;
    }

    /** Returns the first pair of conflicting notes, or null if there is none. */
    @Nullable
    ForkEvidence getEvidence() {
        return evidence;
    }

    /** Checks a manifest against that of the version before it. */
    public synchronized void checkSuccessor(VersionManifest previous, VersionManifest next) {
        if (ForkEvidence.isDiscontinuous(previous, next)) {
            recordEvidence(
                    previous.header(),
                    ForkEvidence.of(
                            previous.getEncoded().toUtf8(), next.getEncoded().toUtf8()));
        }
    }

    /** Returns whether a note with {@code header}, if it is authentic, could be the first evidence of a fork. */
    synchronized boolean isConflicting(VersionHeader header) {
        KnownHeader known = headers.get(header.version());
        return evidence == null && known != null && !known.header().equals(header);
    }

    /** Compares and retains {@code header}. {@code note} is its encoded root or manifest, if the caller has one. */
    synchronized void recordHeader(VersionHeader header, @Nullable Bytes note) {
        if (header.keyEpoch() < minKeyEpoch) {
            return;
        }
        KnownHeader known = headers.computeIfAbsent(header.version(), _ -> new KnownHeader(header, note));
        Bytes knownNote = known.note();
        if (!known.header().equals(header)) {
            raiseAlert(header.version(), known.header().toString(), header.toString());
            if (knownNote != null && note != null) {
                recordEvidence(header, ForkEvidence.of(knownNote.toUtf8(), note.toUtf8()));
            }
        } else if (note != null && (knownNote == null || note.length() < knownNote.length())) {
            headers.put(header.version(), new KnownHeader(header, note));
        }
        if (headers.size() > RETAINED_VERSION_COUNT) {
            headers.pollFirstEntry();
        }
    }

    /** Raises the alert for the version of {@code header}, at which {@code verified} shows a fork. */
    synchronized void recordEvidence(VersionHeader header, ForkEvidence verified) {
        if (evidence == null && header.keyEpoch() >= minKeyEpoch) {
            evidence = verified;
            raiseAlert(header.version(), Json.encodeLine(verified.firstNote()), Json.encodeLine(verified.secondNote()));
        }
    }

    /** A recovery voids the versions of earlier epochs, so their numbers may be signed again. */
    synchronized void recordRecovery(long keyEpoch) {
        minKeyEpoch = keyEpoch;
        headers.clear();
        alert = null;
        evidence = null;
    }

    private void raiseAlert(long version, String first, String second) {
        if (alert == null) {
            alert = "two different roots were signed for version " + version;
            LOG.error("The history has forked: {}: {} and {}", alert, first, second);
        }
    }
}
