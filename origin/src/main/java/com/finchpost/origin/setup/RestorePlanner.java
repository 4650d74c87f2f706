package com.finchpost.origin.setup;

import static java.util.Objects.requireNonNull;

import com.finchpost.origin.control.ControlState;
import com.finchpost.origin.setup.RestoreEvidence.LaterLog;
import com.finchpost.origin.setup.RestoreEvidence.RollForwardFailure;
import com.finchpost.protocol.directory.DirectoryEntry;
import com.finchpost.protocol.rootlog.Checkpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every rule by which a restore accepts or refuses its evidence. It performs no I/O and reads no clock.
 *
 * <p>A plan loses no write of which there is evidence, unless the options consent to that. A refusal names the option
 * that does.
 */
final class RestorePlanner {
    /**
     * Each version is at least 1 ms later than the one before, so {@code version <= timestamp + margin} holds for all of
     * history. Continuing at {@code now + margin} therefore reuses no number, even one that no mirror saw.
     */
    private static final long VERSION_MARGIN = Duration.ofDays(1).toMillis();

    private final RestoreOptions options;
    private final RestoreEvidence evidence;

    private record SignedVersion(long version, long timestampMillis) {}

    /** The evidence does not permit a restore with the given options. */
    static final class RefusalException extends IOException {
        RefusalException(String message) {
            super(message);
        }
    }

    private RestorePlanner(RestoreOptions options, RestoreEvidence evidence) {
        this.options = options;
        this.evidence = evidence;
    }

    static RestorePlan planRestore(RestoreOptions options, RestoreEvidence evidence) throws RefusalException {
        RestorePlanner planner = new RestorePlanner(options, evidence);
        planner.checkOffersRecovered();
        planner.checkArchiveComplete();
        planner.checkNothingNewer();
        planner.checkLogRecovered();
        planner.checkStatedVersion();
        planner.checkWitnessesKept();
        ControlState keptControl = planner.selectKeptControl();
        return new RestorePlan(
                evidence.localVersion(),
                evidence.version(),
                evidence.signingTime(),
                planner.computeVersionBound() + 1,
                evidence.trustRoots(),
                keptControl.credentials(),
                keptControl.invitations(),
                planner.listRevokedMirrorIds());
    }

    /** Only a log has revocations, so credentials stay valid only if there is no sign that the archive's ends early. */
    private ControlState selectKeptControl() {
        ControlState control = evidence.archiveControl();
        boolean knowsEveryRevocation = control != null
                && !evidence.isRecovery()
                && options.discardAfterVersion() == null
                && evidence.getNewestOfferedVersion() <= evidence.localVersion()
                && evidence.getKeyEpoch() == control.listTrustRoots().getLast().getKeyEpoch();
        return knowsEveryRevocation ? requireNonNull(control) : ControlState.EMPTY;
    }

    /** Consent to the loss of writes must not let a revoked shield sign again. */
    private List<String> listRevokedMirrorIds() {
        List<Set<List<String>>> laterDirectories = Stream.concat(
                        evidence.endStates().stream()
                                .filter(state -> state.version() > evidence.version())
                                .map(state -> state.control().listMirrorEntries()),
                        Stream.ofNullable(evidence.offeredMirrors()))
                .map(RestorePlanner::collectListedIdsAndKeys)
                .toList();
        return collectListedIdsAndKeys(evidence.mirrors()).stream()
                .filter(mirror -> laterDirectories.stream().anyMatch(directory -> !directory.contains(mirror)))
                .map(List::getFirst)
                .sorted()
                .toList();
    }

    private static Set<List<String>> collectListedIdsAndKeys(List<DirectoryEntry> mirrors) {
        return mirrors.stream()
                .filter(mirror -> mirror.status() != DirectoryEntry.Status.DELISTED)
                .map(mirror -> List.of(mirror.id(), mirror.key()))
                .collect(Collectors.toSet());
    }

