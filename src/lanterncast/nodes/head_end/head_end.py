"""The head-end: it feeds the gateways with packets, slot tables and stamps.

It is the only authority on which epoch runs when (`leases`), so the stream outlives the controllers.
Invariant: it stamps only committed epochs, in rising order, starting from one that is no older than any that
a predecessor stamped, and it switches only past every horizon that a predecessor can have given.

A `Legacy` tells it which epoch that is, and it usually just goes on renewing the stamp. Without one it needs
a commit that was the newest after it began, and once air time has run it starts in that commit's rescue.
One that has to wait for that commit stamps a `FallbackRescue` meanwhile, if all the gateways vouch for it.
Only a commit that names a rescue can end it, so no plan that was made without its news overtakes it.
"""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder, ladder_of
from lanterncast.model.score import guaranteed_layers
from lanterncast.nodes.head_end.advisories import Advisories
from lanterncast.nodes.head_end.dispatch import Dispatch
from lanterncast.nodes.head_end.fallback_rescue import FallbackRescue
from lanterncast.nodes.head_end.haste import Haste
from lanterncast.protocol.messages.cable import (
    STATUS_EVERY_FRAMES,
    Alarm,
    Commit,
    Committed,
    Feed,
    HeadEndStatus,
    Heartbeat,
    Legacy,
    Report,
    Voucher,
    is_rescue,
)
from lanterncast.protocol.messages.leases import CABLE_FRAMES, Lessor
from lanterncast.protocol.messages.tenure import added_gateways, removed_gateways
from lanterncast.protocol.messages.wards import assign_wards
from lanterncast.video.stream.keyframes import SPACING_TICKS, KeyframeRequest
from lanterncast.video.stream.packets import Packetizer
from lanterncast.video.stream.picture import PICTURES_PER_S, EncodedPicture, tick_at

SHORTEST_EPOCH_FRAMES = 4
"""A radio keeps only the greatest stamp, and its relay must still be handed one for every epoch."""
IDLE_S = 0.5
"""An epoch that changes nothing on the air waits this long for a newer one, so as not to delay it."""
LIGHTING_TICKS, LIGHTING_EVERY_TICKS = 2 * PICTURES_PER_S, PICTURES_PER_S // 3
"""After its start, relays join one by one, so for this long keyframes are frequent."""
ENCORE_TICKS, ENCORE_S = 13, 5.0
"""A dark district joins an epoch hop by hop, and its far end can miss the epoch's keyframe. So for a
while after a failure, another follows so many ticks later."""
ALARM_S = 0.5
"""An older alarm is ignored. A controller repeats one for as long as it holds."""


