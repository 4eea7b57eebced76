"""E2061: the relay and the page choose a language by one rule."""
# ruff: noqa: F811

import subprocess
import sys
from importlib.resources import files

import pytest
from playwright.sync_api import expect

from lanterncast.model.languages import accepted_language, best_language, is_right_to_left, standard
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.test_page import page, roof, visit  # noqa: F401

CASES = [
    ("pt-BR", "en pt-br", "pt-br"),
    ("ES", "en es", "es"),
    ("es-MX", "en es", "es"),
    ("es", "en es-mx", "es-mx"),
    ("es", "es-mx es-es", "es-es"),
    ("es-AR", "es-es es-419", "es-419"),
    ("es-AR", "es-mx es", "es"),
    ("pt_BR", "pt-pt pt", "pt"),
    ("pt-AO", "pt-br pt-pt", "pt-pt"),
    ("en-AU", "en-us en-gb", "en-gb"),
    ("zh-TW zh", "zh-hans zh-hant", "zh-hant"),
    ("zh-HK", "zh zh-tw", "zh-tw"),
    ("zh-Hant-TW", "zh-cn zh-hant", "zh-hant"),
    ("zh-SG", "zh-hant zh-hans", "zh-hans"),
    ("zh-TW en", "en zh-hans", "zh-hans"),
    ("sr-Latn-RS", "sr sr-latn", "sr-latn"),
    ("de-CH-1996", "de de-ch", "de-ch"),
    ("nb-NO", "en no", "no"),
    ("no", "nn nb", "nb"),
    ("nn-NO", "nb nn", "nn"),
    ("iw", "en he", "he"),
    ("fil", "en tl", "tl"),
    ("lt", "eng lit", "lit"),
    ("cmn", "en zh", "zh"),
    ("ca ja fr-CA", "es en fr", "fr"),
    ("en", "und", None),
    ("* <b> x", "en und", None),
]
RIGHT_TO_LEFT = {"ar": True, "iw": True, "pa-arab": True, "ckb": True, "sd-deva": False, "en": False}


def test_the_relay_chooses_the_nearest_form():
    assert [(w, o, best_language(w.split(), o.split())) for w, o, _ in CASES] == CASES
    assert {tag: is_right_to_left(tag) for tag in RIGHT_TO_LEFT} == RIGHT_TO_LEFT


@needs_chromium
def test_and_so_does_the_page(page):
    script = (files("lanterncast.tools.web") / "static" / "viewer-matching.js").read_text()
    page.add_script_tag(content=script.replace("export ", ""))
    match = "([wanted, offered]) => matchLanguage(wanted, offered)"
    assert [(w, o, page.evaluate(match, [w.split(), o.split()])) for w, o, _ in CASES] == CASES
    assert {tag: page.evaluate("(tag) => isRightToLeft(tag)", tag) for tag in RIGHT_TO_LEFT} == RIGHT_TO_LEFT


@needs_chromium
def test_a_links_captions_may_be_named_in_any_form(roof, page):
    roof.subtitles_at = lambda tick: (("en", "hello"), ("es", "hola"), ("pt-br", "olá"))
    for typed, line in (("pt-BR", "olá"), ("ES", "hola"), ("es-MX", "hola"), ("ja&lang=pt", "olá")):
        visit(page, roof, path=f"/view/ap0?captions={typed}")
        expect(page.locator("#caption")).to_have_text(line)


@needs_chromium
def test_they_choose_among_the_tracks_of_a_browsers_own_hls_player_too(roof, page):
    page.add_init_script(
        """delete window.MediaSource; delete window.VideoDecoder;
        HTMLMediaElement.prototype.canPlayType = () => "maybe";"""
    )
    visit(page, roof, path="/view/ap0?captions=es-MX")
    page.evaluate("['', 'en', 'es'].forEach((tag) => video.addTextTrack('subtitles', '', tag))")
    showing = "[...video.textTracks].filter(({mode}) => mode === 'showing').map(({language}) => language)"
    page.wait_for_function(f"() => {showing}.join() === 'es'")


@pytest.mark.parametrize(
    ("header", "tag"),
    [
        ("es;q=0,en", "en"),
        ("en;q=0.3, ES-mx ; Q=0.9", "es"),
        ("fr;q=0.5,es;q=0.5", "fr-ca"),
        ("en;q=0.000, *", "es"),
        ("es-MX, es;q=0, fr;q=0.1", "fr-ca"),
        ("fr;q=0, fr-CA", "fr-ca"),
        (",;q=,\udcff" + "a-" * 4000, "en"),
        ("", "en"),
    ],
    ids=lambda text: ascii(text[:30]),
)
def test_e2067_accept_language_is_read_by_its_weights(header, tag):
    assert accepted_language(header, ["en", "es", "fr-ca"]) == tag


def test_a_containers_tags_become_those_that_browsers_ask_for():
    tags = {"lit": "lt", "slo": "sk", "fre-ca": "fr-ca", "pt_BR": "pt-br", "English": "und", "": "und"}
    assert {tag: standard(tag) for tag in tags} == tags


def test_a_relay_starts_without_the_tags_data():
    program = (
        "import sys, lanterncast.nodes.relay.viewers.process as p; p.Poster(p.Signage()); print(*sys.modules)"
    )
    assert "langcodes" not in subprocess.check_output([sys.executable, "-c", program], text=True).split()
