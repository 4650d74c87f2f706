"""Records a host's counters every second, and those of its nodes at the boundaries of the measured phases."""

import gzip
import json
import os
import ssl
import time
import urllib.request
from concurrent.futures import Future, ThreadPoolExecutor
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path

from bundle import Json

Counters = dict[str, float]


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def subtract_counters(last: Counters, first: Counters) -> Counters:
    return {name: value - first.get(name, 0) for name, value in last.items()}


def read_fields(path: Path) -> dict[str, str]:
    """Returns the first value of each `name: value` line."""
    return {
        fields[0].rstrip(":"): fields[1] for line in path.read_text().splitlines() if len(fields := line.split()) > 1
    }


class NodeProbe:
    def __init__(self, node: Json, network_directory: Path) -> None:
        self.node_id = node["id"]
        self.url = node["url"]
        self.directory = network_directory / node["id"]
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=network_directory / "ca.pem")),
        )

    def read_pid(self) -> int:
        return int((self.directory / "process.pid").read_text())

    def fetch_metrics(self) -> Counters:
        """Returns no samples if the node does not answer, as some faulty mirrors do not."""
        try:
            with self.opener.open(self.url + "/metrics", timeout=2) as response:
                lines = response.read().decode().splitlines()
        except (OSError, HTTPException):
            return {}
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[:1].isalpha())}

    def read_counters(self) -> Counters | None:
        """Returns None if the process has exited or does not answer."""
        process_directory = Path(f"/proc/{self.read_pid()}")
        try:
            user_ticks, system_ticks = (process_directory / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
            counters: Counters = {
                "pid": self.read_pid(),
                "cpu_seconds": (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"),
                "anonymous_bytes": 1024 * int(read_fields(process_directory / "status")["RssAnon"]),
                "written_bytes": int(read_fields(process_directory / "io")["write_bytes"]),
            }
        except (OSError, KeyError):
            return None
        metrics = self.fetch_metrics()
        return counters | metrics if metrics else None


def read_host_counters(interface: str) -> Counters:
    user, nice, system, idle, io_wait, irq, soft_irq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    )
    tcp = dict(zip(names, values, strict=True))
    return {
        "seconds": time.monotonic(),
        "user_ticks": user + nice,
        "kernel_ticks": system + irq + soft_irq,
        "disk_ticks": io_wait,
        "idle_ticks": idle,
        "steal_ticks": steal,
        "sent_bytes": int(Path(f"/sys/class/net/{interface}/statistics/tx_bytes").read_text()),
        "received_bytes": int(Path(f"/sys/class/net/{interface}/statistics/rx_bytes").read_text()),
        "sent_segments": int(tcp["OutSegs"]),
        "retransmitted_segments": int(tcp["RetransSegs"]),
    }


def record_samples(run: Json, interface: str, probes: list[NodeProbe], output_directory: Path) -> None:
    """Writes samples.json.gz: each host counter's growth in every second, and the nodes' counters by offset."""
    boundaries = {phase[key] for phase in run["phases"] for key in ("measured_from", "end")}
    host_samples = []
    node_tasks: dict[str, dict[int, Future[Counters | None]]] = {probe.node_id: {} for probe in probes}
    with ThreadPoolExecutor(len(probes) + 1) as executor:
        for offset in range(run["total_seconds"] + 1):
            sleep_until(run["start_at"] + offset)
            host_samples.append(read_host_counters(interface))
            for probe in probes if offset in boundaries else ():
                node_tasks[probe.node_id][offset] = executor.submit(probe.read_counters)
    samples = {
        "host": {
            name: [round(after[name] - before[name], 3) for before, after in pairwise(host_samples)]
            for name in host_samples[0]
        },
        "nodes": {
            node_id: {offset: task.result() for offset, task in tasks.items()} for node_id, tasks in node_tasks.items()
        },
    }
    (output_directory / "samples.json.gz").write_bytes(gzip.compress(json.dumps(samples).encode()))
