"""What each relay served: its own account, less whatever the air's record cannot support.

A break is dated from when the next picture was due, whatever the relay says or had no time to say. The
allowances here decide only whether it is blamed for saying otherwise, and never add to a figure.
"""

from typing import NamedTuple

from lanterncast.audit.claims import Claims
from lanterncast.audit.decoding import Chains
from lanterncast.audit.extent import Extent
from lanterncast.audit.pictures import Footage
from lanterncast.audit.report import Clause, Findings
from lanterncast.audit.spans import Span, at_least, covers, intersect, stacked, subtract, union
from lanterncast.audit.spool import Service
from lanterncast.audit.unrecorded import Unrecorded
from lanterncast.model.mesh import Mesh, Radio

EARLY_FRAMES = 1
"""A relay dates its rows by its own clock."""
DATING_SLACK_S = 0.1


class Leeway(NamedTuple):
    due_frames: int
    """From the last good picture to the break."""
    slack_frames: int
    """How much later than that a relay may date it without blame."""
    notice_frames: int
    """How long a relay may take to notice a break."""

    @staticmethod
    def of(radio: Radio, footage: Footage, cycle_frames: int) -> "Leeway":
        due, slack = footage.interval_frames, radio.frames(DATING_SLACK_S)
        return Leeway(due, slack, footage.late_frames + due + cycle_frames + slack)


def verified_service(
    mesh: Mesh,
    extent: Extent,
    claims: Claims,
    chains: list[Chains],
    checkable: list[Span],
    unrecorded: Unrecorded,
    leeway: Leeway,
    findings: Findings,
) -> Service:
    service, overclaims = Service(len(mesh.relays), 2), []
    due_frames, slack_frames, notice_frames = leeway
    unsaid, without_losses = extent.lacking("served", "events.jsonl"), extent.lacking("lost")
    for relay, steps in enumerate(claims.steps):
        # A relay that is stopped before it could notice a break has not lied, though its claim is cut short.
        stopped = [(stop - notice_frames, stop) for stop in claims.stops[relay]]
        excused = union(claims.stale[relay] + stopped + unsaid)
        levels = []
        for layers in range(1, len(mesh.layers) + 1):
            claimed = at_least(steps, layers)
            own = [chain for found in chains for chain in found.of(relay, layers)]
            decodable = union((chain.first_arrived, chain.last_arrived + due_frames) for chain in own)
            unsupported = subtract(intersect(claimed, checkable), decodable)
            # A loss that is not on record may have made its last picture late.
            late = [(a, a + notice_frames) for a, _ in unsupported if covers(without_losses, a)]
            trusted = union(late + unrecorded.may_support(relay, unsupported, layers, notice_frames))
            unsupported = subtract(unsupported, trusted)
            levels.append(subtract(claimed, unsupported))
            allowed = union(
                (c.first_arrived - EARLY_FRAMES, c.at_latest + due_frames + slack_frames) for c in own
            )
            false = subtract(unsupported, allowed)
            overclaims += [(start, end, relay, layers) for start, end in subtract(false, excused)]
            excused = union([*excused, *false])
        service.add(relay, stacked(levels))
    for start, end, relay, layers in sorted(overclaims):
        what = f"says that it served layer {layers} until frame {end}, but had not heard enough to decode it"
        findings.add(Clause.OVERCLAIM, start, relay, what)
    return service
