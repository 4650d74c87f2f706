"""Seeds one mirror of a running test cluster from an empty disk, on one processor, and prints where its time went.

Arguments: FINCHPOST MIRROR_DIRECTORY. The mirror must be stopped. Its data, except its key, is deleted first.
"""
import collections
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

finchpost, directory = sys.argv[1], Path(sys.argv[2])
config = json.loads((directory / "mirror.json").read_text())
context = ssl.create_default_context(cafile=directory.parent / "ca.pem")


def fetch_text(path: str) -> str:
    with urllib.request.urlopen(f"https://{config['server']['listen']}{path}", context=context, timeout=5) as response:
        return response.read().decode()


def read_metric(metrics: str, name: str) -> float:
    return sum(map(float, re.findall(rf"^finchpost_{name}\S* (\S+)$", metrics, re.M)))


key_file = directory / "data" / "mirror.key"
key_file.rename(directory / key_file.name)
shutil.rmtree(key_file.parent)
key_file.parent.mkdir()
(directory / key_file.name).rename(key_file)
start = time.monotonic()
mirror = subprocess.Popen(
    [finchpost, "mirror", "run", "--config", directory / "mirror.json"],
    env=os.environ | {"JDK_JAVA_OPTIONS": "-XX:ActiveProcessorCount=1 " + os.environ.get("JDK_JAVA_OPTIONS", "")},
    stdout=(directory / "seed.log").open("w"), stderr=subprocess.STDOUT)
print("pid", mirror.pid, flush=True)
process = Path(f"/proc/{mirror.pid}")
milestones: dict[str, float] = {}
max_remaining = max_rss_kib = 0.0
while "all" not in milestones and mirror.poll() is None:
    time.sleep(1)
    max_rss_kib = max(max_rss_kib, int(re.findall(r"RssAnon:\s+(\d+)", (process / "status").read_text())[0]))
    try:
        metrics, shards = fetch_text("/metrics"), json.loads(fetch_text("/v1/shards"))["shards"]
    except OSError:
        continue
    remaining = read_metric(metrics, "repair_remaining_buckets")
    max_remaining = max(max_remaining, remaining)
    for name, share in (("start", 1), ("half", 0.5), ("90%", 0.1), ("all", 0)):
        if 0 < max_remaining and remaining <= share * max_remaining and (share > 0 or shards):
            milestones.setdefault(name, round(time.monotonic() - start))


def read_cpu_seconds(task: Path) -> float:
    return sum(map(int, (task / "stat").read_text().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")


cpu_by_thread: dict[str, float] = collections.defaultdict(float)
for task in (process / "task").iterdir():
    cpu_by_thread[re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())] += read_cpu_seconds(task)
cpu_by_thread["repair steps (ended)"] = read_cpu_seconds(process) - sum(cpu_by_thread.values())
print("seconds until buckets were done:", milestones)
print("cpu_seconds", read_cpu_seconds(process), {name: round(value, 1) for name, value in cpu_by_thread.items() if value >= 0.5})
print("received_gb", read_metric(metrics, "repair_transferred_bytes_total") / 1e9, "max_rss_anon_mib", round(max_rss_kib / 1024))
print("written_gb", int(re.findall(r"^write_bytes: (\d+)", (process / "io").read_text(), re.M)[0]) / 1e9,
      "stored_gb", sum(file.stat().st_size for file in (directory / "data").rglob("*.sst")) / 1e9)
mirror.terminate()
mirror.wait()
