"""Attributes the slowest traced lookups of `finchpost load read --trace` to causes."""

import statistics
from collections import defaultdict

# A shorter gap between two events is processing time.
MIN_GAP_MILLIS = 10


def describe_node(node, client_region):
    if node["role"] == "origin":
        return "origin node"
    return f"{node['behavior'] if node['region'] == client_region else 'remote'} mirror"


def classify_trace(trace, node_by_address):
    """Returns the client's state, and the first cause that applies."""

    def find_event(event_type, address=None):
        matches = (event for event in trace["events"] if event["type"] == event_type)
        return next((event for event in matches if address in (None, event["address"])), None)

    def describe_event(event):
        return describe_node(node_by_address[event["address"]], trace["region"])

    first, accepted = find_event("lookup_started"), find_event("lookup_accepted")
    state = "new" if trace["lookup_index"] == 0 else "cold" if first and find_event("connect", first["address"]) else "warm"
    if "review_count" not in trace or not first or not accepted:
        return state, "no answer"
    started = find_event("lookup_started", accepted["address"]) or first
    if started["offset_millis"] - first["offset_millis"] > MIN_GAP_MILLIS:
        failure = find_event("lookup_failed", first["address"])
        return state, f"{describe_event(first)} {'failed' if failure else 'was late'}; {describe_event(accepted)} answered"
    if find_event("time_started"):
        return state, "needed a separate time request"
    return state, f"{describe_event(accepted)} answered the first attempt"


def summarize_tail(traces, node_by_address):
    """Returns one row per state and cause among the slowest 1% of `traces`, the most frequent first."""
    slowest = sorted(traces, key=lambda trace: -trace["wait_millis"])[: len(traces) // 100]
    waits_by_cause = defaultdict(list)
    for trace in slowest:
        waits_by_cause[classify_trace(trace, node_by_address)].append(trace["wait_millis"])
    return [
        {"client": state, "cause": cause, "share": len(waits) / len(slowest), "median_ms": statistics.median(waits)}
        for (state, cause), waits in sorted(waits_by_cause.items(), key=lambda item: -len(item[1]))
    ]
