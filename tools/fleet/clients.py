"""The command lines of a run's readers, writers and browsers."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

from bundle import Bundle, Json
from schedule import compute_edit_limit, list_intervals

Command = list[object]


def list_data_options(plan: Json) -> list[str]:
    return [f"--records={plan['record_count']}", f"--seed={plan['seed']}"]


@dataclass
class ClientCommands:
    bundle: Bundle
    run: Json
    network_directory: Path
    run_directory: Path

    def list_commands(self, host: Json) -> list[Command]:
        region_index = int(host["region"].removeprefix("region-"))
        match host["role"]:
            case "load":
                return [self.build_reader(region_index, index) for index in range(self.run["plan"]["readers_per_host"])]
            case "writer":
                return [*self.list_writers(), self.build_history_recorder()]
            case "browser":
                return self.list_browsers(region_index)
        return []

    def build_reader(self, region_index: int, reader_index: int) -> Command:
        """A host has several readers, because its clients' sockets exceed one process's descriptor limit."""
        run, plan = self.run, self.run["plan"]
        warmup_seconds, readers_per_host = plan["warmup_seconds"], plan["readers_per_host"]
        reader_count = plan["load_hosts_per_region"][region_index] * readers_per_host
        rate = plan["lookups_per_second"] / plan["region_count"] / reader_count
        stages = [
            f"--stage={max(0, start - warmup_seconds)}:{rate * (factor if region_index == 0 else 1)}:{hot_share}"
            for start, end, (factor, hot_share) in list_intervals(run, ["first_region_load", "hot_share"])
            if end > warmup_seconds
        ]
        processors = sorted(os.sched_getaffinity(0))[reader_index::readers_per_host]
        return [
            *["taskset", "--cpu-list", ",".join(map(str, processors)), self.bundle.install_release(run["release"])],
            *["load", "read", f"--config={self.network_directory}/client.json", *list_data_options(plan), *stages],
            *[f"--start-at={run['start_at']}", f"--warmup={warmup_seconds}", f"--client-region={region_index}"],
            *[f"--duration={run['total_seconds'] - warmup_seconds}", f"--edit-limit={compute_edit_limit(run)}"],
            *[f"--rate={rate}", f"--clients={round(rate)}", f"--output={self.run_directory}/read-{reader_index}.gz"],
            *[f"--trace={self.run_directory}/trace-{reader_index}.gz", f"--trace-share={plan['trace_share']}"],
        ]

    def list_writers(self) -> list[Command]:
        """Returns one writer per interval with a constant edit rate."""
        run = self.run
        commands, first_edit = [], run["first_edit"]
        for start, end, (rate,) in list_intervals(run, ["edits_per_second"]):
            # A writer has the same rate in its warm-up, but only there may it start late.
            commands.append(
                [
                    *[self.bundle.install_release(run["release"]), "load", "write", *list_data_options(run["plan"])],
                    *[f"--config={self.network_directory}/admin.json", f"--rate={rate}", f"--first-edit={first_edit}"],
                    *[f"--start-at={run['start_at'] + start}", f"--warmup={end - start - 1}", "--duration=1"],
                    f"--output={self.run_directory}/write-{first_edit}.gz",
                ]
            )
            first_edit += (end - start) * rate
        return commands

    def build_history_recorder(self) -> Command:
        run = self.run
        return [
            *[self.bundle.install_release(run["release"]), "chaos", "record"],
            *[f"--config={self.network_directory}/client.json", f"--admin={self.network_directory}/admin.json"],
            f"--duration={run['start_at'] + run['total_seconds'] - int(time.time())}",
            f"--output={self.run_directory}/history.jsonl.gz",
        ]

    def list_browsers(self, region_index: int) -> list[Command]:
        run, directory = self.run, self.bundle.directory / "setup/browser"
        command: Command = [
            *["env", f"TZ={run['plan']['region_time_zones'][region_index]}", "node", directory / "client.mjs"],
            *[self.network_directory, directory / run["release"], directory / "companies.json"],
            *[self.run_directory / "browser.jsonl", run["start_at"], run["start_at"] + run["total_seconds"]],
        ]
        return [command for _ in range(run["plan"]["browsers_per_host"]) if (directory / run["release"]).exists()]
