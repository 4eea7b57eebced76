"""When a rescue has done its work: once nothing new is heard.

Every relay is a sender in it, so all that has failed is soon known. While there is no video, as in a
takeover, silence shows nothing. In a crowded frame it may miss a district, whose news does not count, since
that waits for the repair which the rescue holds up.

Invariant: only a first time is news, so nothing that flaps can prolong it.
"""

from lanterncast.model.mesh import Radio
from lanterncast.nodes.controller.beliefs import Beliefs
from lanterncast.nodes.controller.darkness import MANY_RELAYS
from lanterncast.nodes.controller.reach import Reach
from lanterncast.nodes.relay.link_loss import SILENT_BEATS
from lanterncast.nodes.relay.neighbours import JOIN_FRAMES, NEWS_S
from lanterncast.protocol.messages.cable import PROMISE_S, Light

GATHER_FRAMES = 2 * SILENT_BEATS
"""All the senders beside a failure have missed it, and been heard, within this."""
QUIET_FRAMES = JOIN_FRAMES + GATHER_FRAMES
"""The same for a relay that has only just joined the rescue."""
DOWNPOUR_TIMES = 4
"""It may last so many times as long while a downpour unfolds. A plan made sooner would lean on bad links."""


class Rescue:
    """The one that began, or will begin, in frame `start`."""

    def __init__(self, radio: Radio, beliefs: Beliefs, reach: Reach, start: int) -> None:
        self.start, self._until, self._over = start, 0, False
        self.is_held = False
        """It has had all its time, and only a storm keeps it going."""
        self._beliefs, self._reach, self._longest_frames = beliefs, reach, radio.frames(PROMISE_S)
        self._news_frames = radio.frames(NEWS_S)
        self._broken = set(beliefs.links.broken)
        self._awaited: set[int] = set()
        self._lights: set[tuple[int, Light]] = set()

    def is_over(self, frame: int) -> bool:
        """Call in every frame."""
        beliefs, reach = self._beliefs, self._reach
        unheard = reach.unheard() - reach.beyond_rescue
        self._hear(frame, unheard)
        start = max(self.start, beliefs.fed_since)
        quiet = frame >= max(start + QUIET_FRAMES, self._until) and 2 * len(unheard) < len(reach.reachable)
        if (downpour := beliefs.links.losses.downpour).is_on:
            quiet &= frame >= max(start, downpour.spoilt_at) + self._news_frames
        spent = frame >= start + self._longest_frames * (DOWNPOUR_TIMES if downpour.is_unfolding else 1)
        self._over |= (quiet or spent) and beliefs.is_fed(frame) and not reach.is_stormbound
        self.is_held = spent and beliefs.is_fed(frame) and not self._over
        return self._over

    def _hear(self, frame: int, unheard: set[int]) -> None:
        reach, broken = self._reach, self._beliefs.links.broken
        lights = {relay: light for relay, light in self._beliefs.lights.items() if relay in reach.reachable}
        self._awaited = (self._awaited | lights.keys() | unheard) - reach.beyond_rescue
        heard = {(relay, lights.get(relay, Light.LIT)) for relay in self._awaited - unheard} - self._lights
        lights_heard = {light for _, light in heard}
        if Light.BLANK in lights_heard:
            # While many are still to be heard, the next word may be held up for as long as this one was.
            said_at = max(self._beliefs.word_at[relay] for relay, light in heard if light is Light.BLANK)
            self._until = frame + QUIET_FRAMES + (frame - said_at) * (len(unheard) >= MANY_RELAYS)
        # One that has a picture joined a keyframe ago, and has judged its links meanwhile.
        if Light.LIT in lights_heard or not broken <= self._broken:
            self._until = max(self._until, frame + GATHER_FRAMES)
        self._broken |= broken
        self._lights |= heard
