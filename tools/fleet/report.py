"""Merges the hosts' outputs of one run into report.json, report.md and timeline.svg."""

import gzip
import json
import math
import statistics
import subprocess
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from bundle import list_intervals, read_json, write_json
from tail import summarize_tail

# Above either, a phase's waits describe the generators rather than the fleet.
MAX_LOAD_HOST_BUSY_SHARE = 0.8
MAX_GENERATOR_DELAY_MILLIS = 5


def divide(dividend, divisor):
    return dividend / divisor if divisor else math.nan


def read_json_lines(path):
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def sum_series(counters, prefix):
    return sum(value for name, value in counters.items() if name.startswith(prefix))


class RunOutputs:
    """The outputs of the writer and of every load host, and of any subset of the other hosts."""

    def __init__(self, finchpost, run_directories):
        self.finchpost = finchpost
        self.directories = run_directories
        if len(run_files := self.list_files("run.json")) != 1:
            raise ValueError(f"the directories have {len(run_files)} run.json files; expected the writer's")
        self.run = read_json(run_files[0])
        self.plan = self.run["plan"]
        self.reader_count = sum(self.plan["load_hosts_per_region"])
        writer_count = len(list_intervals(self.run, ["edits_per_second"]))
        for pattern, expected_count in (("read.gz", self.reader_count), ("write-*.gz", writer_count)):
            if (count := len(self.list_files(pattern))) != expected_count:
                raise ValueError(f"the directories have {count} {pattern} files; expected {expected_count}")
        self.hosts = [
            read_json(path.with_name("host.json")) | read_json_lines(path)[0]
            for path in self.list_files("samples.json.gz")
        ]
        self.traces = []
        for path in self.list_files("trace.gz"):
            region = read_json(path.with_name("host.json"))["region"]
            self.traces += [trace | {"region": region} for trace in read_json_lines(path)]

    def list_files(self, pattern):
        return [path for directory in self.directories for path in directory.glob(pattern)]

    def run_load_report(self, *options):
        """Returns the figures and the diagnostics. Exit status 1 with figures means that an answer was wrong."""
        files = self.list_files("read.gz") + self.list_files("write-*.gz")
        result = subprocess.run(
            [self.finchpost, "load", "report", "--json", *options, *files], capture_output=True, text=True
        )
        if not result.stdout:
            raise ValueError(f"'finchpost load report' failed: {result.stderr}")
        return json.loads(result.stdout), result.stderr

    def summarize_phase(self, phase, timeline):
        seconds = range(self.run["start_at"] + phase["measured_from"], self.run["start_at"] + phase["end"])
        figures, _ = self.run_load_report(f"--from={seconds.start}", f"--to={seconds.stop}")
        delays = [second["generator_delay_millis"] for second in timeline if second["second"] in seconds]
        figures["generator_delay_ms"] = statistics.mean(delays) / self.reader_count
        figures |= self.summarize_hosts(phase) | self.summarize_nodes(phase) | self.summarize_browsers(seconds)
        figures["generators_saturated"] = (
            figures["generator_delay_ms"] > MAX_GENERATOR_DELAY_MILLIS
            or figures["load_host_busy_max"] > MAX_LOAD_HOST_BUSY_SHARE
        )
        traces = [trace for trace in self.traces if trace["started_at"] // 1000 in seconds]
        node_by_address = {urlsplit(node["url"]).netloc: node for node in self.plan["nodes"]}
        return {"name": phase["name"], "figures": figures, "tail": summarize_tail(traces, node_by_address)}

    def summarize_hosts(self, phase):
        figures = {}
        for role in ("load", "origin", "mirror"):
            totals = [
                {name: sum(values[phase["measured_from"] : phase["end"]]) for name, values in host["host"].items()}
                for host in self.hosts
                if host["role"].startswith(role)
            ]
            for name in ("busy", "steal"):
                shares = [total[f"{name}_ticks"] / (total["busy_ticks"] + total["idle_ticks"]) for total in totals]
                figures |= summarize_values(f"{role}_host_{name}", shares)
            figures[f"{role}_host_retransmitted_share"] = divide(
                *(sum(total[name] for total in totals) for name in ("retransmitted_segments", "sent_segments"))
            )
        return figures

    def summarize_nodes(self, phase):
        """Covers the honest nodes that ran at both ends of the phase."""
        role_by_id = {node["id"]: node["role"] for node in self.plan["nodes"] if node["behavior"] == "honest"}
        growths, resident_mebibytes = {"mirror": [], "origin": []}, []
        for host in self.hosts:
            for node_id, samples in host["nodes"].items():
                first, last = samples[str(phase["measured_from"])], samples[str(phase["end"])]
                if node_id in role_by_id and first and last:
                    growths[role_by_id[node_id]].append({name: last[name] - first.get(name, 0) for name in last})
                    if role_by_id[node_id] == "mirror":
                        resident_mebibytes.append(last["anonymous_bytes"] / 2**20)

        def list_rates(role, prefix, factor=1):
            return [sum_series(growth, prefix) * factor / phase["seconds"] for growth in growths[role]]

        def compute_ratio(dividend_prefix, divisor_prefix):
            return divide(sum(list_rates("mirror", dividend_prefix)), sum(list_rates("mirror", divisor_prefix)))

        return {
            "honest_mirrors_sampled": len(growths["mirror"]),
            "local_ratio": compute_ratio('finchpost_lookups_total{source="local"', "finchpost_lookups_total"),
            "forwarded_section_share": compute_ratio(
                'finchpost_sections_total{source="forwarded"', "finchpost_sections_total"
            ),
            "data_within_2_s": compute_ratio(
                'finchpost_sync_delay_seconds_bucket{le="2"}', "finchpost_sync_delay_seconds_count"
            ),
            "origin_stream_copies": divide(
                sum(list_rates("origin", "finchpost_feed_sent_bytes_total")),
                max(list_rates("origin", "finchpost_feed_stream_bytes_total"), default=0),
            ),
            **summarize_values("mirror_uplink_mbps", list_rates("mirror", "finchpost_network_sent_bytes_total", 8e-6)),
            **summarize_values("mirror_cpu_share", list_rates("mirror", "cpu_seconds")),
            **summarize_values("mirror_shed_per_s", list_rates("mirror", "finchpost_http_shed_")),
            **summarize_values("mirror_disk_gb_per_day", list_rates("mirror", "written_bytes", 86_400e-9)),
            **summarize_values("mirror_anonymous_mib", resident_mebibytes),
        }

    def summarize_browsers(self, seconds):
        waits = sorted(
            lookup["wait_millis"] if lookup["outcome"] == "correct" else math.inf
            for lookup in self.list_browser_lookups()
            if lookup["started_at"] // 1000 in seconds
        )
        percentiles = {f"browser_p{rank}_ms": waits[math.ceil(len(waits) * rank / 100) - 1] for rank in (50, 99) if waits}
        return {"browser_lookups": len(waits), "browser_failed_lookups": waits.count(math.inf), **percentiles}

    def list_browser_lookups(self):
        return [lookup for path in self.list_files("browser.jsonl") for lookup in read_json_lines(path)]


def summarize_values(name, values):
    return {f"{name}_mean": divide(sum(values), len(values)), f"{name}_max": max(values, default=math.nan)}


def format_table(header, rows):
    def format_cell(value):
        if isinstance(value, float):
            return f"{value:,.0f}" if value >= 100 else f"{value:.6g}" if 0.99 < value < 1 else f"{value:.3g}"
        return "inf" if value is None else str(value)

    return "".join(f"| {' | '.join(map(format_cell, row))} |\n" for row in (header, ["---"] * len(header), *rows))


def format_report(title, phases, problems, diagnostics):
    names = dict.fromkeys(name for phase in phases for name in phase["figures"])
    sections = [
        f"# {title}\n\n" + "".join(f"- **{problem}**\n" for problem in problems),
        format_table(
            ["Figure", *(phase["name"] for phase in phases)],
            [[name, *(phase["figures"].get(name, "") for phase in phases)] for name in names],
        ),
    ]
    for phase in phases:
        rows = [list(row.values()) for row in phase["tail"] if row["share"] >= 0.02]
        table = format_table(["Client", "Cause", "Share", "Median ms"], rows)
        sections.append(f"## The slowest 1% in {phase['name']}\n\n{table}")
    return "\n".join([*sections, f"## Diagnostics\n\n```\n{diagnostics}```\n"])


def plot_timeline(title, run, timeline, output_file):
    panels = {
        "wait, ms": {"p99": "p99_ms", "warm p99": "warm_p99_ms", "p50": "p50_ms"},
        "per second": {
            "lookups": "lookups",
            "handshakes": "handshakes",
            "answered by the origin": "origin_answers",
            "failed": "failed_lookups",
        },
    }
    lines = [
        'set terminal svg size 1100,620 font "sans,13" background "white" noenhanced',
        f'set multiplot layout 2,1 title "{title}"',
        "set logscale y; set grid ytics; set key below; set lmargin 11; set tmargin 2.5",
        f"set xrange [{run['plan']['warmup_seconds']}:{run['total_seconds']}]; set format x '%g s'",
    ]
    for index, phase in enumerate(run["phases"]):
        start, end = phase["measured_from"], phase["end"]
        color = "#e4e8ee" if index % 2 else "#f0f0f0"
        lines.append(f'set object rect from {start},graph 0 to {end},graph 1 behind fc "{color}" fs solid noborder')
        lines.append(f'set label "{phase["name"]}" at {(start + end) / 2},graph {1.05 + index % 2 * 0.08} center')
    for label, series in panels.items():
        lines.append(f'set ylabel "{label}"')
        lines.append("plot " + ", ".join(f'"-" with lines linewidth 1.5 title "{name}"' for name in series))
        for key in series.values():
            # An infinite wait is drawn at the lookups' timeout.
            points = ((row["second"] - run["start_at"], 10_000 if row[key] is None else row[key]) for row in timeline)
            lines += [*(f"{offset} {value}" for offset, value in points), "e"]
    with output_file.open("w") as output:
        subprocess.run(["gnuplot"], input="\n".join([*lines, "unset multiplot\n"]), text=True, stdout=output, check=True)


def write_report(finchpost, output_directory, run_directories):
    """Check and summarize one run. Fails after a wrong answer, a broken promise or a saturated generator."""
    outputs = RunOutputs(finchpost, run_directories)
    run = outputs.run
    output_directory.mkdir(parents=True, exist_ok=True)
    total, diagnostics = outputs.run_load_report(f"--timeline={output_directory}/timeline.jsonl")
    timeline = read_json_lines(output_directory / "timeline.jsonl")
    with ThreadPoolExecutor(3) as executor:
        phases = list(executor.map(lambda phase: outputs.summarize_phase(phase, timeline), run["phases"]))

    problems = [f"generators saturated in {phase['name']}" for phase in phases if phase["figures"]["generators_saturated"]]
    problems += [line for line in diagnostics.splitlines() if line.startswith("disturbance:")]
    browser_outcomes = [lookup["outcome"] for lookup in outputs.list_browser_lookups()]
    if wrong_count := total["wrong_answers"] + browser_outcomes.count("wrong"):
        problems.append(f"{wrong_count} wrong answers")
    if run["plan"]["record_history"]:
        command = [finchpost, "chaos", "check", *outputs.list_files("history.jsonl.gz")]
        check = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        diagnostics += check.stdout
        if check.returncode:
            problems.append("the history check failed")

    title = f"Run {run['name']} of release {run['release']}"
    write_json(output_directory / "report.json", {"problems": problems, "total": total, "phases": phases})
    (output_directory / "report.md").write_text(format_report(title, phases, problems, diagnostics))
    plot_timeline(title, run, timeline, output_directory / "timeline.svg")
    if problems:
        raise ValueError(f"{'; '.join(problems)}; see {output_directory}/report.md")
