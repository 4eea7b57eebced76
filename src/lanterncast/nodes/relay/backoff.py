"""What a relay sends on one backhaul link: the plan's layers, unless the link cannot carry them.

A link may be thinner than the mesh file says, or shared with other traffic. Its far end then says how much
got through (`inflow`), and the sender stops the layers that do not fit. It also stops its top layer if its
own queue stands. While the link has a queue it sends less than got through, so that what must wait does so
in the radio, where the base layer goes first. Behind a *long* queue a repair would come too late, so
it sends only the base layer, with copies of that unasked. They have little room at first, so that a queue of
its own making can drain. One that does not is somebody else's. What gets through then tells only how little
was sent, so it no longer limits the copies.

Now and then it *probes*: it pads the link to the rate of one more layer, and asks what gets through. So it
takes a layer up again only once that has come through. A probe ends as soon as it builds a queue, so one that
fails changes nothing for viewers. A *test* is a probe that asks only whether the base layer fits.

It reports what it finds, so that plans go round the link or ask no more of it. It goes on probing under such
a plan, since nobody else could tell that the link has recovered.

Invariant: it never stops the base layer, and always leaves room to mend that.
"""

import math
from itertools import accumulate

from lanterncast.model.mesh import MAX_LAYERS
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.inflow import PROBE_LOOKS, growth_frames, look_frames

CATCH_UP, HEADROOM = 4.0, 1.5
"""An outlet sends at most so many times the rate of its layers. The second is for one that is held back."""
DRAINING, COPYING, PROBING = 0.9, 0.7, 2.0
"""On a link that queues, so many times what it has been seen to carry."""
LONG_SHARE = 0.3
"""Of the delay. A packet and its repair would each wait so long."""
PASSING_LOSS = 1 - 1.1 / HEADROOM
"""A probe that loses no more than this has carried its layers with a tenth to spare."""
SPARE = 1.05
"""So many times their packets must also have arrived, which allows for one that a look has cut off."""
FIRST_HOLD_S, LONGEST_HOLD_S = 8.0, 64.0
"""Between probes. That doubles each time that a layer passes its probe, and then does not fit after all."""
QUEUE_SHARE = 0.4
"""Of the delay. A shorter queue in the radio is borne, since a failure leaves one that is slow to drain."""
THIN_ANSWERS = 2
"""The base layer does not fit once so many in a row have said so. One may have met a burst."""
_LONG_AGO = -(1 << 40)


