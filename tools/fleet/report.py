"""Merges the hosts' outputs of one run into report.json, report.md and timeline.svg."""

import gzip
import json
import math
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from bundle import Json, read_json, write_json
from machines import compute_percentile, summarize_hosts, summarize_nodes, summarize_starts
from plot import plot_timeline
from waits import summarize_waits

# Above any of these, waits describe the generators, not the fleet.
MAX_LOAD_HOST_BUSY_SHARE = 0.7
MAX_LOAD_HOST_STEAL_SHARE = 0.05
MAX_GENERATOR_DELAY_MILLIS = 5
MIN_LISTED_CAUSE_SHARE = 0.02
SUBSET_FIGURES = ("lookups_per_second", "success_ratio", "p50_ms", "p99_ms", "worst_10s_p99_ms", "shield_share")


def read_json_lines(path: Path) -> list[Json]:
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        return [json.loads(line) for line in lines]


def read_host(path: Path) -> Json:
    """Returns the host that wrote `path`."""
    return dict(read_json(path.with_name("host.json")))


class RunOutputs:
    """The outputs of the writer and of every load host, and of any subset of the other hosts."""

    def __init__(self, finchpost: Path, run_directories: list[Path]) -> None:
        self.finchpost = finchpost
        self.directories = run_directories
        if len(run_files := self.list_files("run.json")) != 1:
            raise ValueError(f"the directories have {len(run_files)} run.json files; expected the writer's")
        self.run = read_json(run_files[0])
        self.plan = self.run["plan"]
        self.reader_files = self.list_files("read-*.gz")
        expected_count = sum(self.plan["load_hosts_per_region"]) * self.plan["readers_per_host"]
        if len(self.reader_files) != expected_count:
            raise ValueError(
                f"the directories have {len(self.reader_files)} read-*.gz files; expected {expected_count}"
            )
        self.hosts = [read_host(path) | read_json_lines(path)[0] for path in self.list_files("samples.json.gz")]
        self.traces: list[Json] = []
        for path in self.list_files("trace-*.gz"):
            location = {"region": read_host(path)["region"], "host_index": read_host(path)["index"]}
            self.traces += [trace | location for trace in read_json_lines(path)]
        self.browser_lookups = [lookup for path in self.list_files("browser.jsonl") for lookup in read_json_lines(path)]

    def list_files(self, pattern: str) -> list[Path]:
        return [path for directory in self.directories for path in directory.glob(pattern)]

    def run_load_report(self, reader_files: list[Path], *options: str) -> tuple[Json, str]:
        """Returns the figures and the diagnostics. Exit status 1 with figures means that an answer was wrong."""
        files = map(str, reader_files + self.list_files("write-*.gz"))
        result = subprocess.run(
            [str(self.finchpost), "load", "report", "--json", *options, *files], capture_output=True, text=True
        )
        if not result.stdout:
            raise ValueError(f"'finchpost load report' failed: {result.stderr}")
        return json.loads(result.stdout), result.stderr

    def summarize_phase(self, phase: Json, timeline: list[Json]) -> Json:
        seconds = range(self.run["start_at"] + phase["measured_from"], self.run["start_at"] + phase["end"])
        interval = ("--unchecked", f"--from={seconds.start}", f"--to={seconds.stop}")
        figures, _ = self.run_load_report(self.reader_files, *interval)
        shares_by_host = {host["index"]: summarize_hosts([host], phase)[0] for host in self.hosts}
        unsaturated_hosts = {
            index
            for index, shares in shares_by_host.items()
            if shares["busy_p100"] <= MAX_LOAD_HOST_BUSY_SHARE and shares["steal"] <= MAX_LOAD_HOST_STEAL_SHARE
        }
        unsaturated_files = [path for path in self.reader_files if read_host(path)["index"] in unsaturated_hosts]
        figures["unsaturated_load_hosts"] = len(unsaturated_files) // self.plan["readers_per_host"]
        subsets = {
            "first_region": [path for path in self.reader_files if read_host(path)["region"] == "region-0"],
            "unsaturated_first_region": [path for path in unsaturated_files if read_host(path)["region"] == "region-0"],
            "unsaturated": unsaturated_files,
        }
        for subset_name, files in subsets.items():
            if files:
                subset, _ = self.run_load_report(files, *interval)
                figures |= {f"{subset_name}_{name}": subset[name] for name in SUBSET_FIGURES}
        delays = [second["generator_delay_millis"] for second in timeline if second["second"] in seconds]
        figures["generator_delay_ms"] = statistics.mean(delays) / len(self.reader_files)
        figures |= summarize_nodes(self.hosts, self.plan["nodes"], phase) | self.summarize_browsers(seconds)
        hosts = summarize_hosts(self.hosts, phase)
        figures["generators_saturated"] = figures["generator_delay_ms"] > MAX_GENERATOR_DELAY_MILLIS or any(
            row["hosts"].startswith("load") and row["busy_p100"] > MAX_LOAD_HOST_BUSY_SHARE for row in hosts
        )
        traces = [
            trace
            for trace in self.traces
            if trace["started_at"] // 1000 in seconds and trace["host_index"] in unsaturated_hosts
        ]
        node_by_address = {urlsplit(node["url"]).netloc: node for node in self.plan["nodes"]}
        return {"name": phase["name"], "figures": figures, "hosts": hosts} | summarize_waits(traces, node_by_address)

    def summarize_browsers(self, seconds: range) -> Json:
        waits = [
            lookup["wait_millis"] if lookup["outcome"] == "correct" else math.inf
            for lookup in self.browser_lookups
            if lookup["started_at"] // 1000 in seconds
        ]
        percentiles = {f"browser_p{rank}_ms": compute_percentile(waits, rank) for rank in (50, 99)}
        return {"browser_lookups": len(waits), "browser_failed_lookups": waits.count(math.inf), **percentiles}

    def summarize_starts(self) -> dict[str, list[Json]]:
        """Covers each host's first start, and the starts during the run."""
        patterns = ["../start.json", *sorted({path.name for path in self.list_files("start-*.json")})]
        return {
            Path(pattern).stem: summarize_starts([read_json(path) for path in self.list_files(pattern)])
            for pattern in patterns
        }


