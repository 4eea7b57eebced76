"""The links that are off the mesh's channel, with what the files say that they carry, delay and lose."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from lanterncast.model.backhaul import MAX_DELAY_MS, Backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import USABLE_LOSS, Link, Radio
from lanterncast.tools.maps.importing.headings import CAPACITIES
from lanterncast.tools.maps.importing.linking import Cable, Links
from lanterncast.tools.maps.importing.rates import rate_in
from lanterncast.tools.maps.importing.survey import Span, Survey
from lanterncast.tools.maps.importing.units import MBPS_IN, Amount, amount

USUAL_MBPS = 100.0
"""Of a link whose file gives no capacity: Fast Ethernet's."""
IP_RADIO = Radio(frame_ms=25, slot_bytes=1290)
"""A slot's packet nearly fills a datagram, and still makes 0.4 Mbps. So a relay handles 40% as many."""
_MOST_BARE_MBPS = 40_000
_LEAST_MBPS, _MOST_MBPS = 1e-6, 1e6


class Capacities(NamedTuple):
    """What the user says of them."""

    unit: str = ""
    """Of figures that name none."""
    usual_mbps: float | None = None


def backhaul_of(survey: Survey, links: Links, index: Mapping[int, int], told: Capacities) -> list[Backhaul]:
    """One for each pair of relays that has any: the best kind. `index` gives the relay of each site kept."""
    kept = {pair: cables for pair, cables in sorted(links.cables.items()) if index.keys() >= set(pair)}
    for pair in sorted(links.cables.keys() - kept.keys()):
        survey.note("dropped", "Backhaul links to a site that is dropped", _label(survey, pair))
    spans = [span for cables in kept.values() for cable in cables for _, span in cable.listed]
    unit = _bare_unit(spans, told.unit)
    for span in spans:
        _check_capacity(survey, span, unit, is_told=bool(told.unit))
    found = []
    for (a, b), cables in kept.items():
        label = _label(survey, (a, b))
        usual_mbps = told.usual_mbps or USUAL_MBPS
        best = max(cables, key=lambda each: _worth(each, _mbps(each, unit or 1) or usual_mbps))
        mbps = _mbps(best, unit or 1)
        if len(cables) > 1:
            survey.note("dropped", "Of parallel backhaul links, only the best is kept", label)
        if any(span.wired for _, span in best.listed):
            text = "Cable, VPN and other links off the channel are backhaul (--radio TYPE)"
            survey.note("assumed", text, label)
        if not (mbps or told.usual_mbps):
            text = (
                f"Backhaul links with no stated capacity carry {USUAL_MBPS:g} Mbps each way (--backhaul-mbps)"
            )
            survey.note("assumed", text, label)
        if (delay_ms := _delay_ms(survey, best, label)) is None:
            survey.note("assumed", "Backhaul links with no stated delay have none", label)
        if not best.qualities:
            survey.note("assumed", "Backhaul links with no stated loss have none", label)
        worst = min(best.qualities.values(), default=1)
        loss, loss_back = (round(1 - best.qualities.get(sender, worst), 4) for sender in (a, b))
        ends, is_assumed = (index[a], index[b]), not (mbps or told.usual_mbps)
        found.append(Backhaul(ends, mbps or usual_mbps, loss, loss_back, delay_ms or 0, is_assumed))
    return found


def slow_links(survey: Survey, links: Links, written: Iterable[Link], told: Capacities) -> dict[Link, float]:
    """The radio links that state less than the channel's rate, which plans take every one to have."""
    rated = {pair: links.rated[pair] for pair in written if pair in links.rated}
    if not rated:
        return {}
    channel_mbps = Radio().slots * Radio().slot_mbps
    survey.note("unread", f"Radio links' stated capacities: plans count on {channel_mbps:g} Mbps for each")
    if not (unit := _bare_unit([span for spans in rated.values() for span in spans], told.unit)):
        survey.note("unread", "Whether any radio link is slower, for want of a unit (--capacity-unit)")
        return {}
    stated = {pair: max(_stated_mbps(span, unit) for span in spans) for pair, spans in rated.items()}
    slow = {pair: round(mbps, 6) for pair, mbps in stated.items() if 0 < mbps < channel_mbps}
    for pair in slow:
        text = f"Slower radio links count as {channel_mbps:g} Mbps too, so plans will be optimistic"
        survey.note("assumed", text, _label(survey, pair))
    return slow


