"""Which of a head-end's lines are thin or far, for the record and the operator's page.

It goes only by what the gateways say: how late their feeds are, whether those are cut down, and how long
their grants take. It decides nothing.
"""

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.head_end.lines import PROOF_S, STEP_S
from lanterncast.nodes.head_end.rate_limiter import LATE_FRAMES, STANDING_S
from lanterncast.protocol.messages.cable import GATEWAY, Committed, Grant, Message, Report
from lanterncast.protocol.messages.tenure import is_usable, term_frames
from lanterncast.record.lines import LineChange, LineState

STEADY_S = 1.0
"""For which a line must be well, or silent, before its trouble is over."""


class LineWatch:
    def __init__(self, mesh: Mesh, head_end_index: int) -> None:
        self._mesh, self._head_end_index, self._frame, self._active = mesh, head_end_index, 0, False
        self._lines = {f"{GATEWAY} {gateway}": _Line(mesh, gateway) for gateway in mesh.gateways}
        self._doubtful: dict[_Line, None] = {}
        """Those that have shown some sign since they were last found well."""

    def hear(self, message: Message) -> None:
        if isinstance(message, Report):
            lag, line = message.feed_lag, self._lines.get(f"{GATEWAY} {message.gateway}")
            if line and lag is not None and self._active:
                line.hear_feed(self._frame, lag, is_cut_down=message.feed_cap is not None)
                self._note(line)
        elif isinstance(message, Grant):
            if message.head_end_index == self._head_end_index and (line := self._lines.get(message.arbiter)):
                line.hear_grant(self._frame, self._frame - message.frame)
                self._note(line)
        elif isinstance(message, Committed):
            for gateway in message.commit.orders.mesh_in(self._mesh).gateways:
                if (name := f"{GATEWAY} {gateway}") not in self._lines:
                    self._lines[name] = _Line(self._mesh, gateway)

    def _note(self, line: "_Line") -> None:
        if line.has_sign(self._frame):
            self._doubtful[line] = None

    def look(self, frame: int, *, active: bool) -> list[LineChange]:
        """Call in every frame."""
        self._frame, self._active = frame, active
        changes = [change for line in self._doubtful if (change := line.look(frame))]
        self._doubtful = {line: None for line in self._doubtful if line.has_sign(frame)}
        return sorted(changes, key=lambda change: change.gateway)


class _Sign:
    """Something that has been seen in every message for long enough. It stands until a steady lull."""

    def __init__(self, after_frames: int, lull_frames: int) -> None:
        self._after_frames, self._lull_frames = after_frames, lull_frames
        self._first: int | None = None
        self._last = self._until = 0

    def see(self, frame: int, is_seen: bool) -> None:
        if not is_seen:
            self._first = None
            return
        if self._first is None or frame > self._last + self._lull_frames:
            self._first = frame
        self._last = frame
        if frame >= self._first + self._after_frames:
            self.prolong(frame)

    def prolong(self, frame: int) -> None:
        self._until = frame + self._lull_frames

    def stands(self, frame: int) -> bool:
        return frame < self._until


class _Line:
    def __init__(self, mesh: Mesh, gateway: int) -> None:
        frames, lull = mesh.radio.frames, mesh.radio.frames(STEADY_S)
        self._gateway, self._term_frames = gateway, term_frames(mesh.radio)
        self._late, self._unusable = _Sign(frames(STANDING_S), lull), _Sign(lull, lull)
        # A restarted head-end cuts its feeds down too, but only for as long as it takes to add every layer.
        self._thin = _Sign(frames((len(mesh.layers) + 3) * STEP_S + PROOF_S), lull)
        self._lag = self._round_trip = 0
        self._state: LineState | None = None

    def hear_grant(self, frame: int, round_trip: int) -> None:
        self._round_trip = round_trip
        self._unusable.see(frame, not is_usable(round_trip, self._term_frames))

    def hear_feed(self, frame: int, lag: int, *, is_cut_down: bool) -> None:
        self._lag = lag
        self._late.see(frame, lag > LATE_FRAMES)
        self._thin.see(frame, is_cut_down)
        if is_cut_down and (self._late.stands(frame) or self._thin.stands(frame)):
            self._thin.prolong(frame)

    def has_sign(self, frame: int) -> bool:
        return self._thin.stands(frame) or self._late.stands(frame) or self._unusable.stands(frame)

    def look(self, frame: int) -> LineChange | None:
        signs: tuple[tuple[LineState, _Sign, int], ...] = (
            ("thin", self._thin, self._lag),
            ("far", self._late, self._lag),
            ("too far", self._unusable, self._round_trip),
        )
        state, lag = next(((state, lag) for state, sign, lag in signs if sign.stands(frame)), (None, 0))
        before, self._state = self._state, state
        return None if state == before else LineChange(frame, self._gateway, state, lag)
