"""What players and the page make of the gap that an outage leaves in the stream."""

import asyncio
import io
import json
import re
import shutil
import subprocess
from importlib import resources
from itertools import pairwise
from types import SimpleNamespace

import av
import pytest

from lanterncast.nodes.relay.viewers.audience import Viewer
from lanterncast.nodes.relay.viewers.news import News
from lanterncast.nodes.relay.viewers.pacer import Pacer
from lanterncast.nodes.relay.viewers.picture_cache import Picture
from lanterncast.nodes.relay.viewers.routes import first_place
from lanterncast.nodes.relay.viewers.showing import Muxer, Place, Showing
from lanterncast.video.stream.slices import pack_base, unpack_base
from tests.encoding.clips import SMALL_LAYERS
from tests.viewers.rooftop import lone_server, shoot_in_a_loop

TICKS = [*range(30, 74), *range(300, 341), *range(600, 630)]

PAUSE = """
let nowMs = 0;
performance.now = () => nowMs;
globalThis.document = { hidden: true };
const playback = new Playback({});
let offsetMs;
playback.way = { layers: Infinity, player: { start() {}, play: (_, offset) => (offsetMs = offset) } };
playback.start();
const hear = (atMs, timeMs) => playback.play({ timeMs, sentMs: (nowMs = atMs) }, 1);
for (let timeMs = 0; timeMs < 2000; timeMs += 33) hear(timeMs + 100, timeMs);
hear(6100, 2013);
hear(7100, 7000);
console.log(JSON.stringify(offsetMs));
"""

EASING = """
let nowMs = 0;
performance.now = () => nowMs;
globalThis.document = { hidden: true };
const playback = new Playback({}), paces = [];
playback.way = { layers: Infinity, player: { start() {}, play: (_, __, pace) => paces.push(pace) } };
playback.start();
for (let timeMs = 0; timeMs < 40000; timeMs += 100 / 3) {
  nowMs = Math.ceil((timeMs + Math.min(Math.max(0, timeMs - 8000) / 10, 2000)) / writeMs) * writeMs;
  playback.play({ timeMs, sentMs: nowMs }, 1);
}
console.log(JSON.stringify(paces.filter((pace, at) => pace !== paces[at - 1])));
"""

UNSHOWN = """
let nowMs = 0;
performance.now = () => nowMs;
globalThis.document = { hidden: false };
const playback = new Playback({});
playback.way = { layers: Infinity, player: { start() {}, play() {} } };
playback.fail = () => (console.log(nowMs), process.exit());
playback.start();
for (let tick = 0; tick < 900; tick++) {
  nowMs = Math.max(stillMs, Math.ceil(tick / atOnce) * atOnce * 33);
  playback.play({ timeMs: tick * 33, sentMs: tick * 33 }, 1);
}
"""
needs_node = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")


def with_playback(script):
    source = (resources.files("lanterncast.tools.web") / "static" / "viewer-playback.js").read_bytes()
    script = re.sub(rb"(?m)^(export |import .*)", b"", source) + script.encode()
    return json.loads(subprocess.check_output(["node", "--input-type=module"], input=script))


def picture(tick, early_ms=0):
    keyframe, layers = shoot_in_a_loop(tick)
    return Picture(tick, keyframe, (1,), layers, early_ms)


def stamps(user_agent, early_ms=lambda tick: 0, ticks=TICKS):
    muxer, place, stream = Muxer(SMALL_LAYERS), first_place(user_agent), b""
    for tick in ticks:
        place, data = Showing([picture(tick, early_ms(tick))], muxer, 0).after(place, 1)
        stream += data
    with av.open(io.BytesIO(stream)) as file:
        frames = list(file.decode())
    return [[f.pts for f in frames if isinstance(f, kind)] for kind in (av.VideoFrame, av.AudioFrame)]


@pytest.mark.parametrize(("player", "has_sound"), [("libmpv", True), ("mpv 0.27.2", True), ("Lavf", False)])
def test_e21_mpv_has_a_sound_track_to_follow_over_a_gap_even_if_the_source_is_silent(player, has_sound):
    _, _, base = unpack_base(picture(0).layers[0])
    silent = Picture(0, True, (1,), [pack_base(0, [], base)])
    _, stream = Showing([silent], Muxer(SMALL_LAYERS), 0).after(first_place(player), 1)
    assert (b"A_OPUS" in stream) == has_sound


