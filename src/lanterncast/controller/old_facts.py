"""Turns the facts that relays still send into those that the beliefs read."""

from collections.abc import Iterator
from typing import Any

from lanterncast.model.mesh import Mesh
from lanterncast.wire.cable import AllGoodFact, AskFact, DarkFact, LinkFact, LinksFact, LinkState, Report

GOOD, POOR, DOWN = LinkState(0, 200), LinkState(0.3, 200), LinkState(1, 0)


def converted(beliefs: Any, mesh: Mesh, report: Report) -> Iterator[LinksFact | AskFact]:
    said: dict[int, int] = beliefs.__dict__.setdefault("said_dark_at", {})
    for fact in report.facts:
        if isinstance(fact, LinksFact | AskFact):
            yield fact
        elif isinstance(fact, DarkFact):
            if fact.frame > report.frame - 100:
                said[fact.origin] = fact.frame
                yield LinksFact(fact.origin, fact.frame, 0, (), True)
        elif isinstance(fact, AllGoodFact):
            links = (GOOD,) * len(mesh.neighbours[fact.origin])
            yield LinksFact(fact.origin, fact.frame, 0, links, fact.origin in said)
        elif isinstance(fact, LinkFact):
            near = mesh.neighbours[fact.origin]
            inside = [other for other in near if fact.low <= other <= fact.high]
            links = tuple(GOOD if r in fact.good else POOR if r in fact.poor else DOWN for r in inside)
            if inside:
                yield LinksFact(fact.origin, fact.frame, near.index(inside[0]), links, fact.origin in said)
    for relay in [relay for relay, at in said.items() if at < report.frame - 70]:
        del said[relay]
        yield LinksFact(relay, report.frame, 0, (), False)
