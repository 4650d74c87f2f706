"""Prints a mirror's rates once per interval. Arguments: MIRROR_URL CA_FILE PID INTERVAL_SECONDS."""
import os
import re
import ssl
import sys
import time
import urllib.request

url, ca_file, pid, interval_seconds = sys.argv[1:]


def read_counters():
    with urllib.request.urlopen(url + "/metrics", context=ssl.create_default_context(cafile=ca_file)) as response:
        samples = re.findall(r"^finchpost_(\S+) (\S+)$", response.read().decode(), re.M)
    for name in ("io", "status"):
        samples += re.findall(r"^(\w+):\s+(\d+)", open(f"/proc/{pid}/{name}").read(), re.M)
    cpu_ticks = sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15]))
    return {name: float(value) for name, value in samples} | {"cpu": cpu_ticks / os.sysconf("SC_CLK_TCK"), "now": time.time()}


def compute_rate(prefix):
    increase = sum(value - before.get(name, 0) for name, value in after.items() if name.startswith(prefix))
    return increase / (after["now"] - before["now"])


after = read_counters()
while True:
    time.sleep(float(interval_seconds))
    before, after = after, read_counters()
    figures = {
        "lookups": compute_rate("lookups_total"),
        "local_percent": 100 * compute_rate('lookups_total{source="local"') / max(1e-9, compute_rate("lookups_total")),
        "refreshes": compute_rate("refreshed_sections_total"),
        "shed": compute_rate("http_shed_requests_total"),
        "sent_mbps": 8e-6 * compute_rate("network_sent_bytes_total"),
        "received_mbps": 8e-6 * compute_rate("network_received_bytes_total"),
        "client_mbps": 8e-6 * compute_rate('http_response_bytes_total{class="client"'),
        "fetched_section_mbps": 8e-6 * compute_rate("forwarded_bytes_total"),
        "served_section_mbps": 8e-6 * compute_rate('http_response_bytes_total{class="forwarded"'),
        "served_batch_mbps": 8e-6 * compute_rate('http_response_bytes_total{class="refresh"'),
        "cpu_percent": 100 * compute_rate("cpu"),
        "written_gb_per_day": 86400e-9 * compute_rate("write_bytes"),
        "disk_read_mb_per_second": 1e-6 * compute_rate("read_bytes"),
        "page_file_gb_per_day": 86400e-9 * compute_rate("section_cache_written_bytes_total"),
        "page_file_gb": 1e-9 * after["section_cache_file_bytes"],
        "rss_anon_mib": after["RssAnon"] / 1024,
    }
    print(time.strftime("%T"), *(f"{name}={value:.2f}" for name, value in figures.items()), flush=True)
