"""Draws a run's waits and counts over time, with gnuplot."""

import subprocess
from pathlib import Path

from bundle import Json


def plot_timeline(title: str, run: Json, timeline: list[Json], output_file: Path) -> None:
    panels = {
        "wait, ms": {"p99": "p99_ms", "warm p99": "warm_p99_ms", "p50": "p50_ms"},
        "per second": {
            "lookups": "lookups",
            "handshakes": "handshakes",
            "answered by a shield": "shield_answers",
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
        subprocess.run(
            ["gnuplot"], input="\n".join([*lines, "unset multiplot\n"]), text=True, stdout=output, check=True
        )
