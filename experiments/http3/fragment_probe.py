"""Compares the memory that one-byte stream fragments occupy with the server's charge. Needs aioquic; see journal/http3.md."""

import asyncio
import contextlib
import os
import re
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from aioquic.asyncio import QuicConnectionProtocol, connect
from aioquic.quic.configuration import QuicConfiguration

HOST, PORT = "10.1.0.1", 9000
CONNECTION_COUNT = 10
FRAGMENT_COUNT = 15_000
STREAM_FRAME_WITH_OFFSET_AND_LENGTH = 0x0E


class IgnoringProtocol(QuicConnectionProtocol):
    def quic_event_received(self, event) -> None:
        pass


def measure_bytes(process_id: int) -> tuple[int, float]:
    metrics = urllib.request.urlopen(f"https://{HOST}:{PORT}/metrics", context=ssl._create_unverified_context()).read().decode()
    resident = re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())
    return 1024 * int(resident[0]), float(re.findall(r"^finchpost_http_memory_bytes\S* (\S+)", metrics, re.M)[0])


async def send_fragments(client) -> None:
    offsets = list(range(FRAGMENT_COUNT, 0, -1))  # Offset 0 is never sent.

    def write_frames(builder, **_) -> int:
        while offsets and builder.remaining_flight_space > 8:
            frame = builder.start_frame(STREAM_FRAME_WITH_OFFSET_AND_LENGTH, capacity=6)
            for field in (0, offsets.pop(), 1, 0):  # The stream id, the offset, the length and the data.
                frame.push_uint_var(field)
        return 0

    client._quic._write_stream_frame = write_frames
    client._quic.send_stream_data(0, b"\0")
    client.transmit()
    await asyncio.sleep(1)
    assert not offsets


async def main(process_id: int) -> None:
    configuration = QuicConfiguration(alpn_protocols=["h3"], verify_mode=ssl.CERT_NONE)
    options = {"configuration": configuration, "create_protocol": IgnoringProtocol}
    async with contextlib.AsyncExitStack() as stack:
        clients = [await stack.enter_async_context(connect(HOST, PORT, **options)) for _ in range(CONNECTION_COUNT)]
        before = measure_bytes(process_id)
        for client in clients:
            await send_fragments(client)
        after = measure_bytes(process_id)
    resident, charged = ((end - start) / CONNECTION_COUNT / FRAGMENT_COUNT for start, end in zip(before, after))
    print(f"bytes per fragment: resident={resident:.0f} charged={charged:.0f}")


java_options = "--enable-native-access=ALL-UNNAMED -Xms512m -Xmx512m -XX:+AlwaysPreTouch -XX:TieredStopAtLevel=1 -cp tools/cli/target/lib/*"
with tempfile.TemporaryDirectory() as directory, subprocess.Popen(
    [f"{os.environ['JAVA_HOME']}/bin/java", *java_options.split(), "experiments/http3/PageServer.java", directory, "true", "1"],
    stdin=subprocess.PIPE,
    stdout=subprocess.PIPE,
) as server:
    server.stdout.readline()
    asyncio.run(main(server.pid))
