"""Runs an example on a local site under aioquic clients, drains and kills one node, stops another
with SIGTERM, upgrades the third in place, and verifies what the clients got."""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from aioquic.asyncio.client import connect
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.h3.connection import H3Connection
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import DatagramFrameReceived, QuicEvent

TIMEOUT_S = 120
PHASE_DURATION_S = 0.5
SEND_INTERVAL_S = 0.03
MATCH_COUNT = 3
MEMBER_COUNT = 4


class Client(QuicConnectionProtocol):
    def __init__(self, *arguments: Any, **keywords: Any) -> None:
        super().__init__(*arguments, **keywords)
        self.datagrams: list[tuple[float, bytes]] = []
        self.stream_prefix = self.datagram_prefix = b""

    def open_webtransport_session(self) -> None:
        """Send the request on stream 0, which later streams and datagrams then name."""
        fields = {
            b":method": b"CONNECT",
            b":protocol": b"webtransport",
            b":scheme": b"https",
            b":authority": b"localhost",
            b":path": b"/",
        }
        http = H3Connection(self._quic, enable_webtransport=True)
        http.send_headers(0, list(fields.items()))
        self.stream_prefix, self.datagram_prefix = b"\x40\x41\x00", b"\x00"

    def quic_event_received(self, event: QuicEvent) -> None:
        super().quic_event_received(event)
        if isinstance(event, DatagramFrameReceived):
            payload = event.data.removeprefix(self.datagram_prefix)
            self.datagrams.append((time.monotonic(), payload))

    def send_datagram(self, payload: bytes) -> None:
        self._quic.send_datagram_frame(self.datagram_prefix + payload)
        self.transmit()


class Site:
    def __init__(self, command: str, program: str, description: dict[str, Any]) -> None:
        self.command, self.program, self.description = command, program, description
        self.successor: subprocess.Popen[bytes] | None = None

    @contextlib.asynccontextmanager
    async def connect(self, protocol: str) -> AsyncIterator[Client]:
        configuration = QuicConfiguration(
            alpn_protocols=[protocol],
            server_name="localhost",
            max_datagram_frame_size=1200,
        )
        configuration.load_verify_locations(self.description["ca_certificate"])
        host, port = self.description["service_address"].split(":")
        async with connect(
            host, int(port), configuration=configuration, create_protocol=Client
        ) as client:
            assert isinstance(client, Client)
            yield client

    def run_command(self, name: str, node: dict[str, Any]) -> Any:
        arguments = [self.command, name, "--json", "--config", node["config"]]
        return json.loads(subprocess.check_output(arguments))

    def take_busiest_node(self) -> Any:
        nodes = self.description["nodes"]
        nodes.sort(key=lambda node: self.run_command("status", node)["connections"])
        return nodes.pop()

    def stop_nodes(self) -> None:
        time.sleep(PHASE_DURATION_S)
        node = self.take_busiest_node()
        report = self.run_command("drain", node)
        assert report["moved"] > 0, report
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(PHASE_DURATION_S)
        node = self.take_busiest_node()
        os.kill(node["pid"], signal.SIGTERM)
        wait_for_exit(node["pid"])
        time.sleep(PHASE_DURATION_S)
        node = self.take_busiest_node()
        self.successor = subprocess.Popen(
            [self.program, "node", "--config", node["config"], "--take-over"],
            env=os.environ | {"QUIC_HANDOFF_LOG": "warn"},
        )
        wait_for_exit(node["pid"])
        time.sleep(2 * PHASE_DURATION_S)


def wait_for_exit(pid: int) -> None:
    deadline = time.monotonic() + TIMEOUT_S / 2
    while Path(f"/proc/{pid}").exists():
        assert time.monotonic() < deadline, f"process {pid} has not exited"
        time.sleep(0.02)


