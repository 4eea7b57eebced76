"""Three browser engines and three players, judged by their screens and their loudspeakers."""

import os
import re
import shutil
import subprocess
from importlib.resources import files

import pytest

from lanterncast.nodes.relay.viewers import pages
from tests.encoding.clips import TONE_HZ, loudest_hz
from tests.viewers.browsers import (
    PLAIN_HOSTS,
    PROGRAMS,
    installed,
    listen,
    open_browser,
    order_client,
    running,
)
from tests.viewers.rooftop import Rooftop, eventually, tick_in

PLAYERS = {
    "ffplay": ["ffplay", "-noborder", "-left", "0", "-top", "0"],
    "mpv": ["mpv", "--no-config", "--vo=x11", "--geometry=+0+0", "--osc=no"],
    "vlc": ["cvlc", "--vout=xcb_x11", "--no-osd", "--aout=pulse"],
}
NOBODY = 65534
PICTURE_ON_SCREEN = """
    const { x, y, width, height } = document.getElementById("stage").getBoundingClientRect();
    const [across, border] = [Math.min(width, (height * 16) / 9), (outerWidth - innerWidth) / 2];
    const left = window.mozInnerScreenX ?? screenX + border;
    const top = window.mozInnerScreenY ?? screenY + outerHeight - innerHeight - border;
    const down = (across * 9) / 16;
    return [left + x + (width - across) / 2, top + y + (height - down) / 2, across, down].map(Math.round);"""


@pytest.fixture
def roof():
    roof = Rooftop()
    yield roof
    roof.stop()


def see_and_hear(env, left=0, top=0, width=640, height=360):
    """From the screen itself: Firefox can hang when its driver asks for a screenshot of a moving canvas."""

    def screenshot():
        area = f"-s {width}x{height} -i {env['DISPLAY']}+{left},{top}"
        grab = f"ffmpeg -f x11grab -draw_mouse 0 {area} -frames 1 -f image2 -c png -"
        return subprocess.run(grab.split(), capture_output=True, check=True).stdout

    ticks = set()
    eventually(lambda: ticks.add(tick_in(screenshot())) or len(ticks & {*range(1, 30)}) >= 3)
    eventually(lambda: (sound := listen(env)).std() > 3000 and abs(loudest_hz(sound) - TONE_HZ) < 5)


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_browser_plays_picture_and_sound_over_plain_http(roof, name):
    """Z8: with a library preloaded to resolve the name, WebKit's network process crashed now and then."""
    if not installed(*PROGRAMS[name]):
        pytest.skip(f"needs {name}, its driver, Xvfb and PulseAudio")
    with order_client() as env, open_browser(name, env) as browser:
        browser.get(roof.url("/view/ap0", PLAIN_HOSTS[name]))
        for roof.brings in (3, 1, 2):
            eventually(lambda: f"{roof.brings} of 3" in browser.find_element("id", "quality").text)
        assert not browser.execute_script("return isSecureContext")
        browser.find_element("id", "sound").click()
        see_and_hear(env, *browser.execute_script(PICTURE_ON_SCREEN))


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_browser_whose_video_fails_plays_on_the_canvas_with_no_sound_decoder(roof, name):
    if not installed(*PROGRAMS[name]):
        pytest.skip(f"needs {name}, its driver, Xvfb and PulseAudio")
    with order_client() as env, open_browser(name, env) as browser:
        browser.get(roof.url("/view/ap0"))
        eventually(lambda: "3 of 3" in browser.find_element("id", "quality").text)
        browser.execute_script(
            "delete window.AudioDecoder; document.getElementById('video').src = 'blob:none'"
        )
        eventually(browser.find_element("id", "canvas").is_displayed)
        browser.find_element("id", "sound").click()
        see_and_hear(env, *browser.execute_script(PICTURE_ON_SCREEN))


@pytest.mark.parametrize("name", PLAYERS)
def test_a_player_plays_picture_and_sound(roof, name):
    if not installed(PLAYERS[name][0]):
        pytest.skip(f"needs {name}, ffmpeg, Xvfb and PulseAudio")
    user = NOBODY if name == "vlc" and os.geteuid() == 0 else None  # VLC does not run as root
    with order_client() as env, running([*PLAYERS[name], roof.url("/watch/ap0")], env=env, user=user):
        see_and_hear(env)


@pytest.mark.skipif(not shutil.which("acorn"), reason="needs acorn, from node-acorn")
def test_the_page_keeps_to_what_chromium_76_knows():
    script = pages.static("viewer.js").body
    subprocess.run(["acorn", "--ecma2019", "--module", "--silent"], input=script, check=True)
    assert not re.findall(rb"\.(?:at|replaceChildren|replaceAll|findLast|any)\(|structuredClone", script)
    style = (files("lanterncast.tools.web") / "static" / "viewer.css").read_text().partition("*/")[2]
    assert not re.findall(r"aspect-ratio|:is\(|\binset:| gap:|dvh|\b(?:min|max|clamp)\(", style)
