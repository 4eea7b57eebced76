"""E10: what the documents say of each other, of the limits and of the open bugs is so."""

import re
from pathlib import Path

import pytest

from lanterncast.model.mesh import MAX_LAYERS
from lanterncast.model.scenario import MAX_CONTROLLERS

ROOT = Path(__file__).parents[1]
KNOWN_ISSUES = (ROOT / "README.md").read_text().partition("## Known issues")[2]
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted(ROOT.glob("docs/*.md"))]


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", page.read_text())
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_every_link_leads_somewhere(page):
    for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists() and (not anchor or anchor in anchors(target)), f"{path}#{anchor}"


def test_the_stated_limits_are_the_real_ones():
    assert f"at most {MAX_LAYERS} layers" in (ROOT / "docs/formats.md").read_text()
    assert MAX_CONTROLLERS == 9 and "at most nine" in (ROOT / "docs/controller.md").read_text()


def test_each_known_issue_has_an_expected_failure_and_a_journal_file():
    rows = re.findall(r"(?m)^\| ((?:[A-Z]\d+(?:, )?)+) \|", KNOWN_ISSUES)
    tests = [
        text for path in ROOT.glob("tests/**/*.py") if re.search("xfail|@open_bug", text := path.read_text())
    ]
    assert rows
    for first, *others in (row.split(", ") for row in rows):
        assert any(ROOT.glob(f"journal/bugs/bug-{first}-*.md")), first
        assert all(any(re.search(rf"\b{bug}\b", text) for text in tests) for bug in (first, *others)), first


def test_w103_no_figure_is_of_an_earlier_release():
    assert not re.search(r"\b0\.[1-4]\.0\b", (ROOT / "docs/benchmarks.md").read_text())
