"""Which field each heading of a listing holds: by the user's word, by its spelling, or by its values.

Every format's records are read here, so whatever one format may spell or nest, all may.
"""

import math
import re
from collections.abc import Callable, Iterator, Mapping

from lanterncast.tools.maps.importing.fields import degrees, lat_first, text_of
from lanterncast.tools.maps.importing.headings import (
    AMOUNTS,
    BY_VALUES,
    CAPACITIES,
    FIELDS,
    FOREIGN,
    GUESSED,
    IGNORED,
    MAX_DEPTH,
    NAMES,
    PLACES,
    SHARES,
    TOLD,
    Meaning,
    capacity_by_direction,
    is_olsr_quality,
    is_own_address,
    is_personal,
    is_remark,
    meaning_of,
    plain,
    says_percent,
    says_tq,
    unit_in,
    vocabulary,
    words_in,
)
from lanterncast.tools.maps.importing.names import is_address
from lanterncast.tools.maps.importing.rates import rate_in, with_rates_told_apart
from lanterncast.tools.maps.importing.survey import Fields, Holds, Listing, Row, Survey
from lanterncast.tools.maps.importing.units import amount, decimal_marks, settled, unit_named
from lanterncast.tools.maps.importing.words import (
    ABSENT,
    DOWN,
    GATEWAY,
    NO,
    RADIO,
    UP,
    WIRED,
    YES,
    cable_in,
    in_service,
    is_absent,
    is_state,
    words_of,
)

_BLANK = vocabulary("null none nan n/a na #n/a nil - \N{EM DASH} \N{EN DASH} ? \\n")
_OF_LINKS = frozenset({"source", "target", "ends", "wired", "wireless", "etx", "time", *SHARES, *AMOUNTS})
_OF_BOTH = frozenset({"type", "status", "online", "offline"})
_READ = {"links": _OF_LINKS | _OF_BOTH, "sites": frozenset(FIELDS) - _OF_LINKS}
_FLAGS = ("gateway", "online", "offline", "wired", "wireless")
_ADDRESS = vocabulary("address street city town zip zipcode postcode postal county country")
_TICKS = vocabulary("x ✓ ✔")
_MOST_KINDS = 40
"""A heading with more different words than this holds names or remarks."""
_SAYS_DOWN = NO | DOWN
_OUT_OF_SERVICE = ABSENT | {"down", "dead"}
_TERRAGRAPH_TYPES = {"1": "radio", "2": "cable"}
"""Its links are known by their `a_node_name`, in whatever format they have been saved."""

Meanings = Mapping[str, Meaning | None]
Reader = Callable[[object], Iterator[tuple[str, str]]]
Step = tuple[str, str, Reader]
"""A heading, the field that it means, and how to read its values."""


def read_listing(
    survey: Survey, listing: Listing, holds: Holds, of_format: Meanings | None = None
) -> list[Fields]:
    """`of_format` has the headings that mean something else in this format, or nothing."""
    possible = _meanings(survey, listing, holds, of_format or {})
    meanings = with_rates_told_apart(survey, listing, _without_needless_guesses(listing, possible))
    steps: list[list[Step]] = [[] for _ in listing.rows]
    for heading, (name, _) in sorted(meanings.items(), key=lambda pair: pair[1].rank)[::-1]:
        step = heading, name, _reader(heading, name)
        for number in listing.headings[heading]:
            steps[number].append(step)
    listing.holds = holds
    listing.fields = [
        _fields(row, own, listing.read, holds) for row, own in zip(listing.rows, steps, strict=True)
    ]
    _add_free_text(survey, listing, meanings)
    if holds == "sites":
        _add_addresses(listing, meanings.keys() | told(survey, listing).keys() | (of_format or {}).keys())
    elif any(map(is_olsr_quality, meanings)) and Meaning("quality", TOLD) not in meanings.values():
        _turn_qualities(survey, listing)
    _settle_blank_flags(survey, listing, meanings)
    _settle_marks(survey, listing)
    if Meaning("status", TOLD) not in meanings.values():
        for heading in possible:
            if heading not in meanings and possible[heading].field == "status":
                _heed_second_status(survey, listing, heading)
    if "a_node_name" in listing.headings:
        for fields in listing.fields:
            if fields.get("type") in _TERRAGRAPH_TYPES:
                fields["type"] = _TERRAGRAPH_TYPES[fields["type"]]
    if listing.rows and listing not in survey.listings:
        survey.listings.append(listing)
    return listing.fields


