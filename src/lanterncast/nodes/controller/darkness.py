"""Who is without video, and which cure that calls for. Each costs more than the one before it.

A *repair* routes round the failures that are known. After several, more has failed than is known, since a
dark district reports slowly. So whoever has lost its path gets a *patch*, and so does a relay that is
overdue. The *rescue* takes the upper layers from the whole city. It is for relays that no leader can patch or
no patch lights in time, unless it is known to miss more than those, for a failure of most of the city, and
for a `downpour`.

Invariant: every cure is a committed plan, so a wrong guess costs time or quality and nothing else.
"""

from collections.abc import Set

from lanterncast.model.mesh import Mesh, link
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.complaints import Complaints
from lanterncast.nodes.controller.reach import Reach
from lanterncast.nodes.relay.neighbours import NEWS_S
from lanterncast.protocol.messages.cable import DARK_S, OVERDUE_S, PROMISE_S, Light

LAST_RESCUE_S = 2.2
"""A rescue that starts so long after a relay went dark still has time to light it."""
MANY_RELAYS = 20
CURE_S = 0.6
"""A repair takes a lease and this: to notice the failure, plan, commit, and get a keyframe through."""
FRAMES_PER_HOP = 2.9
"""For a table or the time to cross the dark."""
FRAMES_PER_ROW = 0.1
"""To plan a patch and send its table."""
STARTS_S, STARTING_RELAYS = 0.9, 120
"""A machine takes so long to start so many relays. A larger city is taken to have more machines."""


def _many_of(mesh: Mesh) -> float:
    return min(MANY_RELAYS, len(mesh.relays) / 2)


