"""A command that joins a show learns from a deputy what the store would have told it."""

import asyncio
import socket
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from lanterncast.emulator.cluster.conductor import Conductor
from lanterncast.emulator.faults.deputy_conductor import Stored, _DeputyConductor
from lanterncast.model.world import State
from lanterncast.nodes.controller.store import reader
from lanterncast.nodes.controller.store.keys import Entry
from lanterncast.protocol.net.restart_memory import RestartMemory
from lanterncast.protocol.net.transport import packed
from tests.faults.test_order_client import KEEPER, Show, no_wall_clock, story, with_roof  # noqa: F401
from tests.head_end.test_head_end import committed
from tests.simulation.test_maintenance import DIAMOND, document


async def until_idle(work):
    task = asyncio.create_task(work)
    for _ in range(200):
        await asyncio.sleep(0)
    assert task.cancel(), task.result()


@pytest.mark.parametrize("deputys_run", ["run", "an earlier run"])
@story
async def test_t662_a_command_that_joins_with_no_store_to_read_looks_after_added_roofs(
    monkeypatch, deputys_run
):
    async def dial(address, secret, name):
        if address.host != "b" and not store:
            await asyncio.Event().wait()
        ours, theirs = socket.socketpair()
        if address.host == "b":
            served.append(asyncio.create_task(restarted._deputy._welcome(name, theirs)))
        else:
            with theirs:
                theirs.sendall(store.pop())
        return ours

    show, served, kept = Show(), [], RestartMemory(Stored)
    await show.order("apply", mesh=with_roof(document(DIAMOND), "n", "d"))
    await show.play()
    commits = [
        replace(committed(2 * n + 1).commit, orders=o, run_id=deputys_run) for n, o in enumerate(show.store)
    ]
    store = [b"".join(packed(reader.Sighting(Entry.of(each, deputys_run), None)) for each in commits)]
    monkeypatch.setattr(reader, "dial", dial)
    await until_idle(_DeputyConductor(cluster := show.live._cluster, DIAMOND, 1, kept)._read(deputys_run))
    restarted = _DeputyConductor(cluster, DIAMOND, 1, kept)

    show.restart()
    live = Mock(running_epoch=commits[-1].plan.epoch, faults=Mock(books=Mock(kept={})))
    live.hear_commit = lambda commit, _: show.faults.hear_stored(commit.plan.epoch, commit.orders, Mock())
    conductor = Mock(live=live, _cluster=cluster, _job=Mock(run_id="run", term=1), _wait_wall=AsyncMock())
    await until_idle(Conductor._read_commits(conductor))
    assert show.world.relays[:5] == [State.LIVE] * 5 and 5 in show.processes
    looked_after = [number for number, node in show.faults.books.kept[KEEPER].items() if node.life]
    assert looked_after == list(range(5 + (deputys_run == "run")))
