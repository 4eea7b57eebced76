"""The operator's page and its actions, `/status` and `/metrics`, as the conductor answers the front port."""

import asyncio
import contextlib
import logging
import math
import secrets
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from importlib import resources
from pathlib import PurePath
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from lanterncast.model.alteration import alteration, edition
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json
from lanterncast.model.lineage import file_for_setup, founding
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import MAX_CHARACTERS
from lanterncast.model.outbox import Order
from lanterncast.model.plan import Conditions, Plan, relays_below
from lanterncast.model.scenario import parse_action
from lanterncast.model.score import reachable, received_layers
from lanterncast.model.stranding import Hindrances
from lanterncast.model.terms import TERMS
from lanterncast.model.waiting_orders import WaitingOrders
from lanterncast.model.watches import NO_WATCHES, Watches
from lanterncast.model.world import Action
from lanterncast.protocol.net.config import Settings
from lanterncast.tools.maps.roles import roles
from lanterncast.tools.web.operator import captions, lossy_links, metrics, orders, restoring
from lanterncast.tools.web.operator.down import sentence
from lanterncast.tools.web.operator.guard import MAX_ACTION_BYTES
from lanterncast.tools.web.operator.log import Log
from lanterncast.tools.web.operator.mirror import GiveWay, Mirror
from lanterncast.tools.web.operator.monitor import Monitor
from lanterncast.tools.web.operator.ordering import Ordering
from lanterncast.tools.web.operator.reasons import free_slots, interferers, verdict
from lanterncast.tools.web.operator.run import RunView
from lanterncast.tools.web.operator.run_watches import RunWatches
from lanterncast.tools.web.operator.sources import read_choice
from lanterncast.tools.web.operator.status import status
from lanterncast.tools.web.operator.take_backs import TakeBacks
from lanterncast.tools.web.operator.threads import ask, loop_in_a_thread

SAMPLE_S, LONGEST_SAMPLE_S, REST = 0.1, 0.5, 19
"""Between those two, the wait after a sample is `REST` times the CPU that it took."""
FAREWELL_S = 1
"""How long the port outlasts the run, if a page is open, so that the page hears of the end."""
MOST_NAMED = 12
"""In each of the page's lists of who is dark and what is down."""
_USUAL = Settings()
_PAGE_TERMS = ("dark", "outage", "reachable", "rate", "worst-served rate", "thinned", "rows changed")
_MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}

log = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def operator_server(
    run: RunView,
    tell_outage_s: Callable[[float], None] = lambda _: None,
    *,
    settings: Settings = _USUAL,
    takes_orders: bool = True,
    ordering: Ordering | None = None,
    on_sample: Callable[[Monitor, Log], None] = lambda monitor, log: None,
    give_way: GiveWay | None = None,
    waiting: WaitingOrders | None = None,
) -> AsyncIterator[Callable[[socket.socket], Awaitable[object]]]:
    """Serves `run` until the block ends. Yields what takes a connection, which must come from `Snapshots`.

    The air waits for the caller's event loop, so the page has a thread and a loop of its own.
    In the end it tells the longest outage that it is sure of. Only a page of real roofs has an `ordering`.
    """
    app, is_open = operator_app(Mirror(run, give_way), settings, takes_orders=takes_orders), True
    app[_FRONT].ordering, app[_FRONT].on_sample = ordering, on_sample
    app[_FRONT].waiting = ordering.line.waiting if ordering else waiting or WaitingOrders()
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.5)

    async def take(connection: socket.socket) -> None:
        if is_open and (server := runner.server):
            await ask(loop, loop.connect_accepted_socket(server, connection))
        else:
            connection.close()

    with loop_in_a_thread() as loop:
        await ask(loop, runner.setup())
        try:
            yield take
        finally:
            await ask(loop, app[_FRONT].say_farewell())
            is_open = False
            await ask(loop, runner.cleanup())
            tell_outage_s(app[_FRONT].sure_outage_s)


