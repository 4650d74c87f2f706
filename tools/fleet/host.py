"""The commands that run on each host. They need root, for the kernel settings."""

import os
import shutil
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from bundle import list_intervals, read_json, write_json
from sampler import NodeProbe, find_interface, record_samples, sleep_until

REFERENCE_RECORD_COUNT = 60_000_000


def run_command(*arguments, **options):
    return subprocess.run([str(argument) for argument in arguments], check=True, **options)


def copy_network(source_directory, target_directory):
    """Links RocksDB's immutable files instead of copying them, because an origin node's store fills most of its disk."""

    def copy_file(source, target):
        (os.link if source.endswith((".sst", ".blob")) else shutil.copy2)(source, target)

    shutil.rmtree(target_directory, ignore_errors=True)
    shutil.copytree(source_directory, target_directory, copy_function=copy_file)


class Host:
    def __init__(self, bundle, index, role, data_directory, output_directory):
        self.bundle = bundle
        self.plan = bundle.read_plan()
        hosts = bundle.read_hosts()
        if index not in range(len(hosts)) or hosts[index]["role"] != role:
            raise ValueError(f"hosts.json has no host with index {index} and role '{role}'")
        self.spec = hosts[index] | {"index": index}
        self.network_directory = data_directory / "network"
        self.snapshot_directory = data_directory / "snapshot"
        self.output_directory = output_directory

    def import_records(self):
        """Import the generated records, on the host of the first origin node."""
        finchpost = self.bundle.install_release(self.plan["seed_release"]) / "finchpost"
        if "origin-0" in self.spec["node_ids"]:
            self.extract_network()
            config_file = self.network_directory / "origin-0/origin.json"
            with subprocess.Popen([finchpost, "generate", *self.list_data_options()], stdout=subprocess.PIPE) as source:
                run_command(finchpost, "origin", "import", "--config", config_file, "-", stdin=source.stdout)
            if source.returncode:
                raise subprocess.CalledProcessError(source.returncode, source.args)

    def seed_nodes(self, uncapped):
        """Start this host's nodes, and wait until they have their data."""
        self.extract_network()
        self.configure_host(self.plan["seed_release"], uncapped)
        self.start_nodes(self.plan["seed_release"], "--wait")

    def save_snapshot(self):
        """Stop this host's nodes, and keep their data as the initial state of every later run."""
        self.stop_nodes()
        copy_network(self.network_directory, self.snapshot_directory)

    def restart_nodes(self):
        """Start this host's nodes again after a power loss."""
        self.start_nodes(self.bundle.read_run()["release"])

    def execute_run(self):
        """Do this host's part of the scheduled run. Without a snapshot, the seeded nodes serve a single run."""
        run = self.bundle.read_run()
        if (delay := time.time() - run["start_at"]) > self.plan["warmup_seconds"]:
            raise ValueError(f"run '{run['name']}' started {delay:.0f} s ago; expected the run/ of a new 'schedule'")
        if self.snapshot_directory.exists():
            self.stop_nodes()
            copy_network(self.snapshot_directory, self.network_directory)
            self.configure_host(run["release"])
            self.start_nodes(run["release"])
        elif run["release"] != self.plan["seed_release"] or (self.network_directory / "needs-snapshot").exists():
            raise ValueError(f"{self.snapshot_directory} does not exist; expected 'save' after 'seed'")
        (self.network_directory / "needs-snapshot").touch()
        directory = self.output_directory / run["name"]
        directory.mkdir(parents=True)
        write_json(directory / "host.json", self.spec)
        if self.spec["role"] == "writer":
            write_json(directory / "run.json", run)
        probes = [
            NodeProbe(node, self.network_directory) for node in self.plan["nodes"] if node["id"] in self.spec["node_ids"]
        ]
        commands = self.list_client_commands(run, directory)
        with ThreadPoolExecutor(len(commands) + 2) as executor:
            tasks = [executor.submit(run_command, *command) for command in commands]
            tasks.append(executor.submit(record_samples, run, self.find_interface(), probes, directory))
            if self.spec["role"] == "origin":
                tasks.append(executor.submit(pause_leader, run, probes[0]))
        for probe in probes:
            (directory / f"{probe.node_id}.log").write_bytes((probe.directory / "process.log").read_bytes()[-12_000:])
        for task in tasks:
            task.result()

    def extract_network(self):
        if not self.network_directory.exists():
            self.network_directory.parent.mkdir(parents=True, exist_ok=True)
            run_command("tar", "-xf", self.bundle.directory / "setup/network.tar.gz", "-C", self.network_directory.parent)

    def find_interface(self):
        local_ids = self.spec["node_ids"] + self.spec["offline_ids"]
        peer = next(node for node in self.plan["nodes"] if node["id"] not in local_ids)
        return find_interface(socket.gethostbyname(urlsplit(peer["url"]).hostname))

    def configure_host(self, release, uncapped=False):
        self.configure_kernel(self.bundle.install_release(release) / "tune-tcp")
        scale = self.plan["record_count"] / REFERENCE_RECORD_COUNT
        sizes = self.plan["scaled_mirror_settings"].get(release, {})
        for node_id in self.spec["node_ids"]:
            config_file = self.network_directory / node_id / "mirror.json"
            if config_file.exists():
                config = read_json(config_file) | {name: int(size * scale) for name, size in sizes.items()}
                config["server"]["uplink_mbps"] = None if uncapped else self.plan["uplink_mbps"]
                write_json(config_file, config)
        if uncapped:
            (self.network_directory / "needs-snapshot").touch()
        # A power loss must not empty the configuration files.
        run_command("sync", "--file-system", self.network_directory)

    def configure_kernel(self, tune_command):
        """Sets the reference network's defaults, and on a node's host whatever the release's `tune_command` adds."""
        run_command(
            "sysctl",
            "--quiet",
            "net.ipv4.tcp_congestion_control=cubic",
            "net.ipv4.tcp_slow_start_after_idle=1",
            # Simulated clients share an address, but must not inherit each other's congestion state.
            "net.ipv4.tcp_no_metrics_save=1",
            "net.ipv4.ip_local_reserved_ports=10000-10099",
        )
        window = "0"
        if self.spec["node_ids"] and tune_command.exists():
            run_command(tune_command, stdout=subprocess.DEVNULL)
            default_route = subprocess.check_output(["ip", "route", "show", "default"], text=True).split()
            window = default_route[default_route.index("initcwnd") + 1]
        # The release tunes only default routes, and a test fleet usually shares a subnet.
        selector = ["dev", self.find_interface(), "proto", "kernel"]
        for route in subprocess.check_output(["ip", "route", "show", *selector], text=True).splitlines():
            run_command("ip", "route", "change", *route.split(" initcwnd")[0].split(), *selector, "initcwnd", window)

    def start_nodes(self, release, *options):
        """Pins each running mirror to a core of its own, from the last one down."""
        finchpost = self.bundle.install_release(release) / "finchpost"
        start = [finchpost, "cluster", "start", "--directory", self.network_directory]
        commands = [[*start, node_id] for node_id in self.spec["offline_ids"]]
        for index, node_id in enumerate(self.spec["node_ids"]):
            affinity = [] if self.spec["role"] == "origin" else ["taskset", "--cpu-list", os.cpu_count() - 1 - index]
            commands.append([*affinity, *start, *options, node_id])
        with ThreadPoolExecutor(len(commands) + 1) as executor:
            list(executor.map(lambda command: run_command(*command), commands))

    def stop_nodes(self):
        if node_ids := self.spec["node_ids"] + self.spec["offline_ids"]:
            finchpost = self.bundle.install_release(self.plan["seed_release"]) / "finchpost"
            run_command(finchpost, "cluster", "kill", "--directory", self.network_directory, *node_ids)
        if self.spec["role"] == "origin":
            # The restart marker would vouch for a disk that is about to be replaced by an older copy.
            config = read_json(self.network_directory / node_ids[0] / "origin.json")
            shutil.rmtree(config["cluster"]["runtime_directory"], ignore_errors=True)

    def list_data_options(self):
        return [f"--records={self.plan['record_count']}", f"--seed={self.plan['seed']}"]

    def list_client_commands(self, run, directory):
        finchpost = self.bundle.install_release(run["release"]) / "finchpost"
        browser_directory = self.bundle.directory / "setup/browser"
        match self.spec["role"]:
            case "load":
                return [[finchpost, *self.list_reader_arguments(run, directory)]]
            case "writer":
                return [[finchpost, *arguments] for arguments in self.list_writer_arguments(run, directory)]
            case "browser" if (browser_directory / run["release"]).exists():
                command = ["node", browser_directory / "client.mjs", self.network_directory]
                command += [browser_directory / run["release"], browser_directory / "companies.json"]
                command += [directory / "browser.jsonl", run["start_at"], run["start_at"] + run["total_seconds"]]
                return [command] * self.plan["browsers_per_region"]
        return []

    def list_reader_arguments(self, run, directory):
        plan, warmup_seconds = self.plan, self.plan["warmup_seconds"]
        region_index = int(self.spec["region"].removeprefix("region-"))
        rate = plan["lookups_per_second"] / plan["region_count"] / plan["load_hosts_per_region"][region_index]
        stages = [
            f"--stage={max(0, start - warmup_seconds)}:{rate * (factor if region_index == 0 else 1)}:{hot_share}"
            for start, end, (factor, hot_share) in list_intervals(run, ["first_region_load", "hot_share"])
            if end > warmup_seconds
        ]
        edit_count = sum((end - start) * rates[0] for start, end, rates in list_intervals(run, ["edits_per_second"]))
        return (
            ["load", "read", f"--config={self.network_directory}/client.json", *self.list_data_options(), *stages]
            + [f"--start-at={run['start_at']}", f"--warmup={warmup_seconds}"]
            + [f"--duration={run['total_seconds'] - warmup_seconds}", f"--edit-limit={edit_count}"]
            + [f"--rate={rate}", f"--clients={round(rate)}", f"--output={directory}/read.gz"]
            + [f"--trace={directory}/trace.gz", f"--trace-share={plan['trace_share']}"]
        )

    def list_writer_arguments(self, run, directory):
        """Returns one writer per interval with a constant edit rate, and the history recorder."""
        admin_file = self.network_directory / "admin.json"
        commands, edit_count = [], 0
        for start, end, (rate,) in list_intervals(run, ["edits_per_second"]):
            # A writer has the same rate in its warm-up, but only there may it start late.
            commands.append(
                ["load", "write", f"--config={admin_file}", *self.list_data_options(), f"--rate={rate}"]
                + [f"--start-at={run['start_at'] + start}", f"--warmup={end - start - 1}", "--duration=1"]
                + [f"--first-edit={edit_count}", f"--output={directory}/write-{start}.gz"]
            )
            edit_count += (end - start) * rate
        if self.plan["record_history"]:
            commands.append(
                ["chaos", "record", f"--config={self.network_directory}/client.json", f"--admin={admin_file}"]
                + [f"--duration={run['start_at'] + run['total_seconds'] - int(time.time())}"]
                + [f"--output={directory}/history.jsonl.gz"]
            )
        return commands


def pause_leader(run, probe):
    """Suspends this origin node during each phase with `pause_leader` at whose start it leads."""
    for phase in run["phases"]:
        if phase["pause_leader"]:
            sleep_until(run["start_at"] + phase["start"])
            if probe.fetch_metrics().get("finchpost_origin_leader"):
                print(f"{probe.node_id} leads, and is suspended in phase {phase['name']}", flush=True)
                os.kill(probe.read_pid(), signal.SIGSTOP)
                sleep_until(run["start_at"] + phase["end"])
                os.kill(probe.read_pid(), signal.SIGCONT)