def told(survey: Survey, listing: Listing) -> dict[str, str]:
    """The user's word for each heading. A key alone means the shortest path that ends in it."""
    found = {}
    for wanted, name in survey.columns.items():
        paths = [(heading, heading.split(".", MAX_DEPTH)) for heading in listing.headings]
        matches = [
            (start + len(keys) - end, heading)
            for heading, keys in paths
            for start in range(len(keys))
            for end in range(start + 1, len(keys) + 1)
            if plain(".".join(keys[start:end])) == wanted
            and (name in (IGNORED, "neighbours") or keys[end:] in ([], ["id"]))
        ]
        nearest = min((extra for extra, _ in matches), default=0)
        for extra, heading in matches:
            if extra == nearest or name in (IGNORED, "neighbours"):
                found[heading] = name
                survey.unheeded.pop(wanted, None)
    return found


def texts_under(listing: Listing, heading: str) -> list[str]:
    """Those that are not blank."""
    return [text for text in map(text_of, listing.values(heading)) if text and text.lower() not in _BLANK]


def _add_free_text(survey: Survey, listing: Listing, meanings: dict[str, Meaning]) -> None:
    """It never reaches the mesh."""
    spoken_for = meanings.keys() | told(survey, listing).keys()
    for heading in listing.headings:
        if heading not in spoken_for and is_remark(heading, titles=listing.holds == "links"):
            for number in listing.headings[heading]:
                if text := text_of(listing.rows[number][heading]):
                    fields = listing.fields[number]
                    fields["remarks"] = f"{fields.get('remarks', '')}{text}\n"
    for row, fields in zip(listing.rows, listing.fields, strict=True):
        if listing.holds == "sites" and "aliases" not in fields:
            fields["record"] = repr(row)


def _add_addresses(listing: Listing, spoken_for: set[str]) -> None:
    """A site's own, alone or in a list of its interfaces. They never reach the mesh."""

    def within(value: object) -> Iterator[object]:
        for item in value if isinstance(value, list) else [value]:
            yield from (
                (item[key] for key in item if is_own_address(key)) if isinstance(item, dict) else [item]
            )

    for heading in filter(is_own_address, listing.headings):
        for number in () if heading in spoken_for else listing.headings[heading]:
            fields = listing.fields[number]
            texts = (text_of(item).partition("/")[0] for item in within(listing.rows[number][heading]))
            if addresses := " ".join(filter(is_address, texts)):
                fields["addresses"] = f"{fields.get('addresses', '')} {addresses}"
                listing.read[heading] = "address"


def _turn_qualities(survey: Survey, listing: Listing) -> None:
    turned = {"quality": "quality_back", "quality_back": "quality"}
    listing.fields = [{turned.get(name, name): text for name, text in row.items()} for row in listing.fields]
    listing.read = {heading: turned.get(name, name) for heading, name in listing.read.items()}
    text = "As in OLSR, LQ is what a link's source hears, and NLQ what its target does"
    survey.note("assumed", f"{text} (--column quality=HEADING names the way out)")


def _settle_blank_flags(survey: Survey, listing: Listing, meanings: dict[str, Meaning]) -> None:
    """In a column of ticks, a blank is no. Among words it says nothing."""
    for heading in (heading for heading, meaning in meanings.items() if meaning.field == "online"):
        said = {text.lower() for text in texts_under(listing, heading)}
        for number in listing.headings[heading] if said and said <= YES | UP else ():
            if not text_of(listing.rows[number][heading]):
                if said <= _TICKS:
                    listing.fields[number]["online"] = "no"
                means = "out of service" if said <= _TICKS else "nothing"
                text = f"A blank under {heading[:40]!r} means {means} (--column ignore=HEADING)"
                survey.note("assumed", text, listing.wheres[number])


