"""The share of packets that cross a link one way, from the measures that routing protocols publish."""

import math
import re
from collections.abc import Callable, Sequence
from statistics import median_low

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.fields import degrees, named
from lanterncast.tools.maps.importing.scales import BABEL_CABLE, OLSR_UNIT, TOP_TQ, etx_unit, quality_scale
from lanterncast.tools.maps.importing.survey import Span, Survey

_INFINITE = re.compile(r"inf\w*|∞|(\d{10,}|65 ?535|4194304|16777215)([.,]0+)?|0xffff", re.IGNORECASE)
"""The costs of a broken link: olsrd's word and its two numbers, Babel's, and olsrd2's."""


def settle_qualities(survey: Survey, spans: Sequence[Span], *, usual_unit: int | None = None) -> None:
    """Takes one file's links. `usual_unit` is its protocol's cost for an ETX of 1."""
    every, spans = spans, [span for span in spans if span.measures]
    if not spans:
        return
    radios, where = [span for span in spans if not span.wired], spans[0].where
    unmeasured = [span for span in every if span.ends and not (span.measures or span.wired)] if radios else []
    # A blank row from a measured link's other end is that same radio, and no second one.
    ways = {_way(span) for span in radios}
    unmeasured = [span for span in unmeasured if _way(span) in ways or _way(span)[::-1] not in ways]
    _ungroup_costs(survey, spans)

    def bare(*names: str, among: Sequence[Span] = spans) -> list[float]:
        texts = (span.measures.get(name, "") for span in among for name in names)
        return [value for text in texts if (value := _number(text)) is not None and value > 0]

    shares = bare("quality", "quality_back", among=radios) or bare("quality", "quality_back")
    is_tq = any(span.is_tq for span in spans)
    of_quality = quality_scale(survey, [n for n in shares if n <= TOP_TQ], where, is_tq=is_tq)
    loss_top = 100 if any(1 < n <= 100 for n in bare("loss", "loss_back")) else 1
    if loss_top > 1:
        survey.note("assumed", "Losses are percentages, as some are above 1")
    costed = [s for s in spans if s.measures.keys() == {"etx"} and not is_infinite(s.measures["etx"])]
    unit = etx_unit(survey, bare("etx", among=costed), where, usual_unit)
    has_loss_back = any("loss_back" in span.measures for span in spans)
    for span in spans:
        read = span.measures.get
        qualities = [_share(read(name, ""), of_quality) for name in ("quality", "quality_back")]
        losses = [_share(read(name, ""), lambda value: value / loss_top) for name in ("loss", "loss_back")]
        if is_infinite(read("etx", "")) or (span.is_tq and is_infinite(read("quality", ""))):
            span.quality = span.quality_back = 0
            span.both_ways = True
        elif losses != [None, None]:
            span.quality, span.quality_back = (None if loss is None else 1 - loss for loss in losses)
            span.both_ways |= has_loss_back  # As in a mesh file, it is given only where it differs.
        elif qualities != [None, None]:
            span.quality, span.quality_back = qualities
        elif (tries := _number(read("etx", ""))) is not None and tries >= 1:
            # An ETX counts the tries for a packet and its acknowledgement, so it holds the loss twice.
            span.quality = span.quality_back = 1 / math.sqrt(max(1, tries / unit))
            span.both_ways = True
        else:
            text = "Links whose quality is neither 0 to 1 nor on a known scale are good"
            survey.note("assumed", text, named(span.ends, span.where))
        span.measures = {}
    all_both_ways = all(span.both_ways or None not in (span.quality, span.quality_back) for span in radios)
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
    if least < BABEL_CABLE or (least >= OLSR_UNIT and min(grouped) < OLSR_UNIT):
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


def _share(text: str, scale: Callable[[float], float]) -> float | None:
    """It may state its scale, as `58/70` and `83%` do."""
    figure, _, out_of = text.partition("/")
    if (number := _number(figure.rstrip("% "))) is None:
        return None
    top = 100 if text.endswith("%") else _number(out_of)
    share = number / top if top else scale(number)
    return share if 0 <= share <= 1 else None


def is_infinite(cost: str) -> bool:
    return bool(cost and _INFINITE.fullmatch(cost))


def _number(text: str) -> float | None:
    """A space groups thousands here, and sets off no minutes."""
    return degrees(text.replace(" ", "")) if text else None