def test_e21_vlc_is_sent_no_gap():
    video, sound = stamps("VLC/3.0.21 LibVLC/3.0.21")
    assert len(video) == len(TICKS) and all(0 < b - a < 54 for a, b in pairwise(video))
    assert {b - a for a, b in pairwise(sound[:-1])} == {20}  # FFmpeg gives the last no stamp of its own.


@pytest.mark.parametrize("player", ["Lavf/61.7.100", "libmpv"])
def test_what_a_relay_skips_to_start_sooner_is_no_gap_for_a_player_to_sit_through(player):
    after = next(b for a, b in pairwise(TICKS) if b > a + 1)
    video, _ = stamps(player, lambda tick: 0 if tick < after else 500)
    assert video == [tick * 1000 // 30 - 500 * (tick >= after) for tick in TICKS]


def eased(tick):
    """A relay that starts 0.7 s early after the first gap."""
    return max(700 - (tick - 300) // 3 * 10, 0) if tick >= 300 else 0


@pytest.mark.parametrize("player", ["Lavf/61.7.100", "libmpv", "VLC/3.0.21 LibVLC/3.0.21"])
def test_a_player_has_picture_and_sound_for_all_the_time_that_its_relay_takes_to_ease_back(player):
    ticks = range(300, 600)
    video, sound = stamps(player, eased, ticks)
    due = [tick * 1000 // 30 - eased(tick) for tick in ticks]
    assert all(0 <= stamp - due_ms < 20 for stamp, due_ms in zip(video, due, strict=True))
    assert {b - a for a, b in pairwise(sound[:-1])} == {20} and len(sound[:-1]) == (10_000 + 700) // 20


def test_a_start_that_is_earlier_than_the_air_is_old_gives_no_stamp_below_zero():
    video, _ = stamps("libmpv", lambda tick: 6000 - tick // 3 * 10, range(30, 90))
    assert len(video) == 60 and video[0] == 0 and all(33 <= b - a <= 54 for a, b in pairwise(video))


def test_a_program_knows_a_picture_by_its_stamp_however_soon_its_relay_plays():
    assert stamps("Python/3.11 aiohttp/3.9", eased)[0] == [tick * 1000 // 30 for tick in TICKS]


def test_other_programs_get_stamps_in_air_time():
    assert stamps("Lavf/61.7.100")[0] == [tick * 1000 // 30 for tick in TICKS]


@needs_node
def test_e16_a_picture_that_sat_through_its_relays_pause_does_not_delay_those_after_the_gap():
    assert with_playback(PAUSE) == 100 + 400


@needs_node
@pytest.mark.parametrize("at_once", [1, 6])
@pytest.mark.parametrize("still_ms", [0, 8000, 15000])
def test_e32_a_decoder_is_blamed_only_for_time_in_which_the_page_ran(still_ms, at_once):
    """All that came while the page stood still is handled before the decoder can answer. It never does."""
    blamed_ms = with_playback(f"const stillMs = {still_ms}, atOnce = {at_once};{UNSHOWN}")
    assert 5000 < blamed_ms - still_ms < 6500


@needs_node
@pytest.mark.parametrize("write_ms", [60, 165, 200])
def test_the_page_slows_down_once_for_a_relay_that_eases_back_to_its_delay(write_ms):
    assert with_playback(f"const writeMs = {write_ms};{EASING}") == [1, 0.9, 1]


def test_e16_nor_does_the_server_hold_those_back_for_it():
    pacer = Pacer()
    pacer.add(picture(60), 6.0)
    pacer.take(6.0)
    for tick in (210, 211, 212):
        pacer.add(picture(tick), 7.1)
    assert [taken.number for taken in pacer.take(7.17)] == [210, 211, 212]


def test_w6_the_socket_claims_no_layer_of_a_relay_that_has_fallen_silent():
    async def statuses():
        server, told = lone_server(crowd=1), []
        viewer = Viewer(SimpleNamespace(write=told.append), 0, 2, Place(websocket=True), 3)
        server._hear(News("run", 3, [False], []), [])
        for silent_s in (-1000, 2):
            server._heard_s = asyncio.get_running_loop().time() - silent_s
            server._tell([viewer])
        return [json.loads(data[data.index(b'{"') :]) for data in told]

    said = [(status["available"], status["ask"]) for status in asyncio.run(statuses())]
    assert said == [(3, "granted"), (0, "waiting")]