def _settle_marks(survey: Survey, listing: Listing) -> None:
    """The other figures of a column show its decimal mark. Failing that, a decimal comma elsewhere does.

    That says nothing of a point, since programs write one into tables that people fill in with commas.
    """
    records = listing.fields

    def marks(names: tuple[str, ...]) -> set[str]:
        return decimal_marks(fields[name] for fields in records for name in names if name in fields)

    for names in (CAPACITIES, ("delay", "rtt")):
        if found := [(at, name) for at, fields in enumerate(records) for name in names if name in fields]:
            own, elsewhere = marks(names), marks((*AMOUNTS, *SHARES, "etx"))
            for at, name in found:
                text = records[at][name]
                if own or (elsewhere == {","} and "." not in text):
                    records[at][name] = settled(text, own or elsewhere)
                elif elsewhere == {","} and amount(text, name) != amount(settled(text, elsewhere), name):
                    note = "Beside decimal commas, a point as in 2.048 still begins decimals (or write 2048)"
                    survey.note("assumed", note, listing.wheres[at])


def _heed_second_status(survey: Survey, listing: Listing, heading: str) -> None:
    """A column that only looks like a status yields to a stated one, but not to a blank."""
    for number in listing.headings[heading]:
        if in_service(text_of(listing.rows[number][heading])) is not False:
            continue
        fields = listing.fields[number]
        if not fields.keys() & {"status", "online"}:
            fields["online"], listing.read[heading] = "no", "status"
            text = f"Where the status is blank, {heading[:40]!r} gives it (--column ignore=HEADING)"
        elif not any(_rules_out(name, fields.get(name, ""), "sites") for name in ("status", "online")):
            text = f"A stated status overrules {heading[:40]!r} (--column status=HEADING)"
        else:
            continue
        survey.note("assumed", text, listing.wheres[number])


def _meanings(survey: Survey, listing: Listing, holds: Holds, of_format: Meanings) -> dict[str, Meaning]:
    users, meanings = told(survey, listing), {}
    meaning: Meaning | None
    for heading in listing.headings:
        if heading in users:
            meaning = Meaning(users[heading], TOLD)
        elif heading in of_format:
            meaning = of_format[heading]
        else:
            meaning = meaning_of(heading)
            if meaning and (meaning.field not in _READ[holds] or not _fits(listing, heading, meaning)):
                meaning = None
            meaning = meaning or _by_values(listing, heading, holds)
        if meaning and meaning.field in _READ[holds] - {"neighbours"}:
            meanings[heading] = meaning
    return meanings


def _without_needless_guesses(listing: Listing, meanings: dict[str, Meaning]) -> dict[str, Meaning]:
    sure, own, named = (
        {name for name, rank in meanings.values() if rank < limit} for limit in (BY_VALUES, FOREIGN, math.inf)
    )
    chosen = {name for name, rank in meanings.values() if rank == TOLD} & {"status", "type"}
    stated = {
        name for heading, (name, rank) in meanings.items() if rank < BY_VALUES and _is_used(listing, heading)
    }
    if stated & {"online", "offline"}:
        stated.add("status")
    kept = {}
    for heading, (name, rank) in meanings.items():
        if name in chosen and rank != TOLD:
            continue
        is_half_a_place = any(name in place and not named >= place for place in PLACES)
        is_outdone = (
            name in stated - {"type"}
            if rank == BY_VALUES
            else rank >= FOREIGN and any(map(own.issuperset, PLACES))
        )
        if rank < BY_VALUES or not (is_half_a_place or is_outdone):
            is_other_name = rank >= BY_VALUES and name == "id" and "name" in sure
            kept[heading] = Meaning("name" if is_other_name else name, rank)
    return kept


