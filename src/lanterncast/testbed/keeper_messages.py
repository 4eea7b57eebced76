"""What the conductor tells a keeper, and what it hears back. A node is named by its index within its role."""

from typing import Literal

from msgspec import Struct

from lanterncast.model.scenario import Disk
from lanterncast.model.world import State
from lanterncast.net.reporting import Note, Scripted


class _Message(Struct, frozen=True, tag=True, array_like=True):
    pass


class Welcome(_Message, frozen=True):
    """A keeper that has not seen this `run_id` starts all of its nodes afresh."""

    run_id: str
    mesh_fingerprint: str
    drift_ppm: float


class Order(_Message, frozen=True):
    do: Literal["kill", "pause", "resume", "restart"]
    nodes: tuple[int, ...]
    disk: Disk = "kept"
    life: int = 0
    """Tells the processes of this restart from all earlier ones."""


class SaveDisk(_Message, frozen=True):
    """Keep a copy of the disk, for a restart with an `old` one."""


class Stop(_Message, frozen=True):
    """Kill every node, pass on what they said, and exit."""


class Roster(_Message, frozen=True):
    """The answer to `Welcome`."""

    afresh: bool
    states: dict[int, State]
    viewer_ports: dict[int, int]


class Changed(_Message, frozen=True):
    """Something other than an `Order` has stopped, continued or ended a node."""

    node: int
    state: State
    crashed: bool = False


ToKeeper = Welcome | Order | Scripted | SaveDisk | Stop
FromKeeper = Roster | Changed | Note