async def play_match(
    site: Site, player_index: int, start: asyncio.Barrier, stop: asyncio.Event
) -> str:
    uses_webtransport = player_index % 2 == 1
    async with site.connect("h3" if uses_webtransport else "match/1") as client:
        if uses_webtransport:
            client.open_webtransport_session()
        reader, writer = await client.create_stream()
        writer.write(client.stream_prefix)
        writer.write(b"match-%d\n" % (player_index // MEMBER_COUNT))
        while not client.datagrams:
            await asyncio.sleep(SEND_INTERVAL_S)
        await start.wait()
        step_count = 0
        while not stop.is_set():
            # A line in two parts leaves input in the player's state.
            writer.write(b"%d " % player_index)
            client.send_datagram(b"step")
            await asyncio.sleep(SEND_INTERVAL_S)
            writer.write(b"%d\n" % step_count)
            step_count += 1
        writer.write(b"%d end\n" % player_index)
        chat: dict[bytes, list[bytes]] = {}
        while sum(lines[-1] == b"end" for lines in chat.values()) < MEMBER_COUNT:
            sender, text = (await reader.readline()).split()
            chat.setdefault(sender, []).append(text)
        await asyncio.sleep(4 * SEND_INTERVAL_S)
        writer.close()
    assert len(chat[b"%d" % player_index]) == step_count + 1, chat
    for lines in chat.values():
        assert lines[:-1] == [b"%d" % index for index in range(len(lines) - 1)], lines
    times, payloads = zip(*client.datagrams, strict=True)
    ticks, positions = zip(
        *(map(int, payload.split()) for payload in payloads), strict=True
    )
    assert list(ticks) == sorted(set(ticks)), ticks
    assert list(positions) == sorted(positions) and 0 < positions[-1] <= step_count, (
        positions
    )
    max_gap = max(second - first for first, second in itertools.pairwise(times))
    return (
        f"{sum(map(len, chat.values()))} chat lines, {positions[-1]} of {step_count} steps, "
        f"{len(ticks)} of {ticks[-1] - ticks[0] + 1} ticks, longest gap {max_gap * 1000:.0f} ms"
    )


async def count_bytes(
    site: Site, index: int, start: asyncio.Barrier, stop: asyncio.Event
) -> str:
    async with site.connect("counter/1") as client:
        await start.wait()
        byte_count, max_duration = 0, 0.0
        while not stop.is_set():
            start_time, (reader, writer) = (
                time.monotonic(),
                await client.create_stream(),
            )
            writer.write(bytes(1 + 300 * index))
            writer.write_eof()
            byte_count += 1 + 300 * index
            reply = await reader.read()
            assert reply == b"%d" % byte_count, (reply, byte_count)
            max_duration = max(max_duration, time.monotonic() - start_time)
            await asyncio.sleep(SEND_INTERVAL_S)
    return f"{byte_count} bytes counted, slowest reply {max_duration * 1000:.0f} ms"


async def run_clients(site: Site, application: str) -> None:
    client_count = MATCH_COUNT * MEMBER_COUNT
    run_client = play_match if application == "match-server" else count_bytes
    start, stop = asyncio.Barrier(client_count + 1), asyncio.Event()
    async with asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
        clients = [
            group.create_task(run_client(site, it, start, stop))
            for it in range(client_count)
        ]
        await start.wait()
        await asyncio.to_thread(site.stop_nodes)
        stop.set()
    for index, client in enumerate(clients):
        print(f"client {index}: {client.result()}")
    print(f"verified: {application}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", help="the quic-handoff program")
    parser.add_argument("application", choices=["match-server", "counter"])
    parser.add_argument("program", help="the example's program")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [
            arguments.command,
            "cluster",
            "up",
            "--dir",
            directory,
            "--nodes",
            "3",
        ]
        command += [
            "--workers",
            "2",
            "--router-workers",
            "1",
            "--program",
            arguments.program,
        ]
        with subprocess.Popen(
            [*command, "--application", arguments.application]
        ) as cluster:
            try:
                description_path = Path(directory, "cluster.json")
                while not description_path.exists():
                    assert cluster.poll() is None, "the site has not started"
                    time.sleep(0.02)
                description = json.loads(description_path.read_text())
                site = Site(arguments.command, arguments.program, description)
                asyncio.run(run_clients(site, arguments.application))
            finally:
                cluster.terminate()
                if site and site.successor:
                    site.successor.kill()
                    site.successor.wait()


if __name__ == "__main__":
    main()
