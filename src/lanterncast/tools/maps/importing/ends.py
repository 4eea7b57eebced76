"""Sites that a table of links describes: a row may give its ends' positions, as `lat_a` and `lat_b`."""

from lanterncast.tools.maps.importing.columns import read_listing, told
from lanterncast.tools.maps.importing.fields import roof_of
from lanterncast.tools.maps.importing.headings import POSITION, meaning_of, without_side
from lanterncast.tools.maps.importing.names import loosely
from lanterncast.tools.maps.importing.survey import Listing, Roof, Survey


def read_ends(survey: Survey) -> None:
    """Adds the sites that no file lists, and places those that are listed without a position."""
    known = {loosely(name): roof for roof in survey.roofs for name in (*roof.aliases, roof.id)}
    for links in [listing for listing in survey.listings if listing.holds == "links"]:
        for roof in (roof for side in ("source", "target") for roof in _ends(survey, links, side)):
            if (first := known.setdefault(loosely(roof.id), roof)) is roof:
                survey.add(roof)
            elif first.position is None:
                first.position, first.unit = roof.position, roof.unit
            elif roof.position not in (None, first.position):
                survey.note(
                    "assumed", "Sites to which links give several positions have the first", roof.where
                )


def _ends(survey: Survey, links: Listing, side: str) -> list[Roof]:
    unread = links.headings.keys() - links.read.keys() - told(survey, links).keys()
    bare = {
        heading: rest
        for heading in links.headings
        if heading in unread and (rest := without_side(heading, side))
    }
    placing = {
        heading: rest for heading, rest in bare.items() if (m := meaning_of(rest)) and m.field in POSITION
    }
    if not placing:
        return []
    sites = Listing(links.file)
    for row, fields, where in zip(links.rows, links.fields, links.wheres, strict=True):
        if side in fields:
            sites.add(
                {rest: row.get(heading) for heading, rest in placing.items()} | {"id": fields[side]}, where
            )
    listed = read_listing(Survey(), sites, "sites")
    links.read |= {
        heading: f"{side}'s {sites.read[rest]}" for heading, rest in placing.items() if rest in sites.read
    }
    return [roof_of(survey, fields, where) for fields, where in zip(listed, sites.wheres, strict=True)]
