"""Simulates the two cache tiers under the reference workload of `bench mirror`: python3 simulate_cache.py

Prints events per 100 lookups. Entry sizes and the lookup rate are assumptions; see journal/section-cache.md.
"""

import bisect
import itertools
import random
from collections import Counter, deque
from dataclasses import dataclass

COMPANY_COUNT = 100_000
BUCKET_COUNT = 16_384
LOOKUPS_PER_SECOND = 18_000
EDITS_PER_SECOND = 300
OUTLINE_BYTES = 2400
MAX_FREQUENCY = 6

RECORDS_BEFORE = [
    rank + round(900_000 * ((2 * rank + 1) ** 0.15 - 1) / ((2 * COMPANY_COUNT + 1) ** 0.15 - 1))
    for rank in range(COMPANY_COUNT + 1)
]
ZIPF_WEIGHTS = list(itertools.accumulate(1 / (rank + 1) for rank in range(COMPANY_COUNT)))
# The buckets of the present companies, then of the absent ones.
BUCKETS = random.Random(1).choices(range(BUCKET_COUNT), k=2 * COMPANY_COUNT)


def count_reviews(rank):
    return RECORDS_BEFORE[rank + 1] - RECORDS_BEFORE[rank] - 1


def compute_entry_bytes(key):
    kind, index = key
    if kind == "outline":
        return OUTLINE_BYTES
    review_count = min(20, count_reviews(index))
    return 200 + review_count * (700 if review_count > 12 else 780)


@dataclass
class Entry:
    key: tuple
    version: int
    was_read: bool
    frequency: int = 0


class LogCache:
    def __init__(self, mebibytes, on_eviction):
        self.free_bytes = mebibytes << 20
        self.on_eviction = on_eviction
        self.log = deque()
        self.index = {}
        self.is_full = False

    def append_entry(self, entry):
        self.index[entry.key] = entry
        self.log.append(entry)
        self.free_bytes -= compute_entry_bytes(entry.key)
        while self.free_bytes < 0:
            self.is_full = True
            oldest = self.log.popleft()
            if self.index.get(oldest.key) is oldest:
                if oldest.frequency > 0:
                    oldest.frequency -= 1
                    self.log.append(oldest)
                    continue
                self.on_eviction(self.index.pop(oldest.key))
            self.free_bytes += compute_entry_bytes(oldest.key)


class Simulation:
    def __init__(self, memory_mib, file_mib, admission):
        self.random = random.Random(2)
        self.admission = admission
        self.memory = LogCache(memory_mib, self.offer_to_file)
        self.file = LogCache(file_mib, lambda entry: None)
        self.versions = Counter()
        self.events = Counter()

    def offer_to_file(self, entry):
        decisions = {"all": True, "read": entry.was_read, "quarter": self.random.random() < 0.25}
        if not self.file.is_full or decisions[self.admission]:
            self.events["file write"] += 1
            self.file.append_entry(Entry(entry.key, entry.version, entry.was_read))

    def read_entry(self, key):
        entry = self.memory.index.get(key) or self.file.index.get(key)
        if entry and entry.version == self.versions[key]:
            entry.frequency = min(MAX_FREQUENCY, entry.frequency + 1)
            entry.was_read = True
            return
        self.events[key[0] + (" outdated" if entry else " absent")] += 1
        self.file.index.pop(key, None)
        self.memory.append_entry(Entry(key, self.versions[key], entry is not None))

    def read_page(self, rank):
        self.read_entry(("outline", BUCKETS[rank]))
        self.read_entry(("page", rank))

    def apply_edits(self, edit_count):
        for _ in range(edit_count):
            rank = bisect.bisect(RECORDS_BEFORE, self.random.randrange(RECORDS_BEFORE[-1])) - 1
            self.versions["outline", BUCKETS[rank]] += 1
            percentile = self.random.randrange(100)
            if percentile < 45 or (percentile >= 80 and self.random.random() * count_reviews(rank) < 20):
                self.versions["page", rank] += 1

    def run_load(self, seconds):
        ranks = self.random.choices(range(COMPANY_COUNT), cum_weights=ZIPF_WEIGHTS, k=seconds * LOOKUPS_PER_SECOND)
        for index, rank in enumerate(ranks):
            if index % (LOOKUPS_PER_SECOND // EDITS_PER_SECOND) == 0:
                self.apply_edits(1)
            if index % 4 == 0:
                self.read_entry(("outline", BUCKETS[COMPANY_COUNT + rank]))
            else:
                self.read_page(rank)

    def measure_events(self):
        """Follows the benchmark: every answer once, a warm-up, then three runs between the peers' turns."""
        for rank in range(COMPANY_COUNT):
            self.read_page(rank)
        self.apply_edits(30 * EDITS_PER_SECOND)
        self.run_load(20)
        totals = Counter()
        for _ in range(3):
            self.apply_edits(8 * EDITS_PER_SECOND)
            self.run_load(1)
            self.events.clear()
            self.run_load(3)
            totals += self.events
        return {name: round(100 * count / (9 * LOOKUPS_PER_SECOND), 1) for name, count in sorted(totals.items())}


for settings in [(80, 130, "all"), (80, 130, "quarter"), (80, 130, "read"), (80, 230, "read"), (80, 640, "read")]:
    print(*settings, Simulation(*settings).measure_events())
