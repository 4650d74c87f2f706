#!/usr/bin/env python3
"""Simulates which share of the review bytes a client already holds in memory, and could revalidate instead of download.

Reads and edits follow the harness's Dataset. A review of the held page stays useful unless newer ones displaced it.
The cost of the fingerprints and of a difference's instructions is ignored, so each figure is an upper bound.
"""

import math
import random

PAGE_SIZE = 20
NEW_REVIEWS_PER_SECOND = 0.45 * 300
LOOKUP_COUNT = 1_000_000
GAPS = {
    "reference": lambda: random.expovariate(150_000 / 1_000_000),
    "browsing": lambda: random.lognormvariate(math.log(60), 2.5),
}


def compute_record_share(rank, company_count):
    return ((2 * rank + 3) ** 0.15 - (2 * rank + 1) ** 0.15) / ((2 * company_count + 1) ** 0.15 - 1)


def simulate_saving(record_count, traffic, retention_seconds):
    company_count = record_count // 10
    held_since, now, total_count, held_count = {}, 0, 0, 0
    for _ in range(LOOKUP_COUNT):
        now += GAPS[traffic]()
        if traffic == "reference" and random.random() < 0.02:
            held_since.clear()
        if random.random() < 0.25:
            continue
        rank = round(0.5 * (2 * company_count + 1) ** random.random()) - 1
        share = compute_record_share(max(rank, 0), company_count)
        review_count = min(PAGE_SIZE, 0.9 * record_count * share)
        age = now - held_since.get(rank, -math.inf)
        total_count += review_count
        if age <= retention_seconds:
            held_count += max(0, min(review_count, PAGE_SIZE - age * NEW_REVIEWS_PER_SECOND * share))
        held_since[rank] = now
    return held_count / total_count


random.seed(1)
for traffic in GAPS:
    savings = {seconds: simulate_saving(60_000_000, traffic, seconds) for seconds in (60, 300, 3600)}
    print(traffic, ", ".join(f"{seconds} s: {saving:.1%}" for seconds, saving in savings.items()))
