"""A test that waits is found by what it uses, however indirectly."""

import time
from functools import cache, partial
from pathlib import Path
from time import sleep as nap
from unittest.mock import MagicMock

import pytest

from lanterncast.emulator.simulation.swarm import run_seed
from lanterncast.video.sources.inlets import Inlet
from tests.cluster import rig
from tests.harness.reach import Search
from tests.harness.real_time import TIMELESS, WAITING

ANYTHING = MagicMock()


@cache
def remembered():
    nap(1)


class Waiter:
    @property
    def late(self):
        return [time.monotonic() for _ in range(2)]


class Heir(Waiter):
    pass


def imports_late():
    from os import fork

    return lambda: fork()


def ping():
    return pong(), time.strftime("%Y"), ANYTHING


def pong():
    return ping()


WAITS = {
    "a renamed import, behind a decorator": lambda: remembered(),
    "a base class's property": lambda: Heir(),
    "an instance": Heir(),
    "an import in the function": imports_late,
    "a helper in another module": lambda: rig.eventually(bool, ""),
    "the product": lambda: Inlet("film.mp4"),
    "a table of partials": {"first": [partial(nap, 1)]},
}
DOES_NOT = {
    "mutual recursion, the date and a mock": ping,
    "a helper's neighbour": lambda: rig.write_ladder(Path()),
    "a simulation": lambda: run_seed(1),
}


@pytest.mark.parametrize("name", [*WAITS, *DOES_NOT])
def test_the_search_finds_what_waits_and_nothing_else(name):
    assert bool(Search(WAITING, TIMELESS).chain((WAITS | DOES_NOT)[name])) == (name in WAITS)


def test_a_search_that_has_succeeded_does_not_blind_the_next():
    search = Search(WAITING)
    assert not search.chain(ping) and search.chain(ping, Heir) and search.chain(Waiter)
