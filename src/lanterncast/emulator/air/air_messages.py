"""What the air's hub says to its replicas and to the conductor, and what they answer."""

from collections.abc import Iterable, Sequence
from typing import Literal

from msgspec import Struct

from lanterncast.model.backhaul import Backhaul
from lanterncast.model.lineage import Recabling
from lanterncast.model.mesh import Link, Revisions, Way
from lanterncast.protocol.net.ticks import Pictures
from lanterncast.video.stream.picture import DELAY_S

CONDUCTOR = "conductor"
CONDUCTOR_AGAIN = "conductor again"
"""What it dials as if the air is running already. It then begins with a `Recall`."""
RECORDER = "recorder"
COPY = "copy"
"""A deputy's own replica."""
EVERY_DISTRICT = -1
MAX_LEAD_FRAMES = 2
"""Each is a frame more for which the shard's relays think, and the leases allow for no more."""


class _Message(Struct, frozen=True, tag=True, array_like=True):
    pass


class Switch(_Message, frozen=True):
    relay: int
    do: Literal["boot", "silence", "resume"]
    life: int = 0
    """Of the process whose radio this is. Each boots it once, however many conductors say so."""


class Desert(_Message, frozen=True):
    """A deputy's command: these founders are silenced, and with them the added roofs of their group."""

    founders: Sequence[int]


class Cut(_Message, frozen=True):
    links: tuple[Link, ...]
    cut: bool


class Loss(_Message, frozen=True):
    rate: float
    links: tuple[Link, ...] | None
    burst_ms: float = 0
    ways: tuple[Way, ...] = ()
    backhaul_ways: tuple[Way, ...] = ()


class Losses(_Message, frozen=True):
    ways: bytes
    """Rows of `losses.WAY_LOSS`."""


class Rerate(_Message, frozen=True):
    links: Sequence[Backhaul]


class Throttle(_Message, frozen=True):
    links: tuple[Link, ...]
    mbps: float | None


class Grow(_Message, frozen=True):
    revisions: Revisions
    births: tuple[int, ...]
    """The first epoch of each that has been stored."""
    recabling: Recabling = Recabling()


class Forget(_Message, frozen=True):
    """The hub's own command: nobody has played this district, so its radios begin again with no memory."""

    district: int


class Carry(_Message, frozen=True):
    """The hub's own command: the clocks of a joining shard's relays go on from what they were in `frame`."""

    frame: int
    oscillators: bytes


Command = Switch | Desert | Cut | Loss | Losses | Rerate | Throttle | Grow | Forget | Carry


class Physics(_Message, frozen=True):
    """Hub to replica, first of all."""

    run_id: str
    mesh_fingerprint: str
    seed: int
    offset_ms: float
    drift_ppm: float
    delay_s: float = DELAY_S
    districts: Sequence[int] = ()
    """Those that it plays."""
    recorders_districts: Sequence[int] = ()
    """The recorder has the rows of these, and is sent those of the rest."""
    far: bool = False
    """Batches then travel packed."""
    packs_borders: bool = False
    """All replicas do if any is far, so that the hub only passes them on."""
    agreement: str = ""
    """Of the cluster that launched the run. One that has been set up otherwise since does not revive it."""


class AskSnapshot(_Message, frozen=True):
    """A joining shard to the hub, with its relays' `past`, and the hub to a replica that is in step."""

    districts: Sequence[int] = ()
    not_before: int = 0
    """A frame that the shard's relays have lived through. Their time must not run back."""
    is_supplement: bool = False
    """Another replica has been asked for what all districts share."""
    term: int = 0
    """Of the last hub under which they ran."""
    leased_until: int = 0
    clocks: Carry | None = None
    growth: Grow = Grow((), ())


class Snapshot(_Message, frozen=True):
    """One piece of the answer. The hub passes them on, and then every `Advance` since."""

    packed: bytes
    first: bool
    last: bool
    donor: int = 0
    """The hub numbers those that it asked, and marks only the first and the last piece of them all."""


class Advance(_Message, frozen=True):
    """Hub to replica: play the frame before `frame` with `batch`, apply `commands`, then wake the relays."""

    frame: int
    batch: bytes
    commands: list[Command]
    borders: dict[int, bytes] = {}
    """Of the frame before that, by the district that they are for."""
    term: int = 0
    applied: int = 0
    shards: Sequence[int] = ()
    """For the next hub: how many `Apply` are in force, and which shards have joined."""


class Leap(_Message, frozen=True):
    """Hub to replica: no frame before this one is played. Every radio is silenced, and shards name theirs."""

    to: Advance


class Played(_Message, frozen=True):
    """Replica to hub, and hub to recorder: one district's frame. A city of one district needs none sent."""

    district: int
    frame: int
    borders: dict[int, bytes] = {}
    """By the district that they are for, or `EVERY_DISTRICT`."""
    sent: bytes = b""
    lost: bytes = b""
    collisions: int = 0
    backhaul: bytes = b""


