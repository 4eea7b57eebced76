"""The record gets a row for each picture whose packets went to the gateways."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from lanterncast.head_end import process
from lanterncast.head_end.station import Station
from lanterncast.net.braid import Braid
from lanterncast.net.config import LOOPBACK, Address, Cluster
from lanterncast.net.ticks import PictureLine, Tick
from lanterncast.net.watermark import Watermark
from lanterncast.testbed.followers import Followers
from lanterncast.video.synthetic import SyntheticSource
from lanterncast.wire.cable import Commit, Committed
from tests.head_end.test_head_end import NONCE, committed
from tests.simulation.stories import sketch


def row(picture):
    return picture, 1, 0, 0, 0, 0, False, 0, 0


def test_w4_rows_that_were_lost_with_the_line_to_the_air_arrive_once_on_the_next():
    recorded = asyncio.Queue()
    hub = Followers(lambda pictures: recorded.put_nowait(*pictures.rows), lambda: None, head_ends=1)

    async def connect(line):
        ours, theirs = socket.socketpair()
        serving = asyncio.create_task(hub.serve("head-end 0", theirs))
        await (channel := Braid(Tick, print)).open(ours)
        line.use(channel)
        return channel, serving

    async def story():
        line = PictureLine()
        channel, serving = await connect(line)
        line.send([row(0)])
        assert await recorded.get() == row(0)
        channel.send_packed = lambda data: None  # The cable is cut, and neither end knows yet.
        line.send([row(1)])
        channel.close()
        await serving
        channel, serving = await connect(line)
        line.send([row(2)])
        assert [await recorded.get(), await recorded.get()] == [row(1), row(2)]
        channel.close()
        await serving

        channel, serving = await connect(restarted := PictureLine())
        restarted.send([row(9)])
        assert await recorded.get() == row(9)
        channel.close()
        await serving

    asyncio.run(asyncio.wait_for(story(), 30))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug W4 is open")
def test_w4_no_packet_leaves_before_the_hub_has_its_row(monkeypatch):
    """So a head-end that is cut from the air, and never returns, leaves packets that are not on record."""
    here, sent = Address(LOOPBACK, 0), []
    cluster, mesh = Cluster(here, here, here, here, (), (), secret="secret"), sketch("ga")

    async def story():
        shell = process._Shell(cluster, mesh, 0, Watermark(), None)
        shell._hub.use(SimpleNamespace(is_open=True, send=lambda pictures: None))
        shell._cables.send = lambda to, message: sent.extend(getattr(message, "packets", ()))
        shell._station = Station(mesh, NONCE, 0)
        shell._station.hear(Committed(Commit(plan, mesh.fingerprint, 40, 40), NONCE))
        for frame in range(20):
            await shell._play(Tick(frame, cut=(frozenset({"controller"}),)))

    async def film(frame, ladder):
        return source.pictures(frame, ladder)

    studio = SimpleNamespace(pictures=film, source_rank=0, request_keyframe=lambda request: None)
    monkeypatch.setattr(process, "PacedStudio", lambda *_: studio)
    source, plan = SyntheticSource(mesh.radio, mesh.layers, 0), committed(1).commit.plan
    asyncio.run(story())
    assert not sent
