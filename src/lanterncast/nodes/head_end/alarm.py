"""A head-end watches for darkness while it hears no leader, as a controller that follows would.

The `DarknessAlarm` only knows when to look. All that grows with the city is its `DarknessWatch`'s, which may
therefore be kept in another process (`watch_process`).

Invariant: all that comes of it is an `Alarm`, which the head-end may be sent by anybody at any time.
"""

from typing import Protocol

from msgspec import Struct

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.leadership import suspicion_frames
from lanterncast.nodes.controller.watch import Watch
from lanterncast.protocol.messages.cable import Alarm, Commit, HeadEndStatus, Heartbeat, Report


class Look(Struct, frozen=True, tag=True):
    frame: int
    status: HeadEndStatus
    rescued_at: int | None
    """The last frame in which a rescue ran."""


class DarknessWatch(Protocol):
    def hear(self, frame: int, report: Report) -> None: ...

    def take_mesh(self, commit: Commit) -> None:
        """Its mesh is a later one of the lineage."""

    def look(self, look: Look, newest: Commit) -> Alarm | None:
        """The alarm may be that of an earlier look."""


class LocalWatch:
    def __init__(self, mesh: Mesh) -> None:
        self._mesh, self._beliefs = mesh, Beliefs(mesh)
        self._watch: Watch | None = None

    def hear(self, frame: int, report: Report) -> None:
        self._beliefs.hear(frame, report)

    def take_mesh(self, commit: Commit) -> None:
        self._mesh, self._watch = commit.orders.mesh_in(self._mesh), None
        self._beliefs.take_mesh(self._mesh)

    def look(self, look: Look, newest: Commit) -> Alarm | None:
        if not self._beliefs.cabled(look.frame):
            return None
        self._watch = self._watch or Watch(self._mesh, self._beliefs, newest.rescue_lease_frames)
        if look.rescued_at is not None:
            self._watch.darkness.note_past_rescue(look.rescued_at)
        self._watch.look(look.frame, newest.padded(self._mesh), look.status)
        return self._watch.take_alarm(look.frame)


class DarknessAlarm:
    def __init__(self, mesh: Mesh, first_frame: int, watch: DarknessWatch | None = None) -> None:
        self._darkness_watch = watch or LocalWatch(mesh)
        self._suspicion_frames = suspicion_frames(mesh.radio)
        self._frame = self._led_at = first_frame
        self._rescued_at: int | None = None

    def hear(self, message: Report | Heartbeat) -> None:
        """It takes in every report, since the controllers may be lost in the very failure to be seen."""
        if isinstance(message, Report):
            self._darkness_watch.hear(max(self._frame, message.frame), message)
        elif message.hears_head_end:
            self._led_at = self._frame

    def take_mesh(self, commit: Commit) -> None:
        self._darkness_watch.take_mesh(commit)

    def tick(self, frame: int) -> None:
        """After a pause of its own, the leader's silence says nothing."""
        if frame - self._frame > self._suspicion_frames:
            self._led_at = frame
        self._frame = frame

    def alarm(self, newest: Commit, status: HeadEndStatus) -> Alarm | None:
        """Call after each tick in which the head-end is active."""
        frame = self._frame
        if status.rescue > newest.ends_rescue:
            self._rescued_at = frame
        if frame - self._led_at < self._suspicion_frames:
            return None
        return self._darkness_watch.look(Look(frame, status, self._rescued_at), newest)
