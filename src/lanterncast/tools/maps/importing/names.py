"""The site that a name means, however a file writes it."""

import re
import unicodedata
from collections import defaultdict
from decimal import Decimal

from lanterncast.model.errors import UserError
from lanterncast.tools.maps.importing.survey import Roof, Survey

_GROUPED = re.compile(r"([1-9]\d{0,2}([,. '\u2019])\d{3}(?:\2\d{3}){0,5})(?:[.,]00)?")
_INTERFACE = r"(?:(?:dtdlink|xlink\d*|mid\d+|lan)\.)?"
"""What OLSR and AREDN put before the name of a router's other addresses."""
_DOMAIN = r"local|localdomain|mesh|lan|olsr|home|internal|(?:[\w-]+\.)+[a-z]{2,}"
_HOST = re.compile(rf"{_INTERFACE}(?P<host>[\w-]+)\.(?P<domain>{_DOMAIN})")
_ADDRESS = re.compile(r"\d{1,3}(\.\d{1,3}){3}|(?=.*:.*:)[\da-f:]{3,39}|[\da-f]{2}(-[\da-f]{2}){5}")


class Names:
    """By id, else by another name, else ignoring case and leading zeros, else as a network names it."""

    def __init__(self, roofs: list[Roof]) -> None:
        self._roofs = roofs
        self._ids, self._aliases, self._loose, self._on_network = (
            defaultdict[str, set[int]](set) for _ in range(4)
        )
        for position, roof in enumerate(roofs):
            self._ids[roof.id].add(position)
            self._loose[loosely(roof.id)].add(position)
            for alias in roof.aliases:
                self._aliases[alias].add(position)
            for name in map(loosely, (*roof.aliases, *roof.addresses)):
                self._on_network[name].add(position)
                if host := _HOST.fullmatch(name[:300]):
                    self._on_network[f"{host['host']}."].add(position)

    def meant(self, name: str) -> set[int]:
        """A host's name may have a domain in one place and none in the other. Two domains are two hosts."""
        if found := self._ids.get(name) or self._aliases.get(name) or self._loose.get(key := loosely(name)):
            return found
        host = _HOST.fullmatch(key[:300])
        keys = (key, f"{host['host']}.{host['domain']}", host["host"]) if host else (key, f"{key}.")
        return next((self._on_network[key] for key in keys if key in self._on_network), set())

    def find(self, survey: Survey, name: str, where: str) -> int | None:
        found = self.meant(name)
        if found and name not in self._ids and name not in self._aliases and not is_address(name):
            survey.note("assumed", "Names mean the site whose id differs only in how it is written", name)
        if len(found) > 1:
            found = {site for site in found if self._roofs[site].online} or {min(found)}
        if len(found) > 1:
            raise UserError(
                f"{where}: {len(found)} different sites are called {name!r}; give each its own id"
            )
        return min(found, default=None)


def is_address(text: str) -> bool:
    """An IP or MAC address."""
    return bool(_ADDRESS.fullmatch(text[:60].lower()))


def is_host(text: str) -> bool:
    """A name with its domain."""
    return bool(_HOST.fullmatch(text[:300].lower()))


def ungrouped(name: str) -> str:
    """A number without the marks that a spreadsheet puts between its thousands."""
    found = _GROUPED.fullmatch(name)
    return found[1].replace(found[2], "") if found else name


def loosely(name: str) -> str:
    name = ungrouped(unicodedata.normalize("NFKC", name))
    if re.fullmatch(r"'?\d{1,20}([.,]00?|([.,]\d{1,20})?E\+\d\d)?", name):  # As spreadsheets write numbers.
        return str(Decimal(name.lstrip("'").replace(",", ".")).normalize())
    return name.casefold().rstrip(".")
