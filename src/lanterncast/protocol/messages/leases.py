"""Which epoch runs when: the head-end's promises, and what a relay may conclude from them.

Invariant: there is one rising function from frames to epochs, every stamp is a true statement about it, and
a relay uses stream slots in a frame only if it knows the function's value there. So all stream transmissions
of a frame belong to one epoch, whatever was lost, and any plan may follow any other.

`Lessor` keeps the function single-valued: it starts an epoch only past every horizon that it, or any
head-end before it, can have stamped. `Leases` only ever narrows what it was told, except that an epoch known
in two frames is known in all between, since the function rises.

So a sender whose lease has lapsed can leave its slots with its radio, for when a stamp of the same epoch
comes (`Order.lapsed`). A whole path then resumes as fast as it forwards, without thinking at each hop.

Backhaul has no slots, so its video may lag a switch by as long as the stamps take (`mac.outlets`).

Control turns are the same in every epoch, so they need no lease, only an epoch that does not fall. A relay
that has just booted may have sent any epoch up to the one running at its boot, so it is silent until it
knows the epoch of some frame since.
"""

from lanterncast.protocol.mac.radio import TROUBLE_FRAMES
from lanterncast.protocol.messages.cable import Stamp
from lanterncast.protocol.messages.stamps import HeardStamp

SENDER_ORDER_FRAMES = TROUBLE_FRAMES
"""A sender in trouble thinks this often, so a lease must reach it with this much to spare."""
CABLE_FRAMES, THINKING_FRAMES, PROMISED_FRAMES = 5, 2, 4
SLACK_FRAMES = CABLE_FRAMES + 2 * THINKING_FRAMES + SENDER_ORDER_FRAMES + PROMISED_FRAMES
"""In every lease. The gateway thinks, and so does the last sender. Its order must then stand, and promise."""


class Lessor:
    """The head-end's side. No horizon is further ahead than the longest lease since it last settled."""

    def __init__(self, epoch: int, frame: int, lease_frames: int, longest_lease_frames: int) -> None:
        """`epoch` must be the newest committed, and `frame` no earlier than this head-end's start."""
        self._lease_frames = self._crossing_frames = lease_frames
        start = frame + longest_lease_frames
        self.stamp = Stamp(epoch, start, start, 0)

    def renew(self, frame: int) -> None:
        old = self.stamp
        if frame >= old.start:
            self._crossing_frames = self._lease_frames
        horizon = max(old.horizon, frame + self._crossing_frames)
        self.stamp = Stamp(old.epoch, old.start, horizon, old.previous)

    def has_settled(self, frame: int) -> bool:
        """Whether the newest epoch has started, and no horizon is further ahead than its own lease."""
        return self.stamp.start <= frame and self.stamp.horizon <= frame + self._lease_frames

    def switch(
        self, epoch: int, frame: int, lease_frames: int, late_frames: int = 0, longest_lease_frames: int = 0
    ) -> None:
        """Starts a newer epoch as soon as news of it can have crossed the plan that is running.

        On a slow line that is `late_frames` later. But a successor waits out only the longest lease.
        """
        lead = max(self._crossing_frames, min(self._crossing_frames + late_frames, longest_lease_frames))
        start = max(self.stamp.horizon, frame + lead - 1)
        self._lease_frames, self._crossing_frames = lease_frames, max(lease_frames, self._crossing_frames)
        # Never empty, or a relay that heard only this stamp of the epoch would learn nothing from it.
        self.stamp = Stamp(epoch, start, start + 1, self.stamp.epoch)


class Leases:
    """A relay's side."""

    def __init__(self, boot_frame: int) -> None:
        self.stamp = HeardStamp(0, 0, 0, 0)
        """The newest heard, to pass on."""
        self.epoch = 0
        """The newest known to have started, which the relay's packets carry. While 0, it is silent."""
        self._boot_frame = boot_frame
        self._spans: dict[int, tuple[int, int]] = {}

    def hear_stamp(self, stamp: HeardStamp) -> None:
        newest = self.stamp
        if stamp.epoch > newest.epoch or (stamp.epoch == newest.epoch and stamp.horizon > newest.horizon):
            self.stamp = stamp
        self.hear_running(stamp.epoch, stamp.start, stamp.horizon)
        if stamp.previous and stamp.previous in self._spans:
            self.hear_running(stamp.previous, self._spans[stamp.previous][0], stamp.start)

    def hear_running(self, epoch: int, start: int, end: int) -> None:
        """`epoch` runs in frames `start` to `end - 1`."""
        if epoch >= self.epoch and end > start and end > self._boot_frame:
            known_start, known_end = self._spans.get(epoch, (start, end))
            self._spans[epoch] = (min(start, known_start), max(end, known_end))

    def frames_left(self, frame: int) -> int:
        """Moves `epoch` on to this frame, and says for how many frames from here it is known to run."""
        spans = self._spans
        if len(spans) > 1 or not self.epoch:
            for epoch, span in spans.items():
                if epoch > self.epoch and span[0] <= frame:
                    self.epoch = epoch
            for epoch in [epoch for epoch in spans if epoch < self.epoch]:
                del spans[epoch]
        return max(0, spans[self.epoch][1] - frame) if self.epoch else 0
