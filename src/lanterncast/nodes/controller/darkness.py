"""Who is without video, and which cure that calls for. The cure follows the size of the trouble.

A *repair* routes round the failures that are known. After several, more has failed than is known, since a
dark district reports slowly. So whoever has lost its path gets a *patch*, and so does a relay that is
overdue, or dark for no known reason. The *rescue* takes the upper layers from the whole city. Where a leader
can patch, it is only for trouble that takes in a tenth of the city: at the last moment at which it can help,
or at once if a patch would be nearly as large, or the district is too deep for a table to cross in time.
Where none can, it is for any relay that is overdue.

Invariant: every cure is a committed plan, so a wrong guess costs time or quality and nothing else.
"""

from collections import deque
from collections.abc import Set
from statistics import median_low

from lanterncast.model.mesh import Link, Mesh, link
from lanterncast.model.plan import Plan
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.complaints import Complaints
from lanterncast.nodes.controller.links import BURST_NEWS_S
from lanterncast.nodes.controller.reach import Reach
from lanterncast.nodes.relay.neighbours import NEWS_S
from lanterncast.protocol.messages.cable import DARK_S, OVERDUE_S, PROMISE_S, Light

LAST_RESCUE_S = 2.2
"""A rescue that starts so long after a relay went dark still has time to light it."""
SMALL_SHARE, LARGE_SHARE = 0.1, 0.5
"""Trouble that takes in less of the city than the first calls no rescue. A patch for more than the second
would cost about as many layers as the rescue, and be slower."""
MANY_RELAYS = 20
MASS_FAILURES = 4
"""So many at once are no coincidence, and so more are yet to be reported."""
CURE_S = 0.6
"""A repair takes a lease and this: to notice the failure, plan, commit, and get a keyframe through. It is
also time enough to elect a leader."""
FRAMES_PER_HOP = 2.9
"""For a table or the time to cross the dark."""
FRAMES_PER_ROW = 0.1
"""To plan a patch and send its table."""
STARTS_S, STARTING_RELAYS = 0.9, 120
"""A machine takes so long to start so many relays. A larger city is taken to have more machines."""


def _many_of(mesh: Mesh) -> float:
    return min(MANY_RELAYS, len(mesh.relays) / 2)


