"""Every loss needs a cause in the record, since a loss excuses what it may have cost.

On the air that is a collision, or a rate of loss in that direction. On backhaul it may also be a cut, a far
end that is down or starting, or a link that is full.
"""

import numpy as np
from numpy.typing import NDArray

from lanterncast.model.backhaul import backhaul_link
from lanterncast.model.mesh import Link, link
from lanterncast.tools.audit.backhaul import BackhaulCheck
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.spans import Span, touches
from lanterncast.tools.audit.tables import Ints
from lanterncast.tools.audit.window import ON_AIR, Losses, Sent

NEAR_S = 1.0
"""A rate of loss explains one so long before or after it. Packets are on their way, and events are noted."""
SPEAKS_EVERY_FRAMES = 8
"""A relay that was silent for longer may have been restarting."""


def check_causes(
    sent: Sent,
    losses: Losses,
    is_clear: NDArray[np.bool_],
    backhaul: BackhaulCheck,
    evidence: Evidence,
    findings: Findings,
) -> None:
    """`is_clear` marks the packets that met no collision, no cut backhaul and no dead far end."""
    extent, mesh = evidence.extent, evidence.mesh
    rows = np.flatnonzero(is_clear & (sent.first_loss >= 0))
    if not len(rows) or extent.info.version < 2:
        return
    near = mesh.radio.frames(NEAR_S)
    span = int(sent.frame[0]) - near, int(sent.frame[-1]) + near
    if touches(extent.lacking("events.jsonl"), span) or span[0] < extent.info.joined_at - near:
        return
    rows, hearers = _each_hearer(rows, sent.first_loss[rows], losses)
    ways = (sent.relay[rows] * len(mesh.relays) + hearers) * 2 + (sent.to[rows] != ON_AIR)
    order = np.argsort(ways, kind="stable")
    causeless = []
    for own in np.split(order, np.flatnonzero(np.diff(ways[order])) + 1):
        row, hearer = rows[own[0]], int(hearers[own[0]])
        sender, is_across = int(sent.relay[row]), sent.to[row] != ON_AIR
        ends: Link = (backhaul_link if is_across else link)(sender, hearer)
        left = _outside(rows[own], sent, evidence.events.weather.lossy(ends, sender, span), near)
        if is_across and len(left):
            left = left[_was_up(hearer, sent.frame[left], sent) & ~backhaul.may_be_full(sent, left, evidence)]
        causeless += [(each, hearer) for each in left.tolist()]
    hearer_of = dict(causeless)

    def what(row: int) -> str:
        hearer = mesh.relays[hearer_of[row]].id
        return f"what it sent {sent.where(row, mesh)} is on record as lost to {hearer}, with no cause"

    sent.report(findings, Clause.CAUSELESS_LOSS, np.array(sorted(hearer_of), np.int64), what)


def _each_hearer(rows: Ints, places: Ints, losses: Losses) -> tuple[Ints, Ints]:
    """A row for each relay that lost it, and that relay."""
    found = []
    while len(rows):
        found.append((rows, losses.hearer[places]))
        places = losses.following[places]
        rows, places = rows[places >= 0], places[places >= 0]
    return np.concatenate([each for each, _ in found]), np.concatenate([each for _, each in found])


def _outside(rows: Ints, sent: Sent, spans: list[Span], near: int) -> Ints:
    for start, end in spans:
        rows = rows[(sent.frame[rows] < start - near) | (sent.frame[rows] >= end + near)]
    return rows


def _was_up(relay: int, frames: Ints, sent: Sent) -> NDArray[np.bool_]:
    """Whether it sent something just before and just after. A radio is off for a time after its start."""
    spoke = np.concatenate([[-(2**40)], sent.frame[sent.relay == relay], [2**40]])
    before, after = spoke[np.searchsorted(spoke, frames) - 1], spoke[np.searchsorted(spoke, frames, "right")]
    is_up: NDArray[np.bool_] = after - before <= SPEAKS_EVERY_FRAMES
    return is_up