def _is_used(listing: Listing, heading: str) -> bool:
    return any(map(_says, listing.values(heading)))


def _says(value: object) -> bool:
    text = text_of(value[0] if value and isinstance(value, list) else value)
    return bool(text) and text.lower() not in _BLANK


def _fits(listing: Listing, heading: str, meaning: Meaning) -> bool:
    """Whether the values bear a guess out."""
    if plain(heading.rpartition(".")[2]) == "state" and _is_region(listing, heading):
        return False
    if meaning.rank < GUESSED:
        return True
    if meaning.field in ("coordinates", "ends") and any(map(_pair, listing.values(heading))):
        return True
    words = set(map(str.lower, texts := texts_under(listing, heading)))
    match meaning.field:
        case "online" | "offline" as name:
            # A planning tool's file says of every link that it is not alive yet.
            says_down = _SAYS_DOWN if name == "online" else YES
            is_filled = len(texts) == len(listing.rows)
            return words <= YES | NO | UP | DOWN and not (is_filled and words <= says_down)
        case name if name in AMOUNTS:
            unit = unit_named(heading, name)
            return any(amount(text + unit * text[-1].isdigit(), name) for text in set(texts))
        case "source" | "target":
            return not all(map(is_state, words))
        case name if name in _FLAGS:
            return words <= YES | NO
        case "coordinates":
            return 2 * sum(map(bool, map(lat_first, words))) > len(words)
        case "x" | "y":  # A drawing's pixels are no metres, so only degrees are believed.
            return all(abs(degrees(word) or 0) <= 180 for word in words) and "." in "".join(words)
        case "access_points" | "asks":
            return all(re.fullmatch(r"[1-5]" if meaning.field == "asks" else r"\d{1,2}", w) for w in words)
    return meaning.field not in ("ends", "wkt")


def _is_region(listing: Listing, heading: str) -> bool:
    """A `state` may be part of an address."""
    texts = set(texts_under(listing, heading))
    is_address = not _ADDRESS.isdisjoint(word for other in listing.headings for word in words_in(other))
    are_codes = all(re.fullmatch("[A-Z]{2,3}", text) for text in texts)
    known = (text for text in texts if in_service(text) is not None and text != "OK")
    return (is_address or are_codes) and not any(known)


def _by_values(listing: Listing, heading: str, holds: Holds) -> Meaning | None:
    """Under any heading, some words can only be a site's role, a link's type or a status.

    Figures under a heading such as `Upstream` are a capacity. Under `up` they need a unit.
    """
    if holds == "links" and (name := capacity_by_direction(heading)):
        texts = set(texts_under(listing, heading))
        found, needs_unit = [amount(text, name) for text in texts], len(plain(heading)) <= len("down")
        if not texts <= YES | NO and all(each and (each.unit or not needs_unit) for each in found):
            return Meaning(name, GUESSED)
    words = set[str]()
    for value in listing.values(heading):
        words.update(
            item for item in (value if isinstance(value, list) else [value]) if isinstance(item, str)
        )
        if len(words) > _MOST_KINDS:
            return None
    words = {text for word in words if (text := text_of(word).lower().replace(" ghz", "ghz"))} - _BLANK
    are_roles = words & GATEWAY and not any(len(words_of(word)) > 2 for word in words)
    is_prose = is_remark(heading, titles=False) and any(":" in word or is_absent(word) for word in words)
    if holds == "sites" and are_roles and not (is_prose or is_personal(heading)):
        return Meaning("role", BY_VALUES)
    wired = {word for word in words if word in WIRED or words_of(word) == {cable_in(word)}}
    if holds == "links" and wired and words & RADIO:
        is_text = is_remark(heading, titles=True) and not words <= wired | RADIO
        if not is_text and 2 * len(words & (wired | RADIO)) >= len(words):
            return Meaning("type", BY_VALUES)
    if words & _OUT_OF_SERVICE and words & UP and words <= UP | DOWN:
        return Meaning("status", BY_VALUES)
    return None


