"""What an operator has ordered of the mesh, until further notice.

Invariant: every commit carries the orders that its plan was made for, and only the leader gives out serials.
So of two sets the one with the higher serial is the later, and a copy may be sent to anybody at any time.
That holds across a restore or the loss of the store as well: serials leap when epochs do, and with the first
order in each generation of the store (`controller.inbox`). So only their order means anything.
Drains and guarantees go by id, and so outlive a change of the mesh file.

Orders change by compare-and-swap. A `Request` holds all that is to stand, and names the serial that it
follows. The leader answers it with a `Receipt` in the next set, even if it refuses. So a request is answered
at most once, and one that another has overtaken can never be carried out, however often it is sent.
"""

from collections.abc import Set
from enum import Enum

from msgspec import Struct, structs

from lanterncast.model.alteration import Alteration, altered
from lanterncast.model.lineage import founding
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import Notices
from lanterncast.model.subjects import LastOrder, Subject, with_latest
from lanterncast.model.watches import NO_WATCHES, Watches

KEPT_RECEIPTS = 4
"""The last of each of so many senders."""
NO_ROOM = "the plan for this would leave"
"""So begins the refusal of an order whose plan would darken somebody."""

Addresses = tuple[tuple[str, str, int], ...]
"""Each is a relay's id, a host and a port."""


class Phase(Enum):
    """How far the last `apply` has come. `controller.rollout` moves it on."""

    PROVING = "proving"
    """The old paths stand beside the new, until those are seen to work."""
    UNCONFIRMED = "unconfirmed"
    """The mesh is in force, but its sender has yet to say that it knows."""
    DONE = "done"


class Receipt(Struct, frozen=True, array_like=True):
    sender: int
    number: int
    follows: int
    """These three are the request's."""
    refusal: str = ""


