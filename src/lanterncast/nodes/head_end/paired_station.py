"""One of two head-ends. It is active only in a `Tenure`, each of which begins with a new `HeadEnd`.

Invariant: pictures, stamps and packets leave only in frames of a tenure. A tenure numbers them from its first
frame, above all that came before, unless it holds a `Baton` that nobody else can have used, or `Copies` of
all that can have left.

In a planned hand-over the standby starts its encoder, and once that runs the active one names the picture
at which they change. It sends those before, resigns, and passes the baton. Relays then see only a keyframe.

A standby also starts its encoder as soon as the active one falls silent. So when that one's term is over, it
has pictures that follow closely on those in its copy, and the delay hides the takeover.

One that has just taken over, woken or been cut off may soon be lost again. So for a term its video queues
in the gateways, where it outlives the tenure.
"""

import math
from collections.abc import Iterable, Iterator

from msgspec import UNSET

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder
from lanterncast.nodes.head_end.alarm import DarknessWatch
from lanterncast.nodes.head_end.copies import Copies
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.head_end.lines import Mail
from lanterncast.nodes.head_end.peer import Peer
from lanterncast.nodes.head_end.station import Station
from lanterncast.nodes.head_end.tenure import Standing, Tenure
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    GATEWAY,
    HEAD_END,
    Baton,
    Claim,
    Commit,
    Committed,
    Detour,
    Feed,
    Forward,
    Grant,
    Message,
    Report,
    Word,
)
from lanterncast.protocol.messages.copies import NO_PICTURE, Copy
from lanterncast.protocol.messages.formats import SECOND
from lanterncast.protocol.messages.signing import is_signed, signed
from lanterncast.protocol.messages.tenure import (
    CLAIM_EVERY_FRAMES,
    Arbiters,
    added_gateways,
    removed_gateways,
)
from lanterncast.video.stream.keyframes import SPACING_TICKS, KeyframeRequest
from lanterncast.video.stream.picture import GAP_S, PICTURES_PER_S, EncodedPicture, tick_at

KEPT_COMMITS = 4
SHORT_BACKLOG_S = 0.08
"""A hand-over waits for a backlog this short, so that its keyframe does not queue behind another."""
PATIENCE_S = 1.0
"""It waits no longer than this for that. A request that no standby can meet in twice the time is dropped."""
NOTICE_S = 0.1
"""The picture at which they change is so far ahead that the standby has not yet begun it."""
SILENCE_S = 0.07
"""With an encoder's start and a picture's interval on either side, this is less than `GAP_S`."""


