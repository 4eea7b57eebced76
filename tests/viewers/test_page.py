"""The viewer's page in real Chromium."""

import io
import re
import shutil
from urllib.parse import quote

import av
import pytest
from playwright.sync_api import expect, sync_playwright

from lanterncast.video.pattern import read_tick
from tests.viewers.rooftop import ACCESS_POINTS, Rooftop, ThinLink, eventually

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="needs Chromium on PATH")
expect.set_options(timeout=30_000)

ELSEWHERE = "roof.test"
"""Loopback under another name, which the browser treats like any plain-http address: no WebCodecs."""
PLAYERS = pytest.mark.parametrize(("host", "surface"), [("127.0.0.1", "#canvas"), (ELSEWHERE, "#video")])


@pytest.fixture(scope="module")
def browser():
    arguments = [f"--host-resolver-rules=MAP {ELSEWHERE} 127.0.0.1", "--no-proxy-server"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=arguments)


@pytest.fixture
def roof():
    roof = Rooftop()
    yield roof
    roof.stop()


@pytest.fixture
def page(browser):
    with browser.new_page(viewport={"width": 1280, "height": 900}) as page:
        errors = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda line: line.type == "error" and errors.append(line.text))
        yield page
        assert [error for error in errors if "WebSocket" not in error] == []


def see_it_move(page, surface, height):
    """By the bar code in screenshots, so by what a person would see."""
    expect(page.locator("#quality")).to_contain_text(f"{height}p")
    expect(page.locator("#notice")).to_be_hidden()
    eventually(lambda: page.locator(surface).evaluate("e => e.videoHeight ?? e.height") == height)
    ticks = set()

    def look():
        with av.open(io.BytesIO(page.locator(surface).screenshot())) as png:
            ticks.add(read_tick(next(png.decode()).to_ndarray(format="gray")))
        return len(ticks) >= 3

    eventually(look)
    assert max(ticks) < 30


@PLAYERS
def test_it_plays_follows_the_mesh_and_says_why(roof, page, host, surface):
    page.goto(roof.url("/view/ap0", host))
    see_it_move(page, surface, 360)

    roof.brings = 1
    see_it_move(page, surface, 90)
    expect(page.locator("#reason")).to_contain_text("Waiting for the mesh to bring 360p")
    roof.state = "refused"
    expect(page.locator("#reason")).to_contain_text("Refused")

    roof.brings = 0
    expect(page.locator("#notice")).to_contain_text("not reaching this access point")
    roof.brings = 3
    see_it_move(page, surface, 360)


@PLAYERS
def test_it_reconnects_by_itself_and_keeps_the_viewers_choice(roof, page, host, surface):
    page.goto(roof.url("/view/ap0", host))
    page.locator("#choice").select_option("2")
    see_it_move(page, surface, 180)
    roof.stop()
    expect(page.locator("#notice")).to_have_text("Reconnecting…")
    roof.start()
    see_it_move(page, surface, 180)
    eventually(lambda: roof.ask() == 2)


def test_a_small_screen_asks_for_less_fits_and_asks_for_more_when_it_grows(roof, page):
    page.set_viewport_size({"width": 320, "height": 568})
    page.goto(roof.url(f"/view/{quote(ACCESS_POINTS[1], safe='')}"))
    see_it_move(page, "#canvas", 180)
    eventually(lambda: roof.ask(1) == 2)
    expect(page.locator("#access-point")).to_have_text(f"Access point {ACCESS_POINTS[1]}")
    assert page.evaluate("[document.body.scrollWidth, document.body.scrollHeight]") == [320, 568]
    page.set_viewport_size({"width": 1000, "height": 800})
    see_it_move(page, "#canvas", 360)


@pytest.mark.parametrize(("width", "height"), [(320, 568), (1000, 600)])
def test_the_picture_stays_put_whatever_is_said_below_it(roof, page, width, height):
    page.set_viewport_size({"width": width, "height": height})
    page.goto(roof.url("/view/ap0"))
    places = []
    for roof.brings, roof.state, words in [
        (3, "waiting", re.compile("Chosen|The best")),
        (1, "waiting", "Waiting"),
        (1, "refused", "Refused"),
    ]:
        expect(page.locator("#reason")).to_contain_text(words)
        places.append(page.locator("#canvas").bounding_box())
    assert places == places[:1] * 3


def test_on_a_thin_link_it_settles_lower_without_a_reload(roof, page):
    with ThinLink(roof.port, bytes_per_s=40_000) as link:
        page.goto(f"http://127.0.0.1:{link.server_address[1]}/view/ap0")
        expect(page.locator("#reason")).to_have_text("Lowered to suit your connection.")
        eventually(lambda: roof.ask() < 3)
        expect(page.locator("#quality")).to_contain_text(re.compile("^(90|180)p"))
        page.goto("about:blank")


def test_the_sound_reaches_the_speaker(roof, page):
    page.add_init_script("""
        const connect = AudioNode.prototype.connect;
        AudioNode.prototype.connect = function (target) {
            window.peak = Math.max(window.peak ?? 0, ...this.buffer.getChannelData(0));
            return connect.call(this, target);
        };""")
    page.goto(roof.url("/view/ap0"))
    page.get_by_text("Turn sound on").click()
    eventually(lambda: page.evaluate("window.peak > 0.15"))


def test_a_browser_with_no_sound_decoder_plays_and_offers_no_sound(roof, page):
    page.add_init_script("delete window.AudioDecoder")
    page.goto(roof.url("/view/ap0"))
    see_it_move(page, "#canvas", 360)
    expect(page.locator("#sound")).to_be_hidden()


def test_it_starts_again_when_the_browsers_buffer_is_full(roof, page):
    page.add_init_script("""
        const append = SourceBuffer.prototype.appendBuffer;
        window.appends = 0;
        SourceBuffer.prototype.appendBuffer = function (bytes) {
            if (++window.appends === 10) throw new DOMException("full", "QuotaExceededError");
            return append.call(this, bytes);
        };""")
    page.goto(roof.url("/view/ap0", ELSEWHERE))
    eventually(lambda: page.evaluate("window.appends > 10"))
    see_it_move(page, "#video", 360)


def test_embedded_it_shows_only_the_picture_and_a_badge(roof, page):
    page.goto(roof.url("/view/ap0?embed=1"))
    expect(page.locator("#badge")).to_have_text("360p · 3 of 3 layers")
    expect(page.locator("footer")).to_be_hidden()
