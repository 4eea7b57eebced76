"""The operator's page in real Chromium."""

import dataclasses
import shutil

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright

from lanterncast.maps.generate import generate_city
from lanterncast.model.world import State
from lanterncast.planner.search.first_plan import find_plan
from tests.web.staged_run import StagedRun, serving

pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="needs chromium on PATH")
expect.set_options(timeout=30_000)

MARKUP = '<img src=x onerror="document.title=1">'
SECRET = "s" * 32
CITY = generate_city(9, shape="grid", access_points=40)
MESH = dataclasses.replace(
    CITY,
    name=MARKUP,
    relays=(replace(CITY.relays[0], id=MARKUP), *CITY.relays[1:]),
    access_points=(replace(CITY.access_points[0], id=f"ap{MARKUP}", relay=0), *CITY.access_points[1:]),
)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def run():
    return StagedRun(MESH, find_plan(MESH, method="greedy-backbone"))


@pytest.fixture
def page(browser, run):
    """Also checks that the page raises no error and asks nothing of any other server."""
    faults, requests = [], []
    with (
        serving(run, SECRET) as address,
        browser.new_context(viewport={"width": 1400, "height": 900}) as context,
    ):
        page = context.new_page()
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda message: message.type == "warning" and faults.append(message.text))
        page.on("request", lambda request: requests.append(request.url))
        page.goto(address)
        expect(page.locator("#pulse")).to_have_text("Live")
        yield page
        assert faults == []
    assert all(url.startswith(address) for url in requests)


def find(page, name):
    page.get_by_role("searchbox").fill(name)
    page.keyboard.press("Enter")


def click(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def test_a_click_on_the_map_picks_the_relay_there_and_watches_its_access_point(page):
    box = page.locator("#map").bounding_box()
    page.mouse.click(box["x"] + box["width"] / 2, box["y"] + box["height"] / 2 + 3)
    watched = MESH.access_points[MESH.access_points_at[4][0]].id
    expect(page.locator("#selected-name")).to_have_text("r4")
    expect(page.locator("#point-name")).to_have_text(watched)
    expect(page.locator("#player")).to_have_attribute("src", f"/view/{watched}?embed=1")
    expect(page.locator("#reason")).to_have_text("It gets all that it asks for.")


def test_a_relay_is_killed_and_restarted_and_its_id_stays_text(page, run):
    find(page, MARKUP)
    expect(page.locator("#selected-name")).to_have_text(MARKUP)
    click(page, "Kill")
    expect(page.locator("#log")).to_contain_text(f"Relay {MARKUP} down")
    expect(page.locator("#reason")).to_have_text(f"Its relay, {MARKUP}, is dead.")
    assert run.world.down_relays() == {0}
    click(page, "Restart")
    expect(page.locator("#log")).to_contain_text(f"Relay {MARKUP} back")
    assert page.locator("img").count() == 1 and page.title().startswith(MARKUP)


def test_a_link_is_cut_the_leader_killed_and_all_of_it_restored(page, run):
    find(page, "r4")
    click(page, "r5")
    click(page, "Cut")
    expect(page.locator("#selected-action")).to_have_text("Mend")
    click(page, "Kill leader")
    expect(page.get_by_title("Controller 0: dead")).to_be_visible()
    assert run.world.cut == {(4, 5)}
    click(page, "Restore all")
    expect(page.locator("#restore")).to_be_disabled()
    assert (run.world.cut, set(run.world.controllers)) == (set(), {State.LIVE})


def test_a_broken_promise_shows(page, run):
    expect(page.locator("#promise-list .broken")).to_have_count(0)
    run.collisions = 3
    expect(page.locator("#promise-list .broken")).to_contain_text("3 counted")


def test_the_page_asks_for_the_credential_when_it_is_needed(page, run):
    page.set_extra_http_headers({"X-Forwarded-For": "192.0.2.1"})
    click(page, "Kill leader")
    page.get_by_label("Credential").fill(SECRET)
    assert run.world.controllers[0] is State.LIVE
    click(page, "Unlock")
    expect(page.get_by_title("Controller 0: dead")).to_be_visible()


def test_the_page_fits_a_phone(page):
    page.set_viewport_size({"width": 360, "height": 740})
    find(page, MARKUP)
    expect(page.locator("#point-name")).to_have_text(f"ap{MARKUP}")
    assert page.evaluate("() => document.documentElement.scrollWidth") == 360