    /** Nothing shows which versions lie beyond a gap, so even a later version from the mirrors needs consent. */
    private void checkArchiveComplete() throws RefusalException {
        if (evidence.archiveGap() != null && options.discardAfterVersion() == null) {
            throw new RefusalException("%s. The newest available version is %d, signed at %s%s"
                    .formatted(
                            describeGap(),
                            evidence.version(),
                            evidence.signingTime(),
                            describeDiscard(evidence.version())));
        }
    }

    private String describeGap() {
        return "the archive is incomplete: " + evidence.archiveGap();
    }

    /** For a refusal that involves {@code --discard-after-version}, which also consents to the archive's gap. */
    private String prependGap(String refusal) {
        return evidence.archiveGap() == null ? refusal : describeGap() + ". Also, " + refusal;
    }

    private void checkOffersRecovered() throws RefusalException {
        RollForwardFailure failure = evidence.rollForwardFailure();
        if (failure != null) {
            throw new RefusalException(prependGap(failure.message())
                    + (evidence.laterLog() == null ? "" : describeLogRecovery(evidence.laterLog()))
                    + (failure.recoverableVersion() == null ? "" : describeDiscard(failure.recoverableVersion())));
        }
        if (evidence.untrustedOffer() != null && options.rollForward() && options.discardAfterVersion() == null) {
            throw new RefusalException(prependGap(
                    ("a mirror offers version %d with writes or directory changes after version %d, which" + " %s%s")
                            .formatted(
                                    evidence.untrustedOffer().version(),
                                    evidence.version(),
                                    describeUntrustedSigner(),
                                    describeDiscard(evidence.version()))));
        }
    }

    private String describeUntrustedSigner() {
        return evidence.isRecovery()
                ? "either the origin or the stolen key signed. To keep the origin's, pass the data/store of the"
                        + " most current surviving node as --backup, or the origin's last root as --origin-root"
                : ("a key before key epoch %d signed, possibly after its replacement. To keep the origin's, add a mirror"
                                + " with a version of that epoch as --mirror, or pass the data/store of a surviving node as --backup")
                        .formatted(evidence.getKeyEpoch());
    }

    /** A mirror that offers nothing can hold a later version or key epoch than all others. */
    private void checkNothingNewer() throws RefusalException {
        if (options.minKeyEpoch() != null && evidence.getKeyEpoch() < options.minKeyEpoch()) {
            throw new RefusalException("the newest key epoch that any source has is %d, but --min-key-epoch is %d"
                    .formatted(evidence.getKeyEpoch(), options.minKeyEpoch()));
        }
        List<String> missingUrls = evidence.missingMirrorUrls();
        if (!missingUrls.isEmpty() && (options.minKeyEpoch() == null || !options.isVersionStated())) {
            throw new RefusalException(
                    ("found key epoch %d and version %d, signed at %s, but %d mirror(s) offer no version and may"
                                    + " hold a newer one. Repeat the command when they run, or state what the origin last signed with %s."
                                    + " The mirrors: %s")
                            .formatted(
                                    evidence.getKeyEpoch(),
                                    evidence.version(),
                                    evidence.signingTime(),
                                    missingUrls.size(),
                                    options.rollForward() ? "--min-version and --min-key-epoch" : "--min-key-epoch",
                                    String.join(", ", missingUrls)));
        }
    }

    private void checkLogRecovered() throws RefusalException {
        LaterLog log = evidence.laterLog();
        if (log != null && options.discardAfterVersion() == null) {
            throw new RefusalException(
                    "the log beside %s has writes after version %d, which may have been acknowledged%s%s"
                            .formatted(
                                    options.backupDirectory(),
                                    evidence.version(),
                                    describeLogRecovery(log),
                                    describeDiscard(evidence.version())));
        }
    }

