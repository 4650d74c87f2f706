"""Times a request and its response on idle TCP connections. See journal/http3.md."""

import asyncio
import random
import socket
import struct
import subprocess
import sys
import time

TCP_RTO_MIN_US = 45
TCP_INFO_TOTAL_RETRANS_OFFSET = 100
SERVER_HOST = "10.1.0.1"
REQUEST_BYTES = 150
CONNECTION_COUNT = 50
SAMPLES_PER_CONNECTION = 40
IDLE_SECONDS = 1.2


async def measure_variant(port: int, rto_min_ms: int, response_bytes: int) -> str:
    durations_ms: list[float] = []
    server_sockets = []

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_sockets.append(writer.get_extra_info("socket"))
        while await reader.read(REQUEST_BYTES):
            writer.write(bytes(response_bytes))

    async def run_client() -> asyncio.StreamWriter:
        await asyncio.sleep(random.uniform(0, IDLE_SECONDS))
        reader, writer = await asyncio.open_connection(SERVER_HOST, port)
        for index in range(SAMPLES_PER_CONNECTION + 1):
            start = time.perf_counter()
            writer.write(bytes(REQUEST_BYTES))
            await reader.readexactly(response_bytes)
            if index > 0:
                durations_ms.append(1000 * (time.perf_counter() - start))
            await asyncio.sleep(IDLE_SECONDS)
        return writer

    listener = socket.create_server((SERVER_HOST, port))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, 1000 * rto_min_ms)
    await asyncio.start_server(serve, sock=listener)
    writers = await asyncio.gather(*(run_client() for _ in range(CONNECTION_COUNT)))
    retransmission_count = sum(
        struct.unpack_from("I", each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104), TCP_INFO_TOTAL_RETRANS_OFFSET)[0]
        for each in server_sockets
    )
    for writer in writers:
        writer.close()
    await asyncio.sleep(2)  # Lets the server's tasks end.
    durations_ms.sort()
    quantiles = "/".join(f"{durations_ms[int(q * len(durations_ms))]:.0f}" for q in (0.5, 0.9, 0.98, 0.99))
    return (
        f"bytes={response_bytes} rto_min={rto_min_ms} p50/p90/p98/p99={quantiles}"
        f" over_200ms={sum(each > 200 for each in durations_ms)} retransmissions={retransmission_count}"
    )


async def main() -> None:
    idle_restart = int("no-idle-restart" not in sys.argv)
    subprocess.run(["sysctl", "-q", f"net.ipv4.tcp_slow_start_after_idle={idle_restart}"], check=True)
    route = subprocess.check_output(["ip", "route", "show", "table", "100"], text=True).split()
    route[route.index("initcwnd") + 1] = "32" if "initcwnd" in sys.argv else "10"
    subprocess.run(["ip", "route", "change", *route, "table", "100"], check=True)
    variants = [(rto_min_ms, size) for size in (14_700, 1_200) for rto_min_ms in (200, 50, 20)]
    results = await asyncio.gather(*(measure_variant(9000 + index, *each) for index, each in enumerate(variants)))
    print("\n".join(results))


asyncio.run(main())
