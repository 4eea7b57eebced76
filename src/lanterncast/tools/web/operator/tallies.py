"""What each roof's viewers have had, by the roof's own account (`messages.accounts`), and what is not known.

A roof's last account stands until the next is overdue, or a `Sign` says that the next cannot come. The roof
is then *not known*, and is presumed dark once it has lacked a path for the delay. That is no knowledge, since
a link that is dead only towards the gateways gives the same sign. A viewer server that the page can still ask
overrules it, unless the roof is taken for dead. Its next account settles all the time between.

Invariant: between two accounts of a roof, its darkness is the difference of their totals, whatever was
believed meanwhile, unless the roof has lost its totals.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from lanterncast.model.mesh import Radio
from lanterncast.protocol.messages.accounts import (
    DARK_STEP_S,
    DARK_STEPS,
    LAYER_STEP_S,
    LAYER_STEPS,
    ServedFact,
    account_every_s,
)
from lanterncast.protocol.net.bulletins import EVERY_S

NEWS_S = 2 * EVERY_S
"""A sign or an account may be so old when the page has it."""
MISSED_ACCOUNTS = 2


class Sign(Enum):
    """What the controllers make of a roof."""

    NONE = auto()
    UNSEEN = auto()
    """Nothing that it says could reach the page, though it may have video."""
    CUT_OFF = auto()
    """It has no path that works both ways. If it runs, its viewers play on for the delay at least."""
    STARVED = auto()
    """As that, but it is known that no video reaches it. Only roofs that give no accounts have this sign."""
    DEAD = auto()


class Tally(NamedTuple):
    """Of one roof. Frames are the page's, and totals count from the page's start."""

    layers: int = 0
    """That its viewers get, or last got if it is not known."""
    is_known: bool = False
    """Whether it is known to be lit, or to be dark."""
    has_layers: bool = False
    """Whether `layers` is exact. Otherwise it is only the least."""
    is_missing: bool = False
    """A sign is out that no account has contradicted."""
    was_off: bool = False
    """Its last spell of darkness was its own start."""
    said_frame: int = 0
    """The date of its last word."""
    dark_frames: int = 0
    unknown_frames: int = 0
    """Both fall when an account shows that they were too much."""
    unseen_layer_frames: int = 0
    """The layers, times their frames, that its totals have had beyond those of its standing accounts."""
    presumed_frames: int = 0
    """The part of `dark_frames` that rests only on its silence, and that no account has settled."""


@dataclass(slots=True)
class _Roof:
    fact: ServedFact | None = None
    layers: int = 0
    has_layers: bool = False
    said: int | None = None
    dark: int = 0
    unknown: int = 0
    """Both are up to `said`."""
    dark_since: int = 0
    unknown_since: int = 0
    """What has been added to each since then."""
    presumed: int = 0
    counted_to: int = 0
    was_dark: bool = False
    vouched_at: int = 0
    """When its viewer server last said that it plays, in want of an account."""
    unseen_layer_frames: int = 0
    sign: Sign = Sign.NONE
    signed_from: int = 0
    signed_until: int | None = None
    """The last run of signs, while no account is dated after its start."""


class Tallies:
    def __init__(self, radio: Radio, delay_s: float) -> None:
        self._radio, self._delay, self._news = radio, radio.frames(delay_s), radio.frames(NEWS_S)
        self._dark_step, self._layer_step = (s * 1000 / radio.frame_ms for s in (DARK_STEP_S, LAYER_STEP_S))
        self._roofs: list[_Roof] = []

    def fact_of(self, relay: int) -> ServedFact | None:
        """Returns its newest account, however old."""
        return self._roofs[relay].fact if relay < len(self._roofs) else None

    def grow(self, relays: int, frame: int) -> None:
        self._roofs += (_Roof(counted_to=frame) for _ in range(len(self._roofs), relays))

    def hear(self, facts: Iterable[ServedFact], ahead_frames: int) -> None:
        """The page's frames are so many ahead of the facts', whose clocks may step."""
        for fact in facts:
            if fact.origin < len(self._roofs):
                roof, date = self._roofs[fact.origin], fact.frame + ahead_frames
                last, said = roof.fact, roof.said or 0
                if not last or fact.frame > last.frame or (fact != last and date > said + self._delay):
                    self._settle(roof, fact, date)

    def hear_word(self, relay: int, layers: int, frame: int, *, is_exact: bool) -> None:
        """Takes the word of a roof that gives no accounts. It settles nothing."""
        roof = self._roofs[relay]
        roof.dark, roof.unknown = roof.dark + roof.dark_since, roof.unknown + roof.unknown_since
        roof.dark_since = roof.unknown_since = 0
        roof.fact, roof.layers, roof.has_layers = None, layers, is_exact or not layers
        roof.said, roof.signed_until = frame, None

    def _settle(self, roof: _Roof, fact: ServedFact, date: int) -> None:
        last, passed = roof.fact, max(0, date - (roof.said or 0))
        dark = self._dark_between(last, fact, roof.dark_since + roof.unknown_since, passed) if last else None
        if last and dark is not None:
            roof.dark += dark
            expected = last.served * max(0, passed - dark)
            steps = fact.layer_time - last.layer_time - expected / self._layer_step
            steps = (steps + LAYER_STEPS / 2) % LAYER_STEPS - LAYER_STEPS / 2
            if abs(steps) * self._layer_step > max(1, last.served, fact.served) * self._news:
                roof.unseen_layer_frames += round(steps * self._layer_step)
            roof.counted_to = date
        else:
            roof.dark, roof.unknown = roof.dark + roof.dark_since, roof.unknown + roof.unknown_since
        roof.fact, roof.layers, roof.has_layers, roof.said = fact, fact.served, True, date
        roof.dark_since = roof.unknown_since = roof.presumed = 0
        if date > roof.signed_from:
            roof.signed_until = None

    def _dark_between(self, last: ServedFact, fact: ServedFact, doubted: int, passed: int) -> int | None:
        """Returns None if it is more than can be, since the roof has then lost its totals."""
        dark, lap = (fact.dark - last.dark) % DARK_STEPS * self._dark_step, DARK_STEPS * self._dark_step
        if dark > passed + self._delay:
            return None
        return round(dark + max(0, (doubted + self._delay - dark) // lap) * lap)

    def look(self, frame: int, signs: Sequence[Sign], playing: Mapping[int, int] = {}) -> list[Tally]:
        """Counts the time since the last look. `signs` has one for each relay.

        `playing` has the layers that viewers get now, for the relays whose viewer servers say so.
        """
        return [self._follow(relay, sign, frame, playing.get(relay, 0)) for relay, sign in enumerate(signs)]

    def _follow(self, relay: int, sign: Sign, frame: int, playing: int) -> Tally:
        roof = self._roofs[relay]
        period = self._radio.frames(account_every_s(relay)) if roof.fact else 0
        said = roof.said or 0
        is_overdue = roof.said is None or frame > said + MISSED_ACCOUNTS * period + self._news * 3 // 2
        self._note_sign(roof, sign, frame, is_overdue=is_overdue)
        is_missing = roof.signed_until is not None
        dark_from = self._dark_from(roof, frame, is_overdue=is_overdue)
        is_vouched = playing > 0 and sign is not Sign.DEAD and (is_missing or is_overdue)
        if is_vouched:
            roof.vouched_at, dark_from = frame, None
        is_dark = dark_from is not None and dark_from <= frame
        is_known = is_dark or is_vouched or not (is_missing or is_overdue)
        if dark_from is not None and is_dark:
            is_first = roof.fact is not None and not roof.dark_since and is_missing
            start = max(dark_from, roof.vouched_at if is_first else roof.counted_to)
            roof.dark_since += max(0, frame - start)
            roof.presumed += max(0, frame - start) * (is_missing and sign is not Sign.STARVED)
            roof.unknown_since = max(0, roof.unknown_since + start - roof.counted_to)
        elif not is_known:
            roof.unknown_since += max(0, frame - roof.counted_to)
        roof.counted_to, roof.was_dark = max(frame, roof.counted_to), is_dark
        return Tally(
            0 if is_dark else playing if is_vouched else roof.layers,
            is_known,
            is_dark or is_vouched or (is_known and roof.has_layers),
            is_missing,
            bool(roof.fact and roof.fact.was_off),
            said,
            roof.dark + roof.dark_since,
            roof.unknown + roof.unknown_since,
            roof.unseen_layer_frames,
            roof.presumed,
        )

    def _note_sign(self, roof: _Roof, sign: Sign, frame: int, *, is_overdue: bool) -> None:
        """A sign counts for nothing against an account that is dated after it began."""
        before, roof.sign = roof.sign, sign
        if sign is Sign.NONE:
            is_past = roof.signed_until is not None and frame > roof.signed_until + self._delay + self._news
            if is_past and not roof.dark_since:  # It would have said by now if that had cost it anything.
                roof.signed_until = None
            return
        is_new = before is Sign.NONE and not (roof.was_dark and roof.signed_until is not None)
        if is_new or (before is Sign.UNSEEN and sign is not Sign.UNSEEN):
            roof.signed_from = frame
        if is_overdue or (roof.said or 0) <= roof.signed_from:
            roof.signed_until = frame

    def _dark_from(self, roof: _Roof, frame: int, *, is_overdue: bool) -> int | None:
        """Returns from when it is sure to be dark, if it is or will be."""
        if roof.signed_until is None:
            return roof.said if not (roof.layers or is_overdue) else None
        if roof.sign is Sign.UNSEEN:
            return None
        if roof.sign is Sign.NONE:  # It has a path again, and its account is on its way.
            is_awaited = frame <= roof.signed_until + self._delay + self._news
            return roof.counted_to if roof.was_dark and is_awaited else None
        if roof.said is None:
            return roof.counted_to
        began = max(roof.signed_from - self._news, roof.said)
        return began + self._delay * (roof.sign is not Sign.DEAD and roof.layers > 0)
