"""A captioner's lines, from pages to a head-end whose pictures the test makes."""

import asyncio
import json
from functools import partial
from types import SimpleNamespace

import pytest

from lanterncast.nodes.head_end.captioner import MOST_WAITING, Captioner
from lanterncast.nodes.head_end.typed_lines import TypedLines
from lanterncast.protocol.net.bulletins import Stated
from lanterncast.protocol.net.releases import Release
from lanterncast.tools.web.operator import captions, network_clock
from tests.faults.test_order_client import story
from tests.head_end.test_captions import news
from tests.viewers.rooftop import shoot_in_a_loop
from tests.web.test_orders import MESH


class HeadEnd:
    """Its captions, on a line from each of some pages."""

    def __init__(self, monkeypatch, pages=1):
        monkeypatch.setattr(asyncio, "wait", lambda *_, timeout: asyncio.sleep(0))
        self.pages, self.aired, self.tick, self.is_on = [], [], 0, True
        self.take_over()
        for page in (captions.CaptionLine() for _ in range(pages)):
            page.send_once = partial(self._hear, page)
            self.pages.append(page)

    def take_over(self):
        self._captioner = Captioner(MESH)
        self._lines = TypedLines(self._captioner, lambda then: then())

    def _hear(self, page, line):
        if self.is_on:
            self._lines.hear(line, page.hear, self.tick / 30, self.tick * 1000 // 30, is_by_air_time=True)

    async def air(self, *captioners):
        answers = asyncio.gather(*captioners, return_exceptions=True)
        while not answers.done():
            keyframe, (base, *_) = shoot_in_a_loop(self.tick)
            self.aired.append(self._captioner.add_to(base, (), keyframe=keyframe))
            self.tick += 1
            await asyncio.sleep(0)
        return answers.result()

    def send(self, text, page=0):
        return self.pages[page].send_line(
            captions.read_line(json.dumps({"text": {"en": text}}), self.tick / 30)
        )

    @property
    def texts(self):
        return [each.text for each in news(self.aired) if each.text]


@story
async def test_d2011_every_line_of_two_captioners_is_aired_once(monkeypatch):
    async def captioner(page):
        for number in range(100):
            await head_end.send(f"{page} {number:03} " + "x" * 40, page)

    head_end = HeadEnd(monkeypatch, pages=2)
    assert await head_end.air(captioner(0), captioner(1)) == [None, None]
    assert sorted(text[:5] for text in head_end.texts) == [f"{p} {n:03}" for p in (0, 1) for n in range(100)]


@story
async def test_w1582_lines_that_would_wait_too_long_are_refused_and_the_rest_are_aired(monkeypatch):
    head_end = HeadEnd(monkeypatch)
    answers = await head_end.air(*(head_end.send(str(number)) for number in range(MOST_WAITING + 9)))
    assert all("faster" in str(each) for each in answers[MOST_WAITING:])
    assert head_end.texts == [str(number) for number, answer in enumerate(answers) if not answer]


@story
async def test_d2011_a_line_outlasts_a_takeover_and_is_not_confirmed_in_an_outage(monkeypatch):
    async def take_over():
        head_end.take_over()

    head_end = HeadEnd(monkeypatch)
    assert await head_end.air(head_end.send("one"), take_over()) == [None, None]
    head_end.is_on = False
    [error] = await head_end.air(head_end.send("two"))
    assert captions.NOT_AIRED in str(error) and head_end.texts == ["one"]


@pytest.mark.parametrize(("formats", "is_reached"), [((1, 1), True), ((1, 1), False), ((1, 2), True)])
@story
async def test_w2406_silence_confirms_a_line_only_to_an_active_head_end_of_0_5_0(
    monkeypatch, formats, is_reached
):
    [page] = (head_end := HeadEnd(monkeypatch)).pages
    head_end.is_on, page._channels = False, {object()} if is_reached else set()
    releases = Stated("head-end 0", Release("0.5.0", 1, 1)), Stated("head-end 1", Release("", *formats))
    line = captions.read_line('{"text": {"en": "one"}}', 0)
    [error] = await head_end.air(page.send_line(line, lambda: captions.never_answers(1, releases)))
    assert (error is None) == (is_reached and formats == (1, 1))


def test_d2004_a_page_dates_by_the_networks_air_time(monkeypatch):
    monkeypatch.setattr(network_clock, "time", SimpleNamespace(time=lambda: 5, monotonic=lambda: steady_s))
    steady_s = 70
    clock = network_clock.NetworkClock(MESH.radio, began_s=1_000_000)
    for frame in (30_000, 0, 29_000):
        clock.hear(SimpleNamespace(frame=frame))
    steady_s += 2
    assert clock() == 1_000_302
