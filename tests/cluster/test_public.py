"""The poster's link, notices, captions and HLS on a real cluster, in real Chromium."""

import json
import re
import shutil
import subprocess
import sys
from urllib.request import urlopen

import pytest
from playwright.sync_api import expect

from tests.cluster.rig import LEAN, PATIENCE_S, Command, eventually
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401

LEAVE = {"en": "Leave <now>", "es": "Salgan"}
PATIENCE_MS = 1000 * PATIENCE_S


def get(url):
    try:
        with urlopen(url, timeout=PATIENCE_S) as answer:
            return answer.read().decode()
    except OSError:
        return ""


def notices(run, name):
    return [each["text"] for each in json.loads(get(f"{run.url}/notices/{name}") or "[]")]


@needs_chromium
@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="needs the ffmpeg program")
def test_a_visitor_is_led_to_the_show_and_reads_what_is_said(start, ladder, tmp_path, browser):  # noqa: F811
    (tmp_path / "es.srt").write_text("1\n00:00:00,000 --> 00:00:00,900\nHola\n")
    inputs = f"-f lavfi -i color=teal:160x90:30:d=1 -i {tmp_path}/es.srt -metadata:s:s language=spa"
    subprocess.run(["ffmpeg", "-v", "error", *inputs.split(), tmp_path / "film.mkv"], check=True)
    (tmp_path / "places.json").write_text(
        json.dumps({"at-b2": {"name": "Quay", "addresses": ["127.0.0.0/8"]}})
    )
    options = (
        "--places",
        tmp_path / "places.json",
        "--title",
        "Lantern Night",
        "--video",
        tmp_path / "film.mkv",
    )
    options += "--state", tmp_path / "state", "--record", tmp_path / "show.webm", *LEAN
    run = start("run", ladder, *options).until_ready()
    with browser.new_page(locale="es-MX") as page:
        page.goto(f"{run.url}/view")
        expect(page).to_have_title("Quay · Lantern Night")
        expect(page.locator("#caption")).to_have_text("Hola", timeout=PATIENCE_MS)
        words = [f"{tag}={text}" for tag, text in LEAVE.items()]
        start("notice", *words, "--seconds", "9000", "--url", run.url, kind=Command).wait()
        expect(page.get_by_role("alert")).to_have_text("Salgan", timeout=PATIENCE_MS)
        caption = [sys.executable, "-m", "lanterncast", "caption", "es", "--seconds", "30", "--url", run.url]
        subprocess.run(caption, input="<Buenas>\n", text=True, check=True)
        expect(page.locator("#caption")).to_have_text("<Buenas>", timeout=PATIENCE_MS)
    eventually(lambda: run.status()["notices"][0]["have_it"] == 6, "all to have the notice")
    hls = f"{run.url}/hls/at-a1"
    listed = eventually(lambda: re.findall(r"\S+vtt", get(f"{hls}/notices.m3u8")), "a playlist")
    assert "Leave &lt;now&gt;\nSalgan" in get(f"{hls}/{listed[-1]}")
    run.stop()
    assert "&lt;Buenas&gt;" in (tmp_path / "show.es.vtt").read_text()

    again = start("run", ladder, *options).until_ready()
    eventually(lambda: notices(again, "at-a2") == [LEAVE], "the notice to outlive the run")
    again.act(do="notice", text={})
    eventually(lambda: get(f"{again.url}/notices/at-a2") == "[]", "its withdrawal")
    again.stop()
