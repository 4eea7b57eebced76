"""What the conductor tells keepers and launchers, and what it hears back.

A node is named by its index within its role. Each of its processes has a `life`, which the conductor gives
out and never repeats within a run.
"""

from typing import Literal

from msgspec import Struct

from lanterncast.model.mesh import Revisions
from lanterncast.model.scenario import Cause, Disk
from lanterncast.model.world import State
from lanterncast.protocol.net.config import Address, GroupPlace
from lanterncast.protocol.net.reporting import Chosen, Housed, Note, Ordered, Scripted
from lanterncast.video.stream.picture import DELAY_S

LAUNCHER = "launcher"
BEAT_S = 0.05
SILENT_BEATS = 6
"""The air stands still for so long when a machine goes."""


class _Message(Struct, frozen=True, tag=True, array_like=True):
    pass


class Welcome(_Message, frozen=True):
    """A keeper kills all nodes of any other run."""

    run_id: str
    agreement: str
    heard: int = 0
    """How many of this keeper's notes and changes have arrived. It sends the rest again."""
    sites: tuple[bytes, ...] = ()
    """Each relay's site configuration, which its keeper installs."""
    head_ends: tuple[Address, ...] = ()
    """Where the others dial them."""
    groups: tuple[GroupPlace, ...] = ()
    """Where viewers are sent."""
    delay_s: float = DELAY_S
    """Relays must play by the same one as their radios and the record."""
    term: int = 0
    """Another in the same run is that of a new conductor, which takes the nodes as they are."""


class Added(_Message, frozen=True):
    """The roofs that `apply` has added. It comes before any order to start one."""

    revisions: Revisions
    sites: dict[int, bytes]
    """Those that have been issued."""
    viewer_ports: dict[int, int]
    """Of each that is this keeper's."""


class Taken(_Message, frozen=True):
    """In place of `Welcome`: another keeper has this role, and still answers."""


class Order(_Message, frozen=True):
    do: Literal["kill", "pause", "resume", "restart"]
    nodes: tuple[int, ...]
    disk: Disk = "kept"
    life: int = 0
    misconfigured: bool = False
    number: int = 0
    """Rises through a run. An order is given again on each new line until it is known to be obeyed."""


class Obeyed(_Message, frozen=True):
    """This `Order` has been carried out, and all before it."""

    number: int


class SaveDisk(_Message, frozen=True):
    """Keep a copy of the disk, for a restart with an `old` one."""


class Roster(_Message, frozen=True):
    """The answer to `Welcome`."""

    processes: dict[int, tuple[int, State]]
    """The life and state of each node that has one."""
    viewer_ports: dict[int, int]
    told: int
    """How many notes and changes this keeper has sent in this run."""
    obeyed: int = 0
    housed: tuple[Housed, ...] = ()
    """What any conductor of this run last told each relay."""


class Changed(_Message, frozen=True):
    """Something other than an `Order` has stopped, continued or ended a node."""

    node: int
    life: int
    state: State
    cause: Cause = "outside"


class Trouble(Struct, frozen=True, array_like=True):
    """Of a viewer server or a front port."""

    server: str
    state: Literal["stopped", "full"]
    relays: tuple[int, ...]
    """Whose viewers it fails."""
    for_s: float = 0
    is_paused: bool = False
    """A signal has stopped it, and it has not ended since."""


class Beat(_Message, frozen=True):
    """Launcher to conductor, every `BEAT_S`: this machine runs."""

    roles: tuple[str, ...]
    stopped: tuple[str, ...] = ()
    call: int = 0
    """The last that it has heard on this line, if any."""
    troubles: tuple[Trouble, ...] = ()


class Call(_Message, frozen=True):
    """Conductor to a far launcher, every `BEAT_S`. A machine that hears none is as good as lost."""

    number: int


class Died(_Message, frozen=True):
    """Launcher to conductor: this role's process has ended unasked, and will be started again."""

    role: str
    cause: Cause


class Replace(_Message, frozen=True):
    """Conductor to launcher: this role's process hangs, so kill it and start another."""

    role: str
    unless_busy: bool = False
    """Not if it is running, or waits for a core."""


class Posts(_Message, frozen=True):
    """Conductor to launcher: by group and relay, the port for the viewers of each roof that was added."""

    viewer_ports: dict[int, dict[int, int]]


class Terms(_Message, frozen=True):
    """Conductor to launcher, as it comes: the run's `Cluster.agreement`."""

    agreement: str


class Stop(_Message, frozen=True):
    """Conductor to launcher: the run is over, so end every role."""

    has_ended: bool = False
    """The show has come to its end, and has not failed. Viewers are told so."""


DISAGREEMENT = "this machine's mesh, or its groups of relays or head-ends, are not those that the air runs"

ToKeeper = Welcome | Added | Taken | Order | Scripted | Housed | Chosen | Ordered | SaveDisk
FromKeeper = Roster | Obeyed | Changed | Note
ToLauncher = Call | Replace | Posts | Terms | Stop
FromLauncher = Beat | Died
