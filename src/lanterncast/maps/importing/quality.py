"""The share of packets that cross a link one way, from the measures that routing protocols publish.

One value seldom shows its scale, so each measure is read with all the others in its file.
"""

import math
import re
from collections.abc import Callable, Sequence
from statistics import median_low

from lanterncast.maps.importing.fields import degrees, named
from lanterncast.maps.importing.survey import Span, Survey
from lanterncast.model.errors import UserError

OLSR_UNIT, BABEL_UNIT = 1024, 256
"""What each writes for an ETX of 1, when it writes whole numbers."""
LEAST_SCALED_ETX = 96
"""Babel's cost for a cable. OLSR's is 102."""
TOP_RATING = 10
"""Qualities that go no higher are marks, and no share of anything."""


def settle_qualities(survey: Survey, spans: Sequence[Span], *, etx_unit: int | None = None) -> None:
    """Takes one file's links."""
    every, spans = spans, [span for span in spans if span.measures and not span.wired]
    unmeasured = [span for span in every if span.ends and not span.measures] if spans else []
    # A blank row from a measured link's other end is that same radio, and no second one.
    ways = {_way(span) for span in spans}
    unmeasured = [span for span in unmeasured if _way(span) in ways or _way(span)[::-1] not in ways]
    _ungroup_costs(survey, spans)

    def bare(*names: str, among: Sequence[Span] = spans) -> list[float]:
        texts = (span.measures.get(name, "") for span in among for name in names)
        return [value for text in texts if (value := _number(text)) is not None and value > 0]

    of_quality = _quality_scale(survey, [n for n in bare("quality", "quality_back") if n <= 255])
    loss_top = 100 if spans and any(1 < n <= 100 for n in bare("loss", "loss_back", among=every)) else 1
    if loss_top > 1:
        survey.note("assumed", "Losses are percentages, as some are above 1")
    if min(costs := bare("etx"), default=0) < LEAST_SCALED_ETX:
        etx_unit = 1
    else:
        is_babel = any(cost == LEAST_SCALED_ETX or BABEL_UNIT <= cost < OLSR_UNIT for cost in costs)
        etx_unit = etx_unit or (BABEL_UNIT if is_babel else OLSR_UNIT)
        survey.note("assumed", f"A cost of {etx_unit} is an ETX of 1")
    has_loss_back = any("loss_back" in span.measures for span in spans)
    for span in spans:
        read = span.measures.get
        qualities = [_share(read(name, ""), of_quality) for name in ("quality", "quality_back")]
        losses = [_share(read(name, ""), lambda value: value / loss_top) for name in ("loss", "loss_back")]
        if losses != [None, None]:
            span.quality, span.quality_back = (None if loss is None else 1 - loss for loss in losses)
            span.both_ways |= has_loss_back  # As in a mesh file, it is given only where it differs.
        elif qualities != [None, None]:
            span.quality, span.quality_back = qualities
        elif (tries := _tries(read("etx", ""))) is not None and tries >= 1:
            # An ETX counts the tries for a packet and its acknowledgement, so it holds the loss twice.
            span.quality = span.quality_back = 1 / math.sqrt(max(1, tries / etx_unit))
            span.both_ways = True
        else:
            text = "Links whose quality is neither 0 to 1 nor on a known scale are good"
            survey.note("assumed", text, named(span.ends, span.where))
        span.measures = {}
    all_both_ways = all(span.both_ways or None not in (span.quality, span.quality_back) for span in spans)
    for span in (span for span in unmeasured if not (span.is_measured or span.time)):
        span.quality, span.quality_back, span.is_presumed = 1, 1 if all_both_ways else None, True


def _way(span: Span) -> tuple[str, ...]:
    return tuple(end.casefold() for end in span.ends or ())


def _ungroup_costs(survey: Survey, spans: Sequence[Span]) -> None:
    """`1,024` is a little over 1, or OLSR's whole number. The file's other costs tell which."""
    costs = [span for span in spans if "etx" in span.measures]
    marked = [span for span in costs if re.fullmatch(r"[1-9]\d{0,2}([.,']\d{3})+", span.measures["etx"])]
    if not marked:
        return
    texts = {span.measures["etx"] for span in marked}
    grouped = [int(re.sub(r"\D", "", text)) for text in texts]
    others = (_number(text) for text in {span.measures["etx"] for span in costs} - texts)
    least = min((cost for cost in others if cost and cost > 0), default=math.inf)
    has_comma = any("," in text for text in texts)
    if least < LEAST_SCALED_ETX or (least >= OLSR_UNIT and min(grouped) < OLSR_UNIT):
        return
    if least < OLSR_UNIT or any("'" in text for text in texts) or (has_comma and min(grouped) == OLSR_UNIT):
        survey.note("assumed", "Marks in costs group their thousands")
        for span in marked:
            span.measures["etx"] = re.sub(r"\D", "", span.measures["etx"])
    elif has_comma or min(grouped) == OLSR_UNIT == int(median_low(grouped)):
        raise UserError(
            f"{marked[0].where}: the mark in the cost {marked[0].measures['etx']!r} could mean decimals or"
            " thousands; write 1.25 or 1250"
        )


def _quality_scale(survey: Survey, values: list[float]) -> Callable[[float], float]:
    if values and min(values) >= 1 and median_low(values) < 2 and any(value % 1 for value in values):
        survey.note("assumed", "Qualities from 1 upward are 255 / TQ, as batman-adv's maps write them")
        return lambda value: 1 / value if value else 0
    top = 1
    if values and median_low(values) > 1 and max(values) > TOP_RATING:
        top = 100 if max(values) <= 100 else 255
        survey.note("assumed", f"Qualities run from 0 to {top}")
    return lambda value: value / top


def _share(text: str, scale: Callable[[float], float]) -> float | None:
    if (number := _number(text.rstrip("% "))) is None:
        return None
    share = number / 100 if text.endswith("%") else scale(number)
    return share if 0 <= share <= 1 else None


def _tries(cost: str) -> float | None:
    """OLSR gives a broken link the cost INFINITE, or a huge number, and Babel gives it 65535."""
    return (
        math.inf if re.fullmatch(r"inf\w*|∞|\d{10,}|65 ?535([.,]0+)?|0xffff", cost.lower()) else _number(cost)
    )


def _number(text: str) -> float | None:
    """A space groups thousands here, and sets off no minutes."""
    return degrees(text.replace(" ", "")) if text else None
