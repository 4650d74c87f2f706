"""The commands that run on each host."""

import gzip
import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from bundle import Bundle, Json, read_json, run_command, write_json
from clients import ClientCommands, list_data_options
from kernel import configure_kernel, find_interface
from sampler import NodeProbe, read_host_counters, record_samples, sleep_until, subtract_counters
from waits import REGIONAL_ROUND_TRIP_MILLIS

SAVED_LOG_BYTES = 60_000


class Host:
    def __init__(self, bundle: Bundle, index: int, role: str, data_directory: Path, output_directory: Path) -> None:
        self.bundle = bundle
        self.plan = bundle.read_plan()
        hosts = bundle.read_hosts()
        if index not in range(len(hosts)) or hosts[index]["role"] != role:
            raise ValueError(f"hosts.json has no host with index {index} and role '{role}'")
        self.spec: Json = hosts[index] | {"index": index}
        self.all_ids = self.spec["node_ids"] + self.spec["offline_ids"]
        self.network_directory = data_directory / "network"
        self.output_directory = output_directory
        peer = next(node for node in self.plan["nodes"] if node["id"] not in self.all_ids)
        self.interface = find_interface(socket.gethostbyname(urlsplit(peer["url"]).hostname))
        if not self.network_directory.exists():
            data_directory.mkdir(parents=True, exist_ok=True)
            run_command("tar", "-xf", bundle.directory / "setup/network.tar.gz", "-C", data_directory)

    def import_records(self, release: str) -> None:
        """Import the generated records, on the host of the first origin node."""
        finchpost = self.bundle.install_release(release)
        if "origin-0" in self.spec["node_ids"]:
            config_file = self.network_directory / "origin-0/origin.json"
            with subprocess.Popen(
                [str(finchpost), "generate", *list_data_options(self.plan)], stdout=subprocess.PIPE
            ) as source:
                run_command(finchpost, "origin", "import", "--config", config_file, "-", stdin=source.stdout)
            if source.returncode:
                raise subprocess.CalledProcessError(source.returncode, source.args)

    def start_release(self, release: str, uncapped: bool) -> None:
        """Start or restart this host's nodes, wait until they have their data, and record what that took."""
        finchpost = self.bundle.install_release(release)
        if self.all_ids:
            run_command(finchpost, "cluster", "kill", "--directory", self.network_directory, *self.all_ids)
        mtu = self.plan["mtu_per_region"][int(self.spec["region"].removeprefix("region-"))]
        configure_kernel(self.interface, mtu, finchpost.with_name("tune-tcp") if self.all_ids else None)
        self.configure_nodes(uncapped)
        # A power loss must not empty the configuration files.
        run_command("sync", "--file-system", self.network_directory)
        result = self.start_nodes(finchpost, self.all_ids)
        result_file = self.output_directory / "start.json"
        if not result_file.exists():
            write_json(result_file, result)
        print(f"ready after {max(result['ready_seconds'].values(), default=0):.0f} s")

    def restart_nodes(self, name: str) -> None:
        """Start this host's nodes again after a power loss."""
        run = self.bundle.read_run()
        result = self.start_nodes(self.bundle.install_release(run["release"]), self.all_ids)
        write_json(self.output_directory / run["name"] / f"start-{name}.json", result)

    def execute_run(self, start_at: int) -> None:
        """Do this host's part of the scheduled run. Copy the bundle to every host before you choose the time."""
        if (delay := time.time() - start_at) > 0:
            raise ValueError(f"--start-at passed {delay:.0f} s ago; a late host would skip the load's ramp")
        run: Json = self.bundle.read_run() | {"start_at": start_at}
        directory = self.output_directory / run["name"]
        directory.mkdir(parents=True)
        write_json(directory / "host.json", self.spec)
        if self.spec["role"] == "writer":
            write_json(directory / "run.json", run)
            # Checking an answer needs every edit since the import.
            for path in list(self.output_directory.glob("*/write-*.gz")):
                shutil.copy(path, directory)
        nodes = [node for node in self.plan["nodes"] if node["id"] in self.spec["node_ids"]]
        probes = [NodeProbe(node, self.network_directory) for node in nodes]
        commands = ClientCommands(self.bundle, run, self.network_directory, directory).list_commands(self.spec)
        with ThreadPoolExecutor(len(commands) + 3) as executor:
            tasks = [executor.submit(run_command, *command) for command in commands]
            tasks.append(executor.submit(record_samples, run, self.interface, probes, directory))
            tasks.append(executor.submit(self.crash_nodes, run, directory))
            if self.spec["role"] == "origin":
                tasks.append(executor.submit(pause_leader, run, probes[0]))
        for node_id in self.spec["node_ids"]:
            log = (self.network_directory / node_id / "process.log").read_bytes()[-SAVED_LOG_BYTES:]
            (directory / f"{node_id}.log.gz").write_bytes(gzip.compress(log))
        for task in tasks:
            task.result()

    def crash_nodes(self, run: Json, directory: Path) -> None:
        """Kills the nodes in each phase whose `crash` names this role. Every second mirror returns wiped."""
        finchpost, node_ids = self.bundle.install_release(run["release"]), self.spec["node_ids"]
        for phase in run["phases"]:
            if self.spec["role"] in phase["crash"]:
                # By then the caller has isolated the host, so no peer sees the connections close.
                sleep_until(run["start_at"] + (phase["start"] + phase["end"]) / 2)
                run_command(finchpost, "cluster", "kill", "--directory", self.network_directory, *node_ids)
                sleep_until(run["start_at"] + phase["end"])
                wiped_ids = node_ids[self.spec["index"] % 2 :: 2] if self.spec["role"].startswith("mirrors") else []
                result = self.start_nodes(finchpost, node_ids, wiped_ids)
                write_json(directory / f"start-{phase['end']}.json", result)

    def configure_nodes(self, uncapped: bool) -> None:
        for node in self.plan["nodes"]:
            if node["id"] in self.spec["node_ids"]:
                file_name = "origin.json" if node["role"] == "origin" else "mirror.json"
                config_file = self.network_directory / node["id"] / file_name
                config = read_json(config_file)
                config["server"]["uplink_mbps"] = None if uncapped else self.plan["uplink_mbps"][node["role"]]
                write_json(config_file, config)
        topology_file = self.network_directory / "cluster.json"
        topology = read_json(topology_file)
        # The network delays no packet inside a host, so the nodes do that, as they would for their own region.
        topology["round_trips"] = {"regional_millis": REGIONAL_ROUND_TRIP_MILLIS, "remote_millis": 0}
        for node in topology["nodes"]:
            node["region"] = "this-host" if node["id"] in self.all_ids else "other-host"
        if self.spec["role"].startswith("shield"):
            # A test cluster's shield otherwise has a small mirror's limits.
            topology["mirror_jvm_options"] = [
                f"-XX:ActiveProcessorCount={os.cpu_count()}",
                "-Xms1g",
                "-Xmn512m",
                "-Xmx4g",
            ]
        write_json(topology_file, topology)

    def start_nodes(self, finchpost: Path, node_ids: list[str], wiped_ids: list[str] | None = None) -> Json:
        """Pins each running mirror to a core of its own. Returns when each was ready, and the counters' growth."""
        started_at, initial_counters = time.time(), read_host_counters(self.interface)
        running_ids = self.spec["node_ids"]

        def start_node(node_id: str) -> float:
            is_pinned = self.spec["role"].startswith("mirrors") and node_id in running_ids
            run_command(
                # As `finchpost shield run` does.
                *(["env", "MALLOC_ARENA_MAX=64"] if self.spec["role"].startswith("shield") else []),
                *(["taskset", "--cpu-list", running_ids.index(node_id)] if is_pinned else []),
                *[finchpost, "cluster", "start", "--directory", self.network_directory, node_id],
                *(["--wait"] if node_id in running_ids else []),
                *(["--wipe"] if node_id in (wiped_ids or []) else []),
            )
            return time.time() - started_at

        with ThreadPoolExecutor(len(node_ids) + 1) as executor:
            durations = dict(zip(node_ids, executor.map(start_node, node_ids), strict=True))
        return self.spec | {
            "started_at": started_at,
            "ready_seconds": {node_id: seconds for node_id, seconds in durations.items() if node_id in running_ids},
            "wiped_ids": wiped_ids or [],
            "counters": subtract_counters(read_host_counters(self.interface), initial_counters),
        }


def pause_leader(run: Json, probe: NodeProbe) -> None:
    """Suspends this origin node during each phase with `pause_leader` at whose start it leads."""
    for phase in run["phases"]:
        if phase["pause_leader"]:
            sleep_until(run["start_at"] + phase["start"])
            if probe.fetch_metrics().get("finchpost_origin_leader"):
                print(f"{probe.node_id} leads, and is suspended in phase {phase['name']}", flush=True)
                os.kill(probe.read_pid(), signal.SIGSTOP)
                sleep_until(run["start_at"] + phase["end"])
                os.kill(probe.read_pid(), signal.SIGCONT)
