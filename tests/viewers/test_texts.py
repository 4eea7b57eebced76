"""Notices, captions and languages on the viewer's page in real Chromium, and at `/notices`."""
# ruff: noqa: F811

import json
from functools import partial
from urllib.parse import quote
from urllib.request import urlopen

import pytest
from playwright.sync_api import expect

from lanterncast.model.mesh import Layer, Radio
from lanterncast.model.signage import Place, Signage
from tests.viewers.chromium import ELSEWHERE, browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import ACCESS_POINTS, Rooftop, ThinLink, eventually, shoot_in_a_loop
from tests.viewers.test_page import PLAYERS, page, roof, see_it_move, visit  # noqa: F401

WIDE_BASE = (Layer(0.4, 1),)
pytestmark = needs_chromium
MARKUP = '<img src=x onerror="alert(1)">&amp;'
LEAVE = {"en": f"Leave {MARKUP}", "es-MX": "Salgan"}


def with_a_heavy_picture(tick):
    """VP9 passes over what follows a frame's data."""
    keyframe, (base, *_) = shoot_in_a_loop(tick)
    return keyframe, [base + bytes(900)]


def notices(roof, name="ap0"):
    with urlopen(roof.url(f"/notices/{quote(name, safe='')}")) as answer:
        return [notice["text"] for notice in json.load(answer)]


def test_notices_reach_a_server_that_nobody_watches_and_outlive_it_and_the_relay(roof):
    assert notices(roof) == []
    roof.post((LEAVE, 600, None), ({"en": "Here"}, 600, ACCESS_POINTS[1:]))
    eventually(lambda: notices(roof) == [LEAVE])
    assert notices(roof, ACCESS_POINTS[1]) == [LEAVE, {"en": "Here"}] and not roof.ask()
    roof.stop_relay()
    assert notices(roof) == [LEAVE]
    roof.stop()
    roof.start()
    eventually(lambda: notices(roof) == [LEAVE])
    roof.post()
    eventually(lambda: notices(roof) == [])


def test_a_notice_shows_in_the_viewers_language_with_no_picture_too_and_ends_by_itself(roof, page):
    page.clock.install()
    roof.post((LEAVE, 600, None))
    eventually(lambda: notices(roof))
    roof.brings = 0
    visit(page, roof)
    expect(page.locator("#status")).to_contain_text("not reaching")
    expect(page.get_by_role("alert")).to_have_text(LEAVE["en"])
    page.get_by_label("Language").select_option("es")
    expect(page.locator("#notices [lang=es-MX]")).to_have_text("Salgan")
    expect(page.locator("#status")).to_contain_text("no llega")
    roof.brings = 3
    roof.post(({"de": "Raus"}, 600, None))
    expect(page.get_by_role("alert")).to_have_text("Raus")
    roof.stop()
    page.clock.fast_forward(600_000)
    expect(page.get_by_role("alert")).to_have_text("")
    roof.start()


@pytest.mark.parametrize(
    ("width", "height", "query"), [(360, 640, ""), (640, 320, ""), (480, 270, "?embed=1")]
)
def test_w1581_on_a_phone_a_long_notice_hides_neither_another_nor_the_picture(
    roof, page, width, height, query
):
    roof.subtitles_at = lambda tick: (("en", "A caption"),)
    roof.post(
        ({"en": "EVACUATE"}, 600, None), ({"en": "A child is waiting at the tent. " * 15}, 600, ("ap0",))
    )
    page.set_viewport_size({"width": width, "height": height})
    visit(page, roof, path=f"/view/ap0{query}")
    is_on_top = """(each) => { const { x, width, top, bottom } = each.getBoundingClientRect();
        return [top + 2, bottom - 2].every((y) => document.elementFromPoint(x + width / 2, y) === each); }"""
    for text in ("EVACUATE", "A child", "A caption"):
        eventually(partial(page.get_by_text(text).evaluate, is_on_top))