def _amounts(span: Span) -> list[Amount]:
    return [found for name in CAPACITIES if name in span.rates and (found := rate_in(span.rates[name]))]


def _bare_unit(spans: list[Span], told: str) -> float | None:
    """The Mbps in one of a figure that names no unit. None if their sizes do not tell."""
    bare = [each.number for span in spans for each in _amounts(span) if not each.unit]
    if told or max(bare, default=0) <= _MOST_BARE_MBPS:
        return MBPS_IN[told or "mbps"]
    return MBPS_IN["bps"] if min(bare) >= 1e6 and max(bare) > 1000 * _MOST_BARE_MBPS else None


def _check_capacity(survey: Survey, span: Span, unit: float | None, *, is_told: bool) -> None:
    for name in (name for name in CAPACITIES if name in span.rates):
        text = span.rates[name][:40]
        if not (found := amount(span.rates[name], name)):
            survey.note("unread", "Capacities that are no rate, as 100 Mbps and 1G are", span.where)
        elif found.is_doubtful:
            raise UserError(
                f"{span.where}: the mark in {text!r} could mean decimals or thousands; write 1200 or 1.2"
            )
        elif not found.unit and found.number and not is_told:
            if not unit:
                raise UserError(
                    f"{span.where}: capacities such as {text!r} could be in several units; "
                    f"give --capacity-unit with one of {', '.join(MBPS_IN)}"
                )
            word = "Mbps" if unit == 1 else "bits a second"
            survey.note("assumed", f"Capacities with no unit are in {word} (--capacity-unit)")


def _stated_mbps(span: Span, unit: float) -> float:
    """In its slower direction. 0 if it states none."""
    return min((each.value(unit) for each in _amounts(span)), default=0)


def _mbps(cable: Cable, unit: float) -> float | None:
    """The best that each end lists, and the lower of those."""
    by_sender = defaultdict[int, float](float)
    for sender, span in cable.listed:
        by_sender[sender] = max(by_sender[sender], _stated_mbps(span, unit))
    stated = [mbps for mbps in by_sender.values() if mbps]
    return min(max(round(min(stated), 6), _LEAST_MBPS), _MOST_MBPS) if stated else None


def _worth(cable: Cable, mbps: float) -> tuple[bool, float]:
    """A link that plans can count on beats any that loses too much, however fast that is."""
    quality = min(cable.qualities.values(), default=1)
    return round(1 - quality, 4) <= USABLE_LOSS, mbps * quality


def _delay_ms(survey: Survey, cable: Cable, label: str) -> float | None:
    """The longest that is listed, one way."""
    delays = []
    for _, span in cable.listed:
        if not (name := next((name for name in ("delay", "rtt") if name in span.rates), "")):
            continue
        if not (found := amount(span.rates[name], name)):
            survey.note("unread", "Delays that are no time, as 12 ms is", span.where)
            continue
        if not found.unit:
            survey.note("assumed", "Delays with no unit are in milliseconds")
        if name == "rtt":
            survey.note("assumed", "A backhaul link's delay is half its round trip")
        delays.append(found.value(1) / (2 if name == "rtt" else 1))
        if delays[-1] > MAX_DELAY_MS:
            raise UserError(
                f"{span.where}: {label} has a delay of {delays[-1]:g} ms, past the limit of {MAX_DELAY_MS};"
                " name its unit, as in 2500 us or delay_us, or give --column ignore=HEADING"
            )
    return round(max(delays), 6) if delays else None


def _label(survey: Survey, pair: Link) -> str:
    return " to ".join(survey.roofs[site].id for site in pair)
