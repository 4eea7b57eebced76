"""Where notices, captions and names are drawn on small screens, in real Chromium."""
# ruff: noqa: F811

from functools import partial

from playwright.sync_api import expect

from lanterncast.model.signage import Place, Signage
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import Rooftop, eventually
from tests.viewers.test_page import NO_FULL_SCREEN, page, roof, visit  # noqa: F401

pytestmark = needs_chromium
NOTICE = ("Leave the square now by the west gate, and do not go back for bags. " * 8)[:497]
CAPTION = "And now the mayor will say a few words about the lanterns <b> & their makers, too"
IS_WHOLE = """(each) => { const { left, right, top, bottom } = each.getBoundingClientRect();
    const rows = Array.from({ length: 20 }, (_, at) => top + 1 + (at * (bottom - top - 3)) / 19);
    return rows.every((y) => document.elementFromPoint((left + right) / 2, y) === each); }"""
AN_IPHONES_FULL_SCREEN = """HTMLVideoElement.prototype.webkitEnterFullscreen = function () {
    Object.defineProperty(this, "webkitDisplayingFullscreen", { value: true }); };"""
SHOWN_CUES = """[...video.textTracks].filter((track) => track.mode === "showing")
    .flatMap((track) => [...track.activeCues].map((cue) => cue.getCueAsHTML().textContent)).sort()"""


def test_e2060_a_long_notice_and_a_caption_are_both_whole_at_any_size(roof, page):
    roof.subtitles_at = lambda tick: (("en", CAPTION),)
    roof.post(({"en": NOTICE}, 600, None))
    for query, sizes in {"?embed=1": [(360, 203), (320, 180)], "": [(568, 320), (320, 568)]}.items():
        visit(page, roof, path=f"/view/ap0{query}")
        for width, height in sizes:
            page.set_viewport_size({"width": width, "height": height})
            for text in (NOTICE, CAPTION):
                eventually(partial(page.get_by_text(text).evaluate, IS_WHOLE), 10)
    page.click("#full")
    expect(page.locator("#leave")).to_be_visible()
    eventually(partial(page.get_by_text(NOTICE).evaluate, IS_WHOLE), 10)


def test_e2060_notices_that_cannot_fit_say_so_and_scroll_by_themselves(roof, page):
    page.clock.install()
    roof.post(({"en": "The oldest"}, 600, None), ({"en": "Go\n" * 20}, 600, ("ap0",)))
    page.set_viewport_size({"width": 320, "height": 180})
    visit(page, roof, path="/view/ap0?embed=1")
    oldest = page.get_by_text("The oldest")
    assert not oldest.evaluate(IS_WHOLE)
    assert "▼" in page.evaluate("getComputedStyle(notices, '::after').content")
    eventually(lambda: page.clock.fast_forward(10_000) or oldest.evaluate(IS_WHOLE), 10)


def test_e2060_a_video_that_has_the_screen_to_itself_shows_both_as_cues(roof, page):
    roof.subtitles_at = lambda tick: (("en", CAPTION),)
    roof.post(({"en": NOTICE}, 600, None))
    page.add_init_script(NO_FULL_SCREEN + AN_IPHONES_FULL_SCREEN)
    visit(page, roof)
    expect(page.locator("#caption")).to_have_text(CAPTION)
    assert page.evaluate(SHOWN_CUES) == []
    page.click("#full")
    eventually(lambda: page.evaluate(SHOWN_CUES) == [CAPTION, NOTICE.strip()], 10)
    roof.post()
    eventually(lambda: page.evaluate(SHOWN_CUES) == [CAPTION], 10)


def test_e2065_a_phone_shows_the_whole_of_the_title_and_the_places_name(page, monkeypatch):
    signage = Signage("The Harbour Lantern Night of 2027", {"ap0": Place("St. Mary's Church, north porch")})
    monkeypatch.setattr(Rooftop, "signage", signage)
    roof = Rooftop()
    try:
        page.set_viewport_size({"width": 390, "height": 844})
        visit(page, roof)
        for name in ("#title", "#access-point"):
            assert page.locator(name).evaluate("(each) => each.scrollWidth <= each.clientWidth")
    finally:
        roof.stop()
