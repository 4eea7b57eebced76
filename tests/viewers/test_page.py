"""The viewer's page in real Chromium."""

import dataclasses
import re
from urllib.parse import quote

import pytest
from playwright.sync_api import expect

from lanterncast.model.mesh import AccessPoint
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.generate import generate_city
from tests.viewers.chromium import ELSEWHERE, browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import ACCESS_POINTS, Rooftop, ThinLink, eventually, tick_in
from tests.web.staged_run import StagedRun, serving

pytestmark = needs_chromium
expect.set_options(timeout=30_000)

PLAYERS = pytest.mark.parametrize("surface", ["#video", "#canvas"])
AN_IPHONE = "delete window.MediaSource; delete window.AudioDecoder;"
NO_FULL_SCREEN = (
    "delete Element.prototype.requestFullscreen; delete Element.prototype.webkitRequestFullscreen;"
)


@pytest.fixture
def roof():
    roof = Rooftop()
    yield roof
    roof.stop()


@pytest.fixture
def page(browser):  # noqa: F811
    with browser.new_page(viewport={"width": 1280, "height": 900}) as page:
        errors = []
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda line: line.type == "error" and errors.append(line.text))
        yield page
        assert [error for error in errors if not re.search("WebSocket|503|ERR_CONNECTION", error)] == []


def visit(page, roof, surface="#video", path="/view/ap0"):
    if surface == "#canvas":
        page.add_init_script(AN_IPHONE)
    page.goto(roof.url(path, "127.0.0.1" if surface == "#canvas" else ELSEWHERE))


def see_it_move(page, surface, layers):
    """By the bar code in screenshots, so by what a person would see."""
    expect(page.locator("#quality")).to_contain_text(f"{layers} of 3 layers")
    expect(page.locator("#status")).to_be_hidden()
    ticks = set()
    eventually(
        lambda: ticks.add(tick_in(page.locator(surface).screenshot())) or len(ticks & {*range(30)}) >= 3
    )


@PLAYERS
def test_it_plays_follows_the_mesh_and_says_why(roof, page, surface):
    visit(page, roof, surface)
    see_it_move(page, surface, 3)

    roof.brings = 1
    see_it_move(page, surface, 1)
    expect(page.locator("#reason")).to_have_text("Asking the mesh for 0.7 Mbps.")
    roof.state = "refused"
    expect(page.locator("#reason")).to_have_text("The best that reaches this access point just now.")
    page.locator("#choice").select_option("2")
    expect(page.locator("#reason")).to_have_text("The mesh has no room here for the 0.3 Mbps that you chose.")

    roof.brings = 0
    expect(page.locator("#status")).to_contain_text("not reaching this access point")
    roof.brings = 3
    see_it_move(page, surface, 2)


def test_it_says_when_a_layer_is_thinned(roof, page):
    roof.ladder = (1, 2, 1)
    visit(page, roof)
    expect(page.locator("#quality")).to_have_text("0.4 Mbps · 3 of 3 layers")
    expect(page.locator("#reason")).to_contain_text("Thinned from 0.7 Mbps")
    roof.ladder = (1, 2, 4)
    expect(page.locator("#reason")).to_have_text("The best that is broadcast.")


@PLAYERS
def test_it_reconnects_by_itself_and_remembers_the_viewers_choices(roof, page, surface):
    visit(page, roof, surface)
    page.locator("#choice").select_option("2")
    page.locator("#sound").click()
    see_it_move(page, surface, 2)
    roof.stop()
    expect(page.locator("#status")).to_have_text("Reconnecting…")
    roof.start()
    see_it_move(page, surface, 2)
    page.reload()
    expect(page.locator("#reason")).to_have_text("As you chose.")
    page.locator("h1").click()  # the tap that a browser may want before it makes a sound
    expect(page.locator("#sound")).to_have_text("Turn sound off")
    assert roof.ask() == 2


