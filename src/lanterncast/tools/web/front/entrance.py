"""The viewers' part of the front port: the way to each relay, and the sheet of links."""

import asyncio
import re
import socket
import time
from collections.abc import Callable, Iterator, Mapping
from urllib.parse import parse_qsl, unquote

import psutil
from aiohttp import web
from msgspec import Struct

from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding, handed_down
from lanterncast.model.mesh import Mesh
from lanterncast.model.signage import Signage
from lanterncast.model.world import State
from lanterncast.nodes.relay.hls.playlists import split_file
from lanterncast.nodes.relay.viewers.links import (
    Names,
    choices_in,
    no_address,
    path_to,
    relay_down,
    wrong_link,
)
from lanterncast.nodes.relay.viewers.poster import Poster, is_posters_link
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.system.hosts import EVERY_HOST, host_name, is_loopback
from lanterncast.system.proxies import asked_place, asked_scheme, visitor
from lanterncast.tools.web import link_sheet
from lanterncast.tools.web.front.answers import as_bytes, busy
from lanterncast.tools.web.front.quotas import Quota
from lanterncast.tools.web.operator.run import RunView

GUESS_EVERY_S = 0.02
"""For each 100 access points. Wrong links that come faster are offered no names."""
MAX_SHEETS = 4
"""That are being drawn or wait to be."""

_PATH = re.compile(r"/(watch|view|hls|notices)(?:/|$)(.*)", re.IGNORECASE | re.DOTALL)
_REDIRECT = (
    b"HTTP/1.1 307 Temporary Redirect\r\nLocation: %b\r\nCache-Control: no-store\r\n"
    b"Access-Control-Allow-Origin: *\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
)
_NO_ADDRESS = as_bytes(no_address())


class Ways(Struct, frozen=True, array_like=True):
    """All that a front port needs to know of the run."""

    addresses: dict[int, tuple[str, int]] = {}
    """Where the viewers of each relay are served, unless its machine is away."""
    down: dict[int, State] = {}
    """The relays that are not live."""
    homes: dict[str, int] | None = None
    """Each access point's relay, if `apply` has changed the mesh."""
    is_stored: bool = False
    """Whether `homes` are surely the store's newest."""
    relays: int = 0
    """How many the run knows of."""

    @staticmethod
    def of(run: RunView, *, is_stored: bool = True) -> "Ways":
        states = list(enumerate(run.world.relays))
        found = ((relay, run.viewer_address(relay)) for relay, _ in states)
        down: dict[int, State] = {relay: state for relay, state in states if state is not State.LIVE}
        homes = _homes(run.world.mesh) if run.world.mesh.installed else None
        return Ways(
            {relay: address for relay, address in found if address}, down, homes, is_stored, len(states)
        )

    @staticmethod
    def planned(cluster: Cluster, mesh: Mesh) -> "Ways":
        """By the cluster file, for as long as no run has said anything."""
        places = [cluster.relays[site.id] for site in founding(mesh).relays]
        hosts = (
            cluster.groups[group].viewer_host for group in handed_down(mesh, [at.group for at in places])
        )
        ports = [at.viewer_port for at in places]
        ports += map(cluster.added_port, range(len(mesh.relays) - len(places)))
        return Ways({relay: at for relay, at in enumerate(zip(hosts, ports, strict=True)) if at[1]})

    @staticmethod
    def stored(cluster: Cluster, mesh: Mesh) -> "Ways":
        """For the mesh in force, by the cluster file."""
        homes = _homes(mesh) if mesh.installed else None
        return Ways(Ways.planned(cluster, mesh).addresses, {}, homes, True, len(mesh.relays))

    def after(self, earlier: "Ways") -> "Ways":
        """The relays of a machine that is away keep their addresses, and count as dead."""
        missing = earlier.addresses.keys() - self.addresses.keys()
        away = {relay: State.DEAD for relay in missing if not 0 < self.relays <= relay}
        surest = earlier if earlier.is_stored and not self.is_stored else self
        addresses = earlier.addresses | self.addresses
        return Ways(addresses, self.down | away, surest.homes, surest.is_stored, self.relays)