class Darkness:
    def __init__(self, mesh: Mesh, beliefs: Beliefs, reach: Reach) -> None:
        self._mesh, self._beliefs, self._reach, self._frames = mesh, beliefs, reach, mesh.radio.frames
        self.many = _many_of(mesh)
        self.is_urgent = False
        """Whether some relay is known to be dark in spite of the repairs."""
        self.many_wait = False
        """Whether many have no video, and so wait for the next plan and its table."""
        self._returning: frozenset[int] = frozenset()
        self._dark: Set[int] = frozenset()
        self._uncured: Set[int] = frozenset()
        self._patched_until: dict[int, int] = {}
        self._cut_off_at: dict[int, int] = {}
        """When a failure took each relay's path, if that was lately. A repair since then proves nothing."""
        self._complaints = Complaints(mesh, beliefs, reach)
        self._away_since = self._looked_at = self._spread_at = self._unheard_count = 0
        self._too_slow_at = self._rebooted_at = -self._frames(PROMISE_S)

    def take_mesh(self, mesh: Mesh) -> None:
        self._mesh = self._complaints.mesh = mesh
        self.many = _many_of(mesh)

    @property
    def to_patch(self) -> Set[int]:
        return self._patched_until.keys() | self._uncured | self.unheard

    @property
    def unheard(self) -> frozenset[int]:
        """Those of a returning district that may still be dead. They get only the patch."""
        return self._returning and self._returning & self._reach.returned()

    def needs_rescue(self, frame: int, plan: Plan, lease_frames: int, *, led: bool) -> bool:
        """Call in every frame outside a rescue, with the newest plan. It also moves `to_patch` on."""
        frames, beliefs, reach = self._frames, self._beliefs, self._reach
        struck = self._struck(frame)
        dark = self._dark = self._complaints.dark(frame, plan, lease_frames, self._cut_off_at, self.many)
        since = self._complaints.since
        late = {relay for relay in dark if frame >= since[relay] + frames(OVERDUE_S)}
        overdue = {relay for relay in late if beliefs.lights[relay] is Light.OVERDUE}
        self._uncured = struck | dark if struck or len(dark) >= self.many else overdue
        self.is_urgent = bool(
            overdue or (self.is_urgent and dark) or (self._uncured and not (struck or self._patched_until))
        )
        self.many_wait = len(dark | (reach.stranded - reach.returned())) >= self.many
        missed = reach.beyond_rescue if led else reach.beyond_rescue - reach.stranded
        helps = len(missed) <= len((struck | dark) - reach.beyond_rescue)
        self._returning = self.unheard if self._has_grown(frame) else frozenset()
        if not self._can_patch(lease_frames):
            self._too_slow_at = frame if len(self._uncured) >= self.many else self._too_slow_at
            self._uncured, led = frozenset(), False
        if dark.isdisjoint(self._patched_until):
            self._patched_until = {r: until for r, until in self._patched_until.items() if until > frame}
        wait = frames(LAST_RESCUE_S) - lease_frames if led and not reach.lossy_everywhere else 0
        late = {relay for relay in late if frame >= since[relay] + wait}
        late = late and late - reach.beyond_rescue
        # Word that a few have video again may have been lost. The words of many only queue.
        afresh = {r for r in late if beliefs.word_at[r] + frames(DARK_S) >= since[r] + wait}
        callers = late if len(late) >= self.many else afresh & overdue
        too_slow = dark and frame < self._too_slow_at + frames(NEWS_S)
        has_most_failed = self._has_most_failed(frame, lease_frames)
        return has_most_failed or (helps and bool(callers or too_slow or self._is_drenched()))

    def begin_patch(self, frame: int, plan: Plan, lease_frames: int) -> frozenset[int]:
        """Whom the next repair is to patch. They stay so until what the patch uncovers has been heard."""
        if new := self._uncured - self._patched_until.keys():
            self._patched_until |= dict.fromkeys(new, frame + lease_frames + self._frames(NEWS_S))
            if self._is_too_slow(frame, new, plan, lease_frames):
                self._too_slow_at = frame
        returned = self._reach.returned()
        left_out = (returned & self._reach.stranded) - self._beliefs.links.presumed_dead
        wanted = left_out and self._has_grown(frame) and self._can_patch(lease_frames)
        if wanted and not self._is_too_deep(returned, lease_frames):
            self._returning = frozenset(returned)
        return self.unheard.union(self._patched_until)

    def note_rescue(self, frame: int) -> None:
        """Call in every frame of a rescue."""
        self._complaints.note_rescue(frame, self._dark)
        self._beliefs.links.losses.downpour.note_rescue(frame)
        self.many_wait = len(self._reach.beyond_rescue) >= self.many
        self._too_slow_at, self._away_since = -self._frames(PROMISE_S), frame
        self._uncured, self._patched_until, self._cut_off_at = frozenset(), {}, {}

    def note_past_rescue(self, frame: int) -> None:
        """One ran until then, while nobody looked. So what relays had said by its end calls for no other."""
        self._complaints.rescued_until = max(self._complaints.rescued_until, frame)

    def _is_drenched(self) -> bool:
        """In a heavy downpour, word of darkness would come too late."""
        downpour, lights = self._beliefs.links.losses.downpour, self._beliefs.lights
        return downpour.is_unmeasured and (downpour.is_heavy or not self._reach.owed.isdisjoint(lights))

    def _has_grown(self, frame: int) -> bool:
        return frame < self._reach.grown_at + self._frames(PROMISE_S)

    def _can_patch(self, lease_frames: int) -> bool:
        """Whether there is room for a patch, and time for one and then for the rescue."""
        in_time = self._frames(OVERDUE_S) + 2 * lease_frames <= self._frames(LAST_RESCUE_S)
        return in_time and not self._reach.is_crowded

    def _is_too_slow(self, frame: int, new: Set[int], plan: Plan, lease_frames: int) -> bool:
        """Whether many need a patch that begins too late, or whose table has too far to go, hop by hop."""
        frames, known = self._frames, new | self._dark | self._above_unexplained(frame, new, plan)
        district = new | (known | self._reach.behind(plan, known)) - self._patched_until.keys()
        if len(district) < self.many:
            return False
        waited = frame - min(self._complaints.since.get(relay, frame) for relay in new)
        is_late = waited >= frames(OVERDUE_S) or frame < self._rebooted_at + frames(NEWS_S)
        return is_late or self._is_too_deep(district, lease_frames)

    def _is_too_deep(self, district: Set[int], lease_frames: int) -> bool:
        crossing = FRAMES_PER_ROW * len(district) + FRAMES_PER_HOP * self._reach.depth(district)
        return self._frames(DARK_S + CURE_S) + lease_frames + crossing > self._frames(LAST_RESCUE_S)

    def _above_unexplained(self, frame: int, new: Set[int], plan: Plan) -> set[int]:
        """If no report, loss or restart explains an overdue relay, anything on its path may have failed."""
        if self._has_grown(frame) and frame >= self._rebooted_at + self._frames(PROMISE_S):
            return set()
        above, losses = set(), self._beliefs.links.losses
        for relay in new - self._cut_off_at.keys():
            child, overdue = relay, self._beliefs.lights.get(relay) is Light.OVERDUE
            while overdue and (parent := plan.rows[child].parent) is not None and child not in above:
                above.add(child)
                overdue, child = not losses.is_lossy(link(child, parent)), parent
        return above

    def _struck(self, frame: int) -> Set[int]:
        """Those that have lately lost their path, if more than one relay or link has failed."""
        lately, reach, links = frame - self._frames(NEWS_S), self._reach, self._beliefs.links
        earlier = {relay: at for relay, at in self._cut_off_at.items() if at > lately}
        self._cut_off_at = dict.fromkeys(reach.cut_off, frame) | earlier
        failures = self._cut_off_at and links.lost_since(lately)
        if not failures or set.intersection(*failures):
            return frozenset()
        return (self._cut_off_at.keys() & reach.owed) - links.presumed_dead

    def _has_most_failed(self, frame: int, lease_frames: int) -> bool:
        """Whether most of the city has come back within reach, and is slow to light.

        Relays boot one by one, which no rescue hastens. So it waits while more are heard, if it has the time.
        """
        beliefs, reach, frames, unheard = self._beliefs, self._reach, self._frames, self._reach.returned()
        blank = {r for r, light in beliefs.lights.items() if light is Light.BLANK and r in reach.reachable}
        most = 2 * len(unheard | blank) > len(self._mesh.relays) and beliefs.is_fed(frame)
        if not (most and blank) or frame > self._looked_at + frames(DARK_S):
            self._away_since = frame
        else:
            self._rebooted_at = frame
        self._spread_at = frame if len(unheard) < self._unheard_count else self._spread_at
        self._looked_at, self._unheard_count = frame, len(unheard)
        if (waited := frame - self._away_since) < frames(DARK_S):
            return False
        if frame >= self._spread_at + frames(DARK_S / 2):
            return True
        # Failures that are not yet known may double the rescue's way.
        crossing = 2 * FRAMES_PER_HOP * reach.depth(reach.reachable - set(self._mesh.gateways))
        return frames(STARTS_S) + waited + lease_frames + crossing >= frames(LAST_RESCUE_S)
