"""A head-end watches for darkness while it hears no leader, as a controller that follows would.

Invariant: all that comes of it is an `Alarm`, which the head-end may be sent by anybody at any time.
"""

from lanterncast.controller.beliefs import Beliefs
from lanterncast.controller.leadership import suspicion_frames
from lanterncast.controller.watch import Watch
from lanterncast.model.mesh import Mesh
from lanterncast.wire.cable import Alarm, Commit, HeadEndStatus, Heartbeat, Report


class Lookout:
    def __init__(self, mesh: Mesh, first_frame: int) -> None:
        self._mesh, self._beliefs = mesh, Beliefs(mesh)
        self._watch: Watch | None = None
        self._suspicion_frames = suspicion_frames(mesh.radio)
        self._frame = self._led_at = first_frame
        self._rescued_at: int | None = None

    def hear(self, message: Report | Heartbeat) -> None:
        """It takes in every report, since the controllers may be lost in the very failure to be seen."""
        if isinstance(message, Report):
            self._beliefs.hear(max(self._frame, message.frame), message)
        elif message.hears_head_end:
            self._led_at = self._frame

    def take_mesh(self, mesh: Mesh) -> None:
        self._mesh, self._watch = mesh, None
        self._beliefs.take_mesh(mesh)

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
        if frame - self._led_at < self._suspicion_frames or not self._beliefs.cabled(frame):
            return None
        self._watch = self._watch or Watch(self._mesh, self._beliefs, newest.rescue_lease_frames)
        if self._rescued_at is not None:
            self._watch.darkness.note_past_rescue(self._rescued_at)
        self._watch.look(frame, newest, status)
        return self._watch.take_alarm(frame)
