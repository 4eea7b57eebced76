import json
import math
import re
from xml.etree import ElementTree

import msgspec
import numpy as np
import pytest

from lanterncast.cli.main import main
from lanterncast.model.mesh import Origin
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import Plan, plan_json
from lanterncast.model.row import Row
from lanterncast.planner.search.first_plan import find_plan
from lanterncast.tools.maps.emane import emane_curve, emane_events, emane_schedule
from lanterncast.tools.maps.exports import geojson
from lanterncast.tools.maps.generate import generate_city
from lanterncast.tools.maps.importing import import_mesh
from lanterncast.tools.maps.roles import roles

MESH = generate_city(40, seed=3, gateways=2)
LOSSY = MESH.with_way_loss(
    {MESH.links[0]: 0.25, MESH.links[0][::-1]: 0.25, MESH.links[5][::-1]: 0.01}
    | {way: 0.02 + way[0] / 1000 for ends in MESH.links[6:] for way in (ends, ends[::-1])}
)


@pytest.fixture(scope="module")
def plan():
    return find_plan(MESH, method="greedy-backbone")


def numbers(text):
    assert re.fullmatch(r"\d+(:\d+)?(,\d+(:\d+)?)*", text)
    ranges = [[int(end) for end in item.split(":")] for item in text.split(",")]
    return [number for ends in ranges for number in range(ends[0], ends[-1] + 1)]


@pytest.mark.parametrize("origin", [Origin(40.7, -74), Origin(-16.8, 180), Origin(78.2, 15.6)])
def test_geojson_comes_back_through_the_importer_as_the_same_city(plan, origin, tmp_path):
    (tmp_path / "city.geojson").write_bytes(geojson(MESH, plan, origin))
    again, _ = import_mesh([tmp_path / "city.geojson"])
    assert (again.links, again.gateways) == (MESH.links, MESH.gateways)
    assert list(map(len, again.access_points_at)) == list(map(len, MESH.access_points_at))
    for a, b in MESH.links:
        before, after = (math.dist(*[(m.relays[r].x, m.relays[r].y) for r in (a, b)]) for m in (MESH, again))
        assert after == pytest.approx(before, abs=0.2)


def test_geojson_draws_the_tree_from_parent_to_child_and_never_round_the_world(plan):
    features = json.loads(geojson(MESH, plan, Origin(0, 180)))["features"]
    tree = {(p["source"], p["target"]) for f in features if (p := f["properties"]).get("in_tree")}
    assert tree == {(f"r{row.parent}", f"r{r}") for r, row in enumerate(plan.rows) if row.parent is not None}
    cut = [f["geometry"]["coordinates"] for f in features if f["geometry"]["type"] == "MultiLineString"]
    assert cut and all(abs(start[0] - end[0]) < 1 for lines in cut for start, end in lines)


def test_emane_names_every_node_in_every_frame_and_lets_it_send_only_in_its_own_slots(plan):
    root = ElementTree.fromstring(emane_schedule(MESH, plan))
    frames = root.findall("multiframe/frame")
    assert [int(frame.get("index")) for frame in frames] == list(range(plan.cycle_frames))
    for phase, frame in enumerate(frames):
        entries = [
            (n, s, e[0].tag) for e in frame for n in numbers(e.get("nodes")) for s in numbers(e.get("index"))
        ]
        assert len({entry[:2] for entry in entries}) == len(entries)
        assert {node for node, _, _ in entries} == set(range(1, 41))
        for node, row in enumerate(plan.rows, start=1):
            planned = {slot for slots in row.slots for slot in slots} | {
                s for p, s in row.turns if p == phase
            }
            assert {slot for n, slot, tag in entries if (n, tag) == (node, "tx")} == planned


