"""Overwrites the scores of uniformly drawn filler companies. Arguments: CLUSTER_DIRECTORY COMPANY_COUNT EDITS_PER_SECOND."""
import json
import random
import ssl
import sys
import threading
import time
import urllib.request
import uuid

directory, company_count, edits_per_second = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
config = json.load(open(f"{directory}/admin.json"))
context = ssl.create_default_context(cafile=f"{directory}/ca.pem")
acknowledged_counts = []


def write_edits():
    operations = [
        {"op": "put", "company": f"filler-{index + 1}.test", "key": "score", "value": json.dumps({"rating": random.uniform(1, 5)})}
        for index in random.sample(range(company_count), edits_per_second // 2)
    ]
    body = json.dumps({"transactions": [{"id": uuid.uuid4().hex, "operations": operations}]}).encode()
    headers = {"Authorization": "Bearer " + config["token"], "Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(config["origins"][0] + "/v1/write", body, headers), context=context) as response:
        acknowledged_counts.append(len(operations) * response.read().count(b'"acknowledged"'))


start_seconds = time.monotonic()
for request_index in range(1, sys.maxsize):
    threading.Thread(target=write_edits, daemon=True).start()
    time.sleep(max(0, start_seconds + request_index / 2 - time.monotonic()))
    if request_index % 120 == 0:
        print(f"acknowledged edits/s so far: {2 * sum(acknowledged_counts) / request_index:.0f}", flush=True)
