"""Putting the notices that stand into the base layer, at once and then round after round.

Invariant: a board's bytes change only with the orders, or when the emulator's air has slipped against its
wall clock. So a relay can tell a repeat without reading it.
Invariant: boards keep to `side_bytes_per_s`, but for a burst of one board. Past that, a change waits.
"""

from collections.abc import Iterable

from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import Notices, size_on_air
from lanterncast.protocol.messages.board import pack_board, read_board
from lanterncast.protocol.messages.signing import public_key
from lanterncast.video.encoding.budget import side_bytes_per_s
from lanterncast.video.stream.picture import EncodedPicture
from lanterncast.video.stream.slices import BOARD, with_side

SLIP_S, LEAST_ROUND_S = 0.5, 1


def round_s(notices: Notices, mesh: Mesh) -> float:
    """Returns how often they are repeated."""
    return max(LEAST_ROUND_S, size_on_air(notices) / side_bytes_per_s(mesh.radio, mesh.layers[0]))


class Announcer:
    def __init__(self, mesh: Mesh) -> None:
        self.key: bytes | None = None
        """A simulation signs nothing."""
        self.board, self._frames = b"", mesh.radio.frames
        self._bytes_per_s = side_bytes_per_s(mesh.radio, mesh.layers[0])
        self._notices: Notices = ()
        self._serial, self._frame_0_s, self._is_news = 0, 0.0, False
        self._recalled: set[bytes] = set()
        self._repeat_frame = self._end_frame = 0
        self._paid_frame = 0
        """By then the boards' share of the base layer will have carried all that have gone."""

    def follow(self, frame: int, serial: int, notices: Notices, frame_0_s: float) -> None:
        """`serial` is the orders'. `frame_0_s` is when air time began, by the clock that notices end by.

        The board takes each new serial, so that any page can tell from a relay's word that it is up to date.
        """
        has_slipped = bool(notices) and abs(frame_0_s - self._frame_0_s) > SLIP_S
        if serial != self._serial or notices != self._notices or has_slipped or self._recalled:
            self._is_news |= notices != self._notices
            self._serial, self._notices, self._frame_0_s, self._recalled = serial, notices, frame_0_s, set()
            ends = [round(1000 * max(0, notice.ends_s - frame_0_s)) for notice in notices]
            self._end_frame = self._frames(max(ends, default=0) / 1000)
            self.board = pack_board(serial, notices, ends, self.key) if frame < self._end_frame else b""
        if frame >= self._end_frame:
            self.board = b""

    def recall(self, frame: int, boards: Iterable[bytes]) -> None:
        """Call while it holds no commit. It airs the newest of the gateways' boards that is genuine."""
        if (known := set(boards) | {b""}) != self._recalled:
            public = public_key(self.key) if self.key else None
            read = [(b.serial, b.end_ms, data) for data in known if data and (b := read_board(data, public))]
            _, end_ms, self.board = max(read, default=(0, 0, b""))
            self._notices, self._recalled, self._end_frame = (), known, self._frames(end_ms / 1000)
        if frame >= self._end_frame:
            self.board = b""

    def add_to(self, picture: EncodedPicture) -> EncodedPicture:
        """A keyframe is large enough without."""
        if not self.board or picture.keyframe:
            return picture
        frame, cost_frames = picture.frame, self._frames(len(self.board) / self._bytes_per_s)
        due_frame = (
            self._paid_frame - cost_frames if self._is_news else max(self._paid_frame, self._repeat_frame)
        )
        if frame < due_frame:
            return picture
        self._paid_frame = max(self._paid_frame, frame) + cost_frames
        self._repeat_frame, self._is_news = frame + self._frames(LEAST_ROUND_S), False
        base, *upper = picture.layers
        return picture._replace(layers=[with_side(base, BOARD, self.board), *upper], has_board=True)
