#!/usr/bin/env python3
"""Models the busiest uplink among one region's small mirrors. See journal/fleet.md."""

import collections
import random
import statistics

MIRROR_COUNT = 175
SHARD_COUNT = 16
FAULTY_SHARE = 0.1
CLIENTS_PER_MIRROR = 103
TRIAL_COUNT = 300
# Measured on 766 machines.
MEAN_MBPS = 18.4
# Estimated in journal/routing.md: 5 KB of forwarded sections for each 10.5 KB sent to a client.
FORWARDED_BYTE_SHARE = 5 / 15.5


def compute_max_mbps(generator, offline_share, warm_holder_count, has_even_clients):
    mirrors = generator.sample(range(MIRROR_COUNT), round(MIRROR_COUNT * (1 - offline_share) * (1 - FAULTY_SHARE)))
    client_counts = collections.Counter(
        mirrors * CLIENTS_PER_MIRROR
        if has_even_clients
        else generator.choices(mirrors, k=CLIENTS_PER_MIRROR * len(mirrors))
    )
    loads = {mirror: client_counts[mirror] * (1 - FORWARDED_BYTE_SHARE) for mirror in mirrors}
    for shard in range(SHARD_COUNT):
        holders = [mirror for mirror in mirrors if mirror % SHARD_COUNT == shard]
        for requester in mirrors:
            selected = generator.sample(holders, min(warm_holder_count, len(holders)))
            for holder in selected:
                loads[holder] += client_counts[requester] * FORWARDED_BYTE_SHARE / SHARD_COUNT / len(selected)
    return MEAN_MBPS * max(loads.values()) / CLIENTS_PER_MIRROR


def main():
    generator = random.Random(1)
    print("offline_share warm_holders even_clients median_mbps p90_mbps")
    for offline_share in (0.5, 0.2):
        for options in ((3, False), (3, True), (MIRROR_COUNT, False)):
            samples = [compute_max_mbps(generator, offline_share, *options) for _ in range(TRIAL_COUNT)]
            deciles = statistics.quantiles(samples, n=10)
            print(offline_share, *options, f"{deciles[4]:.1f} {deciles[8]:.1f}")


if __name__ == "__main__":
    main()
