import json
from dataclasses import replace
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec import structs

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.mesh_file import mesh_json
from lanterncast.planner.what_if import score_under_loss
from lanterncast.tools.advice import advice, trials
from lanterncast.tools.advice.changes import Change, changed
from tests.advice.test_sifting import by_trying_it

ODD = "<b>[red]é"
PLACES = {"g": (0, 0), "a": (300, 0), "b": (600, 0), "c": (900, 0), ODD: (300, 250), "far": (0, -550)}
STREET = Mesh(
    "street",
    Radio(),
    DEFAULT_LAYERS,
    tuple(Site(name, *place, gateway=name == "g") for name, place in PLACES.items()),
    ((0, 1), (1, 2), (2, 3)),
    tuple(AccessPoint(f"ap{relay}", relay, 5) for relay in range(len(PLACES))),
).with_way_loss({(1, 2): 0.7, (2, 1): 0.3, (3, 2): 0.01})
"""Two relays lie behind a bad link, a new link would reach one more, and a new roof the last."""


@pytest.fixture
def advise(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)

    def run(*options, mesh=STREET, code=0):
        Path("mesh.json").write_bytes(mesh_json(mesh))
        assert main(["advise", "mesh.json", "--json", *options]) == code
        return json.loads(capsys.readouterr().out)

    return run


def test_each_option_is_one_change_and_its_figures_are_those_of_its_files(advise):
    found = advise("--budget", "3")
    options = found["options"]
    assert [each["gain"] for each in options] == sorted((each["gain"] for each in options), reverse=True)
    assert {
        "Mend the link from a to b, which loses 70%",
        f"Add a link of 250 m from a to {ODD}",
        "Add a relay on a roof halfway between g and far, 275 m from each",
        "Cable far as a gateway",
    } <= {each["what"] for each in options}
    assert found["purchase"]["reachable_access_points"] == 6 and found["purchase"]["price"] == 3
    for option in (found["today"], found["purchase"], *options):
        mesh = api.load(option["mesh"])
        plan = api.load_plan(option["plan"], mesh)
        assert api.broken_rules(mesh, plan) == []
        assert score_under_loss(mesh, plan).floor_mbps == option["floor_mbps"]
        assert by_trying_it(mesh) == (option["reachable_access_points"], option["worst_failure_cuts_off"])
        assert mesh.way_loss[3, 2] == 0.01 and (2, 3) not in mesh.way_loss
    for option in options:
        mesh, (change,) = api.load(option["mesh"]), option["changes"]
        added = [
            len(getattr(mesh, part)) - len(getattr(STREET, part))
            for part in ("link_loss", "links", "relays", "gateways")
        ]
        kinds = {"mend": [-1, 0, 0, 0], "link": [0, 1, 0, 0], "roof": [0, 2, 1, 0], "gateway": [0, 0, 0, 1]}
        assert added == kinds[change["kind"]]


def test_prices_rank_by_gain_for_the_money_and_nothing_costs_more_than_the_budget(advise):
    found = advise("--price", "mend=300", "--price", "Link=100", "--price", "gateway=900", "--budget", "450")
    assert [each["changes"][0]["kind"] for each in found["options"]] == ["link", "mend"]
    assert (found["purchase"]["price"], found["purchase"]["reachable_access_points"]) == (400, 5)
    assert advise("--budget", "0").items() >= {"options": [], "purchase": None}.items()
    assert sorted(path.name for path in Path("mesh-advice").iterdir()) == [
        "advice.html",
        "advice.sha256",
        "today.mesh.json",
        "today.plan.json",
    ]


def test_no_work_is_advised_at_a_barred_relay_or_beyond_the_range(advise):
    changes = [each["changes"][0] for each in advise("--not-at", "b", "--range-m", "100")["options"]]
    assert changes and all(each["kind"] == "gateway" and each["relays"] != ["b"] for each in changes)


@pytest.mark.parametrize("large_relays", [0, trials.LARGE_RELAYS])
def test_a_lossy_link_that_costs_a_layer_is_mended_for_the_rate_alone(advise, monkeypatch, large_relays):
    """The plans are made in other processes, as for a large mesh."""
    monkeypatch.setattr(trials, "LARGE_RELAYS", large_relays)
    monkeypatch.setattr(trials, "SMALL_RELAYS", 0)
    monkeypatch.setattr(trials, "MOST_WORKERS", 1)
    mesh = replace(STREET, radio=Radio(slots=47)).with_way_loss({(1, 2): 0.18})
    found = advise("--price", "mend=1", "--budget", "1", mesh=mesh)
    (option,) = found["options"]
    assert option["what"] == found["purchase"]["what"] == "Mend the link from a to b, which loses 18%"
    assert found["today"]["floor_mbps"] < option["floor_mbps"]


