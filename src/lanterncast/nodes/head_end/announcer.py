"""Putting the notices that stand into the base layer, at once and then round after round.

Invariant: a board's bytes change only with the orders, or when air time has slipped against the wall clock.
So a relay can tell a repeat without reading it.
"""

from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import Notices, size_on_air
from lanterncast.protocol.messages.board import pack_board
from lanterncast.video.encoding.budget import side_bytes_per_s
from lanterncast.video.stream.picture import EncodedPicture
from lanterncast.video.stream.slices import BOARD, with_side

SLIP_S = 0.5


def round_s(notices: Notices, mesh: Mesh) -> float:
    """Returns how often they are repeated."""
    return max(1, size_on_air(notices) / side_bytes_per_s(mesh.radio, mesh.layers[0]))


class Announcer:
    def __init__(self, mesh: Mesh) -> None:
        self.key: bytes | None = None
        """A simulation signs nothing."""
        self.board, self._mesh = b"", mesh
        self._notices: Notices = ()
        self._frame_0_s = 0.0
        self._due_frame = self._round_frames = self._end_frame = 0

    def follow(self, frame: int, serial: int, notices: Notices, frame_0_s: float) -> None:
        """`serial` is the orders'. `frame_0_s` is when air time began, by the clock that notices end by."""
        if notices != self._notices or (self.board and abs(frame_0_s - self._frame_0_s) > SLIP_S):
            frames = self._mesh.radio.frames
            self._due_frame *= notices == self._notices
            self._notices, self._frame_0_s = notices, frame_0_s
            ends = [round(1000 * max(0, notice.ends_s - frame_0_s)) for notice in self._notices]
            self.board = pack_board(serial, self._notices, ends, self.key) if ends else b""
            self._round_frames = frames(round_s(self._notices, self._mesh))
            self._end_frame = frames(max(ends, default=0) / 1000)
        if frame >= self._end_frame:
            self.board = b""

    def forget(self) -> None:
        """Call while it holds no commit, since the other head-end may have aired newer notices."""
        self._notices, self.board = (), b""

    def add_to(self, picture: EncodedPicture) -> EncodedPicture:
        """A keyframe is large enough without."""
        if not self.board or picture.frame < self._due_frame or picture.keyframe:
            return picture
        self._due_frame, (base, *upper) = picture.frame + self._round_frames, picture.layers
        return picture._replace(layers=[with_side(base, BOARD, self.board), *upper], has_board=True)
