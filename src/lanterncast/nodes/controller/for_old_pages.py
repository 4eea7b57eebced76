"""What a page of 0.5.0 reads in a survey, and no later page does.

Controllers are upgraded first. Without a roof's measure, that page lists it as dark for 2 s after it is back.
"""

from lanterncast.model.mesh import Radio
from lanterncast.protocol.messages.cable import Report, SpellFact, layers_under

SPELLS_S = 60
"""For so long a spell of darkness is in the surveys."""


class ForOldPages:
    def __init__(self, radio: Radio) -> None:
        self._kept_frames = radio.frames(SPELLS_S)
        self._spells: dict[int, SpellFact] = {}
        self._caps: dict[int, int | None] = {}

    def hear_line(self, report: Report) -> None:
        self._caps[report.gateway] = report.feed_cap

    def hear_spell(self, fact: SpellFact) -> None:
        if fact.frame >= self._spells.get(fact.origin, fact).frame:
            self._spells[fact.origin] = fact

    def spells(self, frame: int) -> tuple[SpellFact, ...]:
        return tuple(spell for spell in self._spells.values() if spell.frame > frame - self._kept_frames)

    def thin_lines(self) -> tuple[tuple[int, int], ...]:
        return tuple((gateway, layers_under(cap)) for gateway, cap in self._caps.items() if cap is not None)
