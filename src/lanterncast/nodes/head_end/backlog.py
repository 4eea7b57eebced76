"""The video that a head-end owes one gateway: what a break in its cable lost, and what was held back.

It goes as a radio's does, the base layer first and then the oldest, and little faster than the air can pass
it on. So catching up floods neither the line nor the gateway.

Invariant: a packet is dropped only if it is too old to be of use, or its layer does not fit the line.

Hundreds of lines may be in debt at once. So a feed costs no more work for all that is owed already.
"""

import heapq
from collections import Counter, deque
from itertools import accumulate
from statistics import fmean
from typing import NamedTuple

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.relay.streams import TIMELY_SHARE
from lanterncast.protocol.messages.cable import Intake
from lanterncast.video.stream.packets import BEGINS_KEYFRAME, Packet
from lanterncast.video.stream.picture import MOST_DELAY_S

LATELY_S = 0.2
"""A line that is found full has been busy for about so long."""
TRAILING_S = 0.1
"""The second layer follows those above it by so much. So if the rest is given up, all end at one picture."""


def born(packet: Packet, frame: int) -> int:
    """When its newest picture left the encoder, which was not after `frame`."""
    return frame - (frame - int.from_bytes(packet[2][:2], "little")) % BEGINS_KEYFRAME


class _Debt(NamedTuple):
    is_upper: bool
    turn: int
    packet: Packet
    frame: int


class Backlog:
    def __init__(self, mesh: Mesh) -> None:
        self._slots = [layer.slots for layer in mesh.layers]
        self._kept_frames = mesh.radio.frames(MOST_DELAY_S)
        self._sent: deque[tuple[int, list[Packet]]] = deque(maxlen=self._kept_frames)
        """By frame, what the gateway has not spoken of yet."""
        self._owed: list[_Debt] = []
        """A heap."""
        self._owed_by_frame = Counter[int]()
        self._held: deque[tuple[int, list[Packet]]] = deque()
        """By frame, upper layers that are owed too. Most expire, so they join the heap only to be sent."""
        self._top_layer = 0
        """None that is owed is higher."""
        self._trailing_frames = mesh.radio.frames(TRAILING_S)
        self._report_frame = 0
        self._arrived = deque([0], maxlen=mesh.radio.frames(LATELY_S))
        """How many packets the gateway has spoken of in each frame of late."""

    @property
    def layers_carried(self) -> int:
        """As many as would have fitted in what has lately arrived."""
        return sum(slots <= fmean(self._arrived) for slots in accumulate(self._slots))

    @property
    def is_owed(self) -> bool:
        return bool(self._owed or self._held)

    def waited_frames(self, frame: int) -> int:
        """For the oldest packet that is owed."""
        oldest = min(self._owed_by_frame, default=frame)
        return frame - (min(oldest, self._held[0][0]) if self._held else oldest)

    def stale_layers(self, frame: int, delay_frames: int) -> set[int]:
        """Those that could not be made good in time, and would only hold up what follows."""
        first_frame = frame - TIMELY_SHARE * delay_frames if delay_frames else 0
        held = {packet[0] for since, packets in self._held if since < first_frame for packet in packets}
        return held.union(debt.packet[0] for debt in self._owed if debt.frame < first_frame)

    def hear(self, report_frame: int, intake: Intake) -> None:
        self._arrived += [0] * min(report_frame - self._report_frame, self._kept_frames)
        self._report_frame = report_frame
        while self._sent and self._sent[0][0] <= intake.newest:
            frame, packets = self._sent.popleft()
            if intake.gaps and any(after < frame < before for after, before in intake.gaps):
                self._owe(frame, packets)
                self._top_layer = len(self._slots)
            else:
                self._arrived[-1] += len(packets)
        self._drop_before(intake.wanted_from)

    def take(
        self, frame: int, packets: list[Packet], layers: int, most: float, frames: int = 1, *, base_only: bool
    ) -> list[Packet]:
        """What to send now, on a line that carries so many `layers`. The rest of those is owed.

        A whole feed holds so many `frames`.
        """
        if layers < len(self._slots):
            packets = [packet for packet in packets if packet[0] <= layers]
        if self.is_owed or base_only or len(packets) > most:
            room = min(most, max(sum(self._slots[:layers]) * frames, len(packets)) + frames)
            self._drop_before(frame - self._kept_frames)
            self._drop_above(layers)
            if base_only and (upper := [packet for packet in packets if packet[0] > 1]):
                self._held.append((frame, upper))
                packets = [packet for packet in packets if packet[0] <= 1]
            self._owe(frame, packets)
            while self._held and not base_only:
                self._owe(*self._held.popleft())
            packets = []
            while self._owed and len(packets) < room and not (base_only and self._owed[0].is_upper):
                packets.append(self._pay())
        self._sent.append((frame, packets))
        return packets

    def pass_on(self, frame: int, packets: list[Packet]) -> bool:
        """Whether nothing is owed. These then count as sent."""
        if not self.is_owed:
            self._sent.append((frame, packets))
        return not self.is_owed

    def forgive(self) -> None:
        self._sent.clear()
        self._held.clear()
        self._keep([])

    def _owe(self, frame: int, packets: list[Packet]) -> None:
        for packet in packets:
            turn = born(packet, frame) + self._trailing_frames * (packet[0] == 2)
            heapq.heappush(self._owed, _Debt(packet[0] > 1, turn, packet, frame))
        if packets:
            self._owed_by_frame[frame] += len(packets)

    def _pay(self) -> Packet:
        debt = heapq.heappop(self._owed)
        self._owed_by_frame[debt.frame] -= 1
        if not self._owed_by_frame[debt.frame]:
            del self._owed_by_frame[debt.frame]
        return debt.packet

    def _drop_before(self, first_frame: int) -> None:
        while self._held and self._held[0][0] < first_frame:
            self._held.popleft()
        if self._owed and min(self._owed_by_frame) < first_frame:
            self._keep([debt for debt in self._owed if debt.frame >= first_frame])

    def _drop_above(self, layers: int) -> None:
        if layers < self._top_layer:
            held = ((frame, [each for each in packets if each[0] <= layers]) for frame, packets in self._held)
            self._held = deque((frame, packets) for frame, packets in held if packets)
            self._keep([debt for debt in self._owed if debt.packet[0] <= layers])
        self._top_layer = layers

    def _keep(self, debts: list[_Debt]) -> None:
        self._owed, self._owed_by_frame = debts, Counter(debt.frame for debt in debts)
        heapq.heapify(debts)
