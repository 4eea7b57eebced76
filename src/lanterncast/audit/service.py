"""What each relay served: its own account, less whatever the air's record cannot support."""

from lanterncast.audit.claims import Claims
from lanterncast.audit.decoding import Chain
from lanterncast.audit.pictures import LATE_S
from lanterncast.audit.report import Clause, Findings
from lanterncast.audit.spans import Span, Steps, at_least, intersect, stacked, subtract, union
from lanterncast.model.mesh import Mesh

EARLY_FRAMES = 1
"""A relay dates its rows by its own clock."""


def verified_service(
    mesh: Mesh,
    claims: Claims,
    chains: dict[tuple[int, int], list[Chain]],
    checkable: Span,
    slack_frames: int,
    findings: Findings,
) -> list[Steps]:
    """`slack_frames` is how long after it handed over its last good picture a relay may date a break."""
    service, overclaims = [], []
    notice_frames = mesh.radio.frames(LATE_S) + slack_frames
    for relay, steps in enumerate(claims.steps):
        levels = [at_least(steps, layers) for layers in range(1, len(mesh.layers) + 1)]
        own = [chains.get((relay, layers), []) for layers in range(1, len(levels) + 1)]
        false_levels = _unsupported(levels, own, checkable, slack_frames)
        service.append(stacked(list(map(subtract, levels, false_levels))) if any(false_levels) else steps)
        # A relay that is stopped before it could notice a break has not lied, though its claim is cut short.
        excused = union(claims.stale[relay] + [(stop - notice_frames, stop) for stop in claims.stops[relay]])
        for layers, false in enumerate(false_levels, start=1):
            overclaims += [(start, end, relay, layers) for start, end in subtract(false, excused)]
            excused = union([*excused, *false])
    for start, end, relay, layers in sorted(overclaims):
        what = f"says that it served layer {layers} until frame {end}, but had not heard enough to decode it"
        findings.add(Clause.OVERCLAIM, start, relay, what)
    return service


def _unsupported(
    levels: list[list[Span]], chains: list[list[Chain]], checkable: Span, slack_frames: int
) -> list[list[Span]]:
    """For each number of layers, when it was claimed without a chain of pictures to show for it."""
    false_levels: list[list[Span]] = []
    handed_over: list[Span] = []
    for claimed, own in zip(reversed(levels), reversed(chains), strict=True):
        handed_over += [(chain.first_arrived, chain.last_arrived) for chain in own]
        support = union((start - EARLY_FRAMES, end + slack_frames) for start, end in handed_over)
        false_levels.append(subtract(intersect(claimed, [checkable]), support))
    return false_levels[::-1]
