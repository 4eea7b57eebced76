"""The viewers' part of the front port: the way to each relay, and the sheet of links."""

import asyncio

from aiohttp import web

from lanterncast.model.errors import UserError
from lanterncast.model.world import State
from lanterncast.relay.viewers.links import Names, path_to, relay_down, wrong_link
from lanterncast.web import link_sheet
from lanterncast.web.operator.guard import host_name
from lanterncast.web.operator.run import RunView


class Entrance:
    def __init__(self, run: RunView) -> None:
        self._run, self._mesh = run, run.world.mesh
        self._names = Names(self._mesh.access_point_index)
        self._guessing, self._drawing = asyncio.Lock(), asyncio.Lock()
        """One at a time, so that no number of requests takes the launcher from its work."""

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(r"/{door:(?i:watch|view)}{slash:/|$}{id:[\s\S]*}", self._to_relay),
            web.get("/links", self._sheet),
        ]

    async def _to_relay(self, request: web.Request) -> web.Response:
        door, typed = request.match_info["door"].lower(), request.match_info["id"]
        if (name := self._names.find(typed)) is None:
            async with self._guessing:
                return wrong_link(typed, await asyncio.to_thread(self._names.nearest, typed))
        relay = self._mesh.access_points[self._mesh.access_point_index[name]].relay
        address, state = self._run.viewer_address(relay), self._run.world.relays[relay]
        if address is None or state is State.DEAD or (door == "view" and state is State.PAUSED):
            return relay_down()
        host, port = address
        if host in ("", "0.0.0.0", "::"):
            host = host_name(request)
        authority = f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
        query = request.rel_url.raw_query_string
        location = f"http://{authority}{path_to(door, name)}{query and '?'}{query}"
        return web.Response(status=307, headers={"Location": location})

    async def _sheet(self, request: web.Request) -> web.Response:
        address = request.query.get("address") or f"{request.scheme}://{request.host}"
        names, only = list(self._mesh.access_point_index), request.query.get("only", "")
        parts = []
        try:
            async with self._drawing:
                for part in link_sheet.sheet(address, names, only):
                    parts.append(part)
                    await asyncio.sleep(0)  # a city's codes take seconds
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        headers = {"Content-Security-Policy": link_sheet.POLICY}
        return web.Response(text="".join(parts), content_type="text/html", headers=headers)
