package com.finchpost.replica.repair;

import com.finchpost.replica.PeerOutcome;

/** A source did not supply the requested data. */
public final class RepairException extends Exception {
    private static final long serialVersionUID = 1;

    private final PeerOutcome outcome;

    RepairException(PeerOutcome outcome, String message) {
        super(message, null, false, false);
        this.outcome = outcome;
    }

    PeerOutcome getOutcome() {
        return outcome;
    }
}
