"""Adding to the mesh on the page's map, in real Chromium."""

import pytest
from playwright.sync_api import expect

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
