"""What is done to a run: events with their names resolved, and the states between which they move nodes."""

from collections.abc import Sequence
from enum import Enum
from typing import NamedTuple

from msgspec import Struct, json

from lanterncast.model.backhaul import is_backhaul
from lanterncast.model.mesh import Link, Mesh, Way
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.notices import Notice, Notices
from lanterncast.model.scenario import FIELDS, Disk, Event, Verb


class State(Enum):
    LIVE = "live"
    PAUSED = "paused"
    DEAD = "dead"


TRANSITIONS: dict[Verb, tuple[tuple[State, ...], State]] = {
    "kill": ((State.LIVE, State.PAUSED), State.DEAD),
    "pause": ((State.LIVE,), State.PAUSED),
    "resume": ((State.PAUSED,), State.LIVE),
    "restart": ((State.DEAD,), State.LIVE),
}
"""The states that each verb acts on, and the state in which it leaves a node."""


class Cable(NamedTuple):
    head_end: int
    gateway: int | None
    """None for the cable between the head-ends, which counts as head-end 0's."""


class Action(Struct, frozen=True):
    """An event with its names resolved. It lists only the nodes and links whose state it changes."""

    do: Verb
    at: float = 0
    access_point: int = -1
    """A position in the mesh's `access_points`."""
    counts: tuple[int, ...] = ()
    """Viewers able to use 1, 2, ... layers; one number for each layer of the mesh."""
    relays: tuple[int, ...] = ()
    controllers: tuple[int, ...] = ()
    head_ends: tuple[int, ...] = ()
    disk: Disk = "kept"
    links: tuple[Link, ...] | None = ()
    """They may be of either kind. It is None only for `loss` on every link that uses the air."""
    rate: float = 0
    burst_ms: float = 0
    misconfigured: bool = False
    cables: tuple[Cable, ...] = ()
    ways: tuple[Way, ...] = ()
    """For `loss` one way, the directions of `links` that it acts on."""
    drains: tuple[int, ...] = ()
    """The relays that are drained or undrained. Their processes are left alone, unlike those of `relays`."""
    ap: str = ""
    least_mbps: float = 0
    """Of a guarantee. The id is for after an `apply` has moved the positions."""
    mesh: Mesh | None = None
    """That an `apply` brings into force."""
    refusal: tuple[Event, str] | None = None
    """An event that is not carried out, and why. It is an `apply` of no mesh, which changes nothing."""
    is_works: bool = False
    """A drain or undrain that only goes with a roof's removal or return. Nobody has ordered it as such.
    Likewise an `apply` that only follows the store, or takes another back."""
    taken_back: int | None = None
    """Of a refusal that comes after its `apply` went on record, the frame of that."""
    backhaul_ways: tuple[Way, ...] = ()
    """These are to backhaul links what `ways` are to the others."""
    mbps: float | None = None
    """Of a `throttle`, unless that ends one."""
    notice: Notice | None = None
    notices: Notices = ()
    """All that stand after that one."""

    @property
    def is_one_way(self) -> bool:
        return bool(self.ways or self.backhaul_ways)

    def ends_by_kind(self) -> tuple[Sequence[Way], Sequence[Way]]:
        """Returns its links on the air and its backhaul links, each in the direction that it acts on."""
        links = self.links or ()
        on_air = self.ways or [ends for ends in links if not is_backhaul(ends)]
        return on_air, self.backhaul_ways or [ends[::-1] for ends in links if is_backhaul(ends)]

    @property
    def head_end(self) -> bool:
        return bool(self.head_ends)

    def named(self, mesh: Mesh) -> Event:
        """The same thing as a file has it."""
        if self.refusal:
            return self.refusal[0]
        if self.mesh:
            return Event(self.at, self.do, mesh=json.decode(mesh_json(self.mesh)))
        if self.do == "viewers":
            return Event(self.at, self.do, ap=mesh.access_points[self.access_point].id, counts=self.counts)
        if self.do == "guarantee":
            return Event(self.at, self.do, ap=self.ap, least_mbps=self.least_mbps)
        if notice := self.notice:
            return Event(self.at, self.do, text=dict(notice.text), seconds=notice.seconds, aps=notice.aps)
        takes, sites = FIELDS[self.do], mesh.relays
        links, backhaul = (tuple((sites[a].id, sites[b].id) for a, b in ends) for ends in self.ends_by_kind())
        return Event(
            self.at,
            self.do,
            relays=tuple(sites[relay].id for relay in self.relays + self.drains)
            if "relays" in takes
            else None,
            controllers=self.controllers if "controllers" in takes else None,
            head_end=self.head_end,
            disk=self.disk,
            links=links if "links" in takes and self.links is not None else None,
            rate=self.rate if "rate" in takes else None,
            burst_ms=self.burst_ms,
            misconfigured=self.misconfigured,
            head_ends=self.head_ends or None,
            cables=tuple((a, 1 if b is None else sites[b].id) for a, b in self.cables) or None,
            one_way=self.is_one_way,
            backhaul=backhaul if backhaul or self.do == "throttle" else None,
            mbps=self.mbps,
        )

    def in_words(self, mesh: Mesh, head_ends: int = 1) -> str:
        """Such as "kill r17, controller 2"."""
        if self.do == "hand_over":
            return "hand over to the standby head-end"
        if self.do == "guarantee":
            return f"guarantee {self.ap} {self.least_mbps:g} Mbps"
        if notice := self.notice:
            aps = notice.aps or ()
            where = ", ".join(aps) if len(aps) <= 3 else f"{len(aps):,} access points"
            what = f"a notice for {notice.seconds:g} s" if notice.text else "withdraw the notices"
            return f"{what} at {where or 'every access point'}"
        if self.do == "apply":
            return (
                f"{self.refusal[0].do} refused: {self.refusal[1]}" if self.refusal else "apply another mesh"
            )
        sites = mesh.relays
        relays = [sites[relay].id for relay in self.relays + self.drains]
        on_air, across = (
            [f"{sites[a].id} to {sites[b].id}" for a, b in ends] for ends in self.ends_by_kind()
        )
        links = ["every link"] if self.links is None else on_air + [f"the backhaul from {x}" for x in across]
        names = [
            *(relays if len(relays) <= 3 else [f"{len(relays)} relays"]),
            *(links if len(links) <= 2 else [f"{len(links)} links"]),
            *(f"controller {controller}" for controller in self.controllers),
            *(
                f"head-end {head_end_index}" if head_end_index or head_ends > 1 else "the head-end"
                for head_end_index in self.head_ends
            ),
            *(
                f"the cable from head-end {head_end_index} to {'head-end 1' if to is None else sites[to].id}"
                for head_end_index, to in self.cables
            ),
        ]
        verb = f"loss of {self.rate * 100:g}% on" if self.do == "loss" else self.do
        if self.do == "throttle":
            verb = f"a limit of {self.mbps:g} Mbps on" if self.mbps else "no more limit on"
        return f"{'one-way ' * self.is_one_way}{verb} {', '.join(names) or 'nothing'}"