def test_a_tap_is_enough_for_sound_however_slowly_the_browser_starts_it(roof, page):
    page.add_init_script('Object.defineProperty(AudioContext.prototype, "state", {get: () => "suspended"});')
    visit(page, roof, "#canvas")
    see_it_move(page, "#canvas", 3)
    page.locator("#sound").click()
    page.evaluate("new Promise((done) => setTimeout(done, 1500))")  # The page's own timer fires first.
    assert page.locator("#sound").text_content() == "Turn sound off"


def test_a_small_screen_asks_for_less_fits_and_asks_for_more_when_it_grows(roof, page):
    page.set_viewport_size({"width": 320, "height": 568})
    visit(page, roof, path=f"/view/{quote(ACCESS_POINTS[1], safe='')}")
    see_it_move(page, "#video", 2)
    expect(page.locator("#reason")).to_have_text("Chosen to suit your screen.")
    expect(page.locator("#access-point")).to_have_text(f"Access point {ACCESS_POINTS[1]}")
    assert page.evaluate("[document.body.scrollWidth, document.body.scrollHeight]") == [320, 568]
    page.set_viewport_size({"width": 568, "height": 260})
    assert page.locator("#video").bounding_box() == {"x": 0, "y": 0, "width": 408, "height": 260}
    page.set_viewport_size({"width": 1000, "height": 800})
    see_it_move(page, "#video", 3)


@pytest.mark.parametrize(("width", "height"), [(320, 568), (1000, 600)])
def test_the_picture_stays_put_whatever_is_said_below_it(roof, page, width, height):
    page.set_viewport_size({"width": width, "height": height})
    visit(page, roof)
    places = []
    for roof.brings, roof.state, words in [
        (3, "waiting", re.compile("Chosen|is broadcast")),
        (1, "waiting", "Asking"),
        (1, "refused", "just now"),
    ]:
        expect(page.locator("#reason")).to_contain_text(words)
        places.append(page.locator("#video").bounding_box())
    assert places == places[:1] * 3


def test_on_a_thin_link_it_stays_low_and_says_so_whatever_is_chosen(roof, page):
    with ThinLink(roof.port, mbps=0.45) as link:
        page.goto(f"http://{ELSEWHERE}:{link.port}/view/ap0")
        expect(page.locator("#reason")).to_have_text("Your connection is too slow for more.")
        page.locator("#choice").select_option("3")
        expect(page.locator("#reason")).to_contain_text("too slow for the 0.7 Mbps that you chose")
        assert roof.ask() < 3
        link.mbps = 100
        see_it_move(page, "#video", 3)


def test_data_saver_is_named_as_the_reason(roof, page):
    page.add_init_script("Object.defineProperty(navigator.connection, 'saveData', {value: true})")
    visit(page, roof)
    expect(page.locator("#reason")).to_have_text("Kept low because Data Saver is on.")


def test_after_a_hiccup_it_catches_up(roof, page):
    ahead = "v => v.buffered.length ? v.buffered.end(v.buffered.length - 1) - v.currentTime : 0"
    with ThinLink(roof.port, mbps=100) as link:
        page.goto(f"http://{ELSEWHERE}:{link.port}/view/ap0")
        see_it_move(page, "#video", 3)
        link.hiccup(1.1)
        eventually(lambda: page.locator("#video").evaluate(ahead) > 0.8)
        eventually(lambda: page.locator("#video").evaluate(ahead) < 0.7)


def fail_above(layers):
    """Spoils what a <video> is fed of pictures with more layers, as if its decoder could not take them."""
    return f"""
        const listen = Object.getOwnPropertyDescriptor(WebSocket.prototype, "onmessage").set;
        Object.defineProperty(WebSocket.prototype, "onmessage", {{ set(hear) {{
            listen.call(this, hear && ((message) => {{
                const bytes = new Uint8Array(typeof message.data === "string" ? 1 : message.data);
                const spoilt = bytes[0] > {layers} && bytes[0] < 9 && window.canvas.hidden;
                if (spoilt && bytes.length > 2000) bytes.fill(0xff, 300);
                hear(message);
            }}));
        }} }});"""


