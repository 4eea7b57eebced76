"""All the logic of one head-end's process, as `run` and `simulate` both drive it.

A lone head-end is always active. `paired_station` adds what each of two needs.
"""

import logging
from collections.abc import Iterable, Iterator

from lanterncast.model.mesh import Mesh
from lanterncast.model.plan import Ladder
from lanterncast.nodes.head_end.alarm import DarknessAlarm, DarknessWatch
from lanterncast.nodes.head_end.announcer import Announcer
from lanterncast.nodes.head_end.head_end import HeadEnd
from lanterncast.nodes.head_end.lines import Lines, Mail
from lanterncast.protocol.messages.cable import (
    CONTROLLER,
    GATEWAY,
    Alarm,
    Commit,
    Committed,
    Heartbeat,
    Message,
    Report,
    Voucher,
    Word,
)
from lanterncast.protocol.messages.cadence import feed_every_frames
from lanterncast.protocol.messages.formats import SECOND, SPOKEN
from lanterncast.protocol.messages.signing import is_signed
from lanterncast.record.shows import LivePlaylist, Places
from lanterncast.video.stream.keyframes import KeyframeRequest
from lanterncast.video.stream.packets import PictureRow
from lanterncast.video.stream.picture import EncodedPicture
from lanterncast.video.stream.signatures import Signer

log = logging.getLogger(__name__)


