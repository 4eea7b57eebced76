"""`/view`, the one link on a poster: which access point a visitor is at, and in which language to speak."""

import ipaddress
from collections.abc import Collection, Mapping
from html import escape

from aiohttp import web

from lanterncast.model.languages import accepted_language, best_language
from lanterncast.model.signage import Signage
from lanterncast.nodes.relay.viewers.links import (
    ENGLISH,
    LONGEST_GUESS,
    TRAILING,
    Language,
    choices_in,
    is_found,
    link_to_page,
    searchable,
    small_page,
)
from lanterncast.system.proxies import visitor

MOST_LISTED = 100


def is_posters_link(door: str, typed: str) -> bool:
    """It may have picked something up from the sentence around it."""
    return door.lower().rstrip(TRAILING) == "view" and not typed.rstrip(TRAILING)


class Poster:
    def __init__(self, signage: Signage) -> None:
        self.signage = signage
        self.languages = {tag: Language(tag, words) for tag, words in signage.all_words().items()}
        self._ranges: dict[tuple[int, int], dict[int, str]] = {}
        """By the version of IP and the bits that are left to hosts, each range's access point."""
        for name, place in signage.places.items():
            for network in (ipaddress.ip_network(text, strict=False) for text in place.addresses):
                spare = network.max_prefixlen - network.prefixlen
                self._ranges.setdefault((network.version, spare), {})[int(network[0]) >> spare] = name
        self._listed: tuple[object, dict[str, str]] = None, {}
        """The access points that were last offered, and each one's names as a search compares them."""
        self._ranges = dict(sorted(self._ranges.items()))

    def language(self, headers: Mapping[str, str], query: Mapping[str, str]) -> Language:
        """The link's, or else the browser's. `headers` must answer to names in lower case."""
        tag = best_language([query.get("lang", "")], self.languages)
        tag = tag or accepted_language(headers.get("accept-language", ""), self.languages)
        return self.languages[tag or ENGLISH.tag]

    def access_point_of(self, visitor: str, served: Collection[str]) -> str | None:
        """Returns the one with the narrowest range that holds this address, or the only one."""
        if len(served) == 1:
            return next(iter(served))
        try:
            address = ipaddress.ip_address(visitor)
        except ValueError:
            return None
        address = getattr(address, "ipv4_mapped", None) or address
        found = (
            names.get(int(address) >> spare)
            for (version, spare), names in self._ranges.items()
            if version == address.version
        )
        return next((name for name in found if name in served), None)

    def lead(self, request: web.BaseRequest, served: Collection[str]) -> str | None:
        """One who searches is choosing for themselves."""
        address = visitor(request.headers, request.remote or "")
        return None if "q" in request.query else self.access_point_of(address, served)

    def chooser(self, served: Collection[str], language: Language, query: Mapping[str, str]) -> web.Response:
        """It needs no script."""
        say, typed, name_of = language.html, query.get("q", "")[:LONGEST_GUESS], self.signage.name_of
        words = searchable(typed).split()
        if self._listed[0] is not served:
            ordered = sorted(served, key=lambda at: (at not in self.signage.places, searchable(name_of(at))))
            self._listed = served, {at: searchable(f"{name_of(at)} {at}") for at in ordered}
        found = [at for at, names in self._listed[1].items() if is_found(words, names)]
        links = "".join(
            f'<li><a dir="auto" href="{link_to_page(at, query)}">{escape(name_of(at))}</a>'
            for at in found[:MOST_LISTED]
        )
        more = len(found) - MOST_LISTED
        rest = say("more_found", count=more) if more > 0 else "" if found else say("none_found")
        kept = "".join(
            f'<input type="hidden" name="{key}" value="{escape(value)}">'
            for key, value in choices_in(query).items()
        )
        search = (
            f'<form action="/view" role="search">{kept}<label for="q">{say("search")}</label>'
            f'<input id="q" name="q" type="search" value="{escape(typed)}">'
            f"<button>{say('search_button')}</button></form>"
        )
        body = f"<p>{say('where')}</p>{search}<ul>{links}</ul><p>{rest}</p>"
        return small_page(200, escape(self.signage.title or "lanterncast"), body, language)