class Backoff:
    def __init__(self, config: RelayConfig) -> None:
        radio = config.radio
        self._packets = [0, *accumulate(layer.slots for layer in config.layers)]
        """What 0, 1, 2, ... whole layers take in a frame."""
        self._look_frames, self._growth_frames = look_frames(config), growth_frames(config)
        self._backlog_frames = max(self._look_frames, radio.frames(QUEUE_SHARE * config.delay_s))
        self._long_frames = max(2 * self._growth_frames, radio.frames(LONG_SHARE * config.delay_s))
        self._first_hold, self._longest_hold = radio.frames(FIRST_HOLD_S), radio.frames(LONGEST_HOLD_S)
        self._planned, self._most = 0, MAX_LAYERS
        self._wanted = 0
        """While it is held back: the most layers that a plan has asked of it."""
        self.found = 0
        """The layers that fit as of the last probe that settled it, or 0 if all do."""
        self.is_probing = self.is_testing = False
        """The second only with the first."""
        self._hold_frames = self._probe_frame = self._test_frame = self._began_frame = self._looked_frame = 0
        self._lowered_frame = self._raised_frame = _LONG_AGO
        self._waiting = self._waited = 0
        """The packets that wait to be sent, now and at the last look."""
        self._trip_frames = self._queue_frames = self._began_queue_frames = self._thin_answers = 0
        self._carried, self._has_queued = math.inf, False
        """Since it was last at ease: the packets that got through in a frame, and whether any queued."""
        self._overrun_frame = self._draining_frame = _LONG_AGO
        """The second is the last in which the queue was not long, or the link was seen to be full."""
        self._easing_frame = self._peak_frames = self._foreign_until = 0
        """Since when it has sent so little that its own queue would drain, and the longest queue since."""
        self._rated = math.inf
        """The packets in a frame that the mesh file allows."""
        self._copying = 0.0
        """The packets in a frame, copies included, while it sends any."""

    @property
    def layers(self) -> int:
        return min(self._planned, self._most)

    @property
    def is_too_thin(self) -> bool:
        """Whether even the base layer does not fit."""
        return self._thin_answers >= THIN_ANSWERS

    @property
    def is_padded(self) -> bool:
        return self.is_probing or self._copying > 0

    @property
    def frame_packets(self) -> float:
        """The most that it may send, and what it sends while it is padded."""
        packets, base = self._packets, self._packets[1]
        raising = self.is_probing and not self.is_testing
        share = HEADROOM if self._is_held_back else CATCH_UP
        usual = max(share * packets[self._most + 1 if raising else self.layers], CATCH_UP * base)
        if self.is_probing:
            return min(usual, max(PROBING * self._carried, self._copying)) if self._has_queued else usual
        if self._queue_frames > self._growth_frames:
            return self._copying or min(usual, max(DRAINING * self._carried, HEADROOM * base))
        return usual

    @property
    def _is_held_back(self) -> bool:
        return self._most < self._wanted

    def use(self, layers: int) -> None:
        """Takes what the running epoch has it send."""
        self._planned, self._wanted = layers, max(layers, self._wanted * (self._most < MAX_LAYERS))
        if self.is_testing and self.layers != 1:
            self.is_probing = self.is_testing = False

    def measure(self, waiting: int, rated_packets: float, trip_frames: int, queue_frames: int) -> None:
        self._waiting, self._rated = waiting, rated_packets
        self._trip_frames, self._queue_frames = trip_frames, queue_frames

    def hear_doubt(self, frame: int) -> None:
        if self.layers == 1 and not self.is_probing and frame >= self._test_frame:
            self._begin_probe(frame, is_test=True)

    def hear_overrun(self, frame: int, packets: int, missed: int, frames: int) -> None:
        """Another's queue goes on growing as it backs off, so a later, mild overrun is no measure."""
        if self._carried == math.inf or missed > PASSING_LOSS * (packets + missed):
            self._note_full(frame, packets, frames)
        self._overrun_frame = frame
        if self.is_testing:  # The far end has lost the question, but this answers it.
            self.hear_answer(frame, packets, missed, frames)
        if self.is_probing or frame < self._lowered_frame + 2 * self._look_frames:
            return
        fitting, before = sum([count * frames <= packets for count in self._packets[1:]]), self.layers
        self._lower(fitting, frame)
        if not fitting and before == 1:
            self.hear_doubt(frame)

    def hear_answer(self, frame: int, packets: int, missed: int, frames: int) -> None:
        sent, has_base = packets + missed, packets >= frames * self._packets[1]
        fits = missed <= PASSING_LOSS * sent
        next_packets = self._packets[min(self._most + 1, len(self._packets) - 1)]
        # A deep queue loses nothing, and its growth is known late. Only the rate of arrival is sure.
        has_next = packets >= frames * min(SPARE * next_packets, (1 - PASSING_LOSS) * self._rated)
        if fits:
            self._carried = max(self._carried, packets / max(1, frames))
        else:
            self._note_full(frame, packets, frames)
        if has_base or not fits:
            self._thin_answers = 0 if has_base else self._thin_answers + 1
            self._test_frame = frame + self._first_hold * (2 if has_base else self.is_too_thin)
        if self.is_testing:
            self.is_probing = self.is_testing = not (has_base or self.is_too_thin)
        elif self.is_probing and not fits:
            self._end_probe(frame, fits=False)
        elif self.is_probing and has_next:
            self._end_probe(frame, fits=True)

    def tend(self, frame: int) -> None:
        """Call at every wake."""
        self._follow_queue(frame)
        if self.is_probing:
            is_over = frame >= self._began_frame + PROBE_LOOKS * self._look_frames + self._trip_frames
            if is_over or self._queue_frames > self._began_queue_frames + self._growth_frames:
                self._end_probe(frame, fits=False)
        if frame < self._looked_frame + self._look_frames:
            return
        if self._waiting >= self._waited > self._backlog_frames * self._packets[self.layers]:
            self._lower(self.layers - 1, frame)
        elif self._is_held_back and self._planned and not self.is_probing and frame >= self._probe_frame:
            self._begin_probe(frame, is_test=False)
        elif self._thin_answers and frame >= self._test_frame + self._longest_hold:
            self._thin_answers = 0  # It has long had no video to test with.
        elif self._thin_answers:
            self.hear_doubt(frame)
        self._looked_frame, self._waited = frame, self._waiting

    def _follow_queue(self, frame: int) -> None:
        if self._queue_frames > self._growth_frames:
            self._has_queued = True
        elif not self._is_held_back and frame >= self._overrun_frame + self._first_hold:
            self._carried, self._has_queued = math.inf, False
        if self._queue_frames <= self._long_frames:
            self._draining_frame = self._easing_frame = frame
            self._copying, self._foreign_until = 0.0, 0
            return
        self._lower(1, frame)
        self._probe_frame, base = max(self._probe_frame, frame + self._first_hold), self._packets[1]
        self._judge_queue(frame)
        is_own = self._foreign_until <= frame < self._draining_frame + self._first_hold
        room = COPYING * self._carried if is_own else math.inf
        self._copying = min(room, CATCH_UP * base) if room >= 2 * base else 0.0

    def _judge_queue(self, frame: int) -> None:
        """The far end sees it drain only after a round trip, which includes the queue."""
        if not self._copying or self.frame_packets > COPYING * self._carried:
            self._easing_frame, self._peak_frames = frame, 0
        self._peak_frames = max(self._peak_frames, self._queue_frames)
        has_waited = frame > self._easing_frame + self._trip_frames + 2 * self._look_frames
        if has_waited and self._queue_frames >= self._peak_frames and self._carried < math.inf:
            self._foreign_until = frame + self._longest_hold

    def _note_full(self, frame: int, packets: int, frames: int) -> None:
        self._carried, self._draining_frame = max(packets / max(1, frames), self._packets[1]), frame

    def _lower(self, layers: int, frame: int) -> None:
        if max(1, layers) >= self.layers:
            return
        was_in_vain = self._lowered_frame < self._raised_frame > frame - self._longest_hold
        if was_in_vain:
            self._hold_frames = min(2 * self._hold_frames, self._longest_hold)
        elif frame > self._lowered_frame + self._longest_hold:
            self._hold_frames = self._first_hold
        self._most, self._lowered_frame, self._waiting = max(1, layers), frame, 0
        self.is_testing = False
        self._end_probe(frame, fits=False)

    def _begin_probe(self, frame: int, *, is_test: bool) -> None:
        self.is_probing, self.is_testing = True, is_test
        self._began_frame, self._began_queue_frames = frame, self._queue_frames

    def _end_probe(self, frame: int, *, fits: bool) -> None:
        """One that fits is followed by the next at once. Only the last is reported, which saves plans."""
        was_test, self.is_probing, self.is_testing = self.is_testing, False, False
        if was_test:
            return
        self._probe_frame = frame + (0 if fits else self._hold_frames)
        if fits:
            self._most = self._most + 1 if self._most + 1 < self._wanted else MAX_LAYERS
            self._raised_frame = frame
        if not self._is_held_back:
            self.found = 0
        elif not fits:
            self.found = self._most
