"""Prints the CPU share of a mirror whose 14,000 known mirrors and origin all close each connection. Argument: CHECKOUT."""
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time

finchpost = f"{sys.argv[1]}/finchpost"
listener = socket.create_server(("", 0))


def close_connections():
    while True:
        listener.accept()[0].close()


def create_address(index):
    url = f"http://127.1.{index // 250}.{index % 250 + 1}:{listener.getsockname()[1]}"
    return {"id": f"peer-{index}", "url": url, "region": f"region-{index % 8}", "weight": 40}


def read_cpu_seconds(pid):
    return sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")


threading.Thread(target=close_connections, daemon=True).start()
with tempfile.TemporaryDirectory() as parent:
    directory = f"{parent}/cluster"
    subprocess.run([finchpost, "cluster", "up", "--directory", directory, "--origins=1", "--mirrors=1", "--detach"], check=True)
    subprocess.run([finchpost, "cluster", "down", "--directory", directory], check=True)
    config_path = f"{directory}/mirror-0/mirror.json"
    config = json.load(open(config_path))
    config |= {"region": "region-0", "mirrors": list(map(create_address, range(14_000))), "origins": [create_address(14_000)]}
    json.dump(config, open(config_path, "w"))
    subprocess.run(f"rm -rf {directory}/mirror-0/data/{{peers.json,store,top-tree,manifest}}", shell=True, executable="bash", check=True)
    mirror = subprocess.Popen([finchpost, "mirror", "run", "--config", config_path], stderr=subprocess.DEVNULL)
    try:
        for _ in range(4):
            start_seconds = read_cpu_seconds(mirror.pid)
            time.sleep(30)
            print(f"{(read_cpu_seconds(mirror.pid) - start_seconds) / 30:.1%} of a core", flush=True)
    finally:
        mirror.kill()