@pytest.mark.parametrize(("stretch", "slot_us"), [(1, 83), (12, 1000), (None, 10_000)])
def test_an_emane_slot_carries_exactly_one_packet(plan, stretch, slot_us):
    structure, multiframe = ElementTree.fromstring(emane_schedule(MESH, plan, stretch=stretch))
    assert int(structure.get("slotduration")) == slot_us
    sending_us = slot_us - int(structure.get("slotoverhead"))
    assert int(sending_us * int(multiframe.get("datarate")) / 8e6) == MESH.radio.slot_bytes


def test_a_base_sender_is_a_standby_only_if_nobody_else_hangs_from_it():
    mesh = generate_city(6)
    gateway = mesh.gateways[0]
    needed, listener, spare, also_spare, lost = (relay for relay in range(6) if relay != gateway)
    base = ((0,),)
    rows = {gateway: Row(None, base), needed: Row(gateway, base), listener: Row(needed), lost: Row()}
    rows |= {spare: Row(gateway, base), also_spare: Row(spare, base)}
    found = roles(mesh, Plan(1, 1, tuple(rows[relay] for relay in range(6))))
    assert [found[relay] for relay in rows] == [
        "gateway",
        "sender",
        "listener",
        "unplanned",
        "standby",
        "standby",
    ]


def test_the_command_exports_a_valid_plan_and_refuses_a_broken_one(plan, tmp_path, capsys):
    mesh_file, plan_file, out = (tmp_path / name for name in ("mesh.json", "plan.json", "schedule.xml"))
    mesh_file.write_bytes(mesh_json(MESH))
    plan_file.write_bytes(plan_json(plan, MESH))
    command = ["export", str(mesh_file), str(plan_file), "--out", str(out)]
    assert main(command) == 0
    assert out.read_bytes() == emane_schedule(MESH, plan)
    assert (tmp_path / "schedule.events.eel").read_bytes() == emane_events(MESH, Origin(0, 0))
    assert (tmp_path / "schedule.pcr.xml").read_bytes() == emane_curve()
    plan_file.write_bytes(plan_json(Plan(1, 1, (Row(),) * 40), MESH))
    assert main(command) == 2
    assert "no control turn" in capsys.readouterr().err


def test_geojson_carries_the_ladder_and_the_links_loss(plan, tmp_path):
    thin = msgspec.structs.replace(plan, ladder=(1, 1, 2, 4, 6))
    (tmp_path / "city.geojson").write_bytes(content := geojson(LOSSY, thin, Origin(48, 11)))
    document = json.loads(content)
    gateway = document["features"][MESH.gateways[0]]["properties"]
    assert document["ladder"] == [1, 1, 2, 4, 6]
    assert gateway["mbps"] == pytest.approx(MESH.layers[gateway["receives"] - 1].mbps - 0.4)
    assert import_mesh([tmp_path / "city.geojson"])[0].way_loss == pytest.approx(LOSSY.way_loss)


def test_emane_places_every_node_and_its_curve_gives_each_link_its_loss():
    curve = [(float(e.get("sinr")), float(e.get("por"))) for e in ElementTree.fromstring(emane_curve())[0]]
    places, losses = {}, {}
    for line in emane_events(LOSSY, Origin(48, 11)).decode().splitlines():
        _, node, kind, *rest = line.split()
        if kind == "location":
            places[node] = [float(number) for number in rest[1].split(",")[:2]]
        for other, there, back in (path.split(",") for path in rest if kind == "pathloss"):
            way = int(node[4:]) - 1, int(other[4:]) - 1
            for each, path_db in ((way, there), (way[::-1], back)):
                loss = 1 - np.interp(0 - float(path_db) - (-174 + 4 + 73.01), *np.transpose(curve)) / 100
                assert losses.setdefault(each, loss) == loss
    assert len(places) == 40 and all(place == pytest.approx([48, 11], abs=0.02) for place in places.values())
    clear = {way: 0 for ends in MESH.links for way in (ends, ends[::-1])}
    assert losses == pytest.approx(clear | LOSSY.way_loss, abs=0.001)
