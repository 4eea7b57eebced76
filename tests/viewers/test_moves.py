"""The viewer's page in real Chromium, when its access point moves or goes dark."""

from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect

from lanterncast.planner.search.first_plan import find_plan
from lanterncast.protocol.net.config import Address
from tests.hls.test_channel import WITHOUT_VP9
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import Rooftop, eventually
from tests.viewers.test_links import MESH
from tests.web.staged_run import StagedRun, serving

pytestmark = needs_chromium
PATIENCE_MS = 100_000
AS_WEBKIT = 'Object.defineProperty(navigator, "vendor", {get: () => "Apple"});'
STOP_THE_CLOCK = """video.playbackRate = 0;
    void Object.defineProperty(video, "playbackRate", {value: 1, writable: true})"""
PAUSE_AT_A_JUMP = """video.addEventListener(
    "seeking", () => ((window.pausedAt = video.currentTime), video.pause()), {once: true})"""


@pytest.mark.parametrize("old_relay", ["stays", "is gone"])
@pytest.mark.parametrize(
    ("script", "words"), [("", "of 3 layers"), (WITHOUT_VP9, "H.264")], ids=["vp9", "hls"]
)
def test_t117_the_page_follows_its_access_point(browser, script, words, old_relay):  # noqa: F811
    run = StagedRun(MESH, find_plan(MESH, method="greedy-backbone"))
    with serving(run) as url, browser.new_page() as page, ExitStack() as roofs, ExitStack() as old_roof:
        old, new = (Rooftop(front=Address("127.0.0.1", urlsplit(url).port)) for _ in range(2))
        old_roof.callback(old.stop), roofs.callback(new.stop)
        page.add_init_script(script or ";")
        page.goto(old.url("/view/ap0?layers=1"))
        expect(page.locator("#quality")).to_contain_text(words, timeout=PATIENCE_MS)
        run.address = ("127.0.0.1", new.port)
        old.line.set_point_ids((None, "other")) if old_relay == "stays" else old_roof.close()
        expect(page).to_have_url(new.url("/view/ap0?layers=1"), timeout=30_000)
        expect(page.locator("#quality")).to_contain_text(words, timeout=PATIENCE_MS)


def test_w262_the_page_tells_of_an_outage_that_hls_plays_through(browser):  # noqa: F811
    with browser.new_page() as page, ExitStack() as stack:
        stack.callback((roof := Rooftop()).stop)
        page.add_init_script(WITHOUT_VP9)
        page.goto(roof.url("/view/ap0"))
        expect(page.locator("#quality")).to_contain_text("H.264", timeout=PATIENCE_MS)
        roof.brings = 0
        expect(page.locator("#status")).to_contain_text("not reaching", timeout=PATIENCE_MS)
        roof.brings = 3
        expect(page.locator("#quality")).to_contain_text("H.264", timeout=PATIENCE_MS)


def test_t435_a_pause_that_webkit_makes_as_the_page_jumps_is_not_the_viewers(browser):  # noqa: F811
    with browser.new_page() as page, ExitStack() as stack:
        stack.callback((roof := Rooftop()).stop)
        page.add_init_script(AS_WEBKIT)
        page.goto(roof.url("/view/ap0"))
        expect(page.locator("#quality")).to_contain_text("of 3 layers", timeout=PATIENCE_MS)
        roof.brings = 0
        expect(page.locator("#status")).to_contain_text("not reaching", timeout=PATIENCE_MS)
        page.evaluate(PAUSE_AT_A_JUMP)
        roof.brings = 3
        eventually(lambda: page.evaluate("video.currentTime > window.pausedAt + 1 && !video.paused"))


def test_t435_a_clock_that_stands_in_webkit_brings_a_new_stream(browser):  # noqa: F811
    with browser.new_page() as page, ExitStack() as stack:
        stack.callback((roof := Rooftop()).stop)
        page.add_init_script(AS_WEBKIT)
        page.goto(roof.url("/view/ap0"))
        expect(page.locator("#quality")).to_contain_text("of 3 layers", timeout=PATIENCE_MS)
        with page.expect_websocket(timeout=PATIENCE_MS):
            page.evaluate(STOP_THE_CLOCK)