class Station:
    """A lone head-end."""

    def __init__(
        self,
        mesh: Mesh,
        nonce: int,
        first_frame: int,
        plan_key: bytes | None = None,
        watch: DarknessWatch | None = None,
    ) -> None:
        self._plan_key = plan_key
        self.head_end: HeadEnd | None = HeadEnd(mesh, nonce, first_frame, plan_key=plan_key)
        """None while it stands by."""
        self.head_end.aired_epoch = 0
        self.source_rank = 0
        """Which source it could show, counted from the one that the operator prefers."""
        self.places: Places | None = None
        """In its films."""
        self.frozen: tuple[int, ...] = ()
        self.live_playlists: tuple[LivePlaylist, ...] = ()
        """Both are as in `Word`."""
        self.has_recording = False
        self.signer: Signer | None = None
        """A simulation has none, since it has no viewers, and its pictures' sizes include the signatures."""
        self.choice: tuple[int | None, int] | None = None
        """The source that the newest commit says was chosen, and when."""
        self.announcer, self.frame_0_s = Announcer(mesh), 0.0
        """The second is when air time began, by the clock that notices end by."""
        self._darkness_alarm = DarknessAlarm(mesh, first_frame, watch)
        self._lines = Lines(mesh, restarted=first_frame > 0)
        self.newest_commit: Commit | None = None
        self._newest_mesh, self._newest_epoch = mesh, 0
        """Of any commit that it has heard."""
        self._dropped: tuple[int, str] | None = None
        """Its newest epoch when it last said why it dropped a commit, and that reason."""
        self._rows: list[PictureRow] = []
        self._keyframe_requests: list[KeyframeRequest] = []

    @property
    def ladder(self) -> Ladder | None:
        """What to encode for, or None while no pictures are wanted."""
        return self.head_end.ladder if self.head_end else None

    @property
    def unaired_ladder(self) -> Ladder | None:
        """What to encode for the recording alone, while no head-end may air anything."""
        return None

    @property
    def is_rehearsing(self) -> bool:
        """Whether it wants pictures only in case it takes over."""
        return False

    @property
    def is_second_format(self) -> bool:
        return self.newest_commit is not None and self.newest_commit.orders.format >= SECOND

    def hear(self, message: Message) -> list[Mail]:
        if isinstance(message, Committed) and (not self._can_use(message) or self._puts_off(message)):
            return []
        if isinstance(message, Committed) and message.commit.plan.epoch > self._newest_epoch:
            self._follow_mesh(message.commit)
        if self.head_end and isinstance(message, Committed | Alarm | Voucher):
            self.head_end.hear(message)
        elif isinstance(message, Report | Heartbeat):
            self._darkness_alarm.hear(message)
        if isinstance(message, Heartbeat) and self.head_end:
            self.head_end.hear_leader(message)
        if isinstance(message, Report) and self.head_end:
            self.head_end.hear_report(message)
        if isinstance(message, Report) and self._lines.hear(message) and self.head_end:
            self.head_end.hear(Alarm(message.frame, rescue=False))
        return []

    def _puts_off(self, committed: Committed) -> bool:
        head_end = self.head_end
        if not (head_end and head_end.may_stop_the_gap and head_end.fallback_rescue) or head_end.epoch:
            return False
        return head_end.fallback_rescue.puts_off(committed.commit)

    def tick(self, frame: int, pictures: Iterable[EncodedPicture]) -> list[Mail]:
        """Put `take_rows` on record before any of the mail goes."""
        self._darkness_alarm.tick(frame)
        return list(self._lines.fit(self._act(frame, pictures)))

    def active_other(self, frame: int) -> Word | None:
        """The other head-end's word, if that is active or makes the recording."""
        return None

    def hand_over(self, *, for_good: bool = False) -> None:
        """Asks it to give way to the standby. `for_good`: its process is about to end."""

    def is_needed(self) -> bool:
        """Whether a process that has been asked to end should wait for a hand-over."""
        return False

    def take_rows(self) -> list[PictureRow]:
        rows, self._rows = self._rows, []
        return rows

    def take_keyframe_requests(self) -> list[KeyframeRequest]:
        requests, self._keyframe_requests = self._keyframe_requests, []
        return requests

    def _can_use(self, committed: Committed) -> bool:
        commit = committed.commit
        is_readable = commit.orders.format in SPOKEN
        if is_readable and is_signed(committed, self._plan_key):
            return True
        why = "its signature is wrong" if is_readable else f"it is in format {commit.orders.format}"
        if self._dropped != (dropped := (self._newest_epoch, why)):
            self._dropped = dropped
            log.warning("this head-end does not air epoch %d, since %s", commit.plan.epoch, why)
        return False

    def _follow_mesh(self, commit: Commit) -> None:
        is_first = not self._newest_epoch  # Its gateways may then be old ones, with lines that are thin.
        self.newest_commit, self.choice = commit, commit.orders.choice
        self._newest_epoch, old = commit.plan.epoch, self._newest_mesh
        if (mesh := commit.mesh_in(old)) and mesh is not old and len(mesh.revisions) >= len(old.revisions):
            self._newest_mesh = mesh
            self._darkness_alarm.take_mesh(commit)
            self._lines.take_mesh(mesh, restarted=is_first)
        is_second = commit.orders.format >= SECOND
        self._lines.bundling.every_frames = feed_every_frames(self._newest_mesh) if is_second else 1
        self._lines.note_guarantees(any_stands=bool(commit.orders.least_mbps_in(self._newest_mesh)))

    def _add(self, head_end: HeadEnd, picture: EncodedPicture) -> None:
        head_end.add_picture(picture)

    def _act(self, frame: int, pictures: Iterable[EncodedPicture]) -> Iterator[Mail]:
        if (head_end := self.head_end) is None:
            return
        if head_end.commit and (alarm := self._darkness_alarm.alarm(head_end.commit, head_end.status)):
            head_end.hear(alarm)
        if head_end.commit:
            self.announcer.follow(
                frame, head_end.commit.orders.serial, head_end.commit.orders.notices, self.frame_0_s
            )
        else:
            self.announcer.recall(frame, head_end.fallback_rescue.boards if head_end.fallback_rescue else ())
        if head_end.fallback_rescue and not self.newest_commit:
            self._lines.bundling.every_frames = head_end.fallback_rescue.feed_every_frames
        head_end.has_notices = bool(self.announcer.board)
        for picture in map(self.announcer.add_to, pictures):
            self._add(head_end, self.signer.signed(picture) if self.signer else picture)
        head_end.lags = self._lines.lags(frame)
        if feed := head_end.tick(frame):
            yield GATEWAY, feed
        if (
            head_end.may_stop_the_gap
            and head_end.fallback_rescue
            and (inquiry := head_end.fallback_rescue.inquiry(frame))
        ):
            yield GATEWAY, inquiry
        if status := head_end.take_status():
            yield CONTROLLER, status
        self._rows += head_end.packetizer.rows
        head_end.packetizer.rows.clear()
        self._keyframe_requests += head_end.take_keyframe_requests()
