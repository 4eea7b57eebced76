"""The packets of one layer that a relay has lately had, to code over and to decode with."""

from collections import deque
from collections.abc import Iterator


class History:
    """Runs of packets are cut apart only when one is needed, which on a dry night is almost never."""

    def __init__(self, stride: int, most_packets: int) -> None:
        self.runs: deque[tuple[int, bytes]] = deque(maxlen=most_packets)
        """The first seq of each, and its packets end to end. The caller appends to it."""
        self._packets: dict[int, bytes] = {}
        self._stride, self._oldest = stride, 0

    def packets(self) -> dict[int, bytes]:
        """By seq."""
        packets, stride = self._packets, self._stride
        if self.runs:
            for seq, run in self.runs:
                for at in range(0, len(run), stride):
                    packets[seq] = run[at : at + stride]
                    seq += 1
            self.runs.clear()
        return packets

    def cut(self, seq: int, run: bytes) -> Iterator[tuple[int, bytes]]:
        return enumerate([run[at : at + self._stride] for at in range(0, len(run), self._stride)], seq)

    def forget_before(self, oldest: int) -> None:
        runs = self.runs
        while len(runs) > 1 and runs[1][0] <= oldest and runs[0][0] < oldest:
            runs.popleft()
        if packets := self._packets:
            if not 0 <= oldest - self._oldest <= len(packets):
                self._packets = {seq: payload for seq, payload in packets.items() if seq >= oldest}
            else:
                for seq in range(self._oldest, oldest):
                    packets.pop(seq, None)
        self._oldest = oldest
