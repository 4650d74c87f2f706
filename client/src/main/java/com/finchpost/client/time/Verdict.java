package com.finchpost.client.time;

import com.finchpost.protocol.time.AcceptedProofs;
import java.util.function.ToLongFunction;

/** What a {@link TimeState} can say about the present for one root. */
sealed interface Verdict {
    /** {@code upperBound} gives the present at a reading. The root may be stale by it. */
    record Bounded(TimeSource source, ToLongFunction<ClockReading> upperBound) implements Verdict {}

    record NeedsProof(AcceptedProofs accepted) implements Verdict {}

    /** {@code reason} continues the sentence "no node gave a time proof, and". */
    record Refused(String reason) implements Verdict {}

    static String describeLead(long leadMillis) {
        return formatSeconds(Math.abs(leadMillis)) + (leadMillis > 0 ? " ahead of" : " behind");
    }

    static String formatSeconds(long durationMillis) {
        return Math.round(durationMillis / 1000.0) + " s";
    }
}