class Entrance:
    def __init__(
        self,
        mesh: Mesh,
        ways: Callable[[], Ways],
        host: str,
        signage: Signage | None = None,
        *,
        has_real_roofs: bool = False,
        by_backhaul: Callable[[], Mapping[int, tuple[str, int]]] = dict,
    ) -> None:
        """Real roofs serve their viewers with no front port, at addresses that this one may not know.

        The operator reaches such a roof `by_backhaul`. Phones may not, so those addresses are never printed.
        """
        self._has_real_roofs, self._by_backhaul = has_real_roofs, by_backhaul
        self._installed, self._ways, self._host = _homes(mesh), ways, host
        self._named = self._installed, Names(self._installed)
        self._poster = poster = Poster(signage or Signage())
        self._relay_down = {tag: as_bytes(relay_down(each)) for tag, each in poster.languages.items()}
        self._choosers: tuple[object, dict[str, bytes]] = None, {}
        """By language, after the homes that they list."""
        self._guess_at_s = 0.0
        self._refusals = Quota()
        """A player that is refused asks again at once. So a crowd is sent to wait at its relays' servers."""
        self._drawing, self._sheets = asyncio.Lock(), 0

    @property
    def _homes(self) -> dict[str, int]:
        return self._installed if (homes := self._ways().homes) is None else homes

    @property
    def _names(self) -> Names:
        if self._homes is not self._named[0]:
            self._named = self._homes, Names(self._homes)
        return self._named[1]

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(r"/{door:(?i:watch|view|hls|notices)}{slash:/|$}{id:[\s\S]*}", self._to_relay),
            web.get("/links", self._sheet),
        ]

    def quick_answer(
        self, path: str, query: str, host: str, headers: Mapping[str, str], peer: Callable[[], str]
    ) -> bytes | None:
        """For a link to an access point, and for the poster's, what the routes would answer."""
        if not (link := _PATH.match(path)):
            return None
        typed, file = split_file(link[1], link[2])
        if (name := self._names.find(unquote(typed))) is None:
            if not is_posters_link(link[1], unquote(typed)) or "q" in _fields(query):
                return None
            if (name := self._poster.access_point_of(visitor(headers, peer()), self._homes)) is None:
                return None if choices_in(_fields(query)) else self._chooser(headers)
        if self._has_no_address(name):
            return _NO_ADDRESS
        location = self._location(link[1], name, file, query, host)
        return (
            _REDIRECT % location.encode()
            if location
            else self._relay_down[self._poster.language(headers, _fields(query)).tag]
        )

    def _chooser(self, headers: Mapping[str, str]) -> bytes:
        if self._choosers[0] is not self._homes:
            self._choosers = self._homes, {}
        language, pages = self._poster.language(headers, {}), self._choosers[1]
        if language.tag not in pages:
            pages[language.tag] = as_bytes(self._poster.chooser(self._homes, language, {}))
        return pages[language.tag]

    async def lost(self, request: web.Request) -> web.Response:
        """For a path that nothing serves. Its last word may still be a name, as in /veiw/ap17."""
        nearest = self._guess(request.path.rstrip("/").rpartition("/")[2])
        return wrong_link("", nearest, self._poster.language(request.headers, request.query), request.query)

    async def _to_relay(self, request: web.Request) -> web.Response:
        door = request.match_info["door"]
        typed, file = split_file(door, request.rel_url.raw_path[1:].partition("/")[2])
        language = self._poster.language(request.headers, request.query)
        if (name := self._names.find(typed := unquote(typed))) is None:
            if not is_posters_link(door, typed):
                return wrong_link(typed, self._guess(typed), language, request.query)
            if (name := self._poster.lead(request, self._homes)) is None:
                return self._poster.chooser(self._homes, language, request.query)
        if self._has_no_address(name):
            return no_address()
        host = host_name(_reached_as(request))
        location = self._location(door, name, file, request.rel_url.raw_query_string, host)
        headers = {"Location": location or "", "Access-Control-Allow-Origin": "*"}
        return web.Response(status=307, headers=headers) if location else relay_down(language)

    def _has_no_address(self, name: str) -> bool:
        return self._has_real_roofs and not self._address_of(self._homes[name])

    def _address_of(self, relay: int) -> tuple[str, int] | None:
        return self._ways().addresses.get(relay) or self._by_backhaul().get(relay)

    def _location(self, door: str, name: str, file: str, query: str, asked: str) -> str | None:
        relay = self._homes[name]
        door, ways = door.lower(), self._ways()
        if not (place := self._address_of(relay)) or (door == "view" and relay in ways.down):
            return None
        if ways.down.get(relay) is State.DEAD and self._refusals.take(time.monotonic()):
            return None
        host, port = place
        address = Address(asked if host in EVERY_HOST else host, port)
        return f"http://{address}{path_to(door, name)}{file}{query and '?'}{query}"

    def _guess(self, typed: str) -> list[str]:
        if time.monotonic() < self._guess_at_s:
            return []
        self._guess_at_s = time.monotonic() + GUESS_EVERY_S * (len(self._homes) // 100)
        return self._names.nearest(typed)

    def _served(self, request: web.Request, reached_as: str) -> list[str]:
        """The hosts and ports by which a phone is known to get video. None, if relays are on loopback."""
        if any(is_loopback(host) for host, _ in self._ways().addresses.values()):
            return []
        hosts, port = [self._host], request.get_extra_info("sockname", ("", 0))[1]
        if self._host in EVERY_HOST:
            family = socket.AF_INET6 if ":" in self._host else socket.AF_INET
            hosts = [
                at.address for card in psutil.net_if_addrs().values() for at in card if at.family == family
            ]
        places = [reached_as, *(str(Address(host, port)) for host in hosts)]
        named = {place: host_name(place) for place in places}
        return [place for place, host in named.items() if not is_loopback(host) and host not in EVERY_HOST]

    def _parts_of_sheet(self, request: web.Request) -> Iterator[str]:
        typed, only = request.query.get("address", ""), request.query.get("only", "")
        if self._has_real_roofs:
            named = {r: Address(*at) for r, at in self._ways().addresses.items() if not is_loopback(at[0])}
            roofs = {name: named.get(relay) for name, relay in self._homes.items()}
            return link_sheet.to_roofs(typed, roofs, self._poster.signage, only)
        reached_as = _reached_as(request)
        address = typed or f"{asked_scheme(request.headers)}://{reached_as}"
        served = self._served(request, reached_as)
        return link_sheet.to_front(address, served, list(self._homes), self._poster.signage, only)

    async def _sheet(self, request: web.Request) -> web.Response:
        if self._sheets >= MAX_SHEETS:
            return busy()
        parts = []
        self._sheets += 1
        try:
            async with self._drawing:
                for part in self._parts_of_sheet(request):
                    parts.append(part)
                    await asyncio.sleep(0)  # a city's codes take seconds
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        finally:
            self._sheets -= 1
        headers = {"Content-Security-Policy": link_sheet.POLICY}
        return web.Response(text="".join(parts), content_type="text/html", headers=headers)


def _homes(mesh: Mesh) -> dict[str, int]:
    return {point.id: point.relay for point in mesh.access_points}


def _fields(query: str) -> dict[str, str]:
    return dict(parse_qsl(query, keep_blank_values=True))


def _reached_as(request: web.Request) -> str:
    return asked_place(request.headers) or request.host
