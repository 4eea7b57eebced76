"""The store's witness is reached by any path that works."""

import asyncio

import pytest

from lanterncast.nodes.controller.store.witness import Witnesses
from lanterncast.nodes.head_end import process
from lanterncast.nodes.head_end.witness import testify as answer
from lanterncast.protocol.messages import store
from lanterncast.protocol.messages.cable import HEAD_END, Rise
from lanterncast.protocol.messages.store import Level
from lanterncast.protocol.net.clocks import HubTime
from lanterncast.protocol.net.config import LOOPBACK, Address, Cluster
from lanterncast.protocol.net.watermark import Watermark
from tests.net.test_routes import CONTROLLERS, HEAD, LEADER, NOTICED_BEATS, Wiring
from tests.simulation.stories import sketch

REACHED = Level(9, 1)


def test_t37_a_controller_with_no_line_to_the_witness_is_answered_once_it_has_risen(monkeypatch):
    wiring, watermark, here = Wiring(), Watermark(), Address(LOOPBACK, 0)
    watermark.trust()
    for name in CONTROLLERS[:2]:
        wiring.sever(HEAD, name)
    wiring.beat(NOTICED_BEATS)
    monkeypatch.setattr(process, "PacedStudio", lambda *_, **__: None)
    monkeypatch.setattr(process, "Cables", lambda *_: wiring.nodes[HEAD])
    hub = HubTime(cluster := Cluster(here, here, here, here, (), ()), HEAD_END, 0)
    head_end = process._Shell(
        cluster, sketch("ga"), 0, watermark, None, hub, hub.filter, process.FrozenSources()
    )

    async def story():
        witnesses, asked = Witnesses(None, 1), asyncio.Queue()
        witnesses.send_round = lambda nonce, question: asked.put_nowait(Rise(0, nonce, question))
        telling = asyncio.create_task(witnesses.tell(REACHED))
        question = await asked.get()
        witnesses.hear_round(question.nonce + 1, 0, store.Testimony(REACHED, 1))
        assert await asked.get() == question and not telling.done()
        assert wiring.hearers(LEADER, HEAD_END, question) == [HEAD]
        head_end._hear(question)
        wiring.deliver()
        [reply] = wiring.heard[LEADER]
        assert watermark.level == REACHED and reply.nonce == question.nonce
        witnesses.hear_round(reply.nonce, *reply.answer)
        await telling

    asyncio.run(asyncio.wait_for(story(), 30))


@pytest.fixture
def patient(monkeypatch):
    monkeypatch.setattr("lanterncast.nodes.controller.store.witness.HEARD_S", 60)


def without_lines(*watermarks):
    witnesses = Witnesses(None, len(watermarks))

    def send_round(nonce, question):
        for head_end_index, watermark in enumerate(watermarks):
            witnesses.hear_round(nonce, head_end_index, answer(watermark, question))

    witnesses.send_round = send_round
    return witnesses


def test_t52_witnesses_with_no_line_come_to_be_trusted_and_testify_for_a_founding(patient):
    watermarks = Watermark(), Watermark()
    witnesses = without_lines(*watermarks)

    async def catch_up():
        return REACHED

    async def story():
        assert await witnesses.level() is None and witnesses.present == 2
        await witnesses.keep_trusted(None, catch_up)
        watermarks[1].rise(Level(10, 1))
        assert await witnesses.level() == Level(10, 1)

    asyncio.run(story())


def test_t52_a_watermark_that_is_newer_than_the_catching_up_is_not_trusted(patient):
    witnesses = without_lines(watermark := Watermark())

    async def catch_up_while_the_head_end_reboots():
        watermark.forget()
        return REACHED

    async def story():
        await witnesses.level()
        await witnesses.keep_trusted(None, catch_up_while_the_head_end_reboots)
        assert watermark.level is None

    asyncio.run(story())


def test_t51_a_witness_that_is_only_ahead_of_one_member_keeps_its_watermark(patient):
    witnesses = without_lines(watermark := Watermark())
    watermark.rise(REACHED)
    watermark.trust()

    async def catch_up():
        return REACHED

    async def story():
        await witnesses.level()
        await witnesses.keep_trusted(Level(8, 1), catch_up)
        assert watermark.level == REACHED

    asyncio.run(story())
