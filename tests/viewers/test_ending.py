"""E1033: viewers are told when the show has ended, and only then."""

import threading

import pytest
from playwright.sync_api import expect

from lanterncast.nodes.relay.viewers import server
from tests.hls.test_channel import PATIENCE_S, WITHOUT_VP9, Player, roof  # noqa: F401
from tests.hls.test_faults import ask
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import eventually

ENDED = "The show has ended."
KEEP_NOTICES = """
window.said = new Set();
new MutationObserver(() => said.add(document.getElementById("status")?.textContent))
  .observe(document, { subtree: true, childList: true, characterData: true });
"""


def has_said_ended(page):
    return page.evaluate("text => said.has(text)", ENDED)


@pytest.fixture
def page(browser):  # noqa: F811
    with browser.new_page() as page:
        page.add_init_script(KEEP_NOTICES)
        yield page


def until_it_plays(page):
    expect(page.locator("#status")).to_be_hidden(timeout=1000 * PATIENCE_S)


def until_it_says(page, text):
    expect(page.locator("#status")).to_have_text(text, timeout=1000 * PATIENCE_S)
    expect(page.locator("#status")).to_be_visible()


@needs_chromium
def test_e1033_the_page_tells_an_end_from_a_failure_and_plays_the_next_show(roof, page, monkeypatch):  # noqa: F811
    monkeypatch.setattr(server, "FAREWELL_S", PATIENCE_S)
    page.goto(roof.url("/view/ap0"))
    until_it_plays(page)
    for _ in range(2):
        roof.stop()
        until_it_says(page, "Reconnecting…")
        roof.start()
        until_it_plays(page)
        assert not has_said_ended(page)
        roof.end_show()
        until_it_says(page, ENDED)
        roof.start()
        until_it_plays(page)
        page.evaluate("said.clear()")


@needs_chromium
@pytest.mark.parametrize("plays", ["HLS", "nothing, since its relay is dead"])
def test_e1033_so_is_a_page_that_holds_no_connection(roof, page, monkeypatch, plays):  # noqa: F811
    """The server stays until it has asked, however slow the machine is."""
    monkeypatch.setattr(server, "ASKING_AGAIN_S", PATIENCE_S)
    monkeypatch.setattr(server, "HOLD_S", PATIENCE_S if plays == "HLS" else 0)
    page.add_init_script(WITHOUT_VP9 if plays == "HLS" else "")
    if plays == "HLS" and not page.evaluate("!!new Audio().canPlayType('application/vnd.apple.mpegurl')"):
        pytest.skip("this Chromium plays no HLS")
    page.goto(roof.url("/view/ap0"))
    until_it_plays(page)
    roof.stop_relay()
    if plays != "HLS":
        until_it_says(page, "Reconnecting…")
        with page.expect_websocket():
            pass
        with page.expect_websocket():
            pass
    assert not has_said_ended(page)
    threading.Thread(target=roof.end_show).start()
    until_it_says(page, ENDED)


def test_e1033_an_hls_playlist_gets_its_end_and_keeps_its_segments(roof, monkeypatch):  # noqa: F811
    monkeypatch.setattr(server, "ASKING_AGAIN_S", PATIENCE_S)
    player, live = Player(roof), roof.url("/hls/ap0/live.m3u8")
    assert b"ENDLIST" not in ask(live).body
    threading.Thread(target=roof.end_show).start()
    eventually(lambda: ask(live).body.endswith(b"#EXT-X-ENDLIST\n"))
    assert ask(roof.url("/hls/ap0/index.m3u8"), "HEAD").status == 410
    player.second()


@needs_chromium
def test_e2065_a_page_that_missed_the_end_does_not_say_for_ever_that_it_reconnects(roof, page):  # noqa: F811
    page.clock.install()
    page.goto(roof.url("/view/ap0"))
    until_it_plays(page)
    roof.stop()
    until_it_says(page, "Reconnecting…")
    page.clock.fast_forward(31_000)
    said = page.inner_text("#status")
    roof.start()
    assert "may have ended" in said
    until_it_plays(page)
