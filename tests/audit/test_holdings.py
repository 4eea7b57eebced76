"""The table of who heard what is rearranged in place."""

import numpy as np

from lanterncast.tools.audit.delivery import Holdings


def test_lines_that_move_both_ways_while_the_table_grows_and_shrinks_keep_what_they_held():
    chance, holdings = np.random.default_rng(1), Holdings.empty(0, 3)
    for _ in range(300):
        lines = np.flatnonzero(chance.random(len(holdings.heard)) < 0.8)
        packets = len(lines) + int(chance.integers(0, 12))
        to, expected = np.sort(chance.permutation(packets)[: len(lines)]), Holdings.empty(packets, 3)
        for table, wanted in zip(holdings, expected, strict=True):
            table[:] = chance.integers(1, 100, table.shape)
            wanted[to] = table[lines]
        holdings = holdings.moved(lines, to, packets)
        assert all(map(np.array_equal, holdings, expected))
