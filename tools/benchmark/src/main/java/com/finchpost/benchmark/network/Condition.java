package com.finchpost.benchmark.network;

import com.finchpost.harness.cluster.ClusterNode;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** What {@link NetworkBenchmark} applies to its loaded fleet after the steady interval, one after the other. */
public enum Condition {
    /** Every link loses 1% of its packets in each direction. */
    LOSSY {
        @Override
        void applyTo(Fleet fleet) throws IOException {
            fleet.setLinks(LOSS_PERCENT, List.of());
        }
    },

    /** Every origin node is killed, and its address loses all packets. */
    ORIGIN_OUTAGE {
        @Override
        void applyTo(Fleet fleet) throws IOException {
            fleet.setLinks(0, fleet.cluster.getOrigins());
            fleet.cluster.killNodes(ClusterNode.listIds(fleet.cluster.getOrigins()));
        }

        @Override
        int getDurationSeconds(FleetSettings settings) {
            return 2 * settings.durationSeconds();
        }
    },

    /** The mirrors and shields of half of the regions lose all packets. Their clients and the origin nodes remain. */
    HALF_FLEET {
        @Override
        void applyTo(Fleet fleet) throws IOException {
            loseRegions(fleet, fleet.regions.size() / 2);
        }
    },

    /** Like {@link #HALF_FLEET}, for two regions. */
    TWO_REGIONS {
        @Override
        void applyTo(Fleet fleet) throws IOException {
            loseRegions(fleet, 2);
        }
    },

    /** Every second mirror of each region loses all packets. */
    ALTERNATE_MIRRORS {
        @Override
        void applyTo(Fleet fleet) throws IOException {
            fleet.setLinks(
                    0,
                    fleet.regions.stream()
                            .flatMap(region -> Lists.partition(fleet.listMirrorsIn(region), 2).stream())
                            .map(List::getFirst)
                            .toList());
        }
    };

    static final double LOSS_PERCENT = 1;

    abstract void applyTo(Fleet fleet) throws IOException;

    int getDurationSeconds(FleetSettings settings) {
        return settings.durationSeconds();
    }

    String getFigurePrefix() {
        return name().toLowerCase(Locale.ROOT) + "_";
    }

    private static void loseRegions(Fleet fleet, int regionCount) throws IOException {
        fleet.setLinks(
                0,
                fleet.regions.stream()
                        .limit(regionCount)
                        .flatMap(region -> fleet.listMirrorsAndShieldsIn(region).stream())
                        .toList());
    }
}
