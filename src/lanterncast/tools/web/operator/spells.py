"""When each real roof's viewers are dark, from the signs that controllers see and the relay's own measure.

Signs come late, and say nothing of what the delay hides or of the wait for a keyframe. So only a relay's
death, or a sign that outlasts the delay, opens a spell. The relay measures each spell and reports it once it
is over (`SpellFact`). That settles the length of the open one, or else adds one that no sign showed.

Invariant: a spell that its relay has measured is counted once, and for as long as it was measured.
"""

from dataclasses import dataclass

from lanterncast.model.mesh import Radio
from lanterncast.protocol.net.bulletins import EVERY_S, Survey
from lanterncast.video.stream.playout import EASING

MEASURE_S = 2
"""A spell stays open for so long after its signs have ended, in case its measure is on its way."""
NEWS_S = EVERY_S
"""Signs are about so old when they come, and may be for twice as long."""


@dataclass(slots=True)
class _Roof:
    layers: int = 0
    since: int = 0
    """As in `RunView.served_since`. The end of a spell may be dated ahead, to make up for its late start."""
    first_lit: int | None = None
    signs_from: int = 0
    signs_until: int = -1
    """The last run of signs. It is over unless it reaches the newest frame."""
    is_troubled: bool = False
    last_dated: int | None = None
    """The date of its last measure, which came at `measured_at`."""
    measured_at: int = 0
    opened_at: int = 0
    owed_frames: int | None = None
    """The length of the open spell, once that is known."""
    guessed_frames: int = 0
    """The length of the last spell, if that was closed with no measure."""


class Spells:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self._delay, self._measure, self._news = map(radio.frames, (delay_s, MEASURE_S, NEWS_S))
        self._roofs: dict[int, _Roof] = {}

    def hear(self, survey: Survey, frame: int) -> None:
        """`frame` is the page's, which may count otherwise than the nodes'."""
        for spell in survey.spells:
            if (roof := self._roofs.get(spell.origin)) and spell.frame != roof.last_dated:
                roof.last_dated, ended = spell.frame, spell.frame + frame - survey.frame
                self._settle(roof, ended - spell.frames, ended, frame, since_boot=spell.since_boot)

    def _settle(self, roof: _Roof, began: int, ended: int, frame: int, *, since_boot: bool) -> None:
        """A spell that began before this page saw the roof lit is its launch."""
        if since_boot and roof.signs_until >= began - self._news:
            began = min(began, roof.signs_from - self._news)
        if roof.first_lit is None or began < roof.first_lit:
            return
        frames, roof.measured_at, roof.is_troubled = ended - began, frame, False
        if roof.layers:
            frames -= roof.guessed_frames * (began < roof.since)
            if frames <= 0:
                return
            roof.layers, roof.since, roof.opened_at = 0, max(frame - frames, min(roof.since, frame)), frame
        roof.owed_frames, roof.guessed_frames = (roof.owed_frames or 0) + frames, 0

    def follow(self, relay: int, layers: int, frame: int, *, is_sure: bool) -> tuple[int, int]:
        """Returns what its viewers get, and since when. `layers` are those that the signs leave it.

        A sign `is_sure` if the delay cannot be hiding it.
        """
        roof = self._roofs.setdefault(relay, _Roof(since=frame))
        is_stale = roof.measured_at and frame <= roof.measured_at + 2 * self._news
        if not layers and not is_stale:
            roof.signs_from, roof.signs_until = roof.signs_from if roof.is_troubled else frame, frame
        roof.is_troubled = not (layers or is_stale)
        if roof.first_lit is None:
            roof.layers, roof.since, roof.first_lit = layers, frame, frame if layers else None
        elif not roof.layers:
            self._close_if_over(roof, layers, frame)
        elif roof.is_troubled and (is_sure or frame >= roof.signs_from + self._buffered_frames(roof)):
            roof.layers, roof.since, roof.opened_at = 0, frame, frame
        elif layers and layers != roof.layers:
            roof.layers, roof.since = layers, frame
        return roof.layers, roof.since

    def _buffered_frames(self, roof: _Roof) -> int:
        """A relay that has been dark plays sooner than the delay, and eases back."""
        eased_frames = (roof.signs_from - roof.opened_at) // EASING
        return min(self._delay, self._news + eased_frames) if roof.opened_at else self._delay

    def _close_if_over(self, roof: _Roof, layers: int, frame: int) -> None:
        """A spell lasts for at least one survey, or no sample would see it."""
        if roof.owed_frames is not None and frame > roof.opened_at:
            roof.layers, roof.since, roof.owed_frames = max(1, layers), roof.since + roof.owed_frames, None
        elif roof.owed_frames is None and layers and frame > roof.signs_until + self._measure:
            roof.guessed_frames = roof.signs_until + self._news - roof.since
            roof.layers, roof.since = layers, roof.since + roof.guessed_frames