def _count_failures(failed: Set[Link]) -> int:
    """Links that share a relay may be one failure."""
    if not failed or set.intersection(*map(set, failed)):
        return len(failed) and 1
    ends = set[int]()
    for pair in sorted(failed):
        ends.update(pair if ends.isdisjoint(pair) else ())
    return max(2, len(ends) // 2)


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
        self._patched_at: dict[int, int] = {}
        """When each relay's patch was due on the air."""
        self._dark_meanwhile = set[int]()
        """Those that have been dark since the last patch was begun. It may be all that has lit them."""
        self._cut_off_at: dict[int, int] = {}
        """When a failure took each relay's path, if that was lately. A repair since then proves nothing."""
        self._dead_until: dict[int, int] = {}
        """Each relay that was lately presumed dead, and until when that explains its silent links."""
        self._complaints = Complaints(mesh, beliefs, reach)
        self._away_since = self._looked_at = self._spread_at = self._unheard_count = 0
        self._rebooted_at = self._led_at = -self._frames(PROMISE_S)
        """When most relays were last rebooting, and when a leader may last have been at work."""
        self._failures = deque[tuple[int, int]]()
        """The recent frames in which failures were new, each with their number."""

    def take_mesh(self, mesh: Mesh) -> None:
        self._mesh = self._complaints.mesh = mesh
        self.many = _many_of(mesh)

    @property
    def to_patch(self) -> Set[int]:
        return self._patched_at.keys() | self._uncured | self.unheard

    @property
    def unheard(self) -> frozenset[int]:
        """Those of a returning district that may still be dead. They get only the patch."""
        return self._returning and self._returning & self._reach.returned()

    def needs_rescue(self, frame: int, plan: Plan, lease_frames: int, *, led: bool) -> bool:
        """Call in every frame outside a rescue, with the newest plan. It also moves `to_patch` on."""
        frames, beliefs, reach = self._frames, self._beliefs, self._reach
        if led or frame > self._looked_at + frames(DARK_S):
            self._led_at = frame
        failed = self._failed_links(frame)
        struck = self._struck(frame, failed)
        dark = self._dark = self._complaints.dark(frame, plan, lease_frames, self._cut_off_at, self.many)
        since = self._complaints.since
        late = {relay for relay in dark if frame >= since[relay] + frames(OVERDUE_S)}
        overdue = {relay for relay in late if beliefs.lights[relay] is Light.OVERDUE}
        self._choose_patch(frame, struck, overdue)
        if self._has_most_failed(frame, lease_frames):
            return True
        if struck and dark and frame < self._rebooted_at + frames(LAST_RESCUE_S):
            return True  # The reboot has already used up the time for a patch.
        missed = reach.beyond_rescue if led else reach.beyond_rescue - reach.stranded
        if len(missed) > len((struck | dark) - reach.beyond_rescue):
            return False
        if self._is_drenched(frame, failed) or self._is_too_large(frame, plan, lease_frames, struck, overdue):
            return True
        can_patch = led and not reach.lossy_everywhere
        return not can_patch and self._is_called(frame, lease_frames, late, overdue, led=led)

    def begin_patch(self, frame: int, lease_frames: int) -> frozenset[int]:
        """Whom the next repair is to patch. They stay so until what the patch uncovers has been heard."""
        new, self._dark_meanwhile = self._dark_meanwhile.union(self._uncured), set()
        self._patched_at = dict.fromkeys(new, frame + lease_frames) | self._patched_at
        returned = self._reach.returned()
        left_out = (returned & self._reach.stranded) - self._beliefs.links.presumed_dead
        is_new = (left_out and self._has_grown(frame)) or self._has_found_missing(frame)
        may_patch = is_new and not self._reach.is_crowded
        if may_patch and self._crossing_frames(returned) <= self._spare_frames(lease_frames):
            self._returning = frozenset(returned)
        return self.unheard.union(self._patched_at)

    def note_rescue(self, frame: int) -> None:
        """Call in every frame of a rescue."""
        self._complaints.note_rescue(frame, self._dark)
        self._beliefs.links.losses.downpour.note_rescue(frame)
        self.many_wait = len(self._reach.beyond_rescue) >= self.many
        self._away_since, self._rebooted_at = frame, -self._frames(PROMISE_S)
        self._uncured, self._patched_at, self._cut_off_at = frozenset(), {}, {}
        self._dark_meanwhile = set()

    def note_past_rescue(self, frame: int) -> None:
        """One ran until then, while nobody looked. So what relays had said by its end calls for no other."""
        self._complaints.rescued_until = max(self._complaints.rescued_until, frame)

    def _choose_patch(self, frame: int, struck: Set[int], overdue: Set[int]) -> None:
        """A patch turns urgent for a relay that is overdue, unless an earlier one is yet to reach it.

        It holds up the leader's improvements, so it is not kept for a relay that it has failed to light.
        """
        dark, reach, patched_at, frames = self._dark, self._reach, self._patched_at, self._frames
        unexplained = dark - self._cut_off_at.keys() - reach.stranded
        self._uncured = struck | dark if struck or len(dark) >= self.many else overdue | unexplained
        said_at = self._beliefs.word_at
        self.is_urgent = bool(
            any(said_at[r] >= patched_at[r] + frames(DARK_S) if r in patched_at else True for r in overdue)
            or (self.is_urgent and dark)
        )
        self.many_wait = len(dark | (reach.stranded - reach.returned())) >= self.many
        is_lately = self._has_grown(frame) or self._has_found_missing(frame)
        self._returning = self.unheard if is_lately else frozenset()
        if reach.is_crowded:  # There is room only for the few who need one most.
            self._uncured = overdue if len(dark) < self.many else frozenset()
        self._complaints.give_up(
            r for r in overdue if said_at[r] >= patched_at.get(r, frame) + frames(PROMISE_S)
        )
        if dark.isdisjoint(patched_at):
            self._patched_at = {r: at for r, at in patched_at.items() if at + frames(NEWS_S) > frame}
        self._dark_meanwhile = self._dark_meanwhile.union(self._uncured) if self._patched_at else set()

    def _is_called(
        self, frame: int, lease_frames: int, late: Set[int], overdue: Set[int], *, led: bool
    ) -> bool:
        """Whether somebody is overdue. A leader that has only just been lost may soon have a successor."""
        frames, since = self._frames, self._complaints.since
        if not led and frame < self._led_at + frames(CURE_S):
            last_frames = frames(LAST_RESCUE_S) - lease_frames
            late = {relay for relay in late if self._led_at < since[relay] + last_frames <= frame}
        late = late and late - self._reach.beyond_rescue
        return len(late) >= self.many or not late.isdisjoint(overdue)

    def _are_still_dark(self, dark: Set[int], frame: int) -> bool:
        """Word that a few have video again may have been lost. The words of many only queue."""
        said_since = frame - self._frames(DARK_S)
        return len(dark) >= self.many or any(self._beliefs.word_at[relay] >= said_since for relay in dark)

    def _is_too_large(
        self, frame: int, plan: Plan, lease_frames: int, struck: Set[int], overdue: Set[int]
    ) -> bool:
        """Whether a tenth of the city is still dark, and cannot wait for repairs and patches any longer.

        Words from the dark are slow. So those who have spoken since it fell stand for the whole district.
        """
        frames, dark, relays = self._frames, self._dark, len(self._mesh.relays)
        if not dark:
            return False
        since, said_at = median_low(self._complaints.since[relay] for relay in dark), self._beliefs.word_at
        failures = max((count for at, count in self._failures if at >= since), default=0)
        if overdue and failures >= MASS_FAILURES and len(struck) >= LARGE_SHARE * relays:
            return True  # Those that an earlier blow left dark cannot wait for words about this one.
        sure = dark if failures >= MASS_FAILURES or len(dark) >= self.many else overdue
        if not failures and len(dark) >= self.many:
            sure = self._with_paths(plan, dark)
        district = self._patched_at.keys() | struck | dark | self._reach.below(plan, sure)
        heard = sum(relay in dark or said_at[relay] > since + frames(DARK_S) for relay in district)
        if (share := len(district) / relays * len(dark) / heard) < SMALL_SHARE:
            return False
        last_frame = since + frames(LAST_RESCUE_S) - lease_frames
        # A queue on every gateway's line explains any darkness, and would hold up a rescue too.
        is_fed = any(self._beliefs.lines.is_proven(frame, gateway) for gateway in self._mesh.gateways)
        is_unknown = failures >= MASS_FAILURES or (self._patched_at and overdue and is_fed and not failures)
        if (is_unknown and share >= LARGE_SHARE) or (failures != 1 and self._reach.is_crowded):
            return True
        hops = self._reach.depth(district | self._cut_off_at.keys())
        if FRAMES_PER_HOP * hops > self._spare_frames(lease_frames):
            return True  # A table would be too slow, and so would a rescue once the leases there lapse.
        if failures != 1:  # Only one failure's repair is sure enough to be waited for to the last.
            last_frame -= round(self._crossing_frames(district))
        return frame >= last_frame and self._are_still_dark(dark, last_frame)

    def _with_paths(self, plan: Plan, dark: Set[int]) -> set[int]:
        """If neither a report nor loss explains their darkness, anything on their paths may have failed."""
        found, losses = set(dark), self._beliefs.links.losses
        for relay in dark:
            while (parent := plan.rows[relay].parent) is not None and parent not in found:
                if losses.is_lossy(link(relay, parent)) or plan.rows[parent].parent is None:
                    break
                found.add(relay := parent)
        return found

    def _is_drenched(self, frame: int, failed: Set[Link]) -> bool:
        """In a heavy downpour, word of darkness would come too late. Its worst links read as down.

        So do those of a relay that is dead, or has just rebooted and is heard before its neighbours' news is.
        """
        links = self._beliefs.links
        downpour, is_felt = links.losses.downpour, not self._reach.owed.isdisjoint(self._beliefs.lights)
        lately = {relay: until for relay, until in self._dead_until.items() if frame < until}
        self._dead_until = lately | dict.fromkeys(links.presumed_dead, frame + self._frames(BURST_NEWS_S))
        dead = self._dead_until.keys() | self._reach.missing.since.keys() if self._dark else set()
        silent = [pair for pair in failed if self._dark and dead.isdisjoint(pair)]
        return downpour.is_wide(silent) and (downpour.is_heavy or is_felt)

    def _has_grown(self, frame: int) -> bool:
        return frame < self._reach.grown_at + self._frames(PROMISE_S)

    def _has_found_missing(self, frame: int) -> bool:
        found_at = self._reach.missing.found_at
        return found_at is not None and frame < found_at + self._frames(PROMISE_S)

    def _spare_frames(self, lease_frames: int) -> int:
        """How long a table may take to cross the dark, if a rescue is still to be in time after it."""
        return self._frames(LAST_RESCUE_S - DARK_S - CURE_S) - lease_frames

    def _crossing_frames(self, district: Set[int]) -> float:
        """For a patch to be planned, and for its table to cross the district hop by hop."""
        return FRAMES_PER_ROW * len(district) + FRAMES_PER_HOP * self._reach.depth(district)

    def _failed_links(self, frame: int) -> Set[Link]:
        """The usable links that have lately gone down, and for longer than a burst."""
        links = self._beliefs.links
        if not (self._cut_off_at or self._reach.cut_off or self._dark):
            return frozenset()
        return (links.lost_since(frame - self._frames(NEWS_S)) & links.reported) - links.losses.unusable

    def _struck(self, frame: int, failed: Set[Link]) -> Set[int]:
        """Those that have lately lost their path, if more than one relay or link has failed."""
        lately, reach = frame - self._frames(NEWS_S), self._reach
        earlier = {relay: at for relay, at in self._cut_off_at.items() if at > lately}
        self._cut_off_at = dict.fromkeys(reach.cut_off, frame) | earlier
        while self._failures and self._failures[0][0] < frame - self._frames(PROMISE_S):
            self._failures.popleft()
        if (count := _count_failures(failed)) > (not self._cut_off_at):
            self._failures.append((frame, count))
        if count <= 1:
            return frozenset()
        return (
            (self._cut_off_at.keys() | reach.missing.orphans) & reach.owed
        ) - self._beliefs.links.presumed_dead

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