class HeadEnd:
    def __init__(
        self,
        mesh: Mesh,
        nonce: int,
        first_frame: int,
        inherited: Legacy | None = None,
        *,
        first_seqs: Sequence[int] = (),
        paired: bool = False,
        plan_key: bytes | None = None,
    ) -> None:
        self.packetizer = Packetizer(mesh.radio, mesh.layers, first_frame, first_seqs)
        self.approved_epoch = math.inf
        """It starts no newer one. Of two head-ends, each must first let the arbiters know (`legacy`)."""
        self.aired_epoch = math.inf
        """It calls no epoch settled that is newer than this, the newest that a gateway has run."""
        self.paced_from = 0
        """Until this frame, packets go to the gateways as soon as they are made."""
        self.lags: Sequence[int] = ()
        """How late its feeds are, at each gateway that gets them."""
        self.has_notices = False
        """Whether its pictures carry any."""
        self.epoch = 0
        """The newest ordinary one that it holds."""
        self.running_epoch = 0
        self.fallback_rescue = (
            FallbackRescue(mesh, nonce, first_frame) if first_frame and not inherited else None
        )
        """Until it stamps an epoch of a commit that it holds."""
        self.may_stop_the_gap = not paired
        """Of two, only while neither can inherit an epoch that the fallback rescue would overtake."""
        self._mesh, self._gateways = mesh, len(mesh.gateways_ever)
        self._nonce = nonce
        self._inherited, self._seamless = inherited, bool(first_seqs)
        self._wanted_epoch = inherited.epoch if inherited else 0
        self._clear_frame = 0
        """From here on its own horizon is past every predecessor's."""
        self._frame = self._first_frame = first_frame
        self._dispatch = Dispatch(mesh, assign_wards(mesh), plan_key)
        self._lessor: Lessor | None = None
        self._waiting: Commit | None = None
        self._announced: Commit | None = None
        """Its rows are on their way, and its stamp follows in `_switch_frame`."""
        self._announce_frame = self._switch_frame = 0
        self._last_announced: Commit | None = None
        self._starts: list[tuple[int, int, Commit]] = []
        """The epochs that are stamped but not yet running, each after its first frame, with its commit."""
        self._running: list[Commit] = []
        self._runs_without = self._removed = frozenset[str]()
        self._reported_epoch, self._owes_orders = 0, False
        self._advisories, self._haste = Advisories(mesh), Haste(mesh)
        self._keyframe_requests: list[KeyframeRequest] = []
        self._status_polls = self._settled_epoch = 0
        self._running_ladder: Ladder | None = None
        self._alarm_frame: int | None = None
        self._rescue = self._rescue_start = self._keyframe_tick = 0

    @property
    def ladder(self) -> Ladder:
        """What to encode for. It shrinks before the slots do and grows after them, so no queue builds."""
        coming = (*self._running, self._waiting, self._announced, *(commit for *_, commit in self._starts))
        ladders = [ladder_of(self._mesh, commit.plan) for commit in coming if commit]
        return tuple(map(min, zip(self._running_ladder or self._mesh.whole_ladder, *ladders, strict=True)))

    @property
    def commit(self) -> Commit | None:
        """The newest that it holds."""
        return self._waiting or self._last_announced

    @property
    def status(self) -> HeadEndStatus:
        start = self._frame + 1
        if self._lessor is not None:
            stamp = self._lessor.stamp
            start = stamp.start if stamp.epoch == self.epoch else stamp.horizon
        inherited = self._inherited.epoch if self._inherited else 0
        rescue, serial = (self._rescue, self._rescue_start), self.commit.orders.serial if self.commit else 0
        return HeadEndStatus(self._nonce, self.epoch, start, self._settled_epoch, *rescue, inherited, serial)

    @property
    def legacy(self) -> Legacy | None:
        """None until it knows what its predecessors may have stamped."""
        stamp = self._lessor.stamp if self._lessor else None
        knows = self._wanted_epoch and (
            self.epoch or self._inherited
        )  # A fallback rescue is never inherited.
        return Legacy(self._wanted_epoch, stamp, added_gateways(self._mesh)) if knows else None

    def gateways_added_by(self, frame: int) -> frozenset[str]:
        """In the epochs that it has started by then."""
        started = self._running + [commit for start, _, commit in self._starts if start <= frame]
        return added_gateways(started[-1].orders.mesh_in(self._mesh)) if started else frozenset()

    def gateways_removed(self, so_far: frozenset[str]) -> frozenset[str]:
        """One joins them once a gateway that stays has run an epoch without it, as none may be able to.
        It leaves them with the first commit that has it again."""
        if self._running and self._reported_epoch >= self.running_epoch:
            so_far = self._runs_without
        return so_far & removed_gateways(self._mesh) if so_far and self.epoch else so_far

    @property
    def is_at_rest(self) -> bool:
        """Whether no packet is queued, and no switch is waiting to be stamped."""
        return (
            not self.packetizer.backlog_frames and (legacy := self.legacy) is not None and legacy.is_running
        )

    def hear(self, message: Committed | Alarm | Voucher) -> None:
        if isinstance(message, Voucher):
            if self.fallback_rescue:
                self.fallback_rescue.hear(message)
            return
        if isinstance(message, Alarm):
            if message.rescue:
                self._alarm_frame = message.frame
            else:
                now = tick_at(self._mesh.radio, self._frame)
                self._keyframe_requests.append(KeyframeRequest(now, urgent=False))
            return
        commit = message.commit
        inherited = self._inherited
        newest = commit.plan.epoch + 1 >= inherited.epoch if inherited else message.nonce == self._nonce
        proven = self.epoch > 0 or newest
        if proven and commit.plan.epoch > self.epoch and (mesh := commit.mesh_in(self._mesh)):
            self._mesh = mesh
            skipped_keyframe = self._waiting is not None and self._waiting.keyframe
            self._waiting = replace(commit, keyframe=commit.keyframe or skipped_keyframe)
            self.epoch = commit.plan.epoch
            guaranteed = guaranteed_layers(mesh, commit.plan, commit.orders.least_mbps_in(mesh))
            self._dispatch.note(commit.plan, mesh, guaranteed, commit.down_links)
            wait_s = IDLE_S if self._is_idle(self._waiting) else 0
            self._announce_frame = self._frame + self._mesh.radio.frames(wait_s)
            if inherited and inherited.is_running and self.epoch <= inherited.epoch:
                self._carry_on(commit, inherited)

    def hear_leader(self, heartbeat: Heartbeat) -> None:
        self._owes_orders = self.commit is not None and heartbeat.serial < self.commit.orders.serial

    def hear_report(self, report: Report) -> None:
        self._haste.hear(report, self._mesh)
        self.aired_epoch = max(self.aired_epoch, report.epoch)
        if report.gateway not in self._mesh.retired and report.gateway not in self._mesh.uncabled:
            self._reported_epoch = max(self._reported_epoch, report.epoch)
        for ward, held in report.wants:
            self._dispatch.answer(self._frame, report.gateway, ward, held, report.held)

    def add_picture(self, picture: EncodedPicture) -> bool:
        return self.packetizer.add(picture)

    def tick(self, frame: int) -> Feed | None:
        self._frame = frame
        paced, hasty = frame >= self.paced_from, self._haste.is_on(frame)
        packets = self.packetizer.take(frame, self._running_ladder, paced=paced, hasty=hasty)
        self._keyframe_requests += self._haste.take_requests(frame)
        self._move_on(frame)
        if self._lessor is None or self._last_announced is None:
            return self._stop_the_gap(frame, packets)
        self._lessor.renew(frame)
        aired = self._lessor.stamp.epoch <= self.aired_epoch
        if aired and self._lessor.has_settled(frame) and frame >= self._clear_frame:
            self._settled_epoch = self._lessor.stamp.epoch
        while self._starts and self._starts[0][0] <= frame:
            _, epoch, commit = self._starts.pop(0)
            if (
                epoch > self.running_epoch
            ):  # Or the fallback rescue has run it, at a pace that its queues still need.
                self._running_ladder = commit.plan.ladder
            self.running_epoch, self._running = epoch, [commit]
            self._runs_without = removed_gateways(commit.orders.mesh_in(self._mesh))
        self._removed = self.gateways_removed(self._removed)
        commit = self._last_announced
        if self._is_rescuing():
            self._keep_keyframes_coming(frame)
        stamp, pieces, fingerprint = self._lessor.stamp, self._dispatch.take(), commit.site_fingerprint
        on_air = self._running + [coming for *_, coming in self._starts]
        advisory = self._advisories.at(
            frame, on_air, rescuing=self._is_rescuing(), has_notices=self.has_notices
        )
        return Feed(
            stamp,
            pieces,
            packets,
            fingerprint,
            frame,
            None,
            commit.rescue_lease_frames,
            advisory,
            self._gateways,
            self._removed,
        )

    def take_status(self) -> HeadEndStatus | None:
        """Call once a tick."""
        self._status_polls += 1
        if self.epoch and self._status_polls % STATUS_EVERY_FRAMES:
            return None
        owed, self._owes_orders = self.commit if self._owes_orders else None, False
        return replace(self.status, orders=owed.orders) if owed else self.status

    def take_keyframe_requests(self) -> list[KeyframeRequest]:
        """They are made as an epoch is stamped, well before it starts."""
        requests, self._keyframe_requests = self._keyframe_requests, []
        return requests

    def _stop_the_gap(self, frame: int, packets: list[tuple[int, int, bytes]]) -> Feed | None:
        if not (
            self.may_stop_the_gap
            and self.fallback_rescue
            and (feed := self.fallback_rescue.feed(frame, packets))
        ):
            return None
        if not self._wanted_epoch:
            self._wanted_epoch = feed.stamp.epoch  # Even a store that has lost commits cannot take it back.
            self._keyframe_tick = tick_at(self._mesh.radio, feed.stamp.start) + 1
            self._keyframe_requests.append(KeyframeRequest(self._keyframe_tick, urgent=True))
        if frame >= feed.stamp.start:
            self.running_epoch = feed.stamp.epoch
        self._keep_keyframes_coming(frame)
        return feed

    def _keep_keyframes_coming(self, frame: int) -> None:
        """Relays join a rescue one by one, and each needs one."""
        if tick_at(self._mesh.radio, frame) >= self._keyframe_tick:
            self._keyframe_tick += SPACING_TICKS
            self._keyframe_requests.append(KeyframeRequest(self._keyframe_tick, urgent=False))

    def _is_rescuing(self) -> bool:
        """Whether it stamps a rescue, and holds no commit that ends it."""
        ends = (commit.ends_rescue for commit in (self._waiting, self._last_announced) if commit)
        return self._rescue > max(ends, default=0)

    def _move_on(self, frame: int) -> None:
        last, waiting = self._last_announced, self._waiting
        if waiting and last and self._is_too_short(waiting):
            waiting = None
        alarmed = last and self._is_alarmed(last, frame) and not self._is_too_short(last)
        if last and alarmed and (self._announced or frame >= self._switch_frame):
            self._stamp_if_approved(last.plan.epoch + 1, last, frame)
        may_follow = waiting and waiting.ends_rescue >= self._rescue and not self._announced
        if waiting and may_follow and frame >= max(self._announce_frame, self._switch_frame):
            self._announce(waiting, frame)
        if (commit := self._announced) and frame >= self._switch_frame and self._has_drained(commit, frame):
            knows = self._lessor or self._inherited or not self._first_frame
            restarted = not knows and commit.rescue_lease_frames > 0
            self._stamp_if_approved(commit.plan.epoch + restarted, commit, frame)

    def _is_too_short(self, commit: Commit) -> bool:
        """Whether its stamps would all arrive expired, to light nobody and make a ragged switch."""
        return min(self.lags, default=0) >= commit.longest_lease_frames > 0

    def _stamp_if_approved(self, epoch: int, commit: Commit, frame: int) -> None:
        """Once it or a predecessor has asked for a commit's rescue, it does not go back to the commit."""
        self._wanted_epoch = max(self._wanted_epoch, epoch)
        if self._wanted_epoch <= self.approved_epoch:
            self._stamp(self._wanted_epoch, commit, frame)

    def _carry_on(self, commit: Commit, inherited: Legacy) -> None:
        """Renews a predecessor's stamp, which the arbiters approved before it was given."""
        assert inherited.stamp
        stamp, frame = inherited.stamp, self._frame
        lease_frames = commit.rescue_lease_frames if is_rescue(stamp.epoch) else commit.lease_frames
        self._announce(commit, frame)
        self._announced, self._running_ladder = None, commit.plan.ladder
        self._lessor = Lessor(stamp.epoch, frame, lease_frames, 0)
        self._lessor.stamp = stamp
        self._starts.append((stamp.start, stamp.epoch, commit))
        self._wait_out_predecessors(commit, lease_frames)
        now = tick_at(self._mesh.radio, frame)
        if is_rescue(stamp.epoch):
            self._rescue, self._rescue_start, self._keyframe_tick = stamp.epoch, stamp.start, now
        elif not self._seamless:
            self._light_up(now, now)

    def _light_up(self, now: int, start: int) -> None:
        ticks = range(now + -now % LIGHTING_EVERY_TICKS, start + LIGHTING_TICKS, LIGHTING_EVERY_TICKS)
        self._keyframe_requests += [KeyframeRequest(tick, urgent=False) for tick in ticks]

    def _wait_out_predecessors(self, commit: Commit, lease_frames: int) -> None:
        """It must not stamp so far ahead at once: the next commit may allow only for this one's lease."""
        self._clear_frame = self._first_frame + commit.longest_lease_frames - lease_frames
        self._switch_frame = max(self._switch_frame, self._clear_frame)

    def _is_alarmed(self, last: Commit, frame: int) -> bool:
        if self._lessor and self._lessor.stamp.epoch < self._wanted_epoch == last.plan.epoch + 1:
            return True
        oldest = frame - self._mesh.radio.frames(ALARM_S)
        recent = self._alarm_frame is not None and self._alarm_frame >= oldest
        if not (recent and self._lessor and last.rescue_lease_frames) or is_rescue(self._lessor.stamp.epoch):
            self._alarm_frame = None
        return self._alarm_frame is not None

    def _has_drained(self, commit: Commit, frame: int) -> bool:
        """A keyframe that was encoded for wider slots would be late in thinner ones, so it goes first."""
        if self._lessor is None:
            return True
        running, ladder = self._running_ladder or self._mesh.whole_ladder, ladder_of(self._mesh, commit.plan)
        return self.packetizer.can_shrink(running, ladder, max(0, self._lessor.stamp.horizon - frame))

    def _is_idle(self, commit: Commit) -> bool:
        """Whether it changes only listeners' parents, which relays do not use."""
        last = self._last_announced
        if last is None or commit.keyframe or commit.lease_frames > last.lease_frames:
            return False
        if commit.mesh_fingerprint != last.mesh_fingerprint:
            return False
        same_slots = all(
            new == old or not (new.most_layers or old.most_layers)
            for new, old in zip(commit.plan.rows, last.plan.rows, strict=True)
        )
        return same_slots and commit.plan.ladder == last.plan.ladder

    def _announce(self, commit: Commit, frame: int) -> None:
        """A sender with one slot passes on one piece a frame."""
        pieces = self._dispatch.announce(frame, commit.hops, commit.lease_frames, commit.orders.format)
        self._waiting, self._announced, self._last_announced = None, commit, commit
        self._gateways = len(commit.orders.mesh_in(self._mesh).gateways_ever)
        self._switch_frame = frame + pieces - 1 if self._lessor else frame

    def _stamp(self, epoch: int, commit: Commit, frame: int) -> None:
        """`epoch` is the commit's own, or its rescue."""
        first, rescue = self._lessor is None, is_rescue(epoch)
        lease_frames = commit.rescue_lease_frames if rescue else commit.lease_frames
        meanwhile, self.fallback_rescue = self.fallback_rescue and self.fallback_rescue.lessor, None
        if self._lessor is None:
            self._lessor = Lessor(epoch, self._first_frame, lease_frames, commit.longest_lease_frames)
            if meanwhile:
                self._lessor.stamp = meanwhile.stamp
        if self._lessor.stamp.epoch < epoch or not first:
            late_frames = max((lag for lag in self.lags if lag > CABLE_FRAMES), default=0)
            # By the time of a rescue, a later commit may have forgotten this one's longest lease.
            longest = lease_frames if rescue else commit.longest_lease_frames
            self._lessor.switch(epoch, frame, lease_frames, late_frames, longest)
        start_frame = self._lessor.stamp.start
        self._starts.append((start_frame, epoch, commit))
        self._announced, self._switch_frame = None, frame + SHORTEST_EPOCH_FRAMES
        if first and self._inherited:
            self._wait_out_predecessors(commit, lease_frames)
        now, start = (tick_at(self._mesh.radio, at - 1) + 1 for at in (frame, max(frame, start_frame)))
        requests = self._keyframe_requests
        if rescue:
            self._rescue, self._rescue_start, self._keyframe_tick = epoch, start_frame, start
            requests.append(KeyframeRequest(start, urgent=True))
        elif first:
            self._light_up(now, start)
        elif commit.keyframe:
            requests.append(KeyframeRequest(start, urgent=True))
            if frame < max(commit.trouble_frame, self._rescue_start) + self._mesh.radio.frames(ENCORE_S):
                requests.append(KeyframeRequest(start + ENCORE_TICKS, urgent=False))
