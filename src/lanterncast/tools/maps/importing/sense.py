"""Checks that what was read could be a mesh, whichever reader and guess it came from.

One wrong guess at a link's ends still gives relays and links. It shows in the whole: the ends are states
and not names, or join sites to themselves, or miss the sites. The user's own word is not doubted.
"""

from collections import Counter

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.names import Names, is_address
from lanterncast.tools.maps.importing.survey import Span, Survey
from lanterncast.tools.maps.importing.words import is_state

_FEWEST = 3
"""Fewer odd links than this may be slips in a file that was read rightly."""


def prefer_known_ends(survey: Survey) -> None:
    """A link may name its sites and their radios too. Where the first names miss the sites, others count."""
    if not (spans := [span for span in survey.spans if span.other_ends]):
        return
    known = Names(survey.roofs)
    missed = [span for span in spans if not any(map(known.meant, span.ends or ()))]
    for span in missed if 2 * len(missed) > len(spans) else ():
        if ends := next((ends for ends in span.other_ends if all(map(known.meant, ends))), None):
            span.ends = ends
            survey.note("assumed", "Of the names that a link gives its ends, those that are sites' count")


def check_ends(survey: Survey, spans: list[Span], *, has_sites: bool) -> None:
    """Raises a UserError unless most links could join the sites."""
    spans = [span for span in spans if span.ends and not span.line]
    if (
        not spans
        or survey.by_range
        or {"source", "target", "ends", "neighbours"} & {*survey.columns.values()}
    ):
        return
    ends = Counter(end for span in spans for end in span.ends or ())
    states = set() if has_sites else set(filter(is_state, ends))
    if 2 * sum(ends[state] for state in states) >= ends.total() and not _is_hub(states, spans):
        raise _doubt([span for span in spans if states.intersection(span.ends or ())], "end at a status")
    if not has_sites and 2 * sum(count for end, count in ends.items() if is_address(end)) > ends.total():
        words = states | {end for end in ends if "ip" in end.lower().split()}
        if odd := next((span for span in spans if words.intersection(span.ends or ())), None):
            raise UserError(
                f"{odd.where}: {' to '.join(odd.ends or ())[:80]!r} is no link between addresses, as the rest"
                " are; if another table starts here, save that of links as a file of its own"
            )
    radios = [span for span in spans if not span.wired]
    loops = [span for span in radios if len(set(span.ends or ())) == 1]
    if len(loops) >= _FEWEST and 2 * len(loops) > len(radios):
        raise _doubt(loops, "join a site to itself")
    if has_sites and len(spans) >= _FEWEST:
        known = Names(survey.roofs)
        sites = {end: known.meant(end) for end in ends}
        missed = [span for span in spans if not all(sites[end] for end in span.ends or ())]
        strays = {end for end, found in sites.items() if not found}
        listed = {site for found in sites.values() for site in found}
        if len(spans) > len(missed) > len(spans) / 2 and len(strays) > len(listed) < len(survey.roofs) / 2:
            raise _doubt(missed, "end at no listed site, and most sites have no link")


def _is_hub(states: set[str], spans: list[Span]) -> bool:
    """One site may be called `hotspot`, and have every link."""
    return len(states) == 1 and not any(states.issuperset(span.ends or ()) for span in spans)


def _doubt(spans: list[Span], what: str) -> UserError:
    source, target = spans[0].ends or ("", "")
    return UserError(
        f"{spans[0].where}: most links {what}, as {source[:40]!r} to {target[:40]!r} does, so their ends seem"
        " misread; --column source=HEADING and --column target=HEADING say which headings name the sites"
    )
