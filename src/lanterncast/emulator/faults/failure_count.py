"""How many nodes have been killed or paused with nobody asking. Each counts once until it is back."""

from collections import Counter
from collections.abc import Iterable

from lanterncast.emulator.faults.nodes import Node
from lanterncast.model.mesh import Radio
from lanterncast.model.scenario import Cause, Verb

CAUSE_S = 1
"""For news of a keeper's crash to follow the closing of its line. A counter cannot take anything back."""


class FailureCount:
    def __init__(self, radio: Radio) -> None:
        self.by_cause = Counter[Cause]()
        self._wait_frames = radio.frames(CAUSE_S)
        self._paused: set[Node] = set()
        self._due: dict[Node, int] = {}
        """Those that seem to be paused from outside, with the frame in which they are counted."""

    def hear(self, frame: int, verb: Verb, nodes: Iterable[Node], cause: Cause | None) -> None:
        """One that hangs, or whose keeper crashes, is on record as paused and then as killed."""
        for node in nodes:
            if verb == "pause" and cause == "outside":
                self._due[node] = frame + self._wait_frames
            elif cause and verb in ("kill", "pause") and node not in self._paused:
                self.by_cause[cause] += 1
            if verb == "pause" and cause:
                self._paused.add(node)
            elif verb in ("kill", "resume"):
                self._paused.discard(node)
                self._count_waiting(node)

    def begin_frame(self, frame: int) -> None:
        for node in [node for node, due in self._due.items() if due <= frame]:
            self._count_waiting(node)

    def _count_waiting(self, node: Node) -> None:
        if self._due.pop(node, None) is not None:
            self.by_cause["crash" if node.cause == "crash" else "outside"] += 1
