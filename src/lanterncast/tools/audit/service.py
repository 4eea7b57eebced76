"""What each relay served: its own account, less whatever the air's record cannot support.

A break is dated from when the next picture was due, whatever the relay says or had no time to say. The
allowances here decide only whether it is blamed for saying otherwise, and never add to a figure.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from lanterncast.model.mesh import Mesh, Radio
from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.decoding import Chains
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.pictures import LATE_S, Footage
from lanterncast.tools.audit.spans import Span, at_least, covers, intersect, stacked, subtract, union
from lanterncast.tools.audit.spool import Service
from lanterncast.tools.audit.unrecorded import Unrecorded
from lanterncast.tools.audit.viewing import Viewed

EARLY_FRAMES = 1
"""A relay dates its rows by its own clock."""
DATING_SLACK_S = 0.1


class Leeway(NamedTuple):
    slack_frames: int
    """How much later than the next picture was due a relay may date a break without blame."""
    notice_frames: int
    """How long a relay may take to notice a break."""
    lasting_frames: int
    """How long after it last heard anything a relay may still say that it serves."""

    @staticmethod
    def of(radio: Radio, footage: Footage, cycle_frames: int) -> "Leeway":
        slack = radio.frames(DATING_SLACK_S)
        more = footage.interval_frames + cycle_frames + slack
        return Leeway(slack, radio.frames(LATE_S) + more, footage.late_frames + more)


def verified_service(
    mesh: Mesh,
    extent: Extent,
    claims: Claims,
    passes: Sequence[tuple[Chains | Viewed, list[Span]]],
    unrecorded: Unrecorded,
    leeway: Leeway,
    skipped: Mapping[int, list[Span]],
    findings: Findings,
) -> Service:
    """Each pass over the air comes with the frames that it can speak for. A claim must satisfy them all."""
    service, overclaims = Service(len(mesh.relays), 2), []
    slack_frames, notice_frames, lasting_frames = leeway
    unsaid, without_losses = extent.lacking("served", "events.jsonl"), extent.lacking("lost")
    if extent.delay_frames:  # Only the rows say when pictures were due. Starvation is still judged.
        passes = [(found, subtract(checkable, extent.lacking("served"))) for found, checkable in passes]
    for relay, steps in enumerate(claims.steps):
        # A relay that is stopped before it could notice a break has not lied, though its claim is cut short.
        stopped = [(stop - notice_frames, stop) for stop in claims.stops[relay]]
        stale = [(back, min(end, back + notice_frames)) for back, end in claims.stale[relay]]
        excused = union(stale + stopped + unsaid)
        levels = []
        for layers in range(1, len(mesh.layers) + 1):
            claimed = at_least(steps, layers)
            unsupported, unallowed = list[Span](), list[Span]()
            for found, checkable in passes:
                own = found.of(relay, layers)
                if lacking := subtract(intersect(claimed, checkable), union((c.start, c.end) for c in own)):
                    allowed = union((c.start - EARLY_FRAMES, c.end_at_latest + slack_frames) for c in own)
                    unsupported, unallowed = (
                        union(unsupported + lacking),
                        union(unallowed + subtract(lacking, allowed)),
                    )
            # A loss that is not on record may have made its last picture late.
            late = [(a, a + notice_frames) for a, _ in unsupported if covers(without_losses, a)]
            trusted = union(late + unrecorded.may_support(relay, unsupported, layers, lasting_frames))
            unsupported = subtract(unsupported, trusted)
            levels.append(subtract(claimed, union(unsupported + skipped.get(relay, []))))
            false = subtract(unallowed, trusted)
            overclaims += [(start, end, relay, layers) for start, end in subtract(false, excused)]
            excused = union([*excused, *false])
        service.add(relay, stacked(levels))
    for start, end, relay, layers in sorted(overclaims):
        what = f"says that it served layer {layers} until frame {end}, but had not heard enough to decode it"
        findings.add(Clause.OVERCLAIM, start, relay, what)
    return service