def format_table(rows: list[Json]) -> str:
    def format_cell(value: object) -> str:
        if isinstance(value, float):
            return f"{value:,.0f}" if value >= 100 else f"{value:.6g}" if 0.99 < value < 1 else f"{value:.3g}"
        return "inf" if value is None else str(value)

    lines = [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)] if rows else []
    return "".join(f"| {' | '.join(map(format_cell, line))} |\n" for line in lines)


def format_report(title: str, report: Json, diagnostics: str) -> str:
    phases = report["phases"]
    names = dict.fromkeys(name for phase in phases for name in phase["figures"])
    sections = [
        f"# {title}\n\n" + "".join(f"- **{problem}**\n" for problem in report["problems"]),
        format_table(
            [{"figure": name} | {phase["name"]: phase["figures"].get(name, "") for phase in phases} for name in names]
        ),
        *(f"## {name}\n\n{format_table(rows)}" for name, rows in report["starts"].items()),
    ]
    for phase in phases:
        causes = [row for row in phase["causes"] if row["share"] >= MIN_LISTED_CAUSE_SHARE]
        sections += [f"## {phase['name']}\n", *map(format_table, (phase["hosts"], phase["steps"], causes))]
    return "\n".join([*sections, f"## Diagnostics\n\n```\n{diagnostics}```\n"])


def write_report(finchpost: Path, output_directory: Path, run_directories: list[Path]) -> None:
    """Check and summarize one run. Fails after a wrong answer, a broken promise or a saturated generator."""
    outputs = RunOutputs(finchpost, run_directories)
    run = outputs.run
    output_directory.mkdir(parents=True, exist_ok=True)
    total, diagnostics = outputs.run_load_report(outputs.reader_files, f"--timeline={output_directory}/timeline.jsonl")
    timeline = read_json_lines(output_directory / "timeline.jsonl")
    with ThreadPoolExecutor(4) as executor:
        phases = list(executor.map(lambda phase: outputs.summarize_phase(phase, timeline), run["phases"]))

    problems = [
        f"generators saturated in {phase['name']}" for phase in phases if phase["figures"]["generators_saturated"]
    ]
    if disturbance_count := diagnostics.count("disturbance:"):
        problems.append(f"{disturbance_count} disturbances of the generators")
    if wrong_count := total["wrong_answers"] + sum(lookup["outcome"] == "wrong" for lookup in outputs.browser_lookups):
        problems.append(f"{wrong_count} wrong answers")
    command = [str(finchpost), "chaos", "check", *map(str, outputs.list_files("history.jsonl.gz"))]
    check = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if check.returncode:
        problems.append("the history check failed")

    title = f"Run {run['name']} of release {run['release']}"
    report = {"problems": problems, "total": total, "phases": phases, "starts": outputs.summarize_starts()}
    write_json(output_directory / "report.json", report)
    (output_directory / "report.md").write_text(format_report(title, report, diagnostics + check.stdout))
    plot_timeline(title, run, timeline, output_directory / "timeline.svg")
    if problems:
        raise ValueError(f"{'; '.join(problems)}; see {output_directory}/report.md")