    private void checkStatedVersion() throws RefusalException {
        long version = evidence.version();
        if (options.minVersion() != null && version < options.minVersion()) {
            throw new RefusalException("the newest version that any source confirms is " + version
                    + ", but --min-version is " + options.minVersion()
                    + (evidence.isRecovery()
                            ? ". In a recovery, only the archive, a survivor's log or --origin-root confirms a later one."
                                    + " If these have every write and command, pass --min-version " + version
                            : ""));
        }
        if (options.discardAfterVersion() != null && version != options.discardAfterVersion()) {
            throw new RefusalException(prependGap("the nearest available version is " + version
                    + ", but --discard-after-version is " + options.discardAfterVersion()));
        }
    }

    /** Only the nodes' configurations name the witnesses, and clients that require them would get no receipt. */
    private void checkWitnessesKept() throws RefusalException {
        Checkpoint checkpoint = evidence.checkpoint();
        if (checkpoint != null
                && checkpoint.countCosignatureLines() > 0
                && options.spec().settings().witnesses() == null) {
            throw new RefusalException(
                    ("the last checkpoint of key epoch %d has the cosignatures of %d witness(es), but --spec"
                                    + " names no witnesses. Copy \"witnesses\" from an origin.json or a released client.json into its \"settings\"")
                            .formatted(checkpoint.keyEpoch(), checkpoint.countCosignatureLines()));
        }
    }

    /** Advises no restart if that would keep stolen secrets, or sign a second history because the log ends too early. */
    private String describeLogRecovery(LaterLog log) {
        Long minVersion = options.minVersion();
        if (evidence.isRecovery()
                || (minVersion == null && !evidence.missingMirrorUrls().isEmpty())) {
            return describeReplay(log);
        }
        if (log.replayFailure() != null) {
            return ". The survivor's log may have those writes, but its replay failed: " + log.replayFailure();
        }
        if (!log.containsOffers()) {
            return describeReplay(log);
        }
        if (minVersion != null && minVersion > Math.max(log.committedVersion(), evidence.getNewestOfferedVersion())) {
            return minVersion <= log.replayedVersion()
                    ? (". Its seals after version %d may be uncommitted. Only if the old origin's last version has exactly the"
                                    + " timestamp %s, repeat the command with --min-version %1$d to see how to keep those writes")
                            .formatted(log.committedVersion(), log.replayedTime())
                    : describeReplay(log);
        }
        return ". If the old origin signed nothing after " + log.replayedTime()
                + ", keep the writes in the survivor's log instead of restoring: start that node, start its peers with an empty"
                + " data/, and run 'finchpost origin override-gate' for each, the survivor first"
                + describeReplay(log);
    }

    private static String describeReplay(LaterLog log) {
        return log.hasGap()
                ? ""
                : ". To replay the survivor's log, pass --recovery without --origin-root and --accept-data-loss";
    }

    private static String describeDiscard(long version) {
        return ". To lose the writes after version %d instead, pass --discard-after-version %d"
                .formatted(version, version);
    }

    /** Returns a number above every signed version. After a restore on a fast clock, those exceed {@code now + margin}. */
    private long computeVersionBound() {
        List<SignedVersion> versions = new ArrayList<>();
        versions.add(
                new SignedVersion(evidence.version(), evidence.signingTime().toEpochMilli()));
        // A recovery resets the clients' floors, and the thief can have signed or logged any number.
        if (!evidence.isRecovery()) {
            evidence.offers()
                    .forEach(header -> versions.add(new SignedVersion(header.version(), header.timestampMillis())));
            evidence.endStates()
                    .forEach(state -> versions.add(new SignedVersion(state.version(), state.timestampMillis())));
        }
        long margin = versions.stream()
                .mapToLong(signed -> signed.version() - signed.timestampMillis())
                .reduce(VERSION_MARGIN, Math::max);
        long latestMillis = versions.stream()
                .mapToLong(SignedVersion::timestampMillis)
                .reduce(evidence.currentTime().toEpochMilli(), Math::max);
        return latestMillis + margin + 1;
    }
}
