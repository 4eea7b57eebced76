"""The front port: the operator's page and its actions, `/status`, `/metrics`, and the way to each relay."""

import asyncio
import contextlib
import logging
import os
import secrets
from collections.abc import AsyncIterator
from importlib import resources
from pathlib import PurePath
from typing import Any

import msgspec
from aiohttp import web

from lanterncast.maps.roles import roles
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json
from lanterncast.model.hosts import is_loopback
from lanterncast.model.plan import Plan, relays_below
from lanterncast.model.scenario import parse_event
from lanterncast.model.score import received_layers
from lanterncast.web.operator import metrics
from lanterncast.web.operator.entrance import Entrance
from lanterncast.web.operator.guard import add_headers, guard
from lanterncast.web.operator.log import Log
from lanterncast.web.operator.monitor import Monitor
from lanterncast.web.operator.reasons import free_slots, interferers, verdict
from lanterncast.web.operator.run import RunView

SAMPLE_S = 0.1
MAX_ACTION_BYTES = 64 << 10
_MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}

log = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def front_port(run: RunView, host: str, port: int, *, secret: str = "") -> AsyncIterator[int]:
    """Serves `run` until the block ends, and yields the port. Beyond loopback, actions need `secret`."""
    app = operator_app(run, on_loopback=is_loopback(host), secret=secret)
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.5, keepalive_timeout=30)
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port, backlog=4096).start()
        except OSError as error:
            cause = os.strerror(error.errno) if error.errno and error.errno > 0 else error.strerror or error
            raise UserError(f"cannot listen on {host} port {port}: {cause}") from error
        yield runner.addresses[0][1]
    finally:
        await runner.cleanup()


def operator_app(run: RunView, *, on_loopback: bool, secret: str = "") -> web.Application:
    front = _Front(run)
    app = web.Application(
        middlewares=[guard(on_loopback=on_loopback, secret=secret)], client_max_size=MAX_ACTION_BYTES
    )
    app.on_response_prepare.append(add_headers)
    app.cleanup_ctx.append(front.sampling)
    app.add_routes(
        [
            web.get("/", front.asset),
            web.get("/static/{name}", front.asset),
            web.get("/status", front.status),
            web.get("/metrics", front.metrics),
            *Entrance(run).routes(),
            web.post("/actions", front.act),
            web.get("/page/mesh", front.mesh_for_page),
            web.get("/page/plan", front.plan_for_page),
            web.get("/page/state", front.state_for_page),
        ]
    )
    return app


