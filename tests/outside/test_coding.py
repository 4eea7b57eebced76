"""The checker's idea of the best code is held against real linear algebra, and against a lossy run."""

import random

import numpy as np

from tests.outside.coding import decoded_ticks
from tests.outside.record import COVERS, NEVER, Record
from tests.outside.ring import RING, clauses_of, keep_rows
from tests.outside.schedule import Schedule
from tests.outside.trial import simulate

SEQS = 12


def solvable(equations):
    """A packet is known if saying it outright adds no rank."""
    rank = np.linalg.matrix_rank
    return [rank(np.vstack([*equations, alone])) == rank(np.array(equations)) for alone in np.eye(SEQS)]


def test_a_packet_is_decoded_exactly_when_the_equations_heard_determine_it():
    rng, numbers, solved = random.Random(1), np.random.default_rng(1), 0
    for _ in range(200):
        firsts, lasts, equations, expected = [], [], [], np.full(SEQS, NEVER)
        for tick in range(14):
            first, last = sorted(rng.choices(range(SEQS), k=2))
            plain = rng.random() < 0.55
            first = last if plain else first
            firsts.append(-1 if plain else first)
            lasts.append(last)
            equations.append(np.zeros(SEQS))
            equations[-1][first : last + 1] = numbers.uniform(1, 2, last + 1 - first)
            heard = [seq for seq, begins in zip(lasts, firsts, strict=True) if begins < 0]
            fresh = np.array(solvable(equations)) & (expected == NEVER) & ~np.isin(np.arange(SEQS), heard)
            expected[fresh] = tick
        assert (
            decoded_ticks(np.arange(14), np.array(firsts), np.array(lasts), SEQS).tolist()
            == expected.tolist()
        )
        solved += (expected < NEVER).sum()
    assert solved > 200


def test_a_lossy_run_is_believed_only_with_its_coded_packets(tmp_path):
    mesh = RING | {"link_loss": [[*link, 0.1] for link in RING["links"]]}
    simulate(tmp_path / "ring", mesh, Schedule({"seconds": 5}))
    record = Record(tmp_path / "ring" / "record")
    assert clauses_of(record) == set()
    keep_rows(record.sent, record.sent[COVERS[0]] < 0)
    assert {"3 sends-what-it-heard", "3 serves-what-it-heard"} <= clauses_of(record)