def test_a_large_mesh_gets_the_same_advice_from_few_searches(advise, monkeypatch):
    def figures(found):
        return [(each["what"], each["gain"], each["floor_mbps"]) for each in found["options"]]

    thorough, searched = figures(advise()), []
    monkeypatch.setattr(trials, "LARGE_RELAYS", 0)
    monkeypatch.setattr(advice, "trial", lambda mesh, how: searched.append(mesh) or trials.trial(mesh, how))
    found = advise()
    assert figures(found) == thorough
    assert len(searched) - len(trials.SPARING.today) < len(thorough)
    for option in found["options"]:
        mesh = api.load(option["mesh"])
        assert api.broken_rules(mesh, api.load_plan(option["plan"], mesh)) == []


def test_a_plan_is_fitted_to_a_link_that_makes_relays_with_one_turn_interfere():
    sites = tuple(Site(f"r{n}", 300 * n, 0, gateway=not n) for n in range(12))
    points = tuple(AccessPoint(f"ap{n}", n, 5) for n in range(12))
    mesh = Mesh("chain", Radio(interference_m=1), DEFAULT_LAYERS, sites, tuple(pairwise(range(12))), points)
    plan, before = trials.trial(mesh, trials.Search())
    near = next(n for n in range(3, 12) if plan.rows[n].turns == plan.rows[0].turns)
    linked = changed(mesh, [Change("link", (0, near))])
    assert api.broken_rules(linked, plan)
    fitted, after = trials.carried_over(linked, plan)
    assert api.broken_rules(linked, fitted) == [] and after.floor_mbps == before.floor_mbps


def test_the_text_and_the_page_keep_names_as_text_and_say_who_is_left_out(advise, capsys):
    page = Path(advise()["page"]).read_text()
    assert main(["advise", "mesh.json"]) == 0
    said = capsys.readouterr().out
    assert f"from a to {ODD}" in said and ODD not in page and "from a to &lt;b&gt;[red]é" in page
    rates = [line for line in said.splitlines() if "Lowest rate" in line]
    assert "leaves out 4 of 6 access points" in rates[0] and all("leaves out" in line for line in rates)
    assert page.count("<svg") == len(rates)


def test_only_earlier_advice_is_written_over(advise):
    best = advise()["options"][0]["mesh"]
    assert main(["advise", best, "--out", "mesh-advice"]) == 2 and Path(best).exists()
    Path("mine").mkdir()
    Path("mine/today.mesh.json").write_text("mine")
    assert main(["advise", "mesh.json", "--out", "mine"]) == main(["advise", "mesh.json", "--out", best]) == 2
    assert Path("mine/today.mesh.json").read_text() == "mine"


@pytest.mark.parametrize(
    "price", ["tower=5", "link", "link=0", "link=-1", "link=nan", "link=1,500", "link=1.500"]
)
def test_a_price_that_could_be_misread_is_refused(price):
    with pytest.raises(SystemExit, match="2"):
        main(["advise", "mesh.json", "--price", price])


def test_a_mesh_with_nothing_to_gain_or_no_plan_says_so(advise):
    alone = replace(STREET, relays=STREET.relays[:1], links=(), access_points=()).with_way_loss({})
    assert advise("--budget", "5", mesh=alone)["options"] == []
    assert "no room for the base layer" in advise(mesh=replace(STREET, radio=Radio(slots=1)), code=2)["error"]
    assert "'nobody' is not in mesh" in advise("--not-at", "nobody", code=2)["error"]


@pytest.mark.parametrize(("unlucky", "mbps"), [({0}, 6), ({0, 1}, 5.6)])
def test_a_search_that_comes_out_a_slot_lower_gets_a_second_chance(advise, monkeypatch, unlucky, mbps):
    def best_plan(mesh, *, steps, seed, **how):
        plan = api.plan(mesh, steps=steps, seed=seed)
        thinned = structs.replace(plan, ladder=(1, 2, 2, 4, 5))
        return thinned if seed in unlucky and len(mesh.links) > len(STREET.links) else plan

    monkeypatch.setattr(trials, "best_plan", best_plan)
    monkeypatch.setattr(advice, "carried_over", lambda mesh, plan: None)
    assert [each["floor_mbps"] for each in advise("--price", "link=1")["options"]] == [mbps]


@pytest.mark.parametrize("name", ["option-1.mesh.json", "option-77.plan.json"])
def test_d102_a_file_that_the_operator_has_edited_or_added_is_kept(advise, name):
    advise()
    assert (
        len(advise("--top", "1")["options"]) == 1 == len(list(Path("mesh-advice").glob("option-*.mesh.json")))
    )
    Path("mesh-advice", name).write_text("mine")
    before = {path: path.read_bytes() for path in Path("mesh-advice").iterdir()}
    assert main(["advise", "mesh.json"]) == 2
    assert {path: path.read_bytes() for path in Path("mesh-advice").iterdir()} == before
