#!/usr/bin/env python3
"""Compares CUBIC and BBR on plain TCP: the rate of parallel downloads, and the wait for a lookup-sized response.

Usage: ./finchpost emulate-network --loss 1 -- experiments/bulk-congestion/probe.py
"""
import asyncio
import socket
import statistics
import struct
import time

SERVER_HOST, REGIONAL_HOST, REMOTE_HOST, PORT = "10.1.0.1", "10.1.64.1", "10.2.64.1", 9000
REQUEST = struct.Struct("8sI")
TCP_RTO_MIN_US = 45
HANDSHAKE_BYTES, PAGE_BYTES, CHUNK_BYTES = 5_000, 14_700, 65_536
DOWNLOAD_SECONDS = 20


async def serve_connection(reader, writer):
    connection = writer.get_extra_info("socket")
    connection.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US, 50_000)
    try:
        algorithm, size = REQUEST.unpack(await reader.readexactly(REQUEST.size))
        # After the handshake, because the emulator's route selects CUBIC.
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
        while True:
            for offset in range(0, size, CHUNK_BYTES):
                writer.write(bytes(min(CHUNK_BYTES, size - offset)))
                await writer.drain()
            _, size = REQUEST.unpack(await reader.readexactly(REQUEST.size))
    except (asyncio.CancelledError, asyncio.IncompleteReadError, ConnectionError):
        writer.close()


async def count_downloaded_bytes(algorithm):
    reader, writer = await asyncio.open_connection(SERVER_HOST, PORT, local_addr=(REMOTE_HOST, 0))
    writer.write(REQUEST.pack(algorithm, 1 << 30))
    byte_count, deadline = 0, time.monotonic() + DOWNLOAD_SECONDS
    while time.monotonic() < deadline:
        byte_count += len(await reader.read(1 << 20))
    writer.transport.abort()
    return byte_count


async def measure_waits(algorithm, host, start_delay):
    """Returns the waits in ms for ten pages, a second apart, after a response of a TLS handshake's size."""
    await asyncio.sleep(start_delay)
    reader, writer = await asyncio.open_connection(SERVER_HOST, PORT, local_addr=(host, 0))
    waits = []
    for size in [HANDSHAKE_BYTES] + [PAGE_BYTES] * 10:
        start = time.monotonic()
        writer.write(REQUEST.pack(algorithm, size))
        await reader.readexactly(size)
        waits.append(1000 * (time.monotonic() - start))
        await asyncio.sleep(0 if size == HANDSHAKE_BYTES else 1)
    writer.close()
    return waits[1:]


async def main():
    await asyncio.start_server(serve_connection, SERVER_HOST, PORT)
    for host, round_trip in ((REGIONAL_HOST, 30), (REMOTE_HOST, 150)):
        algorithms = [b"cubic", b"bbr"] * 150
        results = await asyncio.gather(*(measure_waits(name, host, index / 300) for index, name in enumerate(algorithms)))
        for index, name in enumerate(algorithms[:2]):
            percentiles = statistics.quantiles([wait for waits in results[index::2] for wait in waits], n=100)
            first_wait = statistics.median(waits[0] for waits in results[index::2])
            print(f"{name.decode()}, {round_trip} ms: first page p50 {first_wait:.0f} ms; all pages p50 {percentiles[49]:.0f},"
                  f" p90 {percentiles[89]:.0f}, p99 {percentiles[98]:.0f} ms", flush=True)
    for algorithm, count in ((b"cubic", 1), (b"cubic", 4), (b"cubic", 16), (b"cubic", 48), (b"bbr", 1)):
        byte_counts = await asyncio.gather(*(count_downloaded_bytes(algorithm) for _ in range(count)))
        print(f"{algorithm.decode()}, {count} connections: {sum(byte_counts) * 8e-6 / DOWNLOAD_SECONDS:.1f} Mbit/s", flush=True)


asyncio.run(main())
