#!/usr/bin/env python3
"""Usage: train_dictionary.py REVIEWS_FILE   Needs the zstandard package; the file has one review text per line.

Trains on half of the reviews, writes the dictionaries and the other half, and prints each dictionary's gain on that half.
The dictionary "common" has only phrases of at least 10 reviews, so it holds nothing that a takedown must erase.
"""

import collections
import random
import sys
from pathlib import Path

import zstandard

DICTIONARY_BYTES = 110_000
MIN_REVIEW_COUNT = 10

path = Path(sys.argv[1])
texts = path.read_text().replace("\\", "").replace('"', "'").splitlines()
random.Random(1).shuffle(texts)
training, held_out = texts[: len(texts) // 2], texts[len(texts) // 2 :]
path.with_suffix(".held-out").write_text("\n".join(held_out))


def format_pages(reviews):
    records = ['{"rating":5,"date":"2026-12-01","text":"%s"}' % text for text in reviews]
    return ["".join(records[start : start + 20]).encode() for start in range(0, len(records), 20)]


def collect_common_phrases():
    counts = collections.Counter()
    for words in map(str.split, training):
        counts.update({" ".join(words[start : start + length]) for length in (1, 2, 3) for start in range(len(words))})
    phrases = [phrase for phrase, count in counts.items() if count >= MIN_REVIEW_COUNT and len(phrase) > 4]
    content = ""
    for phrase in sorted(phrases, key=lambda phrase: -counts[phrase] * (len(phrase) - 3)):
        if phrase not in content:
            content = f" {phrase}{content}"
    return zstandard.ZstdCompressionDict(content.encode()[-DICTIONARY_BYTES:], zstandard.DICT_TYPE_RAWCONTENT)


def measure_bytes(dictionary):
    return sum(map(len, map(zstandard.ZstdCompressor(3, dictionary).compress, format_pages(held_out))))


trained = zstandard.train_dictionary(DICTIONARY_BYTES, format_pages(training))
for name, dictionary in {"trained": trained, "common": collect_common_phrases()}.items():
    path.with_suffix("." + name).write_bytes(dictionary.as_bytes())
    print(f"{name}: {len(dictionary)} bytes, ratio {measure_bytes(dictionary) / measure_bytes(None):.3f}")
