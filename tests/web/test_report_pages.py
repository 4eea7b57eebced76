"""The pages of `report` and `explain`, through their commands."""

import json
from dataclasses import replace
from html.parser import HTMLParser

import pytest

from lanterncast.cli.main import main
from lanterncast.model.mesh import Radio
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import plan_json
from lanterncast.model.terms import TERMS
from tests.audit.stage import FIRST_PLAN, Stage, city, revised

CITY = replace(city(), radio=Radio(slot_bytes=1040, interference_m=400))
MARKUP = '<script src="x">[/b]&'


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.texts, self.attributes = [], [], set()
        self.feed(path.read_text())

    def handle_starttag(self, tag, attributes):
        self.tags.append(tag)
        self.attributes.update(name for name, _ in attributes)

    def handle_data(self, text):
        self.texts.append(text)

    @property
    def self_contained(self):
        return "script" not in self.tags and not self.attributes & {"src", "href"}


def rename(path, old, new):
    path.write_text(path.read_text().replace(json.dumps(old), json.dumps(new)))


@pytest.fixture
def files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "mesh.json").write_bytes(mesh_json(CITY))
    (tmp_path / "plan.json").write_bytes(plan_json(FIRST_PLAN, city()))
    return tmp_path


def test_the_report_shows_figures_events_and_breaches_and_keeps_names_as_text(tmp_path):
    stage = Stage(tmp_path / "record", spare_link=True)
    stage.event(700, "kill", relays=["r1"])
    stage.serve([3], (702, 0), (1104, 2))
    record = stage.play().write()
    for name in ("mesh.json", "events.jsonl", "epochs/1.json"):
        rename(record / name, "r1", MARKUP)

    assert main(["report", str(record)]) == 1
    page = Page(record / "report.html")
    assert page.self_contained and page.tags.count("svg") == 6
    assert {"A promise was broken", "✗ Base layer in 3 s", "4.02 s", f"kill {MARKUP}"} <= set(page.texts)


def test_the_report_names_who_was_dark_marks_every_event_and_defines_its_words(tmp_path):
    stage = Stage(tmp_path / "record")
    for frame in range(200, 1400, 20):
        stage.event(frame, "kill" if frame % 40 else "restart", controllers=[2])
    stage.event(1400, "kill", relays=["r4"])
    stage.serve([5], (1400, 0))
    assert main(["report", str(stage.play().write())]) == 0
    page, markup = Page(stage.directory / "report.html"), (stage.directory / "report.html").read_text()
    assert {"1 of 4 went dark", "gateway down 2 s", "1 dark for up to 2 s (gateway down)"} <= set(page.texts)
    assert {"Floor", TERMS["floor"], TERMS["bystanders"], TERMS["rows changed"]} <= set(page.texts)
    assert markup.count('class="tick"') == 61 * 5 and "thinned</h3>" not in markup


def test_a_run_that_never_counted_still_gets_a_report(tmp_path):
    stage = Stage(tmp_path / "record")
    stage.served.clear()
    record = stage.play().write()
    (record / "run.json").write_text("{}")
    assert main(["report", str(record)]) == 1
    assert any("never began to count" in text for text in Page(record / "report.html").texts)


def test_explain_names_the_weak_relays_and_weighs_a_gateway(files, capsys):
    assert main(["explain", "mesh.json", "plan.json", "--gateway", "r3", "--seconds", "0.2", "--json"]) == 0
    answer = json.loads(capsys.readouterr().out)
    assert [(loss["relay"], loss["cut_off"]) for loss in answer["losses"][:2]] == [("r0", 3), ("r1", 2)]
    assert [(p["gateway"], p["most_cut_off"]) for p in answer["prospects"]] == [(None, 3), ("r3", 1)]
    page = Page(files / "plan.html")
    assert page.self_contained and page.tags.count("svg") == 3 and "gateway at r3" in page.texts


def test_explain_keeps_names_as_text(files, capsys):
    for name in ("mesh.json", "plan.json"):
        rename(files / name, "r1", MARKUP)
    assert main(["explain", "mesh.json", "plan.json"]) == 0
    page = Page(files / "plan.html")
    assert MARKUP in capsys.readouterr().out and MARKUP in page.texts and page.self_contained


def test_explain_replaces_its_own_page_and_nothing_else(files, capsys):
    assert main(["explain", "mesh.json", "plan.json"]) == main(["explain", "mesh.json", "plan.json"]) == 0
    assert main(["explain", "mesh.json", "plan.json", "--out", "mesh.json"]) == 2
    assert "not a lanterncast page" in capsys.readouterr().err
    assert (files / "mesh.json").read_bytes() == mesh_json(CITY)


def test_explain_refuses_a_plan_that_breaks_a_rule(files, capsys):
    (files / "plan.json").write_bytes(plan_json(revised(FIRST_PLAN, 1, r2={"slots": ((0,),)}), city()))
    assert main(["explain", "mesh.json", "plan.json"]) == 1
    assert "interfere and share a slot" in capsys.readouterr().err


def test_explain_weighs_only_a_gateway_that_is_named_and_says_what_its_words_mean(files, capsys):
    assert main(["explain", "mesh.json", "plan.json", "--gateway", "r2"]) == 0
    said, page = capsys.readouterr().out, " ".join(Page(files / "plan.html").texts)
    for words in ("gateway at r2", "ask for a layer and do not get it whole", "no layer thinned"):
        assert words in said and words in page
    assert main(["explain", "mesh.json", "plan.json", "--no-gateway"]) == 0
    assert main(["explain", "mesh.json", "plan.json"]) == 0
    assert "gateway at" not in capsys.readouterr().out


def test_explain_never_shows_a_mean_rate_below_the_lowest(files, capsys):
    """Three access points get the two layers that they ask for, and so count as 2 Mbps. One gets 0.4."""
    thin = revised(FIRST_PLAN, 1, r4={"slots": ((0,),)})
    for plan, lowest, mean in ((FIRST_PLAN, 2, 2), (thin, 0.4, 1.6)):
        (files / "plan.json").write_bytes(plan_json(plan, city()))
        assert main(["explain", "mesh.json", "plan.json", "--no-gateway"]) == 0
        lines = [" ".join(line.split()) for line in capsys.readouterr().out.splitlines()]
        assert f"Mean rate {mean} Mbps" in lines
        assert f"Lowest rate {lowest} Mbps, which leaves out no access point" in lines
