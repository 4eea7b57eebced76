"""What the best possible erasure code could give a listener, and when.

A coded packet is one equation over the packets of its block, and coefficients never cancel by chance. The
equations are kept in echelon form: `last_of[p]` is the end of the one whose first unknown is p, or -1.
"""

import numba
import numpy as np

from .record import NEVER

LONGEST_BLOCK = 64


@numba.njit
def decoded_ticks(ticks: np.ndarray, firsts: np.ndarray, lasts: np.ndarray, seqs: int) -> np.ndarray:
    """By seq, the tick in which it could be solved without having been heard, or NEVER.

    The receptions are in time order. A plain packet has -1 in `firsts`.
    """
    decoded, last_of = np.full(seqs, NEVER), np.full(seqs, -1)
    known, equations = np.zeros(seqs, np.bool_), 0
    for row in range(len(ticks)):
        first, last = firsts[row], lasts[row]
        if first < 0:
            if known[last]:
                continue
            known[last] = True
            if not equations:
                continue
            first, last = last, last_of[last]  # the equation that began here now begins later
            equations -= last >= 0
            last_of[first] = -1
        lowest = first
        while first <= last:
            if not known[first]:
                if last_of[first] < 0:
                    last_of[first] = last
                    equations += 1
                    break
                last_of[first], last = min(last, last_of[first]), max(last, last_of[first])
            first += 1
        seq = min(first, seqs - 1)
        while equations and seq >= max(0, lowest - LONGEST_BLOCK):
            if last_of[seq] >= 0 and known[seq + 1 : last_of[seq] + 1].all():
                known[seq], last_of[seq], decoded[seq] = True, -1, ticks[row]
                equations, lowest = equations - 1, min(lowest, seq)
            seq -= 1
    return decoded


@numba.njit
def undo_xors(ticks: np.ndarray, layers: np.ndarray, seqs: np.ndarray, has: np.ndarray) -> np.ndarray:
    """For each XOR, in time order, which of its packets it gave, or -1. One that gave none is thrown away.

    `has[layer - 1, seq]` is the tick in which the listener got a packet otherwise.
    """
    gave, has = np.full(len(ticks), -1), has.copy()
    for row, tick in enumerate(ticks):
        lacks = 0
        for place in range(layers.shape[1]):
            if layers[row, place] > 0 and has[layers[row, place] - 1, seqs[row, place]] >= tick:
                lacks, gave[row] = lacks + 1, place
        if lacks == 1:
            has[layers[row, gave[row]] - 1, seqs[row, gave[row]]] = tick
        else:
            gave[row] = -1
    return gave