def test_when_the_decoder_fails_on_upper_layers_it_steps_down(roof, page):
    page.add_init_script(fail_above(2))
    visit(page, roof)
    expect(page.locator("#reason")).to_have_text("This device cannot decode more.")
    see_it_move(page, "#video", 2)


def test_when_the_decoder_fails_it_tries_another(roof, page):
    page.add_init_script(fail_above(1))
    page.goto(roof.url("/view/ap0"))
    expect(page.locator("#canvas")).to_be_visible()
    see_it_move(page, "#canvas", 3)


def test_it_starts_again_when_the_browsers_buffer_is_full(roof, page):
    page.add_init_script("""
        const append = SourceBuffer.prototype.appendBuffer;
        window.appends = 0;
        SourceBuffer.prototype.appendBuffer = function (bytes) {
            if (++window.appends === 10) throw new DOMException("full", "QuotaExceededError");
            return append.call(this, bytes);
        };""")
    visit(page, roof)
    eventually(lambda: page.evaluate("window.appends > 10"))
    see_it_move(page, "#video", 3)


def test_without_element_full_screen_the_picture_fills_the_window(roof, page):
    page.add_init_script(NO_FULL_SCREEN)
    visit(page, roof, "#canvas")
    page.get_by_role("button", name="Full screen").click()
    assert page.locator("#stage").bounding_box() == {"x": 0, "y": 0, "width": 1280, "height": 900}
    page.get_by_role("button", name="Leave full screen").click()
    expect(page.locator("footer")).to_be_visible()


def test_the_address_can_choose_a_quality_that_the_size_would_not(roof, page):
    page.set_viewport_size({"width": 160, "height": 90})
    visit(page, roof, path="/view/ap0?embed=1&layers=3")
    expect(page.locator("#badge")).to_have_text("0.7 Mbps")


def test_another_sites_embed_outwaits_a_dead_relay_asks_for_its_size_and_has_sound(roof, page, tmp_path):
    mesh = dataclasses.replace(generate_city(12), access_points=(AccessPoint("ap0", 3, 1),))
    run = StagedRun(mesh, find_plan(mesh, method="greedy-backbone"))
    with serving(run) as front:
        (tmp_path / "site.html").write_text(f'<iframe src="{front}/view/ap0?embed=1" width=160 height=90>')
        page.goto((tmp_path / "site.html").as_uri())
        embed = page.frame_locator("iframe")
        expect(embed.locator("body")).to_contain_text("relay is not running")
        run.address = ("127.0.0.1", roof.port)
        expect(embed.locator("#badge")).to_have_text("0.1 Mbps")
    expect(embed.locator("footer")).to_be_hidden()
    embed.get_by_role("button", name="Turn sound on").click()
    expect(embed.locator("#video")).to_have_js_property("muted", False)
    expect(embed.locator("#reason")).to_have_text("Chosen to suit your screen.")


def reasons_said(page):
    """Gives a function that lists every reason that the page has shown from now on."""
    page.evaluate("""() => {
        window.said = [];
        new MutationObserver(() => said.push(reason.textContent)).observe(reason, { childList: true });
    }""")
    return lambda: page.evaluate("said")


def test_a_good_connection_is_never_blamed_when_the_viewer_wants_more(roof, page):
    """E7."""
    page.set_viewport_size({"width": 320, "height": 568})
    visit(page, roof)
    expect(page.locator("#reason")).to_have_text("Chosen to suit your screen.")
    said = reasons_said(page)
    page.set_viewport_size({"width": 1000, "height": 800})
    expect(page.locator("#reason")).to_have_text("The best that is broadcast.")
    assert "Measuring your connection…" in said() and not any("too slow" in words for words in said())


