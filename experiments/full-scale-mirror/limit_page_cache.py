"""Emulates a small page cache for one mirror. Arguments: PID DATA_DIRECTORY LIMIT_MIB. Needs Linux 6.5.

Once a second, it evicts random ranges of the directory's files until at most LIMIT_MIB are cached. The kernel would evict
the least recently used pages instead, so this overstates the misses.
"""
import ctypes
import os
import random
import sys
import time
from pathlib import Path

SYS_PROCESS_MADVISE, SYS_CACHESTAT, MADV_PAGEOUT = 440, 451, 21
PAGE_BYTES, RANGE_BYTES, MAX_RANGES_PER_ROUND = 4096, 2 << 20, 4000
pid, directory, limit_bytes = int(sys.argv[1]), Path(sys.argv[2]).resolve(), int(sys.argv[3]) << 20
libc = ctypes.CDLL(None)
pid_descriptor = os.pidfd_open(pid)
Pair = ctypes.c_uint64 * 2


def count_cached_bytes(descriptor: int, offset: int = 0, length: int = 0) -> int:
    counts = (ctypes.c_uint64 * 5)()
    libc.syscall(SYS_CACHESTAT, descriptor, Pair(offset, length), counts, 0)
    return counts[0] * PAGE_BYTES


def open_files() -> dict[str, int]:
    descriptors = {}
    for path in directory.rglob("*"):
        try:
            if path.is_file():
                descriptors[str(path)] = os.open(path, os.O_RDONLY)
        except FileNotFoundError:
            pass
    return descriptors


def find_mapping_addresses() -> dict[str, int]:
    mappings = (line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines())
    return {fields[-1]: int(fields[0].split("-")[0], 16) for fields in mappings if int(fields[2], 16) == 0}


def evict_range(descriptor: int, offset: int, length: int, mapping_address: int | None) -> int:
    cached_bytes = count_cached_bytes(descriptor, offset, length)
    if mapping_address is not None:
        libc.syscall(SYS_PROCESS_MADVISE, pid_descriptor, Pair(mapping_address + offset, length), 1, MADV_PAGEOUT, 0)
    os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)
    return cached_bytes - count_cached_bytes(descriptor, offset, length)


while Path(f"/proc/{pid}").exists():
    descriptors, addresses = open_files(), find_mapping_addresses()
    sizes = {path: os.fstat(descriptor).st_size for path, descriptor in descriptors.items()}
    total_bytes = sum(map(count_cached_bytes, descriptors.values()))
    print(time.strftime("%T"), f"file_mib={sum(sizes.values()) >> 20} cached_mib={total_bytes >> 20}", flush=True)
    for path in random.choices(list(sizes), list(sizes.values()), k=MAX_RANGES_PER_ROUND):
        if total_bytes <= limit_bytes:
            break
        offset = random.randrange(sizes[path]) // RANGE_BYTES * RANGE_BYTES
        total_bytes -= evict_range(descriptors[path], offset, min(RANGE_BYTES, sizes[path] - offset), addresses.get(path))
    for descriptor in descriptors.values():
        os.close(descriptor)
    time.sleep(1)
