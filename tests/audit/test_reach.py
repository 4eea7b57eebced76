"""The audit keeps reachability up to date link by link. A search of the whole city must find the same."""

import random

import pytest

from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import parse_event
from lanterncast.model.world import Why, World
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import forest
from lanterncast.tools.audit.chapters import Chapters
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.spans import covers
from tests.simulation.stories import sketch

PATHS = "gabcdh", "geifh", "aebic", "fd", "cxy"
LINKS = [list(path[at : at + 2]) for path in PATHS for at in range(len(path) - 1)]


def history_of(directory, mesh, events):
    """Returns it with the world after each frame's events."""
    world, worlds = World(mesh), {}
    with RecordWriter(directory, mesh, mode="simulate") as record:
        for frame, fields in events:
            world.apply(action := resolve(world, parse_event({"at": 0, **fields}, mesh, 3, "test")))
            record.event(frame, action)
            worlds[frame] = world.copy()
    return History(Evidence(directory, Chapters(directory, 0)).events, {}), worlds


def random_events(draw):
    for frame in range(1, 600):
        if frame % 10 == 0:
            verb = draw.choice(("kill", "restart", "restart", "drain", "undrain", "undrain"))
            yield frame, {"do": verb, "relays": [draw.choice("abehi")]}
            yield frame, {"do": draw.choice(("cut", "mend")), "cables": [[0, "h"]]}
            yield frame, {"do": draw.choice(("cut", "mend", "mend")), "links": [draw.choice(LINKS)]}
        for _ in range(draw.choice((1, 2))):
            rate, links = draw.choice((0, 0, 0.1, 0.2, 0.5, 0.9)), draw.sample(LINKS, draw.choice((1, 2)))
            yield frame, {"do": "loss", "rate": rate, "links": links, "one_way": draw.random() < 0.3}


@pytest.mark.parametrize("seed", range(5))
def test_every_frame_is_as_a_full_search_finds_it(tmp_path, seed):
    mesh = sketch(*PATHS, gateways="gh")
    history, worlds = history_of(tmp_path, mesh, random_events(random.Random(seed)))
    relays, seen = range(len(mesh.relays)), set()
    for frame, world in worlds.items():
        reasons = world.why_unreachable()
        assert [history.why_dark(r, frame) for r in relays] == [reasons.get(r, Why.OUTAGE) for r in relays]
        assert {r for r in relays if history.is_reachable(r, frame)} == world.reachable()
        assert {r for r in relays if covers(history.weakly_reached[r], frame)} == world.weakly_reached()
        assert history.unusable_in(frame) == world.unusable_links()
        seen.update(reasons.values())
    assert {Why.LOSSY, Why.MAINTENANCE, Why.CUT_OFF} <= seen


def test_a_leaf_that_comes_and_goes_costs_no_search_of_the_city(tmp_path, monkeypatch):
    joined, flood = [], forest.Forest._flood
    monkeypatch.setattr(forest.Forest, "_flood", lambda *given: joined.extend(new := flood(*given)) or new)
    mesh = sketch(*PATHS, gateways="gh")
    events = (
        (frame, {"do": "loss", "rate": frame % 2 * 0.9, "links": [["x", "y"]]}) for frame in range(1, 201)
    )
    history, _ = history_of(tmp_path, mesh, events)
    assert len(history.unreachable[mesh.relay_index["y"]]) == 100
    assert len(joined) <= 2 * (100 + 2 * len(mesh.relays))
