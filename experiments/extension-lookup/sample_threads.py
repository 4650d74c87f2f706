"""Prints the running and the runnable time of the threads below a process, in ms per second, by program and thread.

Usage: sample_threads.py PID SECONDS
"""
import collections
import pathlib
import re
import sys
import time


def read_threads(pid, times):
    try:
        process = pathlib.Path("/proc", pid)
        command = (process / "cmdline").read_text()
        program = (process / "comm").read_text().strip()
        if program == "chromium":
            kinds = re.findall(r"(?:--type=|--utility-sub-type=|--(?=extension-process))([a-z]+)", command)
            program = kinds[-1] if kinds else "browser"
        for task in (process / "task").iterdir():
            name = re.sub(r"\d+", "", (task / "comm").read_text().strip()) if program not in ("java", "node") else ""
            running_ns, runnable_ns, _ = map(int, (task / "schedstat").read_text().split())
            times[task.name, program, name] = (running_ns, runnable_ns)
            for child in (task / "children").read_text().split():
                read_threads(child, times)
    except OSError:
        pass  # The process or thread has ended.
    return times


seconds = float(sys.argv[2])
before = read_threads(sys.argv[1], {})
time.sleep(seconds)
totals = collections.defaultdict(lambda: [0, 0])
for key, after in read_threads(sys.argv[1], {}).items():
    for index in (0, 1):
        totals[key[1:]][index] += (after[index] - before.get(key, (0, 0))[index]) / 1e6 / seconds
for (program, name), (running_ms, runnable_ms) in sorted(totals.items(), key=lambda item: -item[1][0])[:14]:
    print(f"{program}/{name} {running_ms:.0f}+{runnable_ms:.0f}", end="; ")
print("all", *(round(sum(times[index] for times in totals.values())) for index in (0, 1)))
