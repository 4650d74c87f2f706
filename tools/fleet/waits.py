"""Divides the waits of `finchpost load read --trace` into steps, and attributes the slowest to causes."""

import statistics
from collections import defaultdict
from dataclasses import dataclass

from bundle import Json

REGIONAL_ROUND_TRIP_MILLIS = 30
REMOTE_ROUND_TRIP_MILLIS = 150
# A shorter step is processing time.
MIN_DELAY_MILLIS = 20


@dataclass
class Wait:
    total_millis: int
    client_state: str
    cause: str
    # Empty if the lookup failed.
    millis_by_step: dict[str, int]


def describe_node(node: Json, client_region: str) -> str:
    if node["role"] == "origin":
        return "origin node"
    return f"{node['behavior'] if node['region'] == client_region else 'remote'} {node['role']}"


def analyze_trace(trace: Json, node_by_address: dict[str, Json]) -> Wait:
    """The steps are those of the accepted attempt. The cause is the first that applies."""

    def list_events(event_type: str, address: str | None = None) -> list[Json]:
        return [
            event for event in trace["events"] if event["type"] == event_type and address in (None, event["address"])
        ]

    def describe_event(event: Json) -> str:
        return describe_node(node_by_address[event["address"]], trace["region"])

    attempts, acceptances = list_events("lookup_started"), list_events("lookup_accepted")
    is_cold = bool(attempts and list_events("connect", attempts[0]["address"]))
    state = "new" if trace["lookup_index"] == 0 else "cold" if is_cold else "warm"
    if "review_count" not in trace or not attempts or not acceptances:
        return Wait(trace["wait_millis"], state, "no answer", {})
    accepted = acceptances[-1]
    address = accepted["address"]
    started = (list_events("lookup_started", address) or attempts)[0]["offset_millis"]
    verified = min(started + int(accepted["detail"]), trace["wait_millis"])
    connected, secured = (
        min(verified, max([started, *(event["offset_millis"] for event in list_events(name, address))]))
        for name in ("connected", "secured")
    )
    secured = max(secured, connected)
    is_remote = node_by_address[address]["region"] != trace["region"]
    round_trip = min(verified - secured, REMOTE_ROUND_TRIP_MILLIS if is_remote else REGIONAL_ROUND_TRIP_MILLIS)
    steps = {
        "earlier attempts": started,
        "TCP": connected - started,
        "TLS": secured - connected,
        "request's round trip": round_trip,
        "forward, queue, transfer": verified - secured - round_trip,
        "time proof": trace["wait_millis"] - verified,
    }
    if started - attempts[0]["offset_millis"] >= MIN_DELAY_MILLIS:
        outcome = "failed" if list_events("lookup_failed", attempts[0]["address"]) else "was late"
        cause = f"{describe_event(attempts[0])} {outcome}; {describe_event(accepted)} answered"
    elif steps["time proof"] >= MIN_DELAY_MILLIS:
        cause = "waited for a time proof"
    else:
        is_slow = steps["forward, queue, transfer"] >= MIN_DELAY_MILLIS
        cause = f"{describe_event(accepted)} answered the first attempt{' late' if is_slow else ''}"
    return Wait(trace["wait_millis"], state, cause, steps)


def summarize_waits(traces: list[Json], node_by_address: dict[str, Json]) -> Json:
    """Returns the mean of each step in three percentile ranges, and the causes of the slowest 1%."""
    waits = sorted((analyze_trace(trace, node_by_address) for trace in traces), key=lambda wait: wait.total_millis)

    def select_range(low: float, high: float) -> list[Wait]:
        return waits[int(len(waits) * low / 100) : int(len(waits) * high / 100)]

    steps = []
    for name, low, high in (
        ("typical (p45-p55)", 45, 55),
        ("around p99 (p98.5-p99.5)", 98.5, 99.5),
        ("slowest 1%", 99, 100),
    ):
        if answered := [wait.millis_by_step for wait in select_range(low, high) if wait.millis_by_step]:
            means = {step: statistics.fmean(wait[step] for wait in answered) for step in answered[0]}
            steps.append({"lookups": name, "count": len(answered), "total": sum(means.values())} | means)
    slowest = select_range(99, 100)
    totals_by_cause = defaultdict(list)
    for wait in slowest:
        totals_by_cause[wait.client_state, wait.cause].append(wait.total_millis)
    causes = [
        {"client": state, "cause": cause, "share": len(totals) / len(slowest), "median_ms": statistics.median(totals)}
        for (state, cause), totals in sorted(totals_by_cause.items(), key=lambda item: -len(item[1]))
    ]
    return {"steps": steps, "causes": causes}
