"""What `plan`, `explain`, `advise`, `export` and `simulate` say of a mesh with backhaul."""

import json
import re
from itertools import pairwise
from pathlib import Path

import pytest

from lanterncast import api
from lanterncast.cli.main import main
from lanterncast.model.mesh import DEFAULT_LAYERS

PLACES = {"g": 0, "hub": 300, "n": 4000, "m": 4300, "o": 4600}


def town(**dish):
    """g - hub by air, hub = n by dish, and n - m - o by air."""
    marks = {"g": {"gateway": True}}
    return {
        "layers": [{"mbps": layer.mbps, "slots": layer.slots} for layer in DEFAULT_LAYERS],
        "relays": [{"id": name, "x": x, "y": 0} | marks.get(name, {}) for name, x in PLACES.items()],
        "links": [["g", "hub"], ["n", "m"], ["m", "o"]],
        "backhaul": [{"ends": ["hub", "n"], "mbps": 100} | dish],
        "access_points": [{"id": f"ap-{name}", "relay": name, "asks": 5} for name in PLACES],
    }


@pytest.fixture
def say(tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)

    def run(words, mesh=None):
        if mesh:
            Path("mesh.json").write_text(json.dumps(mesh))
        assert main(words.split()) == 0
        out = capsys.readouterr().out
        return json.loads(out) if "--json" in words else out

    return run


PLAN = "plan mesh.json --steps 20 --out plan.json"


def test_w1002_explain_and_advise_count_the_paths_through_backhaul(say):
    say(PLAN, town())
    losses = say("explain mesh.json plan.json --json")["losses"]
    assert {loss["relay"]: loss["cut_off"] for loss in losses} == {"g": 4, "hub": 3, "n": 2, "m": 1}
    found = say("advise mesh.json --json")
    assert (found["today"]["worst_failure_relay"], found["today"]["worst_failure_cuts_off"]) == ("g", 4)
    for option in (found["today"], *found["options"]):
        mesh = api.load(option["mesh"])
        assert api.broken_rules(mesh, api.load_plan(option["plan"], mesh)) == []
        assert mesh.backhaul


def test_w1002_a_roof_beyond_a_dish_is_rated_by_that_dish(say):
    said = say(PLAN, town(mbps=2))
    assert said.startswith("1.6 Mbps, at most 2,")
    assert "crosses the backhaul link from hub to n" in said


@pytest.mark.parametrize("mesh", [town(assumed=True), town() | {"slow_links": [["m", "n", 1]]}])
def test_w1002_nothing_is_proven_of_capacities_that_are_assumed(say, mesh):
    assert say(PLAN, town()).startswith("6 Mbps, proven best")
    assert say(PLAN, mesh).startswith("6 Mbps, on assumed capacities")
    assert say(f"{PLAN} --json")["capacities_assumed"]


@pytest.mark.parametrize("metres", [0, 1, 11])
def test_w1002_advise_sells_no_link_between_relays_on_one_roof(say, metres):
    mesh = town() | {"backhaul": [], "links": [["g", "hub"]]}
    mesh["relays"][2] |= {"x": 300, "y": metres}
    whats = [option["what"] for option in say("advise mesh.json --json", mesh)["options"]]
    assert [what for what in whats if "link" in what] == ["Add a link of 300 m from g to n"] * (metres == 0)
    (cable, *_) = (
        each
        for each in say("advise mesh.json --json --price dish=1")["options"]
        if "hub and n" in each["what"]
    )
    assert cable["what"] == "Join hub and n, which stand together, by a cable as backhaul"


def test_advise_recommends_a_dish_where_no_link_reaches_and_for_a_thin_one(say):
    best = say("advise mesh.json --json --price dish=1 --price link=1", town() | {"backhaul": []})["options"][
        0
    ]
    assert (best["changes"][0]["kind"], best["reachable_access_points"], best["floor_mbps"]) == ("dish", 5, 6)
    assert not say("advise mesh.json --json --price dish=1 --dish-range-m 3000")["options"]
    found = say("advise mesh.json --json --price dish=1", town(mbps=2))
    assert (found["today"]["floor_mbps"], found["options"][0]["floor_mbps"]) == (1.6, 6)