@PLAYERS
def test_captions_are_in_step_with_the_picture(roof, page, surface):
    """Each caption names its own second of the stream, which is compared with the player's clock."""
    roof.subtitles_at = lambda tick: (("es", "hola"), ("en", f"{tick // 30} {MARKUP}"))
    page.add_init_script(
        """const draw = CanvasRenderingContext2D.prototype.drawImage;
        const add = SourceBuffer.prototype.appendBuffer;
        CanvasRenderingContext2D.prototype.drawImage = function (frame, ...rest) {
            window.shownS = () => atS; const atS = frame.timestamp / 1e6; draw.call(this, frame, ...rest); };
        SourceBuffer.prototype.appendBuffer = function (data) {
            const offsetS = this.timestampOffset; window.shownS = () => video.currentTime - offsetS;
            add.call(this, data); };"""
    )
    visit(page, roof, surface)
    expect(page.locator("#caption")).to_contain_text(MARKUP)
    for _ in range(2):
        into_s = page.evaluate(
            """new Promise((done) => new MutationObserver(() => caption.textContent &&
                done(shownS() - parseInt(caption.textContent))).observe(caption, {childList: true}))"""
        )
        assert 0 <= into_s < 1.1
    page.get_by_label("Captions").select_option(label="Captions: Español")
    expect(page.locator("#caption")).to_have_text("hola")
    page.get_by_label("Captions").select_option(label="No captions")
    expect(page.locator("#caption")).to_have_text("")


def test_below_the_base_rate_the_page_plays_sound_and_captions_and_comes_back(page):
    """The padded base needs 0.3 Mbps, and the sound a tenth of that."""
    roof = Rooftop(radio=Radio(), layers=WIDE_BASE, shoot=with_a_heavy_picture)
    roof.subtitles_at = lambda tick: (("en", str(tick // 30)),)
    page.add_init_script(
        """const start = AudioBufferSourceNode.prototype.start; window.pieces = 0;
        AudioBufferSourceNode.prototype.start = function (...all) { pieces++; start.apply(this, all); };"""
    )
    try:
        with ThinLink(roof.port, mbps=0.15) as link:
            page.goto(f"http://{ELSEWHERE}:{link.port}/view/ap0")
            expect(page.locator("#status")).to_contain_text("too slow for the picture")
            page.locator("#stage-sound").click()
            said = set()
            eventually(lambda: said.add(page.inner_text("#caption")) or len(said - {""}) > 2)
            page.wait_for_function("() => pieces > 10")
            link.mbps = 100
            expect(page.locator("#status")).to_be_hidden()
            expect(page.locator("#video")).to_have_js_property("muted", False)
    finally:
        roof.stop()


def test_a_viewer_may_choose_the_sound_alone(roof, page):
    visit(page, roof)
    see_it_move(page, "#video", 3)
    page.get_by_label("Quality").select_option(label="Sound and captions only")
    expect(page.locator("#status")).to_have_text("Sound and captions only")
    eventually(lambda: roof.ask() == 1)
    page.get_by_label("Quality").select_option(label="Automatic")
    see_it_move(page, "#video", 3)


@pytest.mark.parametrize(
    ("locale", "lang", "words"),
    [("es-AR", "es", "Activar el sonido"), ("fr-CA", "fr", MARKUP), ("ja", "en", "Turn sound on")],
)
def test_the_page_follows_the_browsers_language_and_works_by_keyboard(
    browser, monkeypatch, locale, lang, words
):
    signage = Signage(MARKUP, {"ap0": Place(f"Quay {MARKUP}")}, {"fr": {"sound_on": MARKUP}})
    monkeypatch.setattr(Rooftop, "signage", signage)
    roof = Rooftop()
    try:
        with browser.new_page(locale=locale) as page:
            page.goto(roof.url("/view"))
            expect(page.locator("html")).to_have_attribute("lang", lang)
            expect(page.get_by_role("heading")).to_have_text(MARKUP)
            page.get_by_role("searchbox").fill("QUAY")
            page.keyboard.press("Enter")
            expect(page.get_by_role("link")).to_have_text([f"Quay {MARKUP}"])
            page.get_by_role("link").press("Enter")
            expect(page).to_have_title(f"Quay {MARKUP} · {MARKUP}")
            expect(page.locator("html")).to_have_attribute("lang", lang)
            expect(page.locator("#sound")).to_have_text(words)
            expect(page.locator("#status")).to_be_hidden()
            reached = [
                page.keyboard.press("Tab") or page.evaluate("document.activeElement.id") for _ in range(4)
            ]
            assert reached == ["language", "choice", "sound", "full"]
            page.locator("#sound").press("Space")
            expect(page.locator("#video")).to_have_js_property("muted", False)
            unnamed = "(all) => all.filter((each) => !each.ariaLabel && !each.textContent).length"
            assert page.locator("select, button, video").evaluate_all(unnamed) == 0
    finally:
        roof.stop()