@pytest.mark.parametrize(("mbps", "chosen"), [(0.03, "1"), (0.06, "3")])
def test_below_the_base_rate_it_says_so_and_recovers(roof, page, mbps, chosen):
    """E7."""
    with ThinLink(roof.port, mbps=100) as link:
        page.goto(f"http://{ELSEWHERE}:{link.port}/view/ap0?layers=1")
        link.mbps = mbps
        page.locator("#choice").select_option(chosen)
        expect(page.locator("body")).to_contain_text("too slow for the picture")
        link.mbps = 100
        expect(page.locator("#reason")).to_have_text("As you chose.")


def test_a_pause_from_the_system_lasts_until_a_tap(roof, page):
    """E7."""
    visit(page, roof)
    page.locator("#sound").click()
    see_it_move(page, "#video", 3)
    page.evaluate("video.pause()")
    expect(page.locator("#status")).to_have_text("Tap to play")
    roof.stop()
    expect(page.locator("#status")).to_have_text("Reconnecting…")
    roof.start()
    eventually(
        lambda: page.evaluate("video.buffered.length && video.buffered.end(0) - video.buffered.start(0) > 1")
    )
    expect(page.locator("#status")).to_have_text("Tap to play")
    assert page.evaluate("video.paused")
    page.locator("#status").click()
    see_it_move(page, "#video", 3)


def test_the_choice_of_quality_holds_at_the_next_relay(roof, page):
    """E7."""
    other = Rooftop()
    try:
        visit(page, roof)
        page.locator("#choice").select_option("2")
        edited = page.url.replace(f"{ELSEWHERE}:{roof.port}", f"127.0.0.1:{other.port}")
        for address in (other.url("/view/ap0", ELSEWHERE), edited):
            page.goto(address)
            expect(page.locator("#reason")).to_have_text("As you chose.")
            expect(page.locator("#choice")).to_have_value("2")
    finally:
        other.stop()


def test_w83_a_frozen_picture_has_no_rate_though_nothing_more_is_heard(roof, page):
    """The page's own reconnection, which also clears the rate, is held off."""
    page.add_init_script(
        """const Real = WebSocket;
        window.WebSocket = function (address) {
            const real = new Real(address), padding = {data: Uint8Array.of(255).buffer};
            const seen = {send: (text) => real.send(text), close: () => real.close()};
            real.binaryType = "arraybuffer";
            real.onopen = () => seen.onopen();
            real.onmessage = (message) => seen.onmessage(window.stalls ? padding : message);
            return seen;
        };"""
    )
    visit(page, roof)
    see_it_move(page, "#video", 3)
    page.evaluate("window.stalls = true")
    expect(page.locator("#quality")).to_have_text("No picture")
    expect(page.locator("#status")).to_have_text("Waiting for a picture…")


def test_w83_only_an_address_that_asks_for_an_embed_gets_one(roof, page):
    for query, embeds in {
        "": 0,
        "embed=0": 0,
        "embed=False": 0,
        "embed=no": 0,
        "embed": 1,
        "embed=1": 1,
    }.items():
        visit(page, roof, path=f"/view/ap0?{query}")
        expect(page.locator("#access-point")).to_contain_text("ap0")
        assert page.locator("footer").is_hidden() == embeds, query


def test_the_whole_screen_has_buttons_for_sound_and_to_leave(roof, page):
    visit(page, roof)
    see_it_move(page, "#video", 3)
    page.locator("#full").click()
    page.wait_for_function("() => document.fullscreenElement")
    page.locator("#stage-sound").click()
    expect(page.locator("#video")).to_have_js_property("muted", False)
    page.get_by_role("button", name="Leave full screen").click()
    page.wait_for_function("() => !document.fullscreenElement")
    expect(page.locator("#leave")).to_be_hidden()
