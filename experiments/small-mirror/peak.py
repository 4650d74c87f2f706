"""Measures a region of packaged one-core mirrors at their share of the peak, and its return under that load.

All mirrors are alike, so each serves as many forwards and refreshes as it requests.
"""
import argparse
import collections
import itertools
import json
import os
import re
import shutil
import ssl
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("finchpost", help="bin/finchpost of an unpacked package")
parser.add_argument("directory", type=Path, help="a cluster in it is reused, with its page files")
parser.add_argument("--mirror-count", type=int, default=16)
parser.add_argument("--holder-count", type=int, default=2, help="per shard")
parser.add_argument("--record-count", type=int, default=1_000_000)
parser.add_argument("--page-file-mib", type=int, help="default: 3 GiB per 60M records")
parser.add_argument("--lookup-rate", type=int, default=134, help="per mirror")
parser.add_argument("--edit-rate", type=int, default=300)
parser.add_argument("--interval-seconds", type=int, default=30)
parser.add_argument("--interval-count", type=int, default=4)
parser.add_argument("--return-seconds", type=int, default=0, help="then restart all mirrors, half with empty disks")
parser.add_argument("--seed-again", action="store_true", help="start the mirrors with empty disks")
parser.add_argument("--variants", nargs="+", default=[""], help="the mirrors take these in turn: [another bin/finchpost] [ JVM options]")
options = parser.parse_args()
directory, finchpost = options.directory, options.finchpost
records_option = f"--records={options.record_count}"
processors = sorted(os.sched_getaffinity(0))
mirror_processors, other_processors = processors[-options.mirror_count:], processors[:-options.mirror_count]
os.sched_setaffinity(0, other_processors)
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
RAMP_SECONDS = 20
ABSENCE_SECONDS = 20
LOAD_SECONDS = options.interval_seconds * options.interval_count + 5 + (
    options.return_seconds and ABSENCE_SECONDS + options.return_seconds)


def run_cluster_command(*arguments, **keywords):
    command = [finchpost, "cluster", *arguments, f"--directory={directory}"]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, **keywords).stdout


