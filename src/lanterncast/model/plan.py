"""A plan: each relay's parent, stream slots and control turn."""

from itertools import accumulate
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import Link, Losses, Mesh, Way
from lanterncast.model.row import Row, Slots, Turn

MAX_CYCLE_FRAMES = 32
LOST_EPOCHS = 1000
"""Skipped after most disks were lost, since they may have held epochs that the head-end was never told."""
FORWARD_SLOTS = 2
"""A radio can forward what it heard in slot s from slot s + 2 on."""

Ladder = tuple[int, ...]
"""The slots that each layer takes, city-wide."""

Capacities = tuple[tuple[Link, int], ...]
"""Each backhaul link that has been found thinner than the mesh file says, with the whole layers that fit."""


class Plan(Struct, frozen=True):
    epoch: int
    cycle_frames: int
    rows: tuple[Row, ...]
    """One for each relay, in the mesh file's order."""
    ladder: Ladder | None = None
    """None if every layer is whole."""

    @property
    def drained(self) -> frozenset[int]:
        return frozenset(relay for relay, row in enumerate(self.rows) if row.drained)


class Patience(NamedTuple):
    """A few relays may go without any of so many layers but the base, rather than cost others anything."""

    layers: int = 0
    pressing: frozenset[int] = frozenset()
    """These have waited long enough."""


class Conditions(Struct, frozen=True):
    """What a plan must fit besides the mesh. A dead relay is one whose links are all down."""

    asks: tuple[int, ...]
    """For each access point."""
    viewers: tuple[int, ...]
    """For each access point; only breaks ties."""
    down_links: frozenset[Link] = frozenset()
    """They may be of either kind."""
    losses: Losses = ()
    """A backhaul link that is not listed loses what the mesh file says."""
    dead_relays: frozenset[int] = frozenset()
    """Their links are in `down_links` too. This tells a dead gateway from one that still serves its own."""
    lesser_losses: tuple[tuple[Way, float], ...] = ()
    """`losses` has each link's worse direction. This has the other, where that is known to lose less."""
    drained: frozenset[int] = frozenset()
    """Relays that are to send no video. Their own access points still count."""
    least_mbps: tuple[tuple[int, float], ...] = ()
    """Each access point that has a guarantee, with it."""
    patience: Patience = Patience()
    capacities: Capacities = ()
    delay_frames: int = 0
    """After which a picture is due at viewers, if that is known. A slower way is a last resort."""
    slower_ms: tuple[tuple[Way, int], ...] = ()
    """The delay of each way across backhaul that is slower than the mesh file says."""

    @staticmethod
    def of(mesh: Mesh) -> "Conditions":
        """Nothing has failed, and asks, guarantees and losses are as the mesh file says."""
        asks = tuple(point.asks for point in mesh.access_points)
        return Conditions(
            asks,
            (1,) * len(asks),
            losses=mesh.link_loss,
            lesser_losses=mesh.lesser_loss,
            least_mbps=mesh.least_mbps,
        )


def ladder_of(mesh: Mesh, plan: Plan) -> Ladder:
    return plan.ladder or mesh.whole_ladder


def padded(plan: Plan, mesh: Mesh) -> Plan:
    """With an empty row for each relay that the mesh has gained since. It is `plan` if there is none."""
    gained = len(mesh.relays) - len(plan.rows)
    return msgspec.structs.replace(plan, rows=plan.rows + (Row(),) * gained) if gained > 0 else plan


def whole_layers(mesh: Mesh, ladder: Ladder) -> int:
    """How many layers lie below the first thinned one."""
    return next((k for k, slots in enumerate(mesh.whole_ladder) if ladder[k] < slots), len(ladder))


def ladder_within(mesh: Mesh, slots: int) -> tuple[Ladder, int]:
    """The ladder that gives the most to a sender with so many slots, and the layers that it then sends.

    Layers are whole from the base up, the next takes what is left, and any above it take one slot. So one
    slot more never shrinks a layer.
    """
    below = [0, *accumulate(mesh.whole_ladder)]
    slots = max(slots, below[1])
    ladder = tuple(max(1, min(whole, slots - below[k])) for k, whole in enumerate(mesh.whole_ladder))
    return ladder, sum(taken < slots for taken in below[:-1])


def rungs(mesh: Mesh, above: int, *, thin: bool) -> list[tuple[Ladder, int]]:
    """The floors above so many whole layers, each a ladder and the layers of it that all who ask must get.

    They are a slot apart if layers may be thinned, and else a layer.
    """
    if thin:
        lowest = max(sum(mesh.whole_ladder[:above]) + 1, mesh.layers[0].slots)
        return [ladder_within(mesh, slots) for slots in range(lowest, sum(mesh.whole_ladder) + 1)]
    return [(mesh.whole_ladder, layers) for layers in range(above + 1, len(mesh.layers) + 1)]


def children_of(plan: Plan) -> list[list[int]]:
    children: list[list[int]] = [[] for _ in plan.rows]
    for relay, row in enumerate(plan.rows):
        if row.parent is not None:
            children[row.parent].append(relay)
    return children


def relays_below(plan: Plan) -> list[int]:
    """For each relay, the size of its subtree without itself."""
    children = children_of(plan)
    downward = [relay for relay, row in enumerate(plan.rows) if row.parent is None]
    for relay in downward:
        downward.extend(children[relay])
    below = [0] * len(plan.rows)
    for relay in reversed(downward):
        below[relay] = sum(1 + below[child] for child in children[relay])
    return below


class _RowEntry(Struct):
    parent: str | None = None
    slots: Slots = ()
    turns: tuple[Turn, ...] = ()
    drained: bool | UnsetType = UNSET
    backhaul: dict[str, int] | UnsetType = UNSET


class _PlanFile(Struct, kw_only=True):
    epoch: int = 1
    cycle_frames: int
    ladder: Annotated[Ladder, Meta(min_length=1)] | UnsetType | None = UNSET
    relays: dict[str, _RowEntry]


def load_plan(path: Path | str, mesh: Mesh) -> Plan:
    """Reads a plan whose relays are the mesh's. Whether it keeps the rules is `model.rules`' question."""
    file = decode_json(read_text(path), _PlanFile, path)
    index = mesh.relay_index
    rows = [Row()] * len(mesh.relays)
    for name, entry in file.relays.items():
        sent = entry.backhaul or {}
        for named in (name, entry.parent, *sent):
            if named is not None and named not in index:
                raise UserError(f"{path}: relay {named!r} is not in mesh {mesh.name!r}")
        parent = None if entry.parent is None else index[entry.parent]
        backhaul = tuple(sorted((index[far_end], layers) for far_end, layers in sent.items()))
        rows[index[name]] = Row(parent, entry.slots, entry.turns, entry.drained is True, backhaul)
    return Plan(file.epoch, file.cycle_frames, tuple(rows), file.ladder or None)


def plan_json(plan: Plan, mesh: Mesh) -> bytes:
    ids = [site.id for site in mesh.relays]
    relays = {
        name: _RowEntry(
            None if row.parent is None else ids[row.parent],
            row.slots,
            row.turns,
            row.drained or UNSET,
            {ids[far_end]: layers for far_end, layers in row.backhaul} or UNSET,
        )
        for name, row in zip(ids[: len(plan.rows)], plan.rows, strict=True)
    }
    file = _PlanFile(
        epoch=plan.epoch, cycle_frames=plan.cycle_frames, ladder=plan.ladder or UNSET, relays=relays
    )
    return msgspec.json.encode(file) + b"\n"
