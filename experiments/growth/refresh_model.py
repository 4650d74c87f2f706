"""Prints a small mirror's local share at 60M records against its refreshes per second, for two orders of refreshing.

A refreshed key always hits. Any other cached key hits if it was read since its bucket last changed. Both are Poisson processes.
"""
import math
import random
from typing import NamedTuple

COMPANY_COUNT, RECORD_COUNT, LOOKUP_RATE, CACHED_KEY_COUNT, HELD_SHARE = 6_000_000, 60e6, 134, 400_000, 1 / 16


class KeyGroup(NamedTuple):
    read_rate: float
    edit_share: float
    key_count: int


def count_records_before(rank: int) -> float:
    return rank + 54e6 * ((2 * rank + 1) ** 0.15 - 1) / ((2 * COMPANY_COUNT + 1) ** 0.15 - 1)


def get_edit_share(rank: int) -> float:
    return (count_records_before(rank + 1) - count_records_before(rank)) / RECORD_COUNT


def draw_neighbour_share() -> float:
    return sum(get_edit_share(random.randrange(COMPANY_COUNT)) for _ in range(random.choice([4, 5, 6, 7, 7])))


def list_cached_groups() -> list[KeyGroup]:
    groups, cached, rank = [], [], 0
    while rank < COMPANY_COUNT:
        count = max(1, rank // 500)
        rate = LOOKUP_RATE * math.log((2 * (rank + count) + 1) / (2 * rank + 1)) / math.log(2 * COMPANY_COUNT + 1) / count
        groups.append(KeyGroup(0.75 * rate, get_edit_share(rank) + draw_neighbour_share(), count))
        groups.append(KeyGroup(0.25 * rate, draw_neighbour_share(), count))
        rank += count
    remaining_count = CACHED_KEY_COUNT
    for group in sorted(groups, reverse=True):
        if remaining_count >= 0:
            cached.append(group)
        remaining_count -= group.key_count
    return cached


def compute_local_share(groups: list[KeyGroup], edit_rate: int, refresh_rate: int, orders_by_reads: bool) -> float:
    budget, hit_rate = refresh_rate / (1 - HELD_SHARE), 0.0
    rates = [(group.read_rate, 1 - math.exp(-group.edit_share * edit_rate), group.key_count) for group in groups]
    for reads, changes, count in sorted(rates, key=lambda rate: -rate[0] / (1 if orders_by_reads else rate[1])):
        budget -= changes * count
        hit_rate += count * reads * (1 if budget >= 0 else reads / (reads + changes))
    return HELD_SHARE + (1 - HELD_SHARE) * hit_rate / LOOKUP_RATE


random.seed(1)
cached_groups = list_cached_groups()
for refresh_rate in (0, 180, 270, 450, 540, 900):
    shares = (compute_local_share(cached_groups, 3000, refresh_rate, by_reads) for by_reads in (True, False))
    print("{} refreshes/s: {:.1%} by reads, {:.1%} by reads per change".format(refresh_rate, *shares))
