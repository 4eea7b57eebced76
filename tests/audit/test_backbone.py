"""Sparing a search of the city changes nothing that the audit knows."""

import random

import pytest

from lanterncast.tools.audit import history
from lanterncast.tools.audit.backbone import Backbone
from lanterncast.tools.audit.run import examine
from tests.simulation.stories import sketch, unaudited

PATHS = "gabcdh", "geifh", "aebic", "fd", "cxy"
LINKS = [list(path[at : at + 2]) for path in PATHS for at in range(len(path) - 1)]


@pytest.mark.parametrize("seed", range(3))
def test_every_situation_is_as_a_full_search_finds_it(tmp_path, monkeypatch, seed):
    draw = random.Random(seed)
    with unaudited(sketch(*PATHS, gateways="gh"), tmp_path) as city:
        for _ in range(30):
            city.do(draw.choice(("kill", "restart", "drain", "undrain")), relays=[draw.choice("abehi")])
            city.do(draw.choice(("cut", "mend")), cables=[[0, "h"]])
            for _ in range(10):
                rate, burst_ms = draw.choice((0, 0, 0.1, 0.2, 0.5, 0.9)), draw.choice((50, 900))
                city.do("loss", rate=rate, burst_ms=burst_ms, links=draw.sample(LINKS, draw.choice((1, 2))))
                city.wait(0.02)
    searches, search = [], history._situation
    monkeypatch.setattr(history, "_situation", lambda *given: searches.append(1) or search(*given))
    quick, spared = examine(tmp_path), len(searches)
    monkeypatch.setattr(Backbone, "spares", lambda *_: False)
    full = examine(tmp_path)
    assert quick.history.situations == full.history.situations and quick.report == full.report
    assert spared < len(searches) - spared
