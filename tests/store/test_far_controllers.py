"""Controllers that are far apart, on real processes."""

import asyncio
import socket
import sys
import time

import pytest

from lanterncast.nodes.controller.store import peers
from lanterncast.protocol.net.connections import dial_once
from tests.store.stories import commit_on_each, run_of

pytestmark = pytest.mark.real_time

ONE_WAY_S = 0.04
HANDSHAKE_TRIPS = 3
"""TCP, TLS and the greeting."""
REST_OF_OUTAGE_S = 1.2
"""Starting the processes, and after the first swap the head-end's lease and keyframe."""
PUMPS = set()


async def pump(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 16):
            loop.call_later(ONE_WAY_S, writer.write, data)
    finally:
        loop.call_later(ONE_WAY_S, writer.close)


async def dial_far(*arguments):
    await asyncio.sleep(2 * ONE_WAY_S * HANDSHAKE_TRIPS)
    far = await asyncio.open_connection(sock=await dial_once(*arguments))
    ours, theirs = socket.socketpair()
    near = await asyncio.open_connection(sock=ours)
    PUMPS.add(asyncio.gather(pump(near[0], far[1]), pump(far[0], near[1]), return_exceptions=True))
    return theirs


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="T58: a founding takes over twenty round trips")
def test_far_controllers_that_all_restart_leave_a_restarted_head_end_time_to_keep_the_3_s(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(peers, "dial_once", dial_far)

    async def story(rig):
        await commit_on_each(rig)
        rig.kill(*rig.all)
        began = time.monotonic()
        await rig.start(*rig.all)
        await rig.commit(0)
        return time.monotonic() - began

    if (took_s := run_of(3, tmp_path, story)) >= 3 - REST_OF_OUTAGE_S:
        pytest.fail(f"the store took {took_s:.1f} s")


def test_t84_controllers_on_other_continents_found_a_store_and_commit(tmp_path, monkeypatch):
    """The kernel cannot measure this test's own delay."""
    monkeypatch.setattr(sys.modules[__name__], "ONE_WAY_S", 0.15)
    monkeypatch.setattr(peers, "dial_once", dial_far)
    monkeypatch.setattr(peers, "round_trip_s", lambda _: 2 * ONE_WAY_S)

    async def story(rig):
        return [(await rig.commit(member_index)).plan.epoch for member_index in (0, 1)]

    assert run_of(3, tmp_path, story) == [1, 2]