class _Front:
    def __init__(self, run: RunView) -> None:
        self._run, self._mesh = run, run.world.mesh
        self._name = secrets.token_hex(8)  # A page left open since an earlier run on this port must reload.
        self._monitor, self._log = Monitor(run), Log(run)
        self._encoded_plan: tuple[Plan | None, bytes] = None, b"null"
        files = (resources.files("lanterncast.web") / "static").iterdir()
        self._assets = {file.name: file.read_bytes() for file in files if file.name.startswith("operator")}

    async def sampling(self, app: web.Application) -> AsyncIterator[None]:
        async def keep_sampling() -> None:
            try:
                while True:
                    self._monitor.sample()
                    self._log.sample()
                    await asyncio.sleep(SAMPLE_S)
            except Exception:
                log.exception("the operator's page has stopped following the run")

        task = asyncio.create_task(keep_sampling())
        yield
        task.cancel()

    async def asset(self, request: web.Request) -> web.Response:
        name = request.match_info.get("name", "operator.html")
        if name not in self._assets:
            raise web.HTTPNotFound()
        media_type = _MEDIA_TYPES[PurePath(name).suffix]
        return web.Response(body=self._assets[name], content_type=media_type, charset="utf-8")

    async def status(self, request: web.Request) -> web.Response:
        return _json(self._status())

    async def metrics(self, request: web.Request) -> web.Response:
        text = metrics.metrics_text(self._monitor)
        return web.Response(body=text.encode(), headers={"Content-Type": metrics.CONTENT_TYPE})

    async def act(self, request: web.Request) -> web.Response:
        try:
            fields = decode_json((await request.read()).decode(errors="replace"), dict[str, Any], "action")
            event = parse_event(fields | {"at": 0}, self._mesh, len(self._run.world.controllers), "action")
            action = await self._run.perform(event)
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        return _json(action.named(self._mesh))

    async def mesh_for_page(self, request: web.Request) -> web.Response:
        mesh, hops = self._mesh, self._mesh.hops()
        return _json(
            {
                "run": self._name,
                "name": mesh.name,
                "radio": mesh.radio,
                "layers": mesh.layers,
                "relays": mesh.relays,
                "links": mesh.links,
                "access_points": mesh.access_points,
                "hops": [hops.get(relay) for relay in range(len(mesh.relays))],
            }
        )

    async def plan_for_page(self, request: web.Request) -> web.Response:
        plan = self._monitor.plan
        if plan is not None and plan is not self._encoded_plan[0]:
            rows = zip(
                plan.rows,
                roles(self._mesh, plan),
                received_layers(self._mesh, plan),
                relays_below(plan),
                strict=True,
            )
            table = [
                msgspec.structs.asdict(row) | {"role": role, "receives": receives, "below": below}
                for row, role, receives, below in rows
            ]
            self._encoded_plan = plan, msgspec.json.encode({"epoch": plan.epoch, "rows": table})
        return web.Response(body=self._encoded_plan[1], content_type="application/json")

    async def state_for_page(self, request: web.Request) -> web.Response:
        """All that changes, with the detail of the `relay` and `access_point` that the query names."""
        if request.query.get("run", self._name) != self._name:
            return _json({"another_run": True})
        monitor, world, plan = self._monitor, self._run.world, self._monitor.plan
        state = self._status() | {
            "plan_epoch": plan.epoch if plan else 0,
            "controllers": world.controllers,
            "isolated": world.isolated,
            "majority": world.has_majority(),
            "head_end": world.head_end,
            "down": {relay: world.relays[relay] for relay in world.down_relays()},
            "cut": world.cut,
            "lossy": len(world.loss),
            "served": monitor.served.tolist(),
            "unreachable": (~monitor.reachable).nonzero()[0].tolist(),
            "worst_access_point": monitor.worst_access_point,
            "history": list(monitor.history),
            "log": list(self._log.entries),
        }
        if (relay := _position(request, "relay", len(self._mesh.relays))) is not None:
            state["relay"] = {
                "position": relay,
                "interferers": interferers(self._mesh, relay),
                "free_slots": plan and free_slots(self._mesh, plan, relay),
            }
        if (point := _position(request, "access_point", len(self._mesh.access_points))) is not None:
            state["access_point"] = {"position": point} | msgspec.structs.asdict(verdict(monitor, point))
        return _json(state)

    def _status(self) -> dict[str, Any]:
        run, monitor = self._run, self._monitor
        return {
            "ready": run.first_frame is not None,
            "frame": run.frame,
            "first_frame": run.first_frame,
            "epoch": run.commits[-1].epoch if run.commits else 0,
            "running_epoch": run.running_epoch,
            "leader": run.leader,
            "real_time_factor": run.real_time_factor,
            "collisions": run.collisions,
            "short": monitor.short(),
            "viewers": int(monitor.viewers.sum()),
            "lowest_mbps": monitor.lowest_mbps,
            "worst_served_mbps": monitor.worst_served_mbps,
            "longest_outage_s": round(monitor.longest_outage_s, 2),
            "promises": monitor.promises(),
        }


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def _position(request: web.Request, name: str, count: int) -> int | None:
    if name not in request.query:
        return None
    with contextlib.suppress(ValueError):
        if 0 <= (position := int(request.query[name])) < count:
            return position
    raise web.HTTPBadRequest(text=f"{name} must be a number from 0 to {count - 1}.\n")
