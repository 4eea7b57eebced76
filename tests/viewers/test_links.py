"""Links as people type and print them, at the front port."""

import dataclasses
import http.client
import re
import shutil
import subprocess
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

from lanterncast.model.mesh import AccessPoint
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.protocol.net.config import Address
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.web.front.entrance import Entrance
from tests.viewers.chromium import browser, needs_chromium  # noqa: F401
from tests.viewers.rooftop import Rooftop
from tests.web.staged_run import StagedRun, serving

NAMES = ("ap0", "town-hall", "Pier", "pier", "St.", "café/<b>roof</b> 50%")
MESH = dataclasses.replace(generate_city(12), access_points=tuple(AccessPoint(name, 3, 1) for name in NAMES))


@pytest.fixture
def front():
    run = StagedRun(MESH, find_plan(MESH, method="greedy-backbone"))
    run.address = ("127.0.0.1", 9)
    with serving(run, as_if_on="festival.test") as run.url:
        yield run


def get(front, path, **headers):
    connection = http.client.HTTPConnection(urlsplit(front.url).netloc)
    connection.request("GET", path, headers=headers)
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
    [
        ("/view/twon-hall", ["town-hall"]),
        ("/view/PIER", ["Pier", "pier"]),
        ("/view/zzzz", []),
        ("/watch", []),
        ("/veiw/town-hall/", ["town-hall"]),
        ("/ap0", ["ap0"]),
        ("/zzzz", []),
    ],
)
def test_a_wrong_link_offers_the_nearest_names(front, typed, offered):
    """E7."""
    answer = get(front, typed)
    assert answer.status == 404 and "width=device-width" in answer.text
    assert re.findall('href="/view/(.*?)"', answer.text) == offered


def test_names_and_addresses_stay_text(front):
    front.address = ("festival.test", 9)
    for path in ("/view/cafe/<b>roof</b>", "/links?only=<b>"):
        text = get(front, path, Host="festival.test").text
        assert "&lt;b&gt;roof" in text and "<b>" not in text
    assert "<b>" not in get(front, '/links?address=http://x/"><b>', Host="<b>").text
    assert get(front, "/links?address=javascript://x").status == 400
    assert get(front, "/links?address=http://[").status == 400


@pytest.mark.parametrize(
    ("relays_on", "opened_as", "typed", "printed"),
    [
        ("festival.test", "localhost", "festival.test:PORT", True),
        ("festival.test", "other-name.test", "", True),
        ("festival.test", "localhost", "", False),
        ("0.0.0.0", "0.0.0.0:PORT", "", False),
        ("festival.test", "localhost", "festival.test:1", False),
        ("festival.test", "localhost", "festivl.test:PORT", False),
        ("festival.test", "localhost", "festival.test:PORT/more", False),
        ("127.0.0.1", "localhost", "festival.test:PORT", False),
    ],
)
def test_codes_are_printed_only_for_an_address_that_the_run_serves(
    front, relays_on, opened_as, typed, printed
):
    """E4."""
    front.address, port = (relays_on, 9), str(urlsplit(front.url).port)
    text = get(
        front, f"/links?address={typed}".replace("PORT", port), Host=opened_as.replace("PORT", port)
    ).text
    assert ("<svg" in text, "Phones cannot" in text) == (printed, not printed)


PROXIED = [
    {"X-Forwarded-Host": "tv.test"},
    {"x-forwarded-host": "tv.test:8080, inner.test", "X-Forwarded-Proto": "http, https"},
    {"Forwarded": 'for=192.0.2.7;Host="tv.test:8080";proto=http, host=inner.test'},
]


@pytest.mark.parametrize("at_once", [True, False])
@pytest.mark.parametrize("proxy", PROXIED)
def test_behind_a_proxy_a_code_leads_to_the_host_that_the_phone_asked_for(front, monkeypatch, proxy, at_once):
    """E30: such a proxy names its upstream in Host."""
    front.address = ("0.0.0.0", 9)
    if not at_once:
        monkeypatch.setattr(Entrance, "quick_answer", lambda *_: None)
    assert get(front, "/view/ap0", **proxy).headers["Location"] == "http://tv.test:9/view/ap0"
    assert re.search("<p>http://tv.test(:8080)?/view/ap0</p>", get(front, "/links", **proxy).text)


@pytest.mark.parametrize(
    ("host", "port", "place"),
    [
        ("tv.test", "8080", "tv.test:8080"),
        ("tv.test", "8080, 81", "tv.test:8080"),
        ("[2001:db8::1]", "8080", "[2001:db8::1]:8080"),
        ("tv.test:8443", "8080", "tv.test:8443"),
        ("tv.test", "80", "tv.test"),
        ("tv.test", "1/x", "tv.test"),
    ],
)
def test_e55_a_code_has_the_port_that_a_proxy_names_apart_from_the_host(front, host, port, place):
    front.address = ("0.0.0.0", 9)
    proxy = {"X-Forwarded-Host": host, "X-Forwarded-Port": port}
    assert f"<p>http://{place}/view/ap0</p>" in get(front, "/links", **proxy).text


@needs_chromium
@pytest.mark.skipif(not shutil.which("zbarimg"), reason="needs zbarimg, from zbar-tools")
def test_every_printed_code_scans_and_leads_to_its_access_point(front, browser, tmp_path):  # noqa: F811
    front.address, place = ("festival.test", 9), f"festival.test:{urlsplit(front.url).port}"
    with browser.new_page(device_scale_factor=2) as page:
        page.goto(f"{front.url}/links?address={place}")
        page.emulate_media(media="print")
        page.screenshot(path=tmp_path / "sheet.png", full_page=True)
    scan = subprocess.run(["zbarimg", "-q", "--raw", tmp_path / "sheet.png"], capture_output=True, text=True)
    links = [urlsplit(line) for line in scan.stdout.split()]
    links.remove(urlsplit(f"http://{place}/view"))
    assert {link.netloc for link in links} == {place} and len(set(links)) == len(NAMES)
    assert all(get(front, link.path).headers["Location"].endswith(link.path) for link in links)


@pytest.mark.parametrize(
    ("front_on", "asked_as", "sent_to"),
    [
        ("festival.test", "roof.test", "festival.test"),
        ("0.0.0.0", "roof.test:7", "roof.test"),
        ("127.0.0.1", "localhost", "127.0.0.1"),
        ("127.0.0.1", "roof.test", None),
    ],
)
def test_a_relay_sends_another_relays_name_to_the_front_port(front_on, asked_as, sent_to):
    """E7."""
    roof = Rooftop(front=Address(front_on, 8800))
    try:
        answer = get(SimpleNamespace(url=roof.url("")), "/view/ap18?layers=2", Host=asked_as)
    finally:
        roof.stop()
    assert answer.headers["Location"] == (sent_to and f"http://{sent_to}:8800/view/ap18?layers=2")
    assert answer.status == (307 if sent_to else 404) and "no access point" not in answer.text


@pytest.mark.parametrize("proxy", PROXIED)
def test_a_relay_behind_a_proxy_does_so_too(proxy):
    """E30."""
    roof = Rooftop(front=Address("0.0.0.0", 8800))
    try:
        answer = get(SimpleNamespace(url=roof.url("")), "/view/ap18", **proxy)
    finally:
        roof.stop()
    assert answer.headers["Location"] == "http://tv.test:8800/view/ap18"