def test_advise_goes_round_the_one_thin_link_of_a_long_row(say):
    names = [f"r{n}" for n in range(38)]
    mesh = town() | {
        "relays": [{"id": name, "x": 100 * n, "y": 0, "gateway": not n} for n, name in enumerate(names)],
        "links": [],
        "backhaul": [{"ends": ends, "mbps": 2 if "r37" in ends else 100} for ends in pairwise(names)],
        "access_points": [{"id": name, "relay": name, "asks": 5} for name in names],
    }
    options = say("advise mesh.json --json --price dish=1", mesh)["options"]
    assert [each["changes"][0]["relays"] for each in options if each["floor_mbps"] == 6] == [["r0", "r37"]]


def test_a_scheduler_that_knows_no_backhaul_still_plans_an_imported_mesh(say):
    example = Path(__file__).parents[2] / "examples/own_scheduler.py"
    assert say(f"plan mesh.json --out plan.json --method {example}:first_fit", town(mbps=2)).startswith(
        "1.2 Mbps"
    )


def test_w1011_no_mean_is_printed_below_the_lowest_rate(say):
    mesh = town()
    mesh["access_points"][0]["asks"] = 1
    for figures in say(f"{PLAN} --json", mesh), say("explain mesh.json plan.json --json")["score"]:
        assert (figures["floor_mbps"], figures["mean_mbps"], figures["mean_sent_mbps"]) == (6, 6, 4.88)


def test_export_draws_backhaul_with_what_it_carries(say):
    say(PLAN, town(loss_back=0.1))
    say("export mesh.json plan.json --out plan.geojson")
    features = [each["properties"] for each in json.loads(Path("plan.geojson").read_text())["features"]]
    (dish,) = (each for each in features if each.get("backhaul"))
    assert (
        dish.items() >= {"source": "hub", "in_tree": True, "layers": 5, "mbps": 100, "loss_back": 0.1}.items()
    )
    assert [each["role"] for each in features[:5]] == ["gateway", "sender", "sender", "sender", "listener"]


def test_a_run_keeps_the_backhaul_of_its_mesh_plan_and_scenario(say):
    say(PLAN, town())
    Path("night.jsonl").write_text('{"seconds": 1}\n{"at": 0.5, "do": "cut", "backhaul": ["all"]}\n')
    say("simulate mesh.json --scenario night.jsonl --plan plan.json --out record")
    assert all(
        "backhaul" in Path("record", name).read_text()
        for name in ("mesh.json", "epochs/1.json", "events.jsonl")
    )
    losses = say("explain mesh.json record/epochs/1.json --json")["losses"]
    assert (losses[0]["relay"], losses[0]["cut_off"]) == ("g", 4)


def test_w1034_a_roof_that_only_a_dish_feeds_goes_dark_with_its_feeder(say):
    Path("night.jsonl").write_text('{"seconds": 5}\n{"at": 0.1, "do": "kill", "relays": ["hub"]}\n')
    assert say("simulate mesh.json --scenario night.jsonl --out record --json", town())["dark_aps_max"] == 4


def test_w1017_nem_ids_follow_the_file_that_was_named(say):
    before = town() | {
        "backhaul": [],
        "links": [["g", "hub"], ["g", "n"], ["n", "m"], ["m", "o"]],
    }
    after = before | {key: before[key][:1] + before[key][2:] for key in ("relays", "access_points")}
    after["links"] = before["links"][1:]
    events = {"seconds": 3}, {"at": 0.1, "do": "apply", "mesh": after}
    Path("night.jsonl").write_text("\n".join(map(json.dumps, events)))
    say("simulate mesh.json --scenario night.jsonl --out record", before)
    epoch = max(int(file.stem) for file in Path("record/meshes").iterdir())
    for named, nems in ("record/mesh.json", "1345"), (f"record/meshes/{epoch}.json", "1234"):
        assert named in say(f"export {named} record/epochs/{epoch}.json --out emane.xml")
        events = Path("emane.events.eel").read_text()
        assert "".join(re.findall(r"nem:(\d) location", events)) == nems
        assert f"nem:1 pathloss nem:{nems[1]}," in events
        assert set("".join(re.findall(r'nodes="(.*?)"', Path("emane.xml").read_text()))) - set(",:") == set(
            nems
        )


def test_w1785_advice_that_weighs_no_link_on_the_air_says_why(say):
    said = " ".join(say("advise mesh.json", town() | {"links": []}).split())
    assert "no new one is weighed" in said and "at most 0 m" not in said
