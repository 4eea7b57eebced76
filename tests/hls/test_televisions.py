"""Who counts as a player, how long each waits, and what its tracks hold. No pictures are transcoded."""

import asyncio
import re

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from lanterncast.nodes.relay.hls import channel
from lanterncast.nodes.relay.hls.reel import Second
from lanterncast.nodes.relay.hls.transcoder import Transcoders
from lanterncast.nodes.relay.hls.window import Segment
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.video.stream import slices
from lanterncast.video.stream.captions import Caption, pack_caption
from tests.viewers.rooftop import lone_server, shoot_in_a_loop


@pytest.fixture(autouse=True)
def no_transcoder(monkeypatch):
    async def segment(*_):
        return web.Response()

    monkeypatch.setattr(Transcoders, "warm_up", lambda self: None)
    monkeypatch.setattr(channel.HlsChannel, "_segment", segment)
    monkeypatch.setattr(channel, "LANGUAGES_S", 0)


async def get(server, file):
    request = make_mocked_request("GET", f"/hls/ap0/{file}")
    return (await server.hls.answer(request, None, (0, "ap0"), file.partition("?")[0])).text


def close_seconds(server, numbers):
    for number in numbers:
        server.hls._window.add(segment := Segment(Second(number, 30 * number, []), 0, None))
        server.hls._note(segment)


def hear(server, language, text, from_ms, until_ms):
    record = pack_caption(Caption(language, text, from_ms, until_ms), 33)
    base = slices.with_side(shoot_in_a_loop(1)[1][0], slices.CAPTION, record)
    server.texts.hear_pictures([Picture(1, False, (1,), [base])])


def test_w2035_players_that_skip_the_index_each_count_for_their_own_quality():
    async def story():
        close_seconds(server := lone_server(), range(3))
        for quality in ["sound"] * 5 + ["live"] * 2:
            await get(server, "text-en.m3u8") if server._counts else None
            for name in re.findall(r".*\.ts", await get(server, f"{quality}.m3u8")):
                await get(server, name)
        return server._counts

    assert asyncio.run(story()) == {0: (5, 0, 2)}


def test_f2243_a_player_from_before_the_roofs_restart_waits_for_one_segment_and_a_newcomer_for_three():
    async def story():
        new = re.search(r"low\.m3u8.*", await get(server := lone_server(), "index.m3u8"))[0]
        asking = [asyncio.create_task(get(server, file)) for file in (f"low.m3u8?viewer={'0' * 16}", new)]
        for number in range(3):
            close_seconds(server, [number])
            for _ in range(20):
                await asyncio.sleep(0)
        return [(await each).count(".ts") for each in asking]

    assert asyncio.run(story()) == [1, 3]


@pytest.mark.parametrize(
    ("before", "spoken", "tracks"),
    [
        ([], "es-mx", {"es"}),
        (["es-mx"], "es-mx", {"es", "es-mx"}),
        (["es", "es-mx"], "es-mx", {"es-mx"}),
        (["fr"], "fr", {"fr"}),
        (["en"], "fr", {"notices", "es"}),
    ],
)
def test_e2061_captions_are_in_every_track_of_their_language_or_else_in_the_empty_ones(
    before, spoken, tracks
):
    async def story():
        close_seconds(server := lone_server(), range(3))
        for tag in before:
            hear(server, tag, "", 0, 0)
        listed = re.findall('URI="(.*?)"', await get(server, "index.m3u8"))
        hear(server, spoken, "A line", 100, 5000)
        last = [(await get(server, each)).split()[-1] for each in listed]
        return {re.search(r"/2-(?:text-)?(.*)\.", n)[1] for n in last if "A line" in await get(server, n)}

    assert asyncio.run(story()) == tracks


async def lines_shown(server, track):
    """The last line of each listed segment that has any."""
    names = re.findall(r".*\.vtt", await get(server, track))
    return [line for name in names for line in re.findall(r"--> .*\n(.*)\n\n$", await get(server, name))]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("lines", "shown"),
    [
        ([("fr", 0), ("de", 4)], "fr fr fr fr de de"),
        ([("fr", 0), ("de", 0.5), ("fr", 4), ("de", 4.5)], "fr fr fr fr fr fr"),
    ],
    ids=["one after the other", "side by side"],
)
def test_e2444_a_television_gets_whichever_late_language_is_spoken(lines, shown, restarts):
    async def story():
        track = re.search('URI="(.*?)"', await get(server := lone_server(), "index.m3u8"))[1]
        close_seconds(server := lone_server() if restarts else server, range(6))
        for tag, from_s in lines:
            hear(server, tag, tag, round(1000 * from_s), round(1000 * from_s) + 20_000)
        return await lines_shown(server, track)

    assert asyncio.run(story()) == shown.split()


def test_e2067_the_parts_of_a_cue_meet_and_make_up_its_whole_time():
    """HLS's second edition (rfc8216bis, 3.1.4) lets a live stream cut a cue at each segment."""

    async def story():
        close_seconds(server := lone_server(), range(3))
        hear(server, "en", "A line", 500, 2500)
        return [await get(server, f"{number}-text-en.vtt") for number in range(3)]

    def part_s(text):
        zero_s = int(re.search(r"MPEGTS:(\d+),LOCAL:00:00:00.000", text)[1]) / 90_000
        (times,) = re.findall(r":([\d.]+) --> .*:([\d.]+)", text)
        return [zero_s + float(time) for time in times]

    assert list(map(part_s, asyncio.run(story()))) == [[0.5, 1], [1, 2], [2, 2.5]]