def _reader(heading: str, name: str) -> Reader:
    """What one of this heading's values says, as fields."""
    words = words_in(heading)
    key = plain(heading.rpartition(".")[2])
    lon_first = key.startswith(("lon", "lng")) or bool(re.search("l(on|ng).*lat", key))
    is_geojson = words[-1:] == ["coordinates"] and not re.search("lat.*l(on|ng)", key)
    unit = unit_in(heading) if name in ("x", "y") else "%" * (name in SHARES and says_percent(heading))
    unit = unit_named(heading, name) if name in AMOUNTS else unit
    is_tq = name in SHARES and says_tq(heading)
    cable = min(WIRED.intersection(words), default="wired")

    def read(value: object) -> Iterator[tuple[str, str]]:
        if isinstance(value, list) and name in ("role", "type", "status"):
            value = " ".join(map(text_of, value))
        if pair := isinstance(value, list) and _pair(value):
            if name == "ends":
                yield from zip(("source", "target"), pair, strict=True)
            elif name == "coordinates" and (lon_first or is_geojson):
                yield from zip(("lon", "lat"), pair, strict=True)
            elif name == "coordinates":
                yield name, "; ".join(pair)
        elif not (text := text_of(value)):
            return
        elif name in NAMES:
            yield name, text[:-2] if text.endswith(".0") and text[:-2].isdecimal() else text
        elif (word := text.lower()) in _BLANK or (name == "gateway" and _is_next_hop(text)):
            return
        elif name == "offline":
            yield "online", "no" if word in YES | DOWN else "yes"
        elif name in ("wired", "wireless"):
            yield "cable", cable if word in (YES if name == "wired" else NO) else ""
        elif name == "coordinates" and lon_first and (position := lat_first(text)):
            yield from zip(("lat", "lon"), map(str, position), strict=True)
        else:
            yield name, text + unit if text[-1] in "0123456789)-" else text
            if is_tq:
                yield "tq", "yes"

    return read


def _fields(row: Row, worst_first: list[Step], read: dict[str, str], holds: Holds) -> Fields:
    """A better heading overrules a worse one. But any may say that it is down or a cable, or add a name."""
    fields, sources, aliases, cable = Fields(), dict[str, tuple[str, str]](), [], ""
    for heading, meant, reader in worst_first:
        for name, text in reader(row[heading]):
            if name in ("id", "name"):
                aliases.append(text)
            elif name in ("source", "target") and name in fields:
                fields[f"{name}s"] = f"{fields[name]}\n{fields.get(f'{name}s', '')}"
            if name in ("id", "name", "online", "cable") or _rules_out(name, text, holds):
                read.setdefault(heading, meant)
            if name == "cable":
                cable = text or cable
            elif name in CAPACITIES and name in fields and not rate_in(text):
                continue
            elif not _rules_out(name, fields.get(name, ""), holds):
                fields[name], sources[name] = text, (heading, meant)
    read.update(sources.values())
    if aliases:
        fields["aliases"] = "\n".join(aliases)
    if cable:
        fields["type"] = cable
    return fields


def _rules_out(name: str, text: str, holds: Holds) -> bool:
    if name == "status":
        return in_service(text) is False
    if name == "type":
        return (holds == "links" and bool(cable_in(text))) or is_absent(text)
    return name == "online" and text.lower() in _SAYS_DOWN


def _pair(value: object) -> list[str]:
    """A list of two values, or of two and a height. An end of a link may be an object that has the id."""
    if not isinstance(value, list) or len(value) not in (2, 3):
        return []
    pair = [text_of(item.get("id", item.get("name")) if isinstance(item, dict) else item) for item in value]
    return pair[:2] if all(pair[:2]) else []


def _is_next_hop(text: str) -> bool:
    """The address of the gateway that a node uses, which says nothing of its being one."""
    return text.count(".") == 3 or ":" in text
