"""A recording in real players and browsers, as a power cut has left it."""

import os
import subprocess

import pytest

from lanterncast.nodes.head_end.recording_files import RecordingFiles
from tests.head_end.test_recording import SIZE, film
from tests.viewers.browsers import PROGRAMS, installed, open_browser, order_client, running
from tests.viewers.rooftop import eventually
from tests.viewers.test_players import PICTURE_ON_SCREEN, PLAYERS, see_and_hear

SECONDS = 200


@pytest.fixture(scope="module")
def show(tmp_path_factory):
    path = tmp_path_factory.mktemp("recording") / "show.webm"
    film(RecordingFiles(path, SIZE), range(30 * SECONDS))
    os.truncate(path, path.stat().st_size - 100_000)
    return path


@pytest.mark.parametrize(("name", "seek"), [("ffplay", ["-ss", "100"]), ("mpv", ["--start=100"])])
def test_a_player_seeks_in_it(show, name, seek):
    if not installed(name):
        pytest.skip(f"needs {name}, ffmpeg, Xvfb and PulseAudio")
    with order_client() as env, running([*PLAYERS[name], *seek, show], env=env, stdin=subprocess.DEVNULL):
        see_and_hear(env)


@pytest.mark.parametrize("name", ["chromium", "firefox"])
def test_a_browser_knows_its_length_and_seeks_in_it(show, name):
    if not installed(*PROGRAMS[name]):
        pytest.skip(f"needs {name}, its driver, Xvfb and PulseAudio")
    page = show.with_name("page.html")
    page.write_text('<video id="stage" src="show.webm" width="640" onclick="this.play()"></video>')
    with order_client() as env, open_browser(name, env) as browser:
        browser.get(page.as_uri())
        eventually(lambda: browser.execute_script("return stage.readyState > 1"))
        assert browser.execute_script("return [stage.duration, stage.seekable.end(0)]") == [SECONDS] * 2
        browser.execute_script("stage.currentTime = 100")
        browser.find_element("id", "stage").click()
        see_and_hear(env, *browser.execute_script(PICTURE_ON_SCREEN))
        assert browser.execute_script("return stage.currentTime") > 100
