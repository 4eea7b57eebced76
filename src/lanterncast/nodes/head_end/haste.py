"""When the head-end leaves as much of the delay as it can to the mesh: while links lose, and it is short.

At its own slots' pace a base keyframe takes a quarter of a second to leave, and a late picture costs all
until the next keyframe. In *haste* the base leaves faster, since senders lend it their other slots, and
keyframes are smaller and twice as frequent. That costs some of the picture's quality.
"""

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.relay.reports import REFRESH_S
from lanterncast.nodes.relay.shedding import CLEAN_LOSS
from lanterncast.protocol.messages.bursts import depth_of, waits_s
from lanterncast.protocol.messages.cable import LinksFact, Report
from lanterncast.video.stream.keyframes import KeyframeRequest
from lanterncast.video.stream.picture import PICTURES_PER_S, tick_at

SIGMAS, LEISURE_S = 4, 1.0
"""A delay is short unless it outlasts such waits by so much."""
KEYFRAME_TICKS = PICTURES_PER_S // 2
HEEDED_S = 3 * REFRESH_S
"""A relay whose link still loses has said so afresh by then."""


def _is_lossy(fact: LinksFact) -> bool:
    return any(state and CLEAN_LOSS < state.loss < 1 for state in fact.links)


class Haste:
    def __init__(self, mesh: Mesh) -> None:
        self._radio, self._until_frame, self._keyframe_tick = mesh.radio, 0, 0
        self._mesh: Mesh | None = None
        self._ample_frames, self._heeded_frames = 0, mesh.radio.frames(HEEDED_S)

    def hear(self, report: Report, mesh: Mesh) -> None:
        if mesh is not self._mesh:
            self._mesh = mesh
            self._ample_frames = self._radio.frames(waits_s(depth_of(mesh), SIGMAS) + LEISURE_S)
        for fact in report.facts if 0 < report.delay_frames < self._ample_frames else ():
            until_frame = min(fact.frame, report.frame) + self._heeded_frames
            if until_frame > self._until_frame and isinstance(fact, LinksFact) and _is_lossy(fact):
                self._until_frame = until_frame

    def is_on(self, frame: int) -> bool:
        return frame < self._until_frame

    def take_requests(self, frame: int) -> list[KeyframeRequest]:
        if not self.is_on(frame) or (tick := tick_at(self._radio, frame)) < self._keyframe_tick:
            return []
        self._keyframe_tick = tick + KEYFRAME_TICKS - tick % KEYFRAME_TICKS
        return [KeyframeRequest(self._keyframe_tick, urgent=False)]
