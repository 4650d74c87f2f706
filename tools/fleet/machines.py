"""Summarizes how hosts and nodes spent a phase or a start."""

import math
from collections import defaultdict

from bundle import Json
from sampler import Counters, subtract_counters

PROCESSOR_STATES = ("user", "kernel", "steal", "disk", "idle")


def divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else math.nan


def compute_percentile(values: list[float], rank: int) -> float:
    return sorted(values)[math.ceil(len(values) * rank / 100) - 1] if values else math.nan


def summarize_values(name: str, values: list[float]) -> Json:
    return {f"{name}_mean": divide(sum(values), len(values)), f"{name}_max": max(values, default=math.nan)}


def name_group(host: Json) -> str:
    return str(host["role"]).split("-")[0] + (" (1 core)" if host["core_count"] == 1 else "")


def summarize_counters(hosts: list[Counters]) -> Json:
    """Returns the mean share of each processor state, and the distribution of the share that was not idle."""
    shares = [
        {
            state: divide(host[f"{state}_ticks"], sum(host[f"{name}_ticks"] for name in PROCESSOR_STATES))
            for state in PROCESSOR_STATES
        }
        for host in hosts
    ]
    busy_shares = [1 - share["idle"] - share["disk"] for share in shares]
    return {
        **{state: sum(share[state] for share in shares) / len(shares) for state in PROCESSOR_STATES},
        **{f"busy_p{rank}": compute_percentile(busy_shares, rank) for rank in (50, 90, 100)},
        **{
            f"{direction}_mbps": sum(8e-6 * host[f"{direction}_bytes"] / host["seconds"] for host in hosts) / len(hosts)
            for direction in ("sent", "received")
        },
        "retransmitted": divide(
            *(sum(host[name] for host in hosts) for name in ("retransmitted_segments", "sent_segments"))
        ),
    }


def summarize_hosts(hosts: list[Json], phase: Json) -> list[Json]:
    """Returns one row per kind of host."""
    counters_by_group = defaultdict(list)
    for host in hosts:
        counters_by_group[name_group(host)].append(
            {name: sum(values[phase["measured_from"] : phase["end"]]) for name, values in host["host"].items()}
        )
    return [
        {"hosts": name, "count": len(group)} | summarize_counters(group) for name, group in counters_by_group.items()
    ]


def summarize_starts(starts: list[Json]) -> list[Json]:
    """Returns, per kind of host and state of the disk, when its nodes were ready and how the hosts spent that time."""
    seconds_by_group, counters_by_group = defaultdict(list), defaultdict(list)
    for start in starts:
        for node_id, seconds in start["ready_seconds"].items():
            name = name_group(start) + (", wiped" if node_id in start["wiped_ids"] else "")
            seconds_by_group[name].append(seconds)
            counters_by_group[name].append(start["counters"])
    return [
        {"nodes": name, "count": len(seconds)}
        | {f"ready_p{rank}_s": compute_percentile(seconds, rank) for rank in (50, 90, 100)}
        | summarize_counters(counters_by_group[name])
        for name, seconds in seconds_by_group.items()
    ]


def summarize_nodes(hosts: list[Json], nodes: list[Json], phase: Json) -> Json:
    """Covers the honest nodes that ran throughout the phase."""
    role_by_id = {node["id"]: node["role"] for node in nodes if node["behavior"] == "honest"}
    growths: dict[str, list[Counters]] = defaultdict(list)
    resident_mebibytes = []
    for host in hosts:
        for node_id, samples in host["nodes"].items():
            first, last = samples[str(phase["measured_from"])], samples[str(phase["end"])]
            if node_id in role_by_id and first and last and first["pid"] == last["pid"]:
                growths[role_by_id[node_id]].append(subtract_counters(last, first))
                if role_by_id[node_id] == "mirror":
                    resident_mebibytes.append(last["anonymous_bytes"] / 2**20)

    def list_rates(role: str, prefix: str, factor: float = 1) -> list[float]:
        sums = (sum(value for name, value in growth.items() if name.startswith(prefix)) for growth in growths[role])
        return [total * factor / phase["seconds"] for total in sums]

    def compute_ratio(dividend_prefix: str, divisor_prefix: str) -> float:
        return divide(sum(list_rates("mirror", dividend_prefix)), sum(list_rates("mirror", divisor_prefix)))

    figures = {
        "honest_mirrors_sampled": len(growths["mirror"]),
        "local_ratio": compute_ratio('finchpost_lookups_total{source="local"', "finchpost_lookups_total"),
        "mirror_answer_mean_ms": 1000
        * compute_ratio("finchpost_lookup_duration_seconds_sum", "finchpost_lookup_duration_seconds_count"),
        **{
            f"mirror_answered_within_{seconds}_s": compute_ratio(
                f'finchpost_lookup_duration_seconds_bucket{{le="{seconds}"}}', "finchpost_lookup_duration_seconds_count"
            )
            for seconds in (0.005, 0.05, 0.1)
        },
        "data_within_2_s": compute_ratio(
            'finchpost_sync_delay_seconds_bucket{le="2"}', "finchpost_sync_delay_seconds_count"
        ),
        "origin_stream_copies": divide(
            sum(list_rates("origin", "finchpost_feed_sent_bytes_total")),
            max(list_rates("origin", "finchpost_feed_stream_bytes_total"), default=0),
        ),
        "origin_requests_per_s": sum(list_rates("origin", "finchpost_http_requests_total")),
        **summarize_values("mirror_lookups_per_s", list_rates("mirror", "finchpost_lookups_total")),
        **summarize_values("mirror_disk_gb_per_day", list_rates("mirror", "written_bytes", 86_400e-9)),
        **summarize_values("mirror_anonymous_mib", resident_mebibytes),
    }
    for role in ("mirror", "shield", "origin"):
        figures |= summarize_values(f"{role}_uplink_mbps", list_rates(role, "finchpost_network_sent_bytes_total", 8e-6))
        figures |= summarize_values(f"{role}_cores", list_rates(role, "cpu_seconds"))
        figures |= summarize_values(f"{role}_shed_per_s", list_rates(role, "finchpost_http_shed_"))
    return figures