class Mirror:
    def __init__(self, node, processor, variant):
        self.variant = variant
        self.directory, self.url, self.processor = directory / node["id"], node["url"], processor
        self.context = ssl.create_default_context(cafile=directory / "ca.pem")
        config = json.loads((self.directory / "mirror.json").read_text())
        config["disk_cache_bytes"] = (options.page_file_mib or 3072 * options.record_count // 60_000_000) << 20
        (self.directory / "mirror.json").write_text(json.dumps(config))
        if options.seed_again:
            self.wipe_disk()
        self.start()

    def wipe_disk(self):
        for name in ("store", "pages"):
            shutil.rmtree(self.directory / "data" / name, ignore_errors=True)

    def start(self):
        program, _, java_options = self.variant.partition(" ")
        command = ["taskset", "-c", str(self.processor), program or finchpost, "mirror", "run", f"--config={self.directory}/mirror.json"]
        with open(self.directory / "process.log", "a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | {"_JAVA_OPTIONS": java_options},
                                            preexec_fn=lambda: os.setpriority(os.PRIO_PROCESS, 0, 0))

    def read_counters(self):
        try:
            with urllib.request.urlopen(self.url + "/metrics", context=self.context, timeout=10) as response:
                samples = re.findall(r"^finchpost_(\S+) (\S+)$", response.read().decode(), re.M)
        except OSError:
            samples = []
        counters = collections.Counter({name: float(value) for name, value in samples})
        process_directory = Path(f"/proc/{self.process.pid}")
        counters["cpu"] = read_cpu(process_directory)[1]
        counters["rss_anon_mib"] = int(re.search(r"RssAnon:\s+(\d+)", (process_directory / "status").read_text())[1]) / 1024
        for task in (process_directory / "task").iterdir():
            name, seconds = read_cpu(task)
            counters["thread " + re.sub(r"mirror-\d+-|[-\d]+$", "", name)] += seconds
        return counters


def read_cpu(path):
    """Returns the name and the processor seconds of a process or thread."""
    try:
        name, fields = (path / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    except OSError:
        return "exited", 0
    return name, sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND


def report_intervals(label, mirrors, interval_seconds, interval_count):
    """Prints the means per mirror. `slow_percent` counts the lookups that spent over 100 ms in the mirror."""
    after, ended_at = [mirror.read_counters() for mirror in mirrors], time.time()
    for _ in range(interval_count):
        time.sleep(interval_seconds)
        before, after = after, [mirror.read_counters() for mirror in mirrors]
        started_at, ended_at = ended_at, time.time()
        rates = collections.Counter()
        for first, last in zip(before, after):
            for name, value in last.items():
                rates[name] += (value - first[name]) / (ended_at - started_at) / len(mirrors)
        lookups = max(1e-9, rates["lookup_duration_seconds_count"])
        figures = {
            "lookups": lookups,
            "local_percent": 100 * rates['lookups_total{source="local"}'] / lookups,
            "cpu_percent": 100 * rates["cpu"],
            "mean_ms": 1000 * rates["lookup_duration_seconds_sum"] / lookups,
            "slow_percent": 100 - 100 * rates['lookup_duration_seconds_bucket{le="0.1"}'] / lookups,
            "refreshes": rates["refreshed_sections_total"],
            "connections": rates["http_accepted_connections_total"],
            "sent_mbps": 8e-6 * rates["network_sent_bytes_total"],
            "max_rss_anon_mib": max(counters["rss_anon_mib"] for counters in after),
        }
        threads = [f"{name[7:]}:{100 * rate:.1f}" for name, rate in rates.most_common() if name.startswith("thread ") and rate > 0.004]
        print(" ".join([label, *(f"{name}={value:.1f}" for name, value in figures.items()), "|", *threads]) + "\n", end="", flush=True)


def wait_until_synced(label, mirrors):
    started_at = time.time()
    while not all(mirror.read_counters()["mirror_synced"] for mirror in mirrors):
        time.sleep(1)
    cpu_seconds = sum(mirror.read_counters()["cpu"] for mirror in mirrors) / len(mirrors)
    print(f"{label} synced_seconds={time.time() - started_at:.1f} cpu_seconds={cpu_seconds:.1f}\n", end="", flush=True)


def report_return(index, group):
    with ThreadPoolExecutor() as executor:
        executor.submit(wait_until_synced, f"old-disk-{index}", group[:len(group) // 2])
        executor.submit(wait_until_synced, f"empty-disk-{index}", group[len(group) // 2:])
        report_intervals(f"return-{index}", group, 10, options.return_seconds // 10)


def run_per_variant(task):
    count = len(options.variants)
    with ThreadPoolExecutor(count) as executor:
        list(executor.map(task, range(count), [mirrors[index::count] for index in range(count)]))


def start_load(kind, config_name, *arguments):
    return subprocess.Popen(
        [finchpost, "load", kind, f"--config={directory}/{config_name}", records_option, f"--output={directory}/{kind}.result",
         f"--warmup={RAMP_SECONDS}", f"--duration={LOAD_SECONDS}", *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


mirrors, loads = [], []
is_new = not directory.exists()
try:
    if is_new:
        source = subprocess.Popen([finchpost, "generate", records_option], stdout=subprocess.PIPE)
        run_cluster_command("up", "--detach", "--tls", "--origins=1", f"--mirrors={options.mirror_count}", "--import=/dev/stdin",
                            f"--mirror-coverage={options.holder_count / options.mirror_count}", "--uplink-mbps=40", stdin=source.stdout, stderr=subprocess.DEVNULL)
        run_cluster_command("down")
    run_cluster_command("start", "--wait", "origin-0")
    nodes = [node for node in json.loads(run_cluster_command("status", "--json"))["nodes"] if node["role"] == "mirror"]
    for node, processor, variant in zip(nodes, mirror_processors, itertools.cycle(options.variants)):
        mirrors.append(Mirror(node, processor, variant))
    wait_until_synced("start", mirrors)
    (directory / "mirror.pid").write_text(str(mirrors[0].process.pid))
    # A reused cluster continues the edit stream.
    edit_count_file = directory / "edit-count"
    first_edit = 0 if is_new else int(edit_count_file.read_text())
    edit_limit = first_edit + options.edit_rate * (RAMP_SECONDS + LOAD_SECONDS)
    edit_count_file.write_text(str(edit_limit))
    rate = options.lookup_rate * options.mirror_count
    loads.append(start_load("write", "admin.json", f"--rate={options.edit_rate}", f"--first-edit={first_edit}"))
    loads.append(start_load("read", "client.json", f"--rate={rate}", f"--clients={min(rate, 1500)}", f"--edit-limit={edit_limit}"))
    time.sleep(RAMP_SECONDS / 2)
    run_per_variant(lambda index, group: report_intervals(f"peak-{index}", group, options.interval_seconds, options.interval_count))
    if options.return_seconds:
        for mirror in mirrors:
            mirror.process.kill()
        time.sleep(ABSENCE_SECONDS)
        for index, mirror in enumerate(mirrors):
            if index >= options.mirror_count // 2:
                mirror.wipe_disk()
            mirror.start()
        run_per_variant(report_return)
    if is_new:
        for load in loads:
            load.wait()
        subprocess.run([finchpost, "load", "report", directory / "read.result", directory / "write.result"], check=True)
finally:
    for process in loads + [mirror.process for mirror in mirrors]:
        process.kill()
    run_cluster_command("down")
