"""A commit's witness is reached by any path that works (T37)."""

import asyncio

from lanterncast.controller.store.witness import Witnesses
from lanterncast.head_end import process
from lanterncast.net.config import LOOPBACK, Address, Cluster
from lanterncast.net.watermark import Watermark
from lanterncast.wire.cable import HEAD_END, Rise
from lanterncast.wire.store import Level
from tests.simulation.stories import sketch
from tests.testbed.test_routes import CONTROLLERS, HEAD, LEADER, NOTICED_BEATS, Wiring


def test_t37_a_controller_with_no_line_to_the_witness_is_answered_once_it_has_risen(monkeypatch):
    wiring, watermark, here = Wiring(), Watermark(), Address(LOOPBACK, 0)
    watermark.trust()
    for name in CONTROLLERS[:2]:
        wiring.sever(HEAD, name)
    wiring.beat(NOTICED_BEATS)
    monkeypatch.setattr(process, "PacedStudio", lambda *_: None)
    monkeypatch.setattr(process, "Cables", lambda *_: wiring.nodes[HEAD])
    head_end = process._Shell(Cluster(here, here, here, here, (), ()), sketch("ga"), 0, watermark, None)

    async def story():
        witnesses, asked = Witnesses(None, 1), asyncio.Queue()
        witnesses.send_round = lambda nonce, level: asked.put_nowait(Rise(0, nonce, level))
        telling = asyncio.create_task(witnesses.tell(Level(9, 1)))
        question = await asked.get()
        witnesses.hear_risen(question.nonce + 1)
        assert await asked.get() == question and not telling.done()
        assert wiring.hearers(LEADER, HEAD_END, question) == [HEAD]
        head_end._hear(question)
        wiring.deliver()
        assert watermark.level == Level(9, 1) and wiring.heard[LEADER] == [question]
        witnesses.hear_risen(question.nonce)
        await telling
        assert witnesses.can_be_told() and not witnesses.can_be_told()

    asyncio.run(asyncio.wait_for(story(), 30))
