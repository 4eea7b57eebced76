"""What the relays say that they served."""

import numpy as np

from lanterncast.tools.audit.events import Events
from lanterncast.tools.audit.findings import Findings
from lanterncast.tools.audit.spans import (
    FOREVER,
    Span,
    Steps,
    at_least,
    covers,
    lasting,
    stacked,
    subtract,
    touches,
    union,
    value_at,
)
from lanterncast.tools.audit.spool import Service
from lanterncast.tools.audit.tables import Ints, TableReader, pick
from lanterncast.tools.audit.window import within

BLOCK_FRAMES = 360_000
"""Everyone's claims are held for so long at a time."""


class Claims:
    """A relay serves nothing while it is dead or paused, nor after a restart until its next row.

    Where its rows may be `lacking`, it is taken to claim the base layer, which leaves it to the air to deny.
    """

    def __init__(self, table: TableReader, lacking: list[Span], events: Events, findings: Findings) -> None:
        mesh = events.mesh
        self._top, limits = len(mesh.layers), {"relay": len(mesh.relays), "layers": len(mesh.layers) + 1}
        said = Service(len(mesh.relays), 2)
        for window in table.windows(0, FOREVER):
            rows = within(table.read(*window), limits, "served", findings)
            rows = pick(rows, np.argsort(rows["frame"], kind="stable"))
            said.add_table(np.stack([rows["relay"], rows["frame"], rows["layers"]], axis=1))
        self.stale: list[list[Span]] = [[] for _ in mesh.relays]
        """When a relay had been resumed, but its last row was still from before the pause."""
        self.stops: list[list[int]] = [[] for _ in mesh.relays]
        """When each relay was killed or paused."""
        self.kills: list[list[int]] = [[] for _ in mesh.relays]
        for frame, action in events.besides_loss.values():
            for relay in action.relays if action.do in ("kill", "pause") else ():
                self.stops[relay].append(frame)
                if action.do == "kill":
                    self.kills[relay].append(frame)
        self.steps = Service(len(mesh.relays), 2)
        for relay, (steps, down) in enumerate(zip(said, events.down(), strict=True)):
            own = self._interrupted(relay, steps, down) if down or self.kills[relay] else steps
            if lacking:
                base, *upper = (at_least(own, k) for k in range(1, self._top + 1))
                own = stacked([union(base + subtract(lacking, down)), *upper])
            self.steps.add(relay, own)
        self._block: Span = (0, 0)
        self._keys = self._layers = np.empty(0, np.int64)

    def layers_at(self, relay: Ints, frame: Ints) -> Ints:
        """Fastest if successive calls move forward."""
        if len(frame) and not self._block[0] <= frame.min() <= frame.max() < self._block[1]:
            self._hold(max(int(frame.min()) - BLOCK_FRAMES // 100, 0), int(frame.max()) + BLOCK_FRAMES)
        return np.asarray(self._layers[np.searchsorted(self._keys, relay << 32 | frame, side="right") - 1])

    def is_starting_again(self, relay: int, frame: int) -> bool:
        """Whether it has been killed, and has served nothing since. Its restart is dated from the order."""
        killed = max((kill for kill in self.kills[relay] if kill <= frame), default=None)
        return killed is not None and not touches(at_least(self.steps[relay], 1), (killed, frame + 1))

    def _hold(self, start: int, end: int) -> None:
        changes = (
            (relay << 32 | frame, layers)
            for relay, steps in enumerate(self.steps)
            for frame, layers in [(start, value_at(steps, start)), *steps]
            if start <= frame < end
        )
        self._block, (self._keys, self._layers) = (
            (start, end),
            np.fromiter(changes, np.dtype((np.int64, 2))).T,
        )

    def _interrupted(self, relay: int, said: Steps, down: list[Span]) -> Steps:
        """Rows are dated ahead, to when their picture is due. So only a rise after a kill is void."""
        dead = [span for span in down if any(span[0] <= frame < span[1] for frame in self.kills[relay])]
        steps: Steps = [(0, 0)]
        for frame, layers in sorted(
            [(frame, 0) for frame in self.kills[relay]] + said, key=lambda step: step[0]
        ):
            if layers < steps[-1][1] or not layers or not covers(dead, frame):
                steps.append((frame, layers))
        self.stale[relay] = sorted(
            (back, end) for start, end, _ in lasting(steps) for _, back in down if start < back < end
        )
        return stacked([subtract(at_least(steps, k), down) for k in range(1, self._top + 1)])
