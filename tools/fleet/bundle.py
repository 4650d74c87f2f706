"""The directory that every host receives: `releases/NAME.tar.gz`, `setup/` from `prepare`, and `run/` from `schedule`."""

import itertools
import json
import os
import shutil
import subprocess
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

TOOL_DIRECTORY = Path(__file__).parent


def read_json(path):
    return json.loads(path.read_text())


def write_json(path, value):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(value, indent=1) + "\n")


@dataclass
class Bundle:
    directory: Path

    def read_plan(self):
        return read_json(self.directory / "setup/plan.json")

    def read_hosts(self):
        return read_json(self.directory / "setup/hosts.json")

    def read_run(self):
        return read_json(self.directory / "run/run.json")

    def get_release_archive(self, release):
        return self.directory / "releases" / f"{release}.tar.gz"

    def install_release(self, release):
        """Returns the package's `bin` directory."""
        return extract_archive(self.get_release_archive(release)) / "bin"


def extract_archive(archive):
    """Returns a cached directory with the contents of the top directory of `archive`."""
    status = archive.stat()
    directory = Path(tempfile.gettempdir()) / f"finchpost-fleet-{archive.name}-{status.st_size}-{status.st_mtime_ns}"
    if not directory.exists():
        staging_directory = tempfile.mkdtemp()
        subprocess.run(["tar", "-xf", archive, "-C", staging_directory, "--strip-components=1"], check=True)
        os.rename(staging_directory, directory)
    return directory


def read_plan_file(plan_file):
    return tomllib.loads((TOOL_DIRECTORY / "plans/defaults.toml").read_text()) | tomllib.loads(plan_file.read_text())


def assign_hosts(plan, mirrors):
    """Returns the hosts in start order: a prefix that can import and has every region, the mirrors, the generators.

    Traffic inside a host has no delay, so mirrors that share one have the same shards and do not forward to each other.
    """
    regions = [f"region-{index}" for index in range(plan["region_count"])]
    hosts = []

    def add_host(role, region, core_count, node_ids=(), offline_ids=()):
        hosts.append(
            {"role": role, "region": region, "core_count": core_count, "node_ids": node_ids, "offline_ids": offline_ids}
        )

    for index in range(plan["origin_count"]):
        add_host("origin", regions[index % len(regions)], plan["origin_cores"], [f"origin-{index}"])
    add_host("writer", regions[0], plan["writer_cores"])
    for region in regions:
        add_host("browser", region, plan["browser_cores"])
    for region_index, region in enumerate(regions):
        regional = sorted((mirror for mirror in mirrors if mirror["region"] == region), key=lambda m: m["shards"])
        running_ids = [mirror["id"] for mirror in regional if mirror["behavior"] != "offline"]
        offline_ids = [mirror["id"] for mirror in regional if mirror["behavior"] == "offline"]
        host_count = min(plan["mirror_hosts_per_region"], len(running_ids))
        remaining_ids = iter(running_ids)
        for index in range(host_count):
            node_ids = list(itertools.islice(remaining_ids, len(running_ids[index::host_count])))
            core_count = plan["mirror_host_cores"][len(node_ids) - 1]
            add_host(f"mirrors-{region_index}", region, core_count, node_ids, offline_ids[index::host_count])
    for region, host_count in zip(regions, plan["load_hosts_per_region"], strict=True):
        for _ in range(host_count):
            add_host("load", region, plan["load_cores"])
    return hosts


def create_network(finchpost, plan, directory, origin_hosts, mirror_hosts):
    subprocess.run(
        [finchpost, "cluster", "create", "--tls", "--reference-faults", f"--directory={directory}"]
        + [f"--{name}s={plan[name + '_count']}" for name in ("origin", "mirror", "region")]
        + [f"--mirror-coverage={plan['mirror_coverage']}", f"--seed={plan['seed']}"]
        + [f"--origin-hosts={','.join(origin_hosts)}", f"--mirror-hosts={','.join(mirror_hosts)}"],
        check=True,
    )
    records = read_json(directory / "origin-0/genesis.json")["control"]["mirrors"]
    return [
        node | {"shards": records[node["id"]]["entry"]["shards"] if node["role"] == "mirror" else []}
        for node in read_json(directory / "cluster.json")["nodes"]
    ]


