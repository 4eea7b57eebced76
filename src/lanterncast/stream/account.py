"""The account of what a relay serves: its rows of the record's `served` table.

A rise is dated when it happens, but a fall is dated back to when the next picture was due. So a fall can
belong before a change that has already been made, and then undoes it. Changes are therefore pencilled in,
and become rows only once no fall can be dated before them.

Invariant: rows are in order, each changes the number of layers, and none is ever moved to keep them so.
"""


class Account:
    def __init__(self, layer_count: int) -> None:
        self.rows: list[tuple[int, int]] = []
        """Frame and layers. The caller drains it."""
        self.pencilled: list[tuple[int, int]] = []
        self.rose_in_vain = False
        """Since the base layer was last served, it has risen only after its next picture was due."""
        self._since = [0] * layer_count
        """The frame of each layer's latest rise."""
        self._written = 0
        self._fell_frame = -1

    def rise(self, before: int, layers: int, frame: int) -> None:
        frame = max(frame, self._fell_frame + 1)  # however short a break is, it shows
        self._since[before:layers] = [frame] * (layers - before)
        self.pencilled = [*(change for change in self.pencilled if change[0] < frame), (frame, layers)]

    def fall(self, layers: int, frame: int) -> None:
        """From `frame` on there were no more than `layers`, whatever has been pencilled in since."""
        self._fell_frame = max(self._fell_frame, frame)
        self.rose_in_vain |= not layers and frame <= self._since[0]
        frame = max(frame, self._since[layers])
        then = [self._written, *(count for at, count in self.pencilled if at <= frame)][-1]
        self.pencilled = [
            *(change for change in self.pencilled if change[0] < frame),
            (frame, min(then, layers)),
            *((at, min(count, layers)) for at, count in self.pencilled if at > frame),
        ]

    def settle(self, frame: float) -> None:
        """No fall will be dated before `frame`."""
        while self.pencilled and self.pencilled[0][0] < frame:
            at, layers = self.pencilled.pop(0)
            if layers != self._written:
                self.rows.append((at, layers))
                self._written = layers
                self.rose_in_vain &= not layers