class StandingOrders(Struct, frozen=True, omit_defaults=True):
    serial: int = 0
    drained: tuple[str, ...] = ()
    least_mbps: tuple[tuple[str, float], ...] = ()
    """The guarantees that override the mesh file's. 0 is none."""
    alteration: Alteration | None = None
    """The mesh in force."""
    goal: Alteration | None = None
    """The mesh that was applied, while the phase is `PROVING`."""
    aired: int = 0
    """At least so many of the mesh's revisions have been on the air."""
    withdrawn_mbps: tuple[tuple[str, float], ...] = ()
    """For each in `least_mbps`, the mesh file's guarantee that it replaced. It lowers no other."""
    phase: Phase = Phase.DONE
    fallback: "StandingOrders | None" = None
    """What is to stand instead, if the sender of an `apply` never confirms it."""
    is_fallback_unproven: bool = False
    """The fallback's own paths were still being proven when this `apply` came."""
    receipts: tuple[Receipt, ...] = ()
    """Oldest first."""
    format: int = 1
    """The one that every node writes (`messages.formats`)."""
    choice: tuple[int | None, int] | None = None
    """The source that the operator has put before the others, and when. It is a copy for a head-end that
    restarts, since a `Choice` goes straight to those that run."""
    addresses: Addresses = ()
    """Without the emulator, those of the backhaul of the roofs that `apply` has added."""
    notices: Notices = ()
    last_orders: tuple[LastOrder, ...] = ()
    """Only those of requests that said what they were about."""
    drained_by_restart: tuple[str, ...] = ()
    """Those of `drained` that `lanterncast restart` is to undrain again."""
    watches: Watches = NO_WATCHES
    """Format 1 stores these three in its `annex`."""

    def __post_init__(self) -> None:
        if self.goal:  # Stores from before 0.5.0 have no phase.
            structs.force_setattr(self, "phase", Phase.PROVING)

    @property
    def contents(self) -> object:
        """What a plan must obey, whoever said so and when."""
        return set(self.drained), dict(self.least_mbps), dict(self.withdrawn_mbps), self.alteration, self.goal

    @property
    def intent(self) -> "StandingOrders":
        """What was asked for, without the leader's bookkeeping."""
        return structs.replace(
            self,
            serial=0,
            goal=None,
            aired=0,
            phase=Phase.DONE,
            is_fallback_unproven=False,
            receipts=(),
            last_orders=(),
            drained=tuple(sorted(self.drained)),
            least_mbps=tuple(sorted(self.least_mbps)),
            alteration=self.goal if self.phase is Phase.PROVING else self.alteration,
            withdrawn_mbps=tuple(sorted(self.withdrawn_mbps)),
            fallback=self.fallback and self.fallback.intent,
        )

    @property
    def last_followed(self) -> int:
        """The serial that the last request followed, or -1. Unlike their own, it does not leap."""
        return self.receipts[-1].follows if self.receipts else -1

    def with_restart_drains(self, roofs: Set[str]) -> "StandingOrders":
        return structs.replace(self, drained_by_restart=tuple(sorted(roofs & set(self.drained))))

    def listing(self, request: "Request", serial: int, frame: int) -> tuple[LastOrder, ...]:
        """Returns the last orders once that request has been carried out, under this serial and frame."""
        if not request.about:
            return self.last_orders
        earlier = self.last_orders or [LastOrder(Subject(), self.last_followed + 1, frame)]
        latest = (
            LastOrder(each, serial, frame, request.sender, request.given_frame) for each in request.about
        )
        return with_latest((structs.replace(each, frame=each.frame or frame) for each in earlier), latest)

    def keeps_plan(self, stored: "StandingOrders", mesh: Mesh) -> bool:
        """Whether a plan for the stored orders would do for these as well."""
        if (set(self.drained), self.alteration, self.goal) != (
            set(stored.drained),
            stored.alteration,
            stored.goal,
        ):
            return False
        return self.least_mbps_in(mesh) == stored.least_mbps_in(mesh)

    def undated_in(self, mesh: Mesh) -> list[str]:
        """The access points whose filed guarantee is lowered by an order from before 0.4.0.

        Such an order does not say which rate it replaced, so nobody can tell whether the file is newer.
        """
        dated, least = dict(self.withdrawn_mbps), dict(self.least_mbps)
        points = (point for point in mesh.access_points if point.id not in dated)
        return [point.id for point in points if least.get(point.id, point.least_mbps) < point.least_mbps]

    def receipt_for(self, request: "Request") -> Receipt | None:
        wanted = request.sender, request.number, request.follows
        return next((r for r in self.receipts if (r.sender, r.number, r.follows) == wanted), None)

    def is_for_another(self, mesh: Mesh) -> bool:
        """Whether they hold an `apply` to another mesh than the one that was set up."""
        return any(
            change and change.digest != founding(mesh).digest for change in (self.alteration, self.goal)
        )

    def mesh_in(self, mesh: Mesh) -> Mesh:
        """The one in force."""
        return altered(mesh, self.alteration)

    def goal_in(self, mesh: Mesh) -> Mesh:
        """The one that was last applied."""
        return altered(mesh, self.goal if self.phase is Phase.PROVING else self.alteration)

    def settled_in(self, mesh: Mesh) -> Mesh:
        """The one by which viewers are sent to relays. An `apply` that is still being proven moves nobody."""
        return (self.fallback if self.fallback and self.phase is Phase.PROVING else self).goal_in(mesh)

    def drained_in(self, mesh: Mesh) -> frozenset[int]:
        return mesh.retired | {mesh.relay_index[name] for name in self.drained if name in mesh.relay_index}

    def guaranteed_in(self, mesh: Mesh) -> set[str]:
        """Returns the access points whose guarantee in force is one that was ordered."""
        least, index = self.least_mbps_in(mesh), mesh.access_point_index
        return {name for name, mbps in self.least_mbps if name in index and least.get(index[name]) == mbps}

    def least_mbps_in(self, mesh: Mesh) -> dict[int, float]:
        """By access point, the guarantees in force, with those of the mesh file."""
        index = mesh.access_point_index
        ordered = {index[name]: mbps for name, mbps in self.least_mbps if name in index}
        for name, mbps in self.withdrawn_mbps:
            if name in index and (filed := mesh.access_points[index[name]].least_mbps) != mbps:
                ordered[index[name]] = max(ordered[index[name]], filed)
        return {point: mbps for point, mbps in sorted((dict(mesh.least_mbps) | ordered).items()) if mbps}


class Request(Struct, frozen=True, tag=True, omit_defaults=True):
    """From whoever gives orders, to every controller."""

    sender: int
    number: int
    """A sender's request replaces those with lower numbers."""
    follows: int
    orders: StandingOrders | None = None
    """The `intent` that is to stand. With none, its receipt only shows that no other request can follow."""
    may_darken: tuple[str, ...] | None = None
    """If given, it is refused if its plan would leave any other access point without video."""
    is_dry_run: bool = False
    """It is answered in the same way, and changes nothing."""
    signature: bytes = b""
    about: tuple[Subject, ...] = ()
    """If it is carried out, it is listed as the last order about these."""
    given_frame: int = 0
    """As in a `LastOrder`. Format 1 sends these two in its `annex`."""
