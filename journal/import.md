# Bulk import

## Problem

60M unsorted records, 84 GB as JSON Lines, arrive as a stream. They must become a store within 30 minutes,
in bounded memory, on a disk that holds little more than the finished store.

## Options

| Option | Result |
|---|---|
| Ordinary transactions | 4,500 edits/s on one core at full size: 3.7 hours by proportion |
| Sorted runs and one global merge | Not built. No run can be deleted before the end, so runs and store coexist (about 90 GB), and the merge is sequential |
| Partition by hash prefix, sort each in memory | Not built. The largest company alone is 1.4 GB |
| **Partition by hash prefix, with sorted runs inside each** | 11 minutes, 48.3 GB of disk for a 47.4 GB store, 2.3 GiB of memory |

Workers sort 64 MiB each and append one compressed run to each of 256 spill files. Each file is then merged
by one worker straight into table files, and deleted. Key ranges are disjoint, so RocksDB ingests the files
without compacting them. `bucket_bits` is needed only in the second pass, so it can follow from the record count.

## Measured

One run on 10 cores of a busy machine, with the generator in the same process:

| Pass | Seconds | CPU seconds |
|---|---|---|
| Generate, parse, sort, spill | 429 | 3,380 |
| Merge, hash, write | 232 | 1,560 |

The first version met the target with a factor of 2.7 to spare, so it was not tuned further.

## Details that needed a decision

- **Duplicates: the last line wins,** as it would if the lines were applied as puts. Refusing them would be
  stricter, but they are found only in the second pass, after the whole stream has been consumed.
- **The first invalid line is reported,** although lines are parsed in parallel. Every chunk that has been
  read is parsed, and the lowest line number wins.
- **Spill frames carry checksums.** Values are hashed after the round trip, so damage to a spill file would
  otherwise be signed as authentic.
- **Memory is not strictly constant.** A merge holds one 32 KiB frame per run, about 45 MB per worker at full
  size. A second merge level would remove that, at the price of rewriting everything once more.

## A wrong measurement

The first lookup benchmark after an import showed 190 µs for a page that later took 115 µs. RocksDB's file
writer drops what it writes from the page cache, so those were disk reads. The benchmark now reads the files first.

## The import's limits, at `7a349fac`

- Company names are normalised. A byte order mark, CRLF and blank lines are accepted.
- If a company and key occur more than once, **the last line wins**; the duplicates are counted.
- An error lists the invalid lines and their causes, and leaves no files. A line may have 1 MiB.
- Work happens in `<store>.importing`, which is renamed at the end. The next import removes what a killed
  one left.
- Free disk needed: the size of the finished store, about 0.6 times the values, plus 3%.
- It uses one worker per core and per 192 MiB of heap, up to 12. That heap suffices up to about 100 GB of
  input; beyond it, a worker needs about 0.6 MiB more per GB.
