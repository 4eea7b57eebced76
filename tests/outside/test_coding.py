"""The checker's idea of the best code is held against real linear algebra."""

import random

import numpy as np

from tests.outside.coding import decoded_ticks
from tests.outside.record import NEVER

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