def operator_app(run: Mirror, settings: Settings, *, takes_orders: bool) -> web.Application:
    """`guard` says which of its routes are public. A new one is not."""
    front = _Front(run, settings, takes_orders=takes_orders)
    app = web.Application(middlewares=[front.catch_up], client_max_size=MAX_ACTION_BYTES)
    app[_FRONT] = front
    app.cleanup_ctx.append(front.sampling)
    app.add_routes(
        [
            web.get("/", front.asset),
            web.get("/static/{name}", front.asset),
            web.get("/status", front.status),
            web.get("/metrics", front.metrics),
            web.get("/alerts.yml", front.alerts),
            web.get("/mesh", front.mesh_file),
            web.get("/drain", front.cost_of_drain),
            web.post("/actions", front.act),
            web.post("/restore", front.restore),
            web.post("/captions", front.caption),
            web.post("/source", front.choose_source),
            web.post("/format", front.use_format),
            web.get("/page/mesh", front.mesh_for_page),
            web.get("/page/plan", front.plan_for_page),
            web.get("/page/state", front.state_for_page),
        ]
    )
    return app


class _Format(msgspec.Struct, forbid_unknown_fields=True):
    format: int


class _Front:
    def __init__(self, run: Mirror, settings: Settings, *, takes_orders: bool) -> None:
        self._settings, self._takes_orders = settings, takes_orders
        self.ordering: Ordering | None = None
        self.waiting = WaitingOrders()
        self.on_sample: Callable[[Monitor, Log], None] = lambda monitor, log: None
        self._runs_loop = asyncio.get_running_loop()
        self._fault_buttons = settings.fault_buttons and run.is_emulated
        self._run, self._mesh, self._edition = run, run.world.mesh, 0
        self._name = secrets.token_hex(8)  # A page left open since an earlier run on this port must reload.
        self._monitor = Monitor(run)
        self._log, self._take_backs = Log(self._monitor), TakeBacks(self._end_watch)
        self._run_watches, self._sampled_watches = RunWatches(run), NO_WATCHES
        self._page_seen_s, self._ended = -math.inf, False
        self._encoded_plan: tuple[Plan | None, bytes] = None, b"null"
        files = (resources.files("lanterncast.tools.web") / "static").iterdir()
        self._assets = {file.name: file.read_bytes() for file in files if file.name.startswith("operator")}

    @property
    def sure_outage_s(self) -> float:
        return self._monitor.sure_outages.longest_s

    async def sampling(self, app: web.Application) -> AsyncIterator[None]:
        async def keep_sampling() -> None:
            wait_s = SAMPLE_S
            while True:
                began_s = time.thread_time()
                with self._following():
                    await self._run.refresh()
                    self._sample(wait_s)
                wait_s = min(max(REST * (time.thread_time() - began_s), SAMPLE_S), LONGEST_SAMPLE_S)
                await asyncio.sleep(wait_s)

        task = asyncio.create_task(keep_sampling())
        yield
        task.cancel()
        await asyncio.wait([task])

    def _sample(self, waited_s: float) -> None:
        if self._run.frame and not (self._monitor.frame or self._run.is_emulated):
            self._monitor = Monitor(self._run)  # What it saw before it knew the network's time has no date.
            self._log = Log(self._monitor)
        if (mesh := self._run.world.mesh) is not self._mesh:
            self._mesh, self._edition = mesh, self._edition + 1
        self._run_watches.sample(has_waiting=any(e.state == "waiting" for e in self.waiting.listed.values()))
        self._sampled_watches = watches = self._watches
        self._monitor.detours.watches = watches.standing
        self._monitor.sample(waited_s)
        self._log.sample()
        self._take_backs.sample(self._monitor, watches, self._applied)
        self._monitor.follows = True
        self.on_sample(self._monitor, self._log)

    def _status(self, most_named: int | None = None) -> dict[str, Any]:
        issuing = self.ordering and self.ordering.issuing
        applying = issuing.status() if issuing else None
        of_orders = {
            "waiting_orders": [*self.waiting.listed.values()],
            "taken_back": self._take_backs.listed,
            "mesh_edition": edition(self._applied),
        }
        of_roofs = self.ordering.status() if self.ordering else {}
        return status(self._monitor, self._log, most_named, applying) | of_orders | of_roofs

    @property
    def _watches(self) -> Watches:
        return self._run.belief.watches if self.ordering else self._run_watches.watches

    @property
    def _applied(self) -> Mesh:
        """While an `apply` on real roofs is being proven, the mesh in force has its old paths too."""
        return self.ordering.issuing.goal if self.ordering and self.ordering.issuing else self._mesh

    @contextlib.contextmanager
    def _following(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            if self._monitor.follows:
                log.exception("the operator's page has stopped following the run")
            self._monitor.follows = False

    @web.middleware
    async def catch_up(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """No answer is older than its question, or says that the run is ready beside an earlier sample."""
        with self._following():
            await self._run.refresh()
            just_ready = self._run.first_frame is not None and not self._monitor.saw_ready
            if just_ready or self._run.world.mesh is not self._mesh or self._watches != self._sampled_watches:
                self._sample(0)
        return await handler(request)

    async def say_farewell(self) -> None:
        self._ended = True
        if time.monotonic() - self._page_seen_s < 2 * FAREWELL_S:
            await asyncio.sleep(FAREWELL_S)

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

    async def alerts(self, request: web.Request) -> web.Response:
        return web.Response(
            text=(resources.files("lanterncast.tools.web.operator") / "alerts.yml").read_text()
        )

    async def mesh_file(self, request: web.Request) -> web.Response:
        if "hindrances" in request.query:
            return _json(Hindrances.of(self._run.world))
        if "planning" in request.query:
            return _json(
                {name: getattr(self._settings, name) for name in ("method", "reserve", "whole_layers")}
            )
        if "alteration" in request.query:
            return _json(alteration(self._mesh, self._mesh))
        mesh = founding(self._applied) if "installed" in request.query else self._applied
        return web.Response(body=file_for_setup(mesh), content_type="application/json")

    async def cost_of_drain(self, request: web.Request) -> web.Response:
        names, index = request.query.getall("relay", []), self._mesh.relay_index
        for name in (name for name in names if name not in index or index[name] in self._mesh.retired):
            raise web.HTTPBadRequest(text=f"relay {name!r} is not in mesh {self._mesh.name!r}\n")
        return _json({"stranded": orders.stranded_by(self._run.world, [index[name] for name in names])})

    async def act(self, request: web.Request) -> web.Response:
        try:
            fields = decode_json((await request.read()).decode(errors="replace"), dict[str, Any], "action")
            world = self._run.world
            takes_addresses = self.ordering and fields.get("do") == "apply"
            if not isinstance(addresses := fields.pop("addresses", "") if takes_addresses else "", str):
                raise UserError("action: addresses must be the text of an addresses file")
            may_be_restart = self.ordering and fields.get("do") in ("drain", "undrain")
            is_by_restart = bool(may_be_restart and fields.pop("by_restart", False))
            takes_back = fields.get("do") in ("drain", "apply") and bool(fields.pop("take_back", False))
            event = parse_action(fields, self._mesh, len(world.controllers), len(world.head_ends))
            action = await self._give(Order(event, addresses, is_by_restart, takes_back=takes_back))
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        return _json(action.named(self._mesh))

    async def _give(self, order: Order) -> Action:
        if self.ordering:
            return await ask(self._runs_loop, self.ordering.give_order(order))
        return await self._run_watches.give(order)

    async def _end_watch(self, order: Order) -> None:
        if self.ordering:
            await ask(self._runs_loop, self.ordering.line.give(order))
        else:
            await self._run_watches.end(order)

    async def restore(self, request: web.Request) -> web.Response:
        """One event that is refused holds up no other."""
        if not self._run.is_emulated:
            raise web.HTTPBadRequest(text="only the emulator can make or undo a fault\n")
        outcomes: list[Action | BaseException] = []
        for events_of in (restoring.stops, restoring.remedies):
            doing = map(self._run.perform, events_of(self._run))
            outcomes += await asyncio.gather(*doing, return_exceptions=True)
            await self._run.refresh()
        for error in (each for each in outcomes if isinstance(each, BaseException)):
            raise web.HTTPBadRequest(text=f"{error}\n") if isinstance(error, UserError) else error
        return _json([each.named(self._run.world.mesh) for each in outcomes if isinstance(each, Action)])

    async def caption(self, request: web.Request) -> web.Response:
        try:
            line = captions.read_line(
                (await request.read()).decode(errors="replace"), self._run.world.clock()
            )
            if not self._run.world.working_head_ends():
                raise UserError("no head-end is running, so nobody would see this line")
            await self._run.caption(line)
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        return _json({"text": dict(line.lines), "seconds": line.seconds})

    async def choose_source(self, request: web.Request) -> web.Response:
        try:
            source = read_choice((await request.read()).decode(errors="replace"), self._run.source_state())
            if self.ordering:
                await ask(self._runs_loop, self.ordering.choose_source(source))
            else:
                await self._run.choose_source(source)
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        return _json({"source": None if source is None else source + 1})

    async def use_format(self, request: web.Request) -> web.Response:
        try:
            number = decode_json((await request.read()).decode(errors="replace"), _Format, "format").format
            if not self.ordering:
                raise UserError(
                    "under the emulator all machines are upgraded together, so no format is chosen"
                )
            await ask(self._runs_loop, self.ordering.use_format(number))
        except UserError as error:
            raise web.HTTPBadRequest(text=f"{error}\n") from error
        return _json({"format": number})

    async def mesh_for_page(self, request: web.Request) -> web.Response:
        mesh = self._mesh
        gone = mesh.retired_links | mesh.links_at(mesh.retired)
        hops, backhaul = mesh.hops(gone, mesh.retired), mesh.standing_backhaul
        return _json(
            {
                "run": self._name,
                "edition": self._edition,
                "name": mesh.name,
                "radio": mesh.radio,
                "layers": mesh.layers,
                "relays": mesh.relays,
                "links": mesh.links,
                "retired": mesh.retired,
                "retired_links": [position for position, ends in enumerate(mesh.links) if ends in gone],
                "backhaul": [each.ends for each in backhaul if mesh.retired.isdisjoint(each.ends)],
                "languages": [
                    (tag, words["language"]) for tag, words in self._settings.signage.all_words().items()
                ],
                "notice_characters": MAX_CHARACTERS,
                "fault_buttons": self._fault_buttons,
                "takes_orders": self._takes_orders,
                "terms": {word: TERMS[word] for word in _PAGE_TERMS},
                "access_points": mesh.access_points,
                "hops": [hops.get(relay) for relay in range(len(mesh.relays))],
                "opens_on": self._farthest_lit(),
            }
        )

    def _farthest_lit(self) -> int | None:
        """The access point to watch first. Before any is lit, it is the farthest that is going to be."""
        lit, hops = self._monitor.gets() > 0, reachable(self._mesh, Conditions.of(self._mesh))
        merits = [
            (point.relay in hops, bool(has_video), hops.get(point.relay, 0))
            for point, has_video in zip(self._mesh.access_points, lit, strict=True)
        ]
        return merits.index(max(merits)) if merits else None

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
        """All that changes, with the detail of each `relay`, `link` or `access_point` in the query."""
        if request.query.get("run", self._name) != self._name:
            return _json({"another_run": True})
        if request.query.get("edition", edition := str(self._edition)) != edition:
            return _json({"another_mesh": True})
        monitor, world, plan = self._monitor, self._run.world, self._monitor.plan
        self._page_seen_s = time.monotonic()
        state = self._status(MOST_NAMED) | {
            "ended": self._ended or self._run.ending,
            "store_waits": (awaited := self._run.store_waits) and sentence([str(awaited)]),
            "plan_epoch": plan.epoch if plan else 0,
            "controllers": world.controllers,
            "isolated": world.isolated,
            "lives": {relay: monitor.life(relay) for relay in monitor.down_relays - self._mesh.retired},
            "cut": world.cut - world.removed_links(),
            "has_faults": restoring.has_faults(self._run),
            "losses": [(*ends, round(loss, 2)) for ends, loss in lossy_links.lossy(monitor).items()],
            "served": monitor.served.tolist(),
            "unreachable": (~monitor.reachable).nonzero()[0].tolist(),
            "history": list(monitor.history),
            "log": self._log.entries(),
        }
        if (relay := _position(request, "relay", len(self._mesh.relays))) is not None:
            state["relay"] = {
                "position": relay,
                "believed_dead": relay in self._run.belief.dead,
                "interferers": [r for r in interferers(self._mesh, relay) if r not in self._mesh.retired],
                "stranded_by_drain": orders.stranded_by(world, [relay]),
                "free_slots": plan and free_slots(self._mesh, plan, relay),
            }
        if (position := _position(request, "link", len(self._mesh.links))) is not None:
            ends = self._mesh.links[position]
            state["link"] = {
                "position": position,
                "loss": self._run.losses.get(ends, 0),
                "believed_cut": ends in self._run.belief.cut,
                "true_loss": world.loss.get(ends, 0),
                "cost": lossy_links.costed(monitor, among={ends}).get(ends),
            }
        if (point := _position(request, "access_point", len(self._mesh.access_points))) is not None:
            state["access_point"] = {"position": point} | msgspec.structs.asdict(verdict(monitor, point))
        return _json(state)


_FRONT = web.AppKey("front", _Front)


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


def _position(request: web.Request, name: str, count: int) -> int | None:
    if name not in request.query:
        return None
    with contextlib.suppress(ValueError):
        if 0 <= (position := int(request.query[name])) < count:
            return position
    raise web.HTTPBadRequest(text=f"{name} must be a number from 0 to {count - 1}.\n")
