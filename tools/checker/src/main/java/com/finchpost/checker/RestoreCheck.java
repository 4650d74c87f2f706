package com.finchpost.checker;

import com.finchpost.checker.RootRegistry.Observation;

/** Checks what each restore from an archive has kept: the versions that anyone has seen, and their audit trail. */
record RestoreCheck(History history, RootRegistry roots, Replay replay) {
    /** An unarchived version's root is withheld for the root delay of 2 s, and the archive's timeout of 2 s. */
    private static final long WITHHELD_MICROS = 4_000_000;

    void checkRestores(Findings findings) {
        history.listEvents(Event.Restore.class).forEach(restore -> checkServedVersions(restore, findings));
        history.listEvents(Event.AuditTrailRead.class).forEach(read -> checkAuditTrail(read, findings));
    }

    private void checkServedVersions(Event.Restore restore, Findings findings) {
        findings.addCount("restores from an archive", 1);
        for (Observation observation : roots.getObservations()) {
            // Every lost version is later than the recovered one, so this overestimates how long its root was withheld.
            long withheldMicros = history.computeTrueTime(observation.time()) - restore.signingTime();
            if (restore.hasLost(observation.root().version())
                    && !(restore.archiverStopped() && withheldMicros >= WITHHELD_MICROS)) {
                findings.addViolation("%s served version %d at %s, but a restore recovered only version %d"
                        .formatted(
                                observation.node(),
                                observation.root().version(),
                                history.formatTime(observation.time()),
                                restore.version()));
            }
        }
    }

    private void checkAuditTrail(Event.AuditTrailRead read, Findings findings) {
        for (Event.Write write : history.listEvents(Event.Write.class)) {
            Event.Reply decision = replay.findDecision(write.id());
            Long auditedVersion = read.versionById().get(write.id());
            if (decision == null || (auditedVersion == null && !read.covers(decision.version()))) {
                continue;
            }
            findings.addCount("writes compared with a restored audit trail", 1);
            if (auditedVersion == null || auditedVersion != decision.version()) {
                findings.addViolation("%s was %s (version %d), but a restored audit trail has %s"
                        .formatted(
                                write.id(),
                                decision.outcome(),
                                decision.version(),
                                auditedVersion == null ? "no entry" : "version " + auditedVersion));
            }
        }
    }
}