def join_borders(played: Sequence[Played], districts: Iterable[int]) -> dict[int, bytes]:
    """What a replica of these districts needs of all districts' frame, which must come in their order."""
    joined = {
        to: b"".join([each.borders.get(to, b"") for each in played]) for to in (*districts, EVERY_DISTRICT)
    }
    return {to: data for to, data in joined.items() if data}


class Lead(_Message, frozen=True):
    """Hub to shard: ask the relays for their orders this many frames earlier than they must be asked."""

    frames: int


class Excuse(_Message, frozen=True):
    """Hub to shard: these relays are known to be stopped or dead, so do not wait for their orders."""

    relays: tuple[int, ...]


class Halt(_Message, frozen=True):
    """Conductor to hub, and hub to recorder and conductor: the run is over."""


class Batch(_Message, frozen=True):
    """Shard to hub: its relays' orders for one frame. The first is empty, and says that it has joined."""

    frame: int
    orders: bytes


class RadioNews(_Message, frozen=True):
    """Shard to conductor, through the hub."""

    relay: int
    life: int
    news: Literal["attached", "detached", "stalled", "answering"]


class ShardNews(_Message, frozen=True):
    """Hub to conductor."""

    shard: int
    news: Literal["joined", "left", "stalled"]


class FollowerNews(_Message, frozen=True):
    """Hub to conductor: the head-end or a controller has stopped answering its ticks, or answers again."""

    name: str
    stalled: bool


class RecorderLate(_Message, frozen=True):
    """Hub to conductor, again and again: the air stands still, and the recorder has made no progress."""

    for_s: float


class Recorded(_Message, frozen=True):
    """Recorder to hub."""

    frame: int
    epoch: int
    """The newest that any relay has sent."""
    collisions: int
    """Since it last said. The hub adds them up for the conductor."""
    trouble: str | None = None
    """Why it cannot save its rows."""


class Apply(_Message, frozen=True):
    """Conductor to hub: what holds from the next frame on. `excused` relays are let off at once."""

    commands: list[Command]
    excused: tuple[int, ...]
    isolated: tuple[int, ...]
    resting: tuple[str, ...]
    """The followers that are not live."""
    cut: tuple[frozenset[str], ...] = ()
    hand_overs: int = 0
    """As in a `Tick`."""


class Weather(_Message, frozen=True):
    """Conductor to hub, before it allows `frame`: what holds from that frame on, after any `Apply`."""

    frame: int
    commands: list[Command]


class Leave(_Message, frozen=True):
    """Conductor to hub: this shard cannot answer, so go on without it until it joins again."""

    shard: int
    if_joined: bool = False


class Release(_Message, frozen=True):
    """Conductor to hub: frame 0 may be played."""


class Began(_Message, frozen=True):
    """Hub to conductor, for each frame. It answers with `Allow`."""

    frame: int
    wall_s: float
    applied: int
    """How many more `Apply` messages are in force from this frame on."""
    recorded: Recorded


class Allow(_Message, frozen=True):
    """Conductor to hub: no frame after this one may begin until I say so."""

    frame: int


class Recall(_Message, frozen=True):
    """Conductor to a new hub, first of all: what it has heard from those before, unless it is new itself."""

    began: Began | None = None
    applied: int = 0
    in_force: Sequence[Apply] = (Apply([], (), (), ()),)
    """The last few of so many."""
    shards: Sequence[int] = ()
    """Those that have joined."""
    pictures: dict[int, int] = {}
    """The number of each head-end process's last."""


class Resume(_Message, frozen=True):
    """Replica to hub, as it dials again: where its last `Advance` has left it."""

    physics: Physics
    frame: int
    term: int
    shards: Sequence[int]
    applied: dict[int, int]
    """In each frame that it could recount."""


class Remains(_Message, frozen=True):
    """In place of a `Resume`, from a shard that has lost its air, and knows only this of its last run."""

    physics: Physics
    frame: int


class Recount(_Message, frozen=True):
    """A new hub asks for each later `Advance`, and for the words since. The replica ends with this again."""

    after: int


class GoOn(_Message, frozen=True):
    """A new hub to a replica that need not join again."""

    has_new_conductor: bool = False


class Deposed(_Message, frozen=True):
    """Hub to conductor: the air has gone on under a deputy, at some time after this frame."""

    frame: int | None


ToReplica = Physics | Recount | GoOn | AskSnapshot | Snapshot | Advance | Leap | Played | Lead | Excuse | Halt
FromShard = Resume | Remains | Recount | Advance | Batch | Played | RadioNews | AskSnapshot | Snapshot
FromRecorder = Resume | Recount | Advance | Recorded | Played | Snapshot
FromConductor = Recall | Apply | Weather | Leave | Release | Allow | Halt
ToConductor = Began | RadioNews | ShardNews | FollowerNews | RecorderLate | Pictures | Deposed | Halt
