"""Prints the mean of each phase on the critical path of the lookups in a file of `bench browser --trace`.

Usage: summarize_phases.py FILE [LOOKUPS_PER_SCENARIO [SLOW_LOOKUPS_TO_LIST]]
The columns are the middle fifth of each class, and the slowest 1% of all lookups. See journal/extension-lookup.md.
"""
import base64
import bisect
import collections
import hashlib
import json
import statistics
import sys

SCENARIO_GAP_MS = 3000
PHASES = (
    "driver_in message prepare hedge to_frame to_socket dns tcp tls send response download to_script "
    "to_worker signature zstd proof time floor finish reply driver_out"
).split()


def encode_query_prefix(host):
    return base64.urlsafe_b64encode(b"\1\3" + hashlib.sha256(host.encode()).digest()).decode()[4:14]


def measure_phases(lookup, events):
    """Returns the duration of each phase, or None if the lookup sent no request of its own."""
    received, sent, answered, returned = lookup["times"]
    prefix = encode_query_prefix(lookup["host"])

    def list_times(name, accepts=lambda detail: True, start=sent - 2, end=answered + 2):
        return [time for time, kind, detail in events if kind == name and start <= time <= end and accepts(detail)]

    bodies = [event for event in events if event[1] == "body" and prefix in (event[2] or "") and event[0] <= answered]
    replies = list_times("reply", lookup["host"].__eq__)
    if not bodies or not replies:
        return None
    reply = replies[-1]
    winner = next((detail[8:] for time, kind, detail in events if kind == "winner" and time >= reply), "")
    body, _, url = next((event for event in bodies if event[2].startswith(winner + "/")), bodies[0])
    first_request = list_times("request", lambda detail: prefix in detail)
    timing = next((d for time, kind, d in reversed(events) if kind == "timing" and d["url"] == url and time < body), None)
    fetch = list_times("fetch", url.__eq__, end=body)[-1]
    has_timing = timing and timing["requestStart"]  # It arrives with the next response, and a reset loses it.
    if not has_timing:
        timing = collections.defaultdict(int)
    is_new_connection = timing["connectEnd"] > timing["connectStart"]
    handshake = [timing[mark] for mark in ("domainLookupStart", "connectStart", "secureConnectionStart", "connectEnd")]
    signature = (list_times("verified", lambda subject: "time" not in subject and "deleg" not in subject, body, reply) or [body])[0]
    transaction = (list_times("transaction", "trust".__eq__, body, reply) or [reply])[0]
    committed = (list_times("committed", "trust".__eq__, transaction, reply) or [transaction])[0]
    decompress = (list_times("decompress", start=body, end=reply) or [signature])[0]
    decompressed = (list_times("decompressed", start=decompress, end=reply) or [signature])[0]
    # A proof that has not arrived with the answer is awaited after the hashing, whose end has no event.
    time_check = (list_times("verify", lambda subject: "time" in subject or "deleg" in subject, decompressed, transaction) or [transaction])[0]
    marks = [
        received, sent, list_times("message", lookup["host"].__eq__)[0], first_request[0],
        list_times("request", url.__eq__, end=body)[-1], fetch,
        *(handshake if is_new_connection else [timing["requestStart"]] * 4),
        timing["requestStart"], timing["responseStart"], timing["responseEnd"],
        list_times("head", url.__eq__, end=body + 2)[-1], body, signature, signature + decompressed - decompress,
        time_check, transaction, committed, reply, answered, returned,
    ]
    phases = {}
    previous = marks[0]
    for name, mark in zip(PHASES, marks[1:]):
        phases[name] = max(0, mark - previous)
        previous = max(previous, mark)
    omitted = () if has_timing else PHASES[PHASES.index("to_socket") : PHASES.index("to_worker")]
    return {name: duration for name, duration in phases.items() if name not in omitted}


def print_summary(lookups, slow_count):
    lookups.sort(key=lambda lookup: lookup["total"])
    columns = {}
    for name in ("warm", "cold", "new"):
        members = [lookup for lookup in lookups if lookup["class"] == name]
        columns[name] = members[len(members) * 2 // 5 : len(members) * 3 // 5 + 1]
    tail = lookups[-len(lookups) // 100 :]
    columns["p99"] = lookups[len(lookups) * 985 // 1000 : len(lookups) * 995 // 1000]
    columns["top1%"] = tail
    print(" " * 10, *(f"{name:>5}" for name in columns))
    for phase in PHASES + ["total"]:
        rows = [[lookup[phase] for lookup in members if phase in lookup] for members in columns.values()]
        print(f"{phase:10}", *(f"{statistics.mean(row or [0]):5.1f}" for row in rows))
    for name in ("p99", "top1%"):
        print(name, dict(collections.Counter(lookup["class"] for lookup in columns[name])))
    print("untraced", sum("reply" not in lookup for lookup in lookups), "of", len(lookups))
    for lookup in tail[::-1][:slow_count]:
        print(lookup["class"], round(lookup["total"]), *(f"{name}={lookup[name]:.0f}" for name in PHASES if lookup.get(name, 0) >= 5))


def main():
    lookup_count = int(sys.argv[2]) if len(sys.argv) > 2 else 3000
    with open(sys.argv[1]) as trace_file:
        lookups = sorted(map(json.loads, trace_file), key=lambda lookup: lookup["times"][0])
    events_by_browser = collections.defaultdict(list)
    for lookup in lookups:
        events_by_browser[lookup["browser_index"]] += [(event + [None])[:3] for event in lookup["events"]]
    for events in events_by_browser.values():
        events.sort(key=lambda event: event[0])
    scenarios = []
    previous_ms = 0
    for lookup in lookups:
        start_ms, end_ms = lookup["times"][0], lookup["times"][-1]
        if start_ms - previous_ms > SCENARIO_GAP_MS:
            scenarios.append([])
        previous_ms = start_ms
        events = events_by_browser[lookup["browser_index"]]
        low, high = (bisect.bisect(events, time, key=lambda event: event[0]) for time in (start_ms - 2, end_ms + 100))
        client_class = "new" if lookup["is_new"] else "cold" if lookup["is_cold"] else "warm"
        try:
            phases = measure_phases(lookup, events[low:high])
        except IndexError:
            phases = None
        scenarios[-1].append({"class": client_class, "total": end_ms - start_ms, **(phases or {})})
    for scenario in scenarios:
        if len(scenario) >= lookup_count:
            print_summary(scenario[-lookup_count:], int(sys.argv[3]) if len(sys.argv) > 3 else 0)


main()
