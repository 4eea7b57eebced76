"""An access point that only weak links reach is owed the base layer, wherever that takes it from nobody.

Such a link may cost a picture under any plan. So a breach is to be dark for most of a long time, with a
witness (`room`), over links that lose singly.
"""

from functools import partial

from lanterncast.tools.audit.findings import Clause
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.room import Room
from lanterncast.tools.audit.shortfalls import NO_ROOM, Shortfalls
from lanterncast.tools.audit.spans import Span, at_least, covers, intersect, subtract, union
from lanterncast.tools.audit.spool import Service

PATIENCE_S = 15.0
"""For a change of loss to be believed, and planned for."""
SPELL_S = 5.0
"""Each counts as dark if most of it was."""
BURSTS = "its path lost in bursts"


def check_weak_links(history: History, service: Service, counted: Span, shortfalls: Shortfalls) -> None:
    radio = history.mesh.radio
    patience, step = radio.frames(PATIENCE_S), radio.frames(SPELL_S)
    for relay, vacant in history.housing.vacant.items():
        for first, last in subtract(intersect(history.weakly_reached[relay], [counted]), vacant):
            lit, points = at_least(service[relay], 1), history.housing.points_at(relay, first)
            spells = ((start, min(start + step, last)) for start in range(first, last, step))
            dark = ((a, b) for a, b in spells if 2 * sum(y - x for x, y in intersect(lit, [(a, b)])) < b - a)
            doubt = partial(_doubt, history, relay)
            for span in union(dark):
                for start, end in shortfalls.unexcused_spans(Clause.WEAK_DARK, points, span, patience, doubt):
                    lasted_s = (end - start) * radio.frame_ms / 1000
                    what = (
                        f"was mostly dark behind a weak link for {lasted_s:g} s, though the base layer fitted"
                    )
                    shortfalls.findings.add(Clause.WEAK_DARK, start + patience, relay, what)


def _doubt(history: History, relay: int, room: Room, frame: int) -> str | None:
    if any(history.weather.has_bursts(ends, history.lately(frame)) for ends in room.cheap_links(relay)):
        return BURSTS
    # Others behind weak links may have had the only room, so it must suffice for them too.
    weak = (r for r in history.reasons if covers(history.weakly_reached[r], frame))
    return None if room.fits({r: 1 for r in sorted(weak) if history.housing.points_at(r, frame)}) else NO_ROOM
