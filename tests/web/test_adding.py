"""Adding to the mesh on the page's map, in real Chromium."""

import pytest
from playwright.sync_api import expect

from tests.viewers.rooftop import eventually
from tests.web.test_operator_page import MARKUP, MESH, browser, click, find, page, pytestmark, run  # noqa: F401


@pytest.mark.parametrize("width", [1400, 390])
def test_an_access_point_is_added_without_reloading_the_page_or_its_video(page, run, width):  # noqa: F811
    page.set_viewport_size({"width": width, "height": 844})
    page.evaluate("document.getElementById('player').isTheSame = true")
    find(page, "r4")
    click(page, "+ Access point")
    page.get_by_label("Name").fill(MESH.access_points[1].id)
    click(page, "Add")
    expect(page.locator("#adding-refusal")).to_contain_text("listed twice")
    assert run.world.mesh is MESH
    page.get_by_label("Name").fill(MARKUP)
    click(page, "Add")
    expect(page.locator("#points")).to_contain_text(f"Watch {MARKUP}")
    expect(page.locator("#adding")).to_be_hidden()
    assert [(point.id, point.relay) for point in run.world.mesh.access_points[40:]] == [(MARKUP, 4)]
    assert page.evaluate("document.getElementById('player').isTheSame")
    assert page.evaluate("document.documentElement.scrollWidth") == width


def test_a_roof_and_a_link_are_placed_by_tapping_the_map_and_are_no_failure(page, run):  # noqa: F811
    def tap(across):
        box = page.locator("#map").bounding_box()
        page.mouse.click(box["x"] + box["width"] * across, box["y"] + box["height"] / 2 + 3)

    click(page, "+ Roof")
    tap(0.9)
    expect(page.locator("#adding-roofs")).to_contain_text("r5")
    page.get_by_label("Name").fill("mill")
    click(page, "Add")
    expect(page.locator("#selected-name")).to_have_text("mill")
    expect(page.locator("#pulse")).to_have_text("1 starting on a new roof")
    mesh = run.world.mesh
    assert mesh.relays[9].x > mesh.relays[5].x and 5 in mesh.neighbours[9] and 4 not in mesh.neighbours[9]

    click(page, "+ Link")
    tap(0.5)
    click(page, "Add")
    eventually(lambda: 4 in run.world.mesh.neighbours[9])
    expect(page.locator("#links")).to_contain_text("r4")
    expect(page.locator("#log")).not_to_contain_text("down")
