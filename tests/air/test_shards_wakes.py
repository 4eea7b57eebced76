"""F1023: a shard is woken once a frame, unless somebody waits for its relays' answers."""

import asyncio
import socket
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.relay_history import RelayHistory
from lanterncast.emulator.air.shard import Shard
from lanterncast.emulator.cluster.layout import on_this_machine
from lanterncast.model import districts
from lanterncast.model.mesh_file import load_mesh
from lanterncast.protocol.net.config import LOOPBACK, Settings
from lanterncast.protocol.net.transport import framed


@pytest.mark.parametrize(
    "hurry", [None, "it is far", "it has a lead", "the city is one district", "a line is full"]
)
def test_answers_wait_for_the_next_frame_if_nobody_needs_them(ladder, monkeypatch, hurry):
    far, lead_frames, sleeps = hurry == "it is far", int(hurry == "it has a lead"), not hurry
    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 500 if hurry == "the city is one district" else 3)
    monkeypatch.setattr("lanterncast.emulator.air.shard._LONG_NAP_S", 3600)
    mesh, told = load_mesh(ladder), []

    def batches():
        return [message.frame for message in told if isinstance(message, air.Batch)]

    async def story(cluster, stack):
        relays = cluster.relays_of(0, len(mesh.relays))
        shard = Shard(cluster, mesh, relays, RelayHistory())
        shard.tell = told.append
        shard._hear(air.Physics("run", mesh.digest, 1, 2, 20, districts=[0], far=far))
        shard.restored()
        lines = [[stack.enter_context(end) for end in socket.socketpair()] for _ in relays]
        for relay, (ours, _) in zip(relays, lines, strict=True):
            await shard.attach(f"relay {relay} 1@run", ours)
        shard._hear(air.Advance(0, b"", []))
        shard._hear(air.Lead(lead_frames))
        if hurry == "a line is full":
            shard._blocked.add(relays[0])
        shard._hear(air.Advance(1, b"", [air.Switch(relay, "boot", 1) for relay in relays]))
        for _, theirs in lines:
            assert theirs.recv(1 << 16, socket.MSG_DONTWAIT)
            theirs.send(framed(b"no order"))
        for _ in range(10):
            await asyncio.sleep(0)
        assert batches() == ([1] if sleeps else [1, 2])
        if sleeps:
            shard._hear(air.Advance(2, b"", []))
            assert [type(message) for message in told[-2:]] == [air.Batch, air.Played]

    with on_this_machine(mesh, 1, Settings(), LOOPBACK, 0, 2) as cluster, ExitStack() as stack:
        asyncio.run(story(replace(cluster, run_id="run"), stack))