def prepare_bundle(bundle, plan_file, host_name, release):
    """Create the network's keys and configuration, and print the groups of hosts to start, in index order."""
    plan = read_plan_file(plan_file) | {"seed_release": release}
    finchpost = bundle.install_release(release) / "finchpost"
    origin_count = plan["origin_count"]
    setup_directory = bundle.directory / "setup"
    shutil.rmtree(setup_directory, ignore_errors=True)
    shutil.copytree(TOOL_DIRECTORY, setup_directory)
    with tempfile.TemporaryDirectory() as temporary:
        # Behaviours and shards depend only on the plan, so a draft with placeholder hosts reveals them.
        draft = create_network(finchpost, plan, Path(temporary, "draft"), ["draft"], ["draft"] * plan["region_count"])
        hosts = assign_hosts(plan, draft[origin_count:])
        name_by_id = {
            node_id: host_name.format(index)
            for index, host in enumerate(hosts)
            for node_id in (*host["node_ids"], *host["offline_ids"])
        }
        draft[origin_count:] = sorted(draft[origin_count:], key=lambda node: node["region"])
        names = [name_by_id[node["id"]] for node in draft]
        nodes = create_network(finchpost, plan, Path(temporary, "network"), names[:origin_count], names[origin_count:])
        shutil.make_archive(setup_directory / "network", "gztar", temporary, "network")
    write_json(setup_directory / "plan.json", plan | {"nodes": nodes})
    write_json(setup_directory / "hosts.json", hosts)
    keys = ("role", "region", "core_count")
    for values, group in itertools.groupby(hosts, lambda host: [host[key] for key in keys]):
        print(json.dumps(dict(zip(keys, values), host_count=len(list(group)))))


def add_extension(bundle, release, checkout_directory):
    """Build the extension of a release for the prepared network. The browser hosts are idle in runs without one."""
    directory = bundle.directory / "setup/browser"
    directory.mkdir(exist_ok=True)
    config_file = extract_archive(bundle.directory / "setup/network.tar.gz") / "client.json"
    with tempfile.TemporaryDirectory() as temporary:
        build = ["npm", "--silent", "run", "build", "--", "--release", "--config", config_file, "--output", temporary]
        subprocess.run(build, cwd=checkout_directory / "web", stdout=subprocess.DEVNULL, check=True)
        shutil.unpack_archive(f"{temporary}/finchpost-extension-chromium.zip", directory / release)
    subprocess.run(
        ["npx", "esbuild", "benchmark/fleet-client.ts", "--bundle", "--platform=node", "--format=esm"]
        + ["--banner:js=const require = (await import('node:module')).createRequire(import.meta.url);"]
        + ["--log-level=error", f"--outfile={directory}/client.mjs"],
        cwd=TOOL_DIRECTORY / "../../web/extension",
        check=True,
    )
    # A company's name depends only on the seed and its rank, so a small data set has the most popular names.
    generate = ["generate", "--records=100000", f"--seed={bundle.read_plan()['seed']}"]
    output = subprocess.check_output([bundle.install_release(release) / "finchpost", *generate])
    records = map(json.loads, output.splitlines())
    write_json(directory / "companies.json", [record["company"] for record in records if record["key"] == "score"])


def schedule_phases(plan, names=None):
    """Returns the phases in `names`, with offsets in seconds from the start of the warm-up.

    A phase's traffic and fault last from `start` to `end`, and its figures cover `measured_from` to `end`.
    """
    phase_by_name = {phase["name"]: plan["phase_defaults"] | phase for phase in plan["phases"]}
    offset = plan["warmup_seconds"]
    phases = []
    for name in names or phase_by_name:
        if name not in phase_by_name:
            raise ValueError(f"phase is '{name}'; expected one of {list(phase_by_name)}")
        phase = phase_by_name[name]
        measured_from = offset + phase["settle_seconds"]
        phases.append(phase | {"start": offset, "measured_from": measured_from, "end": measured_from + phase["seconds"]})
        offset = phases[-1]["end"] + phase["recovery_seconds"]
    return phases


def list_intervals(run, keys):
    """Returns (start, end, values) for each maximal interval of `run` in which the phase settings `keys` are constant."""
    settings = [run["plan"]["phase_defaults"]] * run["total_seconds"]
    for phase in run["phases"]:
        settings[phase["start"] : phase["end"]] = [phase] * (phase["end"] - phase["start"])
    intervals = []
    for values, group in itertools.groupby(range(len(settings)), lambda second: [settings[second][key] for key in keys]):
        seconds = list(group)
        intervals.append((seconds[0], seconds[-1] + 1, values))
    return intervals


def schedule_run(bundle, name, release, delay_seconds, phases):
    """Fix the next run's release and start time, and print the faults that the caller must apply."""
    bundle.get_release_archive(release).stat()
    plan = bundle.read_plan()
    phases = schedule_phases(plan, phases)
    run = {
        "name": name,
        "release": release,
        "start_at": int(time.time()) + delay_seconds,
        "total_seconds": phases[-1]["end"] + phases[-1]["recovery_seconds"],
    }
    write_json(bundle.directory / "run/run.json", run | {"phases": phases, "plan": plan})
    faults = [{"start": phase["start"], "end": phase["end"], **phase["fault"]} for phase in phases if phase["fault"]]
    print(json.dumps(run | {"faults": faults}))