class PairedStation(Station):
    """One of two."""

    def __init__(
        self,
        mesh: Mesh,
        nonce: int,
        first_frame: int,
        head_end_index: int,
        controllers: int,
        plan_key: bytes | None = None,
        watch: DarknessWatch | None = None,
    ) -> None:
        super().__init__(mesh, nonce, first_frame, plan_key, watch)
        self.head_end = None
        arbiters = Arbiters.of(mesh, controllers)
        self._mesh, self._head_end_index, self._term_frames = mesh, head_end_index, arbiters.term_frames
        self._tenure, self._peer = Tenure(arbiters, head_end_index, nonce, first_frame), Peer(arbiters)
        self._commits: dict[int, Commit] = {}
        self._frame = self._idle_since = first_frame
        self._asked_frame: int | None = None
        self._cut_tick: int | None = None
        self._leaving = self._retiring = self._shooting = False
        self._given: Baton | None = None
        self._offered: Baton | None = None
        self._held: list[EncodedPicture] = []
        """Made while the other was leaving, or silent."""
        self._copies, self._active_frame = Copies(mesh.radio), first_frame
        """The second is when either was last known to be active."""
        self._silence_frames = max(mesh.radio.frames(SILENCE_S), CLAIM_EVERY_FRAMES)
        self._woken_pictures = self._keyframe_tick = 0
        self._number = self._picture_frame = self._resend_frame = 0
        self._has_keyframe = self._records = False
        self._said_to_gateways: object = None
        self._last_ladder, self._records_from = mesh.whole_ladder, first_frame + mesh.radio.frames(PATIENCE_S)

    @property
    def unaired_ladder(self) -> Ladder | None:
        return self._last_ladder if self._records else None

    @property
    def ladder(self) -> Ladder | None:
        if self.head_end:
            return None if self._leaving else self.head_end.ladder
        return self._successors_ladder() or self._waking_ladder()

    @property
    def is_rehearsing(self) -> bool:
        word = self._peer.word(self._frame)
        return not self.head_end and self.ladder is not None and not (word and word.leaving_ladder)

    def _successors_ladder(self) -> Ladder | None:
        """For a standby whose pictures may be aired, from the first keyframe on."""
        if (word := self._peer.word(self._frame)) and word.leaving_ladder:
            return word.leaving_ladder
        is_silent = self._frame - self._active_frame > self._silence_frames and not self._retiring
        copy = self._copies.fresh(self._frame) if is_silent and self.is_second_format else None
        return copy.ladder if copy else None

    def _waking_ladder(self) -> Ladder | None:
        word = self._peer.word(self._frame)
        return word.waking_ladder if word and word.waking_ladder is not UNSET else None

    def hear(self, message: Message, *, direct: bool = True) -> list[Mail]:
        match message:
            case Detour(self._head_end_index, inner):
                return self.hear(inner, direct=False)
            case Claim():
                return list(self._to_peer(self._answer(message)))
            case Grant() if message.head_end_index == self._head_end_index:
                self._tenure.hear_grant(message)
                self._peer.hear_grant(message, self._frame)
            case Word():
                if self._peer.has_missed_a_word(message) and self.head_end:
                    self._copies.send_again()
                self._peer.hear_word(message, self._frame, direct=direct)
                self._offered = message.baton
                self._active_frame = max(self._frame, message.frame) if message.active else self._active_frame
            case Copy() if not self.head_end and is_signed(message, self._plan_key):
                self._copies.hear(message)
                self._active_frame = max(self._frame, self._active_frame)
            case Report():
                message = self._peer.less_the_way_round(message)
            case Forward(gateway, feed):
                return [(gateway, feed)]
            case Committed(commit) if self._can_use(message):
                self._commits[commit.plan.epoch] = commit
                self._commits = dict(sorted(self._commits.items())[-KEPT_COMMITS:])
                if self.head_end and self.head_end.legacy is None:
                    mesh = commit.orders.mesh_in(self._mesh)
                    self._tenure.doubt(added_gateways(mesh), self._frame + 1, removed_gateways(mesh))
                    if self._tenure.standing is not Standing.ACTIVE:
                        self._end_tenure(self._frame + 1)
        return super().hear(message)

    def tick(self, frame: int, pictures: Iterable[EncodedPicture]) -> list[Mail]:
        if self.head_end and frame - self._frame > self._term_frames // 3:
            self._wake(frame, self.head_end)
        pictures = list(pictures)
        self._frame, self._held = frame, [*self._held, *pictures][-PICTURES_PER_S:]
        self._woken_pictures = self._woken_pictures + len(pictures) if self._waking_ladder() else 0
        self._darkness_alarm.tick(frame)
        was_leaving = self._leaving, self._cut_tick
        self._change_over(frame)
        self._keep_recording(frame)
        mail: list[Mail] = []
        if head_end := self.head_end:
            head_end.approved_epoch = self._tenure.approved_epoch
            head_end.packetizer.approved_picture = self._tenure.approved_picture
            if frame < head_end.paced_from:
                self._lines.expect_burst()
            head_end.may_stop_the_gap = self._tenure.have_both_forgotten
            mail += self._lines.fit(self._act(frame, self._numbered(self._held)))
            self._tenure.remove_gateways(head_end.gateways_removed(self._tenure.removals.leaving), frame)
            self._held, self._active_frame = [], frame
            self._copies.note_frame(head_end.packetizer)
            self._begin_to_leave(frame, head_end)
            if feeds := {to: feed for to, feed in mail if isinstance(feed, Feed)}:
                mail += self._to_peer(self._peer.forwards(frame, feeds))
        shooting = (self.ladder if head_end else self._successors_ladder()) is not None
        cut_tick = word.cut_tick if (word := self._peer.word(frame)) and word.cut_tick is not UNSET else 0
        if shooting and (not self._shooting or cut_tick > self._keyframe_tick):
            self._keyframe_tick = max(tick_at(self._mesh.radio, frame), cut_tick)
            self._keyframe_requests.append(KeyframeRequest(self._keyframe_tick, urgent=True))
        self._shooting = shooting
        marks = self._marks(frame)
        mark = (self._copies.mark if head_end else NO_PICTURE) if marks else None
        claim = self._tenure.claim(frame, head_end.legacy if head_end else None, mark)
        if head_end and marks:
            mail += self._copies_to_peer(frame, head_end, has_claim=claim is not None)
        else:
            self._copies.send_again()
        if claim or (self._leaving, self._cut_tick) != was_leaving:
            mail += self._to_peer(self._words(frame))
        if claim:
            mail += self._to_peer([claim])
            mail += [(to, claim) for to in (*self._gateways_for(claim), CONTROLLER)]
        return mail

    def _marks(self, frame: int) -> bool:
        return self.is_second_format and self._peer.may_copy(frame, self._head_end_index)

    def _answer(self, claim: Claim) -> Iterator[Copy | Grant]:
        """A successor that counts this grant must hold all that its mark covers."""
        grant, copy = self._tenure.hear_claim(claim, self._frame), self._copies.fresh(self._frame)
        is_needed = grant.granted and grant.mark is not UNSET and not claim.legacy
        if is_needed and copy and self._copies.mark != NO_PICTURE:
            yield signed(copy, self._plan_key)
        yield grant

    def _copies_to_peer(self, frame: int, head_end: HeadEnd, *, has_claim: bool) -> Iterator[Mail]:
        """They go before the claim that marks them. If it may be cut off, any one claim may be all that gets
        through, so each has them all."""
        if has_claim and not self._tenure.is_backed_since(frame - self._term_frames // 2):
            self._copies.send_again()
            head_end.paced_from = frame + self._term_frames
        copies = (signed(copy, self._plan_key) for copy in self._copies.take_unsent())
        yield from self._to_peer(copies) if self._peer.word(frame) else ((HEAD_END, copy) for copy in copies)

    def _wake(self, frame: int, head_end: HeadEnd) -> None:
        """After a pause. If its own next picture would come too late, the standby has some that do not."""
        head_end.paced_from = frame + self._term_frames
        is_late = frame - self._picture_frame > self._mesh.radio.frames(GAP_S)
        word = self._peer.word(self._frame)
        has_heir = word is not None and word.can_take_over(head_end.epoch)
        if is_late and has_heir and self._marks(self._frame) and self._copies.fresh(frame):
            self._tenure.resign(frame)

    def _add(self, head_end: HeadEnd, picture: EncodedPicture) -> None:
        if head_end.add_picture(picture):
            unsigned = self.signer.unsigned if self.signer else b""
            self._copies.note_picture(head_end.packetizer, head_end.ladder, unsigned)

    def _gateways_for(self, claim: Claim) -> list[str]:
        """Where they are many, near ones are sent only news and every other renewal."""
        said = claim.nonce, claim.stands, claim.legacy and (claim.legacy.epoch, claim.legacy.removals)
        is_left_out = said == self._said_to_gateways and self._lines.bundling.every_frames > 1
        self._said_to_gateways = None if is_left_out else said
        return sorted(self._peer.far_gateways) if is_left_out else [GATEWAY]

    def hand_over(self, *, for_good: bool = False) -> None:
        self._retiring |= for_good
        if self.head_end and self._asked_frame is None:
            self._asked_frame = self._frame

    def is_needed(self) -> bool:
        word = self._peer.word(self._frame)
        return word is not None and not (word.active or word.retiring)

    def _to_peer(
        self, messages: Iterable[Claim | Grant | Word | Copy | Forward | Committed]
    ) -> Iterator[Mail]:
        go_betweens = self._peer.go_betweens(self._frame)
        for message in messages:
            yield HEAD_END, message
            for go_between in go_betweens:
                yield go_between, Detour(1 - self._head_end_index, message)

    def _keep_recording(self, frame: int) -> None:
        """One whose tenure has lapsed goes on at once. Any other leaves time for a takeover, and of two that
        both record, the second gives way."""
        other, patience_frames = self.active_other(frame), self._mesh.radio.frames(PATIENCE_S)
        if self.head_end:
            self._last_ladder = self.head_end.ladder
            self._records_from = frame + patience_frames * self._leaving
        elif other and (other.active or self._head_end_index or not self._records):
            self._records_from = frame + patience_frames
        self._records = self.has_recording and not self.head_end and frame >= self._records_from

    def _end_tenure(self, frame: int) -> None:
        self.head_end, self._idle_since = None, frame
        self._leaving, self._asked_frame, self._cut_tick = False, None, None

    def _change_over(self, frame: int) -> None:
        """Begins and ends tenures."""
        tenure, head_end, word = self._tenure, self.head_end, self._peer.word(frame)
        cabled = bool(self._peer.gateways(frame)) if frame >= self._term_frames else self._head_end_index == 0
        if head_end:
            tenure.add_gateways(head_end.gateways_added_by(frame))
            if head_end.fallback_rescue and head_end.fallback_rescue.lessor:
                tenure.vouched = frozenset(head_end.fallback_rescue.vouched)
        needs_our_grant = word is not None and word.active and not word.remembers  # For its fallback rescue.
        tenure.begin(frame, may_stand=cabled and not (self._retiring or needs_our_grant))
        may_go = self._leaving and self._lines.is_at_rest
        if head_end and tenure.standing is Standing.ACTIVE and may_go and head_end.is_at_rest:
            seqs = head_end.packetizer.next_seqs
            unsigned = self.signer.unsigned if self.signer else b""
            self._given = Baton(frame, self._picture_frame, self._number, seqs, head_end.ladder, unsigned)
            if head_end.commit and head_end.commit.orders.format >= SECOND:
                self._given = signed(self._given, self._plan_key)
            tenure.resign(frame)
        elif head_end and head_end.legacy is None and word and word.can_take_over(1):
            tenure.resign(
                frame
            )  # It must wait for the controllers. The other remembers, and may not have to.
        if head_end and tenure.standing is not Standing.ACTIVE:
            self._end_tenure(frame)
        elif not head_end and tenure.standing is Standing.ACTIVE:
            self._take_over(frame)

    def _take_over(self, frame: int) -> None:
        """For a term after a baton was given, its giver cannot have been active again."""
        self._lines.start_afresh()
        baton = self._offered
        if not (baton and self._idle_since <= baton.frame <= frame < baton.frame + self._term_frames):
            baton = None
        copy = self._copies.begin_tenure(frame, None if baton else self._tenure.inherited_mark)
        self._number, self._picture_frame = tick_at(self._mesh.radio, frame) + 1, frame
        if baton:
            self._number, self._picture_frame = baton.picture, baton.picture_frame
            if self.signer and is_signed(baton, self._plan_key):
                self.signer.unsigned = baton.unsigned
        elif copy:
            self._number, self._picture_frame = copy.rows[-1].picture + 1, copy.rows[-1].frame
            if self.signer:
                self.signer.unsigned = copy.unsigned
        self._held = [
            picture._replace(frame=max(picture.frame, self._picture_frame))
            for picture in self._held
            if picture.frame > self._picture_frame or (baton and (picture.tick or -1) >= self._keyframe_tick)
        ]
        lacks_keyframe = bool(self._held) and not any(picture.keyframe for picture in self._held)
        self._shooting &= bool(baton or (copy and not lacks_keyframe))
        self._has_keyframe = False
        # Within the first term only a claim of frame 0 can win, and it has no predecessor.
        tenure, first_frame = self._tenure, frame * (frame >= self._term_frames)
        seqs = baton.seqs if baton else ()
        self.head_end = HeadEnd(
            self._mesh,
            tenure.nonce,
            first_frame,
            tenure.inherited,
            first_seqs=seqs,
            paired=True,
            plan_key=self._plan_key,
        )
        if copy:
            self.head_end.packetizer.resume(copy.rows, copy.payloads)
        self.head_end.paced_from = first_frame + self._term_frames if first_frame and not baton else 0
        self.head_end.aired_epoch = 0
        for commit in self._commits.values():
            self.head_end.hear(Committed(commit))

    def _numbered(self, pictures: Iterable[EncodedPicture]) -> Iterator[EncodedPicture]:
        for picture in pictures:
            tick = picture.tick or tick_at(self._mesh.radio, picture.frame)
            self._has_keyframe |= picture.keyframe and tick >= self._keyframe_tick
            if self._has_keyframe and not self._leaving and tick < (self._cut_tick or math.inf):
                self._number, self._picture_frame = self._number + 1, picture.frame
                yield picture._replace(number=self._number - 1)
            self._leaving |= tick + 1 >= (self._cut_tick or math.inf)

    def _begin_to_leave(self, frame: int, head_end: HeadEnd) -> None:
        """In format 1 it takes no more pictures at once."""
        radio = self._mesh.radio
        if self._cut_tick is not None:  # Its encoder may have stalled.
            self._leaving |= tick_at(radio, frame - radio.frames(GAP_S)) >= self._cut_tick
        elif self._should_leave(frame, head_end):
            self._cut_tick = (
                tick_at(radio, frame + radio.frames(NOTICE_S)) + 1 if self.is_second_format else None
            )
            self._leaving = not self.is_second_format

    def _should_leave(self, frame: int, head_end: HeadEnd) -> bool:
        radio, word = self._mesh.radio, self._peer.word(frame)
        is_worse = self._peer.is_fitter(
            frame, self.source_rank, is_catching_up=self._lines.is_catching_up(frame)
        )
        if is_worse and self._asked_frame is None:
            self._asked_frame = frame
        if self._asked_frame is None:
            return False
        waited_frames = frame - self._asked_frame
        if waited_frames > radio.frames(2 * PATIENCE_S):
            self._asked_frame = None
        quiet = head_end.packetizer.backlog_frames <= radio.frames(SHORT_BACKLOG_S)
        quiet &= not self._lines.is_catching_up(frame)
        ready = word is not None and word.can_take_over(head_end.epoch)
        if word and self.is_second_format and waited_frames < radio.frames(1.5 * PATIENCE_S):
            ready &= word.is_awake is True
        return ready and (quiet or waited_frames >= radio.frames(PATIENCE_S))

    def active_other(self, frame: int) -> Word | None:
        return word if (word := self._peer.word(frame)) and (word.active or word.records) else None

    def _words(self, frame: int) -> Iterator[Word | Committed]:
        head_end, word = self.head_end, self._peer.word(frame)
        baton = self._given if self._given and frame < self._given.frame + self._term_frames else None
        is_leaving = self._leaving or self._cut_tick is not None
        leaving = head_end.ladder if head_end and is_leaving else baton.ladder if baton else None
        is_waking = self._asked_frame is not None and self.is_second_format
        yield Word(
            frame=frame,
            active=head_end is not None,
            retiring=self._retiring,
            gateways=self._peer.gateways(frame),
            fitness=self._peer.fitness(frame, self.source_rank),
            epoch=max(self._commits, default=0),
            remembers=self._tenure.arbiter.legacy is not None,
            leaving_ladder=leaving,
            baton=baton,
            controllers=self._peer.controllers(frame),
            answered=self._peer.answered(),
            places=self.places if head_end or self._records else None,
            frozen=self.frozen,
            live_playlists=self.live_playlists,
            records=self._records,
            waking_ladder=head_end.ladder if head_end and is_waking else UNSET,
            cut_tick=self._cut_tick or UNSET,
            is_awake=self._woken_pictures >= SPACING_TICKS or UNSET,
        )
        # One that was away needs the running commit, and no controller may be there to send it.
        if word and word.epoch < max(self._commits, default=0) and frame >= self._resend_frame:
            self._resend_frame = frame + self._term_frames
            yield signed(Committed(self._commits[max(self._commits)]), self._plan_key)


def open_station(
    mesh: Mesh,
    nonce: int,
    first_frame: int,
    *,
    head_end_index: int,
    head_end_count: int,
    controllers: int,
    plan_key: bytes | None = None,
    watch: DarknessWatch | None = None,
) -> Station:
    if head_end_count == 1:
        return Station(mesh, nonce, first_frame, plan_key, watch)
    return PairedStation(mesh, nonce, first_frame, head_end_index, controllers, plan_key, watch)
