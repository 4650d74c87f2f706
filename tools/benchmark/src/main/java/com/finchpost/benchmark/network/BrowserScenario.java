package com.finchpost.benchmark.network;

import com.finchpost.harness.network.LinkConditions;
import java.util.Locale;

/** The networks on which {@link BrowserBenchmark} measures the reference traffic. */
public enum BrowserScenario {
    REFERENCE,

    /** The reference network, for the extension of another checkout. */
    BASELINE,

    /** Every link loses 1% of its packets in each direction. */
    LOSSY,

    /** An access link adds to each round trip of a client. */
    SLOW_LINK,

    /** A new connection needs a DNS query to a server in the client's region. */
    DNS;

    /** Returns the name on the command line. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    String getFigurePrefix() {
        return this == REFERENCE ? "" : name().toLowerCase(Locale.ROOT) + "_";
    }

    LinkConditions createConditions(int accessMillis) {
        return switch (this) {
            case REFERENCE, BASELINE, DNS -> LinkConditions.REFERENCE;
            case LOSSY -> LinkConditions.REFERENCE.withLossPercent(Condition.LOSS_PERCENT);
            case SLOW_LINK -> LinkConditions.REFERENCE.withAccessMillis(accessMillis);
        };
    }
}
