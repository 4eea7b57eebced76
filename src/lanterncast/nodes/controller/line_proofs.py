"""Which gateways' cables have been seen to carry the video, by those gateways' own reports.

A cable is *proven* once feeds have come over it for a while with no queue. One that cannot carry the base
layer never is, since its queue grows until the head-end stops the video.
"""

from lanterncast.model.mesh import Radio
from lanterncast.protocol.messages.cable import DRAINING, PROMISE_S, Report
from lanterncast.protocol.messages.lag import Lag

PROOF_S = 0.3
"""The whole stream is many times the base layer, so a line that is too thin for that has filled by then."""
THIN_PROOF_S = 1.0
"""For a line that is sent fewer layers, and whose queue would grow more slowly."""


class LineProofs:
    def __init__(self, radio: Radio) -> None:
        self._frames = radio.frames
        self._proof_frames, self._thin_proof_frames = radio.frames(PROOF_S), radio.frames(THIN_PROOF_S)
        self._proof: dict[int, tuple[int, float]] = {}
        """By gateway, the frame of the last prompt feed, and the share of a proof that it completed."""
        self._drained_at: dict[int, int] = {}

    def hear(self, report: Report, lag: Lag) -> None:
        """Call with each report that has a `feed_lag`, once `lag` has heard that."""
        gateway, frame = report.gateway, report.frame
        at, share = self._proof.get(gateway, (frame, 0))
        if report.feed_cap == DRAINING:
            self._drained_at[gateway] = frame
        if report.feed_cap == DRAINING or lag.is_queue(report.feed_lag or 0):
            self._proof.pop(gateway, None)
        elif frame - at > self._proof_frames:
            self._proof[gateway] = frame, 0
        elif frame >= at:
            needed_frames = (self._proof_frames if report.feed_cap is None else self._thin_proof_frames) or 1
            self._proof[gateway] = frame, share + (frame - at) / needed_frames

    def is_proven(self, frame: int, gateway: int) -> bool:
        at, share = self._proof.get(gateway, (0, 0))
        return share >= 1 and frame - at <= self._frames(PROMISE_S / 3)

    def starved(self, frame: int) -> set[int]:
        """Those whose video has lately been stopped, and that have not been proven since."""
        lately = (g for g, at in self._drained_at.items() if frame - at < self._frames(PROMISE_S))
        return {gateway for gateway in lately if not self.is_proven(frame, gateway)}
