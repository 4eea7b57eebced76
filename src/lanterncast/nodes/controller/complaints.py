"""Which relays say that they are dark, as far as that is to be believed, and since when.

Invariant: a relay that a rescue or a patch has not helped is not heeded again until it has had video, so a
faulty one cannot keep others on the base layer.
"""

from collections.abc import Iterable, Mapping, Set

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.reach import Reach
from lanterncast.nodes.relay.neighbours import NEWS_S
from lanterncast.protocol.messages.cable import DARK_S, OVERDUE_S, PROMISE_S, Light


class Complaints:
    def __init__(self, mesh: Mesh, beliefs: Beliefs, reach: Reach) -> None:
        self.mesh, self._beliefs, self._reach, self._frames = mesh, beliefs, reach, mesh.radio.frames
        self.since: dict[int, int] = {}
        """When each relay that says that it is dark last had video, or its last chance of it."""
        self.rescued_until = -self._frames(PROMISE_S)
        self._hopeless: Set[int] = frozenset()
        """Those that the last rescue did not light, or a patch since."""
        self._suspect: Set[int] = frozenset()
        """One that was alone in calling for it, until a link fails or returns."""
        self._broken_then = beliefs.links.broken
        self._owed = reach.owed
        self._unowed_at: dict[int, int] = {}
        self._owed_at: dict[int, int] = {}
        """When each relay came back within reach, after a real absence. No video was owed to it before."""

    def note_rescue(self, frame: int, callers: Set[int]) -> None:
        """Call in every frame of a rescue."""
        unlit = {relay for relay, light in self._beliefs.lights.items() if light is Light.OVERDUE}
        self._hopeless = unlit.intersection(self._reach.usable)
        self._suspect = callers if len(callers) == 1 else frozenset()
        self.rescued_until, self._broken_then = frame, self._beliefs.links.broken

    def give_up(self, relays: Iterable[int]) -> None:
        self._hopeless = self._hopeless | set(relays)

    def dark(
        self, frame: int, plan: Plan, lease_frames: int, cut_off_at: Mapping[int, int], many: float
    ) -> set[int]:
        """The relays with viewers or slots whose last word is that they are dark, though they need not be."""
        beliefs, reach, frames = self._beliefs, self._reach, self._frames
        rescued = self.rescued_until + lease_frames
        if frame > rescued + frames(OVERDUE_S):
            self._hopeless = {r for r in self._hopeless if r in beliefs.lights or r not in reach.usable}
        if frame > rescued + frames(OVERDUE_S + PROMISE_S):  # One that makes no pictures is slow to say so.
            self._suspect = self._suspect & beliefs.lights.keys()
        if beliefs.links.broken != self._broken_then:
            self._suspect = frozenset()
        self._note_returns(frame)
        if not beliefs.is_fed(frame):
            return set()
        owed = reach.reachable if reach.lossy_everywhere else reach.owed
        spent = reach.returned() | self._hopeless | self._suspect
        before, self.since = self.since, {}
        for relay, light in beliefs.lights.items():
            matters = relay in owed and (self.mesh.access_points_at[relay] or plan.rows[relay].slots)
            if matters and light is not Light.BLANK and relay not in spent:
                said = beliefs.word_at[relay] - frames(DARK_S if light is Light.DARK else OVERDUE_S)
                known = before.get(relay, cut_off_at.get(relay, frame))
                fed = beliefs.fed_since if known >= beliefs.fed_since else 0
                self.since[relay] = max(min(known, said), fed, rescued, self._owed_at.get(relay, 0))
        lately = max(frame - frames(PROMISE_S), beliefs.fed_since, rescued)
        by = frame - frames(DARK_S)
        dark = {r for r, since in self.since.items() if since <= by and beliefs.word_at[r] > lately}
        if len(dark) < many:  # One that is still dark soon says so again, unless many words queue.
            for relay in [r for r in dark if beliefs.word_at[r] <= frame - frames(NEWS_S)]:
                del self.since[relay]
        return dark & self.since.keys()

    def _note_returns(self, frame: int) -> None:
        """News of a return takes a moment. A short absence may only have been a wrong guess."""
        if (owed := self._reach.owed) is not self._owed:
            self._unowed_at |= dict.fromkeys(self._owed - owed, frame)
            for relay in owed - self._owed:
                if self._unowed_at.pop(relay, frame) <= frame - self._frames(PROMISE_S):
                    self._owed_at[relay] = frame - self._frames(DARK_S)
            self._owed = owed
