"""What the page adds for a network over plain IP, in real Chromium."""

from dataclasses import replace

import pytest
from playwright.sync_api import expect

from lanterncast import api
from lanterncast.model.backhaul import Backhaul
from lanterncast.protocol.net.bulletins import Stated
from lanterncast.protocol.net.releases import Release
from lanterncast.tools.web.operator.believed import Belief
from tests.web.staged_run import StagedRun
from tests.web.test_operator_page import MARKUP, MESH, browser, click, find, page, pytestmark  # noqa: F401

OVER_IP = replace(MESH, links=(), backhaul=tuple(Backhaul(ends, 100.0) for ends in MESH.links))


@pytest.fixture
def run():
    run = StagedRun(OVER_IP, api.plan(OVER_IP, steps=1))
    run.is_emulated = False
    return run


def test_the_releases_are_listed_as_text(page, run):  # noqa: F811
    stated = Stated("relay 0", Release("0.5.0", 1, 1)), Stated("controller 1", Release("0.6.0", 1, 2))
    run.belief = Belief(releases=stated, format=2)
    lines = page.locator("#releases-list p")
    expect(lines.first).to_contain_text(f"format 1. Format 2 is in use, so it is refused: relay {MARKUP}.")
    expect(lines.last).to_have_text("0.6.0 on 1 node, with formats 1 to 2. Format 2 is in use: controller 1.")


def test_a_new_roof_gets_backhaul_and_an_address(page):  # noqa: F811
    click(page, "+ Roof")
    box = page.locator("#map").bounding_box()
    page.mouse.click(box["x"] + box["width"] * 0.9, box["y"] + box["height"] / 2 + 3)
    for label, text in (("Name", "old mill"), ("Mbps of each link", "20"), ("Address", "10.1.0.99:9000")):
        page.get_by_label(label).fill(text)
    with page.expect_request("**/actions") as asked:
        click(page, "Add")
    order = asked.value.post_data_json
    assert order["addresses"] == "old mill 10.1.0.99:9000" and not order["mesh"]["links"]
    assert {"ends": ["r5", "old mill"], "mbps": 20} in order["mesh"]["backhaul"]


def test_e2066_a_relay_lists_its_backhaul_and_the_files_to_copy_are_in_sight(page, run):  # noqa: F811
    def with_files_due(route):
        state = route.fetch().json()
        route.fulfill(json=state | {"applying": {"files_due": {"r4": "r4.json"}}})

    page.set_viewport_size({"width": 1280, "height": 800})
    find(page, "r4")
    run.do("cut", backhaul=[("r4", "r5")])
    expect(page.locator("#links .cut")).to_have_text("r5 (backhaul)")
    click(page, "r5 (backhaul)")
    expect(page.locator("#selected-name")).to_have_text("r5")
    page.route("**/page/state*", with_files_due)
    expect(page.locator("#files-due")).to_contain_text("r4.json")
    expect(page.locator("#files-due")).to_be_in_viewport(ratio=1)
    page.unroute_all(behavior="ignoreErrors")
