"""Derives the hosts, the network's keys and the extension from a plan."""

import itertools
import json
import shutil
import subprocess
import tempfile
import tomllib
from collections.abc import Sequence
from pathlib import Path

from bundle import Bundle, Json, extract_archive, read_json, run_command, write_json

TOOL_DIRECTORY = Path(__file__).parent


def read_plan_file(plan_file: Path) -> Json:
    return tomllib.loads((TOOL_DIRECTORY / "plans/defaults.toml").read_text()) | tomllib.loads(plan_file.read_text())


def assign_hosts(plan: Json, mirrors: list[Json]) -> list[Json]:
    """Returns the hosts in start order: the operator's, which cover every region, then the mirrors and the clients."""
    regions = range(plan["region_count"])
    hosts: list[Json] = []

    def add_host(
        role: str, region: int, cores: int, node_ids: Sequence[str] = (), offline_ids: Sequence[str] = ()
    ) -> None:
        hosts.append(
            {
                "role": role,
                "region": f"region-{region}",
                "core_count": cores,
                "node_ids": node_ids,
                "offline_ids": offline_ids,
            }
        )

    for index in range(plan["origin_count"]):
        add_host("origin", index % len(regions), plan["origin_cores"], [f"origin-{index}"])
    add_host("writer", 0, plan["writer_cores"], ["archiver"])
    for region in regions:
        add_host(f"shield-{region}", region, plan["shield_cores"], [f"shield-{region}"])
    for region in plan["browser_regions"]:
        add_host("browser", region, plan["browser_cores"])
    for region, mirrors_per_host in zip(regions, plan["mirrors_per_host"], strict=True):
        regional = [mirror for mirror in mirrors if mirror["region"] == f"region-{region}"]
        running_ids = [mirror["id"] for mirror in regional if mirror["behavior"] != "offline"]
        offline_ids = [mirror["id"] for mirror in regional if mirror["behavior"] == "offline"]
        host_count = -(-len(running_ids) // mirrors_per_host)
        for index in range(host_count):
            node_ids = running_ids[index::host_count]
            # The extra core is for the network's tunnel, which a volunteer does not have.
            core_count = mirrors_per_host + (mirrors_per_host > 1)
            add_host(f"mirrors-{region}", region, core_count, node_ids, offline_ids[index::host_count])
    for region, host_count in zip(regions, plan["load_hosts_per_region"], strict=True):
        for _ in range(host_count):
            add_host("load", region, plan["load_cores"])
    return hosts


def create_network(finchpost: Path, plan: Json, directory: Path, hosts_by_role: dict[str, list[str]]) -> list[Json]:
    run_command(
        *[finchpost, "cluster", "create", "--tls", "--reference-faults", f"--directory={directory}"],
        *[f"--{name}s={plan[name + '_count']}" for name in ("origin", "mirror", "region")],
        *[f"--shields={plan['region_count']}", f"--archive={plan['archive_directory']}", f"--seed={plan['seed']}"],
        *[f"--mirror-coverage={plan['mirror_coverage']}", f"--scale-cache={plan['record_count']}"],
        *[f"--{role}-hosts={','.join(hosts)}" for role, hosts in hosts_by_role.items()],
    )
    return list(read_json(directory / "cluster.json")["nodes"])


def prepare_bundle(bundle: Bundle, plan_file: Path, host_name: str, release: str, archive_directory: Path) -> None:
    """Create the network's keys and configuration, and print the groups of hosts to start, in index order."""
    plan: Json = read_plan_file(plan_file) | {"archive_directory": str(archive_directory)}
    finchpost = bundle.install_release(release)
    setup_directory = bundle.directory / "setup"
    for directory in (setup_directory, bundle.directory / "run"):
        shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(TOOL_DIRECTORY, setup_directory)
    roles = ("origin", "mirror", "shield")
    with tempfile.TemporaryDirectory() as temporary:
        # Behaviours depend only on the plan, so a draft with placeholder hosts reveals them.
        placeholders = {role: ["draft"] * plan["region_count"] for role in roles}
        draft = create_network(finchpost, plan, Path(temporary, "draft"), placeholders)
        hosts = assign_hosts(plan, [node for node in draft if node["role"] == "mirror"])
        name_by_id = {
            node_id: host_name.format(index)
            for index, host in enumerate(hosts)
            for node_id in (*host["node_ids"], *host["offline_ids"])
        }
        draft.sort(key=lambda node: node["region"] if node["role"] == "mirror" else "")
        hosts_by_role = {role: [name_by_id[node["id"]] for node in draft if node["role"] == role] for role in roles}
        nodes = create_network(finchpost, plan, Path(temporary, "network"), hosts_by_role)
        shutil.make_archive(str(setup_directory / "network"), "gztar", temporary, "network")
    write_json(setup_directory / "plan.json", plan | {"nodes": nodes})
    write_json(setup_directory / "hosts.json", hosts)
    keys = ("role", "region", "core_count")
    for values, group in itertools.groupby(hosts, lambda host: [host[key] for key in keys]):
        print(json.dumps(dict(zip(keys, values, strict=True), host_count=len(list(group)))))


def add_extension(bundle: Bundle, release: str, checkout_directory: Path) -> None:
    """Build the extension of a release for the prepared network. The browser hosts are idle in runs without one."""
    directory = bundle.directory / "setup/browser"
    directory.mkdir(exist_ok=True)
    config_file = extract_archive(bundle.directory / "setup/network.tar.gz") / "client.json"
    with tempfile.TemporaryDirectory() as temporary:
        run_command(
            *["npm", "--silent", "run", "build", "--", "--release", "--config", config_file, "--output", temporary],
            cwd=checkout_directory / "web",
            stdout=subprocess.DEVNULL,
        )
        shutil.unpack_archive(f"{temporary}/finchpost-extension-chromium.zip", directory / release)
    run_command(
        *["npx", "esbuild", "benchmark/fleet-client.ts", "--bundle", "--platform=node", "--format=esm"],
        "--banner:js=const require = (await import('node:module')).createRequire(import.meta.url);",
        *["--log-level=error", f"--outfile={directory}/client.mjs"],
        cwd=checkout_directory / "web/extension",
    )
    # A company's name depends only on the seed and its rank, so a small data set has the most popular names.
    generate = ["generate", "--records=100000", f"--seed={bundle.read_plan()['seed']}"]
    records = map(json.loads, subprocess.check_output([str(bundle.install_release(release)), *generate]).splitlines())
    write_json(directory / "companies.json", [record["company"] for record in records if record["key"] == "score"])
