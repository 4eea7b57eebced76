"""How long a newcomer at an unwatched relay waits for a picture, on /watch and on the page in Chromium.

    python -m benchmarks.first_picture [--loads 20]

The page's time runs from the start of navigation to the first picture on the screen.
"""

import argparse
import random
import time
import urllib.request
from contextlib import closing

import numpy as np
from playwright.sync_api import sync_playwright

from benchmarks.viewers_thin_link import CLIP_TICKS
from lanterncast.model.mesh import DEFAULT_LAYERS, Radio
from lanterncast.video.encoding.studio import open_studio
from tests.viewers.chromium import ARGUMENTS, CHROMIUM
from tests.viewers.rooftop import Rooftop, shoot_in_a_loop

NOTE_THE_FIRST = """
    const note = () => (window.firstMs ??= performance.now());
    const draw = CanvasRenderingContext2D.prototype.drawImage;
    const watch = () => document.getElementById("video").requestVideoFrameCallback(note);
    addEventListener("DOMContentLoaded", watch);
    CanvasRenderingContext2D.prototype.drawImage = function (...all) { note(); draw.apply(this, all); };"""


def watch(roof):
    """The header goes in one write with the first picture."""
    started_s = time.monotonic()
    with urllib.request.urlopen(roof.url("/watch/ap0")) as stream:
        stream.read(1000)
    return time.monotonic() - started_s


def load(roof, browser, script):
    with browser.new_page() as page:
        page.add_init_script(script + NOTE_THE_FIRST)
        page.goto(roof.url("/view/ap0"))
        while not (first_ms := page.evaluate("window.firstMs")):
            time.sleep(0.1)
    return first_ms / 1000


def main(loads):
    with closing(open_studio(Radio(), DEFAULT_LAYERS, None, replay=False)) as studio:
        clip = [shot.result().layers for shot in list(map(studio.begin, range(CLIP_TICKS)))]
    roof = Rooftop(1, Radio(), DEFAULT_LAYERS, lambda tick: shoot_in_a_loop(tick, clip))
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=CHROMIUM, args=ARGUMENTS)
        for name, wait_s in {
            "/watch": lambda: watch(roof),
            "the page": lambda: load(roof, browser, ""),
            "the page, on its canvas": lambda: load(roof, browser, "delete window.MediaSource;"),
        }.items():
            waits_s = [time.sleep(1 + random.random()) or wait_s() for _ in range(loads)]
            print(f"{name}: median, 90% and longest, s:", np.percentile(waits_s, [50, 90, 100]).round(2))
    roof.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--loads", type=int, default=20)
    main(parser.parse_args().loads)
