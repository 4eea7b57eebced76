"""Links as people type and print them, at the front port."""

import dataclasses
import http.client
import re
import shutil
import subprocess
from urllib.parse import urlsplit

import pytest

from lanterncast.maps.generate import generate_city
from lanterncast.model.mesh import AccessPoint
from lanterncast.planner.search.first_plan import find_plan
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.web.staged_run import StagedRun, serving

NAMES = ("ap0", "town-hall", "Pier", "pier", "St.", "café/<b>roof</b> 50%")
MESH = dataclasses.replace(generate_city(12), access_points=tuple(AccessPoint(name, 3, 1) for name in NAMES))


@pytest.fixture
def front():
    run = StagedRun(MESH, find_plan(MESH, method="greedy-backbone"))
    run.address = ("127.0.0.1", 9)
    with serving(run) as run.url:
        yield run


def get(front, path):
    connection = http.client.HTTPConnection(urlsplit(front.url).netloc)
    connection.request("GET", path)
    response = connection.getresponse()
    response.text = response.read().decode()
    connection.close()
    return response


@pytest.mark.parametrize(
    ("typed", "meant"),
    [
        ("/view/Ap0", "/view/ap0"),
        ("/View/ap0/", "/view/ap0"),
        ("/view/town-hall.", "/view/town-hall"),
        ("/watch/AP0/?layers=2", "/watch/ap0?layers=2"),
        ("/view/Pier", "/view/Pier"),
        ("/view/pier", "/view/pier"),
        ("/view/st", "/view/St."),
    ],
)
def test_a_capital_or_trailing_punctuation_simply_works(front, typed, meant):
    assert get(front, typed).headers["Location"] == f"http://127.0.0.1:9{meant}"


@pytest.mark.parametrize(
    ("typed", "offered"),
    [("/view/twon-hall", ["town-hall"]), ("/view/PIER", ["Pier", "pier"]), ("/view/zzzz", []), ("/view", [])],
)
def test_a_wrong_link_offers_the_nearest_names(front, typed, offered):
    answer = get(front, typed)
    assert answer.status == 404 and "width=device-width" in answer.text
    assert re.findall('href="/view/(.*?)"', answer.text) == offered


def test_names_and_addresses_stay_text(front):
    for path in ("/view/cafe/<b>roof</b>", '/links?address=http://x/"><b>&only=<b>'):
        text = get(front, path).text
        assert "&lt;b&gt;roof" in text and "<b>" not in text
    assert get(front, "/links?address=javascript://x").status == 400
    assert get(front, "/links?address=http://[").status == 400


def test_the_sheet_says_when_phones_cannot_reach_its_address(front):
    assert "Phones cannot" in get(front, "/links").text
    assert "Phones cannot" not in get(front, "/links?address=festival.test:8800").text


@needs_chromium
@pytest.mark.skipif(not shutil.which("zbarimg"), reason="needs zbarimg, from zbar-tools")
def test_every_printed_code_scans_and_leads_to_its_access_point(front, browser, tmp_path):  # noqa: F811
    with browser.new_page(device_scale_factor=2) as page:
        page.goto(f"{front.url}/links?address=festival.test:8800")
        page.emulate_media(media="print")
        page.screenshot(path=tmp_path / "sheet.png", full_page=True)
    scan = subprocess.run(["zbarimg", "-q", "--raw", tmp_path / "sheet.png"], capture_output=True, text=True)
    links = [urlsplit(line) for line in scan.stdout.split()]
    assert {link.netloc for link in links} == {"festival.test:8800"} and len(set(links)) == len(NAMES)
    assert all(get(front, link.path).headers["Location"].endswith(link.path) for link in links)
