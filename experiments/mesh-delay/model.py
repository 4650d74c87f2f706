#!/usr/bin/env python3
"""Models the time from the origin's announcement until a mirror has a version's manifest and its shard's delta.

1,400 mirrors of one shard each in 8 regions; 20% are offline, and 5% of the rest relay nothing. See journal/dissemination.md.
"""
import heapq, random
from collections import defaultdict

MEAN_PROCESSING_MILLIS = 25


def get_region(mirror):
    return mirror % 8


def get_shard(mirror):
    return mirror // 8 % 16


def sample_hop_millis(first_region, second_region, round_trips):
    return round_trips * (30 if first_region == second_region else 150) + random.expovariate(1 / MEAN_PROCESSING_MILLIS)


def select_upstreams(mirror, candidates, regional_count, remote_count):
    regional = [other for other in candidates if other != mirror and get_region(other) == get_region(mirror)]
    remote = [other for other in candidates if get_region(other) != get_region(mirror)]
    return random.sample(regional, min(regional_count, len(regional))) + random.sample(remote, remote_count)


def compute_arrivals(slots, subscribers, manifest_millis, origin_pushes):
    """Returns each mirror's first arrival time. A download starts after the announcement and after manifest_millis."""
    def sample_arrival(sent_millis, sender_region, mirror):
        announced_millis = sent_millis + (15 if sender_region == get_region(mirror) else 75)
        start_millis = max(announced_millis, manifest_millis.get(mirror, 0))
        return start_millis + sample_hop_millis(sender_region, get_region(mirror), 1), mirror

    def sample_push(origin_region, mirror):
        return max(sample_hop_millis(origin_region, get_region(mirror), 0.5), manifest_millis.get(mirror, 0)), mirror

    queue = sorted(sample_push(index % 5, mirror) if origin_pushes else sample_arrival(0, index % 5, mirror)
                   for index, mirror in slots)
    arrivals = {}
    while queue:
        millis, mirror = heapq.heappop(queue)
        if mirror not in arrivals:
            arrivals[mirror] = millis
            for subscriber in subscribers[mirror]:
                heapq.heappush(queue, sample_arrival(millis, get_region(mirror), subscriber))
    return arrivals


def sample_delays(shard_links_announce_manifests, origin_pushes, shard_slots_with_manifest):
    mirrors = random.sample(range(1400), 1120)
    relaying = set(mirrors[56:])
    holders = [[mirror for mirror in mirrors if get_shard(mirror) == shard] for shard in range(16)]
    manifest_subscribers, delta_subscribers = defaultdict(list), defaultdict(list)
    for mirror in mirrors:
        for upstream in relaying.intersection(select_upstreams(mirror, mirrors, 2, 1)):
            manifest_subscribers[upstream].append(mirror)
        for upstream in relaying.intersection(select_upstreams(mirror, holders[get_shard(mirror)], 3, 2)):
            delta_subscribers[upstream].append(mirror)
            if shard_links_announce_manifests:
                manifest_subscribers[upstream].append(mirror)
    delta_slots = [slot for members in holders for slot in enumerate(random.sample(members, 6))]
    manifest_slots = [*enumerate(random.sample(mirrors, 6)),
                      *(slot for slot in delta_slots if slot[0] < shard_slots_with_manifest)]
    manifests = compute_arrivals(manifest_slots, manifest_subscribers, {}, origin_pushes)
    if not shard_links_announce_manifests:
        # The manifest then arrives with the delta, so only the slots' holders wait for it.
        manifests = {mirror: manifests.get(mirror, 10_000) for _, mirror in delta_slots}
    return compute_arrivals(delta_slots, delta_subscribers, manifests, origin_pushes).values()


random.seed(1)
for setting in [(False, False, 0), (True, False, 0), (False, True, 0), (True, True, 0), (True, True, 1), (True, True, 6)]:
    delays = sorted(millis for _ in range(20) for millis in sample_delays(*setting))
    print(setting, f"mean {sum(delays) / len(delays):.0f} ms, p99 {delays[len(delays) * 99 // 100]:.0f} ms")
