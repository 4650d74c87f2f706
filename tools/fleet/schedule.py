"""The timing of a run. Offsets are in seconds from the start of its warm-up."""

import itertools
import json
from typing import Any

from bundle import Bundle, Json, write_json


def schedule_phases(plan: Json, names: list[str] | None) -> list[Json]:
    """A phase's traffic and fault last from `start` to `end`, and its figures cover `measured_from` to `end`."""
    phase_by_name = {phase["name"]: plan["phase_defaults"] | phase for phase in plan["phases"]}
    offset = plan["warmup_seconds"]
    phases = []
    for name in names or phase_by_name:
        if name not in phase_by_name:
            raise ValueError(f"phase is '{name}'; expected one of {list(phase_by_name)}")
        phase = phase_by_name[name]
        measured_from = offset + phase["settle_seconds"]
        end = measured_from + phase["seconds"]
        phases.append(phase | {"start": offset, "measured_from": measured_from, "end": end})
        offset = end + phase["recovery_seconds"]
    return phases


def list_intervals(run: Json, keys: list[str]) -> list[tuple[int, int, list[Any]]]:
    """Returns (start, end, values) for each maximal interval of `run` in which the settings `keys` are constant."""
    settings = [run["plan"]["phase_defaults"]] * run["total_seconds"]
    for phase in run["phases"]:
        settings[phase["start"] : phase["end"]] = [phase] * (phase["end"] - phase["start"])
    intervals = []
    for values, group in itertools.groupby(
        range(len(settings)), lambda second: [settings[second][key] for key in keys]
    ):
        seconds = list(group)
        intervals.append((seconds[0], seconds[-1] + 1, values))
    return intervals


def compute_edit_limit(run: Json) -> int:
    """Returns the index in the edit stream after the last edit of `run`."""
    intervals = list_intervals(run, ["edits_per_second"])
    return int(run["first_edit"] + sum((end - start) * rate for start, end, (rate,) in intervals))


def schedule_run(bundle: Bundle, name: str, release: str, phases: list[str] | None) -> None:
    """Fix the next run's release and phases, and print the faults that the caller must apply."""
    bundle.install_release(release)
    plan = bundle.read_plan()
    scheduled = schedule_phases(plan, phases)
    run_file = bundle.directory / "run/run.json"
    run = {
        "name": name,
        "release": release,
        "total_seconds": scheduled[-1]["end"] + scheduled[-1]["recovery_seconds"],
        "first_edit": compute_edit_limit(bundle.read_run()) if run_file.exists() else 0,
    }
    write_json(run_file, run | {"phases": scheduled, "plan": plan})
    faults = [{"start": phase["start"], "end": phase["end"], **phase["fault"]} for phase in scheduled if phase["fault"]]
    print(json.dumps(run | {"faults": faults}))
