"""What the relays say that they served."""

import numpy as np

from lanterncast.audit.history import History
from lanterncast.audit.report import Findings
from lanterncast.audit.spans import Span, Steps, at_least, covers, lasting, stacked, subtract, union
from lanterncast.audit.tables import Ints, Rows
from lanterncast.audit.window import within


class Claims:
    """A relay serves nothing while it is dead or paused, nor after a restart until its next row."""

    def __init__(self, rows: Rows, history: History, findings: Findings) -> None:
        mesh = history.mesh
        self._top = len(mesh.layers)
        rows = within(rows, {"relay": len(mesh.relays), "layers": self._top + 1}, "served", findings)
        self.steps: list[Steps] = [[] for _ in mesh.relays]
        order = np.argsort(rows["frame"], kind="stable")
        for frame, relay, layers in zip(*(rows[name][order].tolist() for name in rows), strict=True):
            self.steps[relay].append((frame, layers))
        self.stale: list[list[Span]] = [[] for _ in mesh.relays]
        """When a relay had been resumed, but its last row was still from before the pause."""
        self.stops: list[list[int]] = [[] for _ in mesh.relays]
        """When each relay was killed or paused."""
        self.kills: list[list[int]] = [[] for _ in mesh.relays]
        for frame, action in history.faults:
            for relay in action.relays if action.do in ("kill", "pause") else ():
                self.stops[relay].append(frame)
                if action.do == "kill":
                    self.kills[relay].append(frame)
        for relay, down in enumerate(history.down):
            if down or self.kills[relay]:
                self._interrupt(relay, down, self.kills[relay])
        changes = [
            (relay << 32 | f, k) for relay, steps in enumerate(self.steps) for f, k in [(0, 0), *steps]
        ]
        self._keys, self._layers = np.array(changes).T

    def layers_at(self, relay: Ints, frame: Ints) -> Ints:
        return np.asarray(self._layers[np.searchsorted(self._keys, relay << 32 | frame, side="right") - 1])

    def _interrupt(self, relay: int, down: list[Span], killed: list[int]) -> None:
        """A fall can be dated while the relay was down, since the picture was due then. A rise cannot."""
        steps: Steps = [(0, 0)]
        said = sorted([(frame, 0) for frame in killed] + self.steps[relay], key=lambda step: step[0])
        for frame, layers in said:
            if layers < steps[-1][1] or not layers or not covers(down, frame):
                steps.append((frame, layers))
        self.steps[relay] = stacked([subtract(at_least(steps, k), down) for k in range(1, self._top + 1)])
        self.stale[relay] = union(
            (back, end) for start, end, _ in lasting(steps) for _, back in down if start < back < end
        )
