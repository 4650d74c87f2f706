"""A host's TCP settings. Changing them needs root."""

import json
import re
import subprocess
from pathlib import Path

from bundle import run_command


def find_interface(peer_address: str) -> str:
    return str(json.loads(subprocess.check_output(["ip", "-json", "route", "get", peer_address]))[0]["dev"])


def configure_kernel(interface: str, mtu: int, tune_command: Path | None) -> None:
    """Sets the reference network's defaults, and on a node's host whatever the release's `tune_command` adds."""
    run_command(
        *["sysctl", "--quiet", "net.ipv4.tcp_congestion_control=cubic", "net.ipv4.tcp_slow_start_after_idle=1"],
        # Simulated clients share an address, but must not inherit each other's congestion state.
        "net.ipv4.tcp_no_metrics_save=1",
        "net.ipv4.ip_local_reserved_ports=10000-10099",
    )
    window = "0"
    if tune_command:
        run_command(tune_command, stdout=subprocess.DEVNULL)
        default_route = subprocess.check_output(["ip", "route", "show", "default"], text=True).split()
        window = default_route[default_route.index("initcwnd") + 1]
    # The release tunes only default routes, and a test fleet usually shares a subnet.
    selector = ["dev", interface, "proto", "kernel"]
    for route in subprocess.check_output(["ip", "route", "show", *selector], text=True).splitlines():
        destination = re.split(" mtu | initcwnd ", route)[0].split()
        run_command("ip", "route", "change", *destination, *selector, "mtu", mtu, "initcwnd", window)
