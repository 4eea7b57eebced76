"""Messages on the cables between head-end, gateways and controllers.

Any of them may be lost, repeated or late: each carries state, and is sent again while it matters.
"""

from collections.abc import Container
from enum import IntEnum

from msgspec import UNSET, Struct, UnsetType, field, structs

from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.plan import Ladder, Plan, padded
from lanterncast.model.reason import Reason
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.protocol.messages.accounts import AccountFact
from lanterncast.protocol.messages.copies import Copy, Mark
from lanterncast.protocol.messages.store import Testify, Testimony
from lanterncast.record.shows import LivePlaylist, Places

HEAD_END, CONTROLLER, GATEWAY = "head-end", "controller", "gateway"
"""A node's name on the cables is one of these and its number, such as "gateway 17"."""
DARK_S, OVERDUE_S, PROMISE_S = 0.4, 1.0, 3.0
REPORT_EVERY_FRAMES, STATUS_EVERY_FRAMES = 4, 5
"""So often one of few gateways (`cadence`), and the head-end, speak to every controller."""
DRAINING, LEAN = 0, 1
"""A feed with no video, and one with the base layer that goes with no copy to make up for a lost packet."""
STEADY_S = 60.0
"""The span in which unasked changes of layer are counted."""


def kind_of(name: str) -> str:
    return name.partition(" ")[0]


def is_among(name: str, names: Container[str]) -> bool:
    """Whether a node on the cables is named there, by itself or by its kind."""
    return name in names or kind_of(name) in names


def is_rescue(epoch: int) -> bool:
    """Ordinary epochs are odd. Committing one also commits the next, which is always the rescue plan."""
    return epoch > 0 and epoch % 2 == 0


class Commit(Struct, frozen=True):
    """One ordinary epoch, and with it the rescue that may follow, as the store holds them."""

    plan: Plan
    mesh_fingerprint: str
    lease_frames: int
    """How far ahead the head-end stamps this epoch: longer than a stamp takes to cross the mesh."""
    longest_lease_frames: int
    """The most of any epoch that a head-end may still be stamping, which a restarted head-end waits out."""
    keyframe: bool = False
    """Some relay gains a layer, so the head-end sends a keyframe as the epoch starts."""
    down_links: frozenset[Link] = frozenset()
    """What the plan assumed, for the next leader to start from."""
    floor_mbps: float = 0
    """The lowest rate that the plan gave when it was made, even beyond links that had turned unusable."""
    run_id: str = ""
    site_fingerprint: int = 0
    """Of the installation whose turns the plan has, and whose rescue plan is the next epoch."""
    rescue_lease_frames: int = 0
    """0 if the installation has no rescue plan."""
    ends_rescue: int = 0
    """The newest rescue that a leader has seen through. No other commit may follow a rescue on the air."""
    trouble_frame: int = 0
    """When the leader last found a link failed or back, or its loss changed. Relays count no layer change
    around then against their viewers' limit."""
    hops: int = 0
    """That the time must cross. Senders share its error bound out by this."""
    planned_with: str = ""
    """The planner's options that were not the defaults. A run with others plans afresh."""
    orders: StandingOrders = field(default_factory=StandingOrders)
    """The operator's, that the plan was made for."""
    reason: Reason = ()
    """What had changed since the plan before. Only the record and the operator's page read it."""
    births: tuple[int, ...] = ()
    """From format 2: for each revision of its mesh, the epoch that new roofs' site files wait for."""

    def mesh_in(self, mesh: Mesh) -> Mesh | None:
        """The one that its plan is for, if that is of this mesh's lineage."""
        own = self.orders.mesh_in(mesh)
        return own if own.fingerprint == self.mesh_fingerprint else None

    def padded(self, mesh: Mesh) -> "Commit":
        """To reason from: with an empty row for each relay that the mesh has gained since."""
        plan = padded(self.plan, mesh)
        return self if plan is self.plan else structs.replace(self, plan=plan)


class Stamp(Struct, frozen=True, array_like=True):
    """The head-end's word that `epoch`, and no other, runs in frames `start` to `horizon - 1`."""

    epoch: int
    start: int
    horizon: int
    previous: int
    """The epoch that runs until `start`, or 0 if the head-end makes no such promise."""


class LinkState(Struct, frozen=True, array_like=True, gc=False):
    loss: float
    """The share of the neighbour's packets that are lost, or 1 if the link is down."""
    packets: int
    """Roughly how many that was measured on."""
    waited_frames: int = 0
    """If it is down, for at least how long the listener waited to rule out bursts."""


class Light(IntEnum):
    """What a relay says of its video. The greatest that is true."""

    LIT = 0
    DARK = 1
    """It has handed on no base video for `DARK_S`, or none since its boot."""
    BLANK = 2
    """It has no slot table since it rebooted, or none that the end of a rescue can build on."""
    OVERDUE = 3
    """It is dark, and has been in touch with a gateway for `OVERDUE_S` since it last served a picture."""


class LinksFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """How `origin` hears its neighbours, from position `first` of `Mesh.neighbours` on."""

    origin: int
    frame: int
    first: int
    links: tuple[LinkState | None, ...]
    """None for one that it has not judged yet."""
    light: Light
    strained: bool = False
    """Video is piling up at its own hop: it sheds, or its feeder's link loses more than is being mended."""


class AskFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    origin: int
    frame: int
    asks: tuple[int, ...]
    """How many of the relay's access points ask for 1, 2, ... layers (each capped at 15)."""
    viewers: int
    """At all of them together, roughly."""


class ReleaseFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """What a relay on a real roof runs. The emulator's relays are forked from a keeper, which greets."""

    origin: int
    frame: int
    version: str
    oldest_format: int
    newest_format: int
    site_digest: int
    up_s: float | None = None
    """For how long it had been on the air, unless that is over a minute."""


class KeyFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """From format 2: which is the newest key in a real roof's site file (`standalone.key_serials`)."""

    origin: int
    frame: int
    serial: int


class CapacityFact(Struct, frozen=True, tag=True, array_like=True, gc=False, omit_defaults=True):
    """What the backhaul link from `origin` to the relay `far` has been found to carry."""

    origin: int
    frame: int
    far: int
    layers: int
    """The whole layers that fit, or 0 once it again carries all that it was asked to, or `facts.NO_LAYER`."""
    delay_ms: int = 0
    """How long it takes that way, with its queue, or 0 if that is only a frame or two."""


class SpellFact(Struct, frozen=True, tag=True, array_like=True, gc=False):
    """Only a gateway of 0.5.0 passes these on. Nothing reads them, but its reports must decode."""

    origin: int
    frame: int
    frames: int
    since_boot: bool


Fact = LinksFact | AskFact | ReleaseFact | KeyFact | CapacityFact | SpellFact | AccountFact


class Advisory(Struct, frozen=True, array_like=True):
    """What stamps tell relays of the operator's orders, and of thin lines."""

    drained: frozenset[int] = frozenset()
    is_troubled: bool = False
    """Something has just failed, so changes of layer do not count."""
    is_ordered: bool = False
    """An order has come into force within `STEADY_S`."""
    is_rationed: bool = False
    """Within as long, a thin line got layers back for a guarantee, though the minute had no room for that."""
    has_notices: bool = False
    """They travel in the base layer, so relays are to take that as it comes, and not after the delay."""


class Feed(Struct, frozen=True, tag=True, omit_defaults=True):
    """Head-end to every gateway, each frame or few."""

    stamp: Stamp
    chunks: tuple[bytes, ...]
    """The pieces of slot tables that are new in this frame."""
    packets: list[tuple[int, int, bytes]]
    """Layer (from 1), seq and payload."""
    site_fingerprint: int
    frame: int = 0
    cap: int | None = None
    """For a line that is too thin for the whole feed: `DRAINING`, `LEAN`, or that plus a number of layers.
    Packets of any layer above those only try the line, and the gateway drops them."""
    fallback_rescue_frames: int = field(default=0, name="gap")
    """The commit's lease for a rescue, which the gateway keeps for the next head-end."""
    advisory: Advisory | None = field(default=None, name="n")
    gateways: int = field(default=0, name="g")
    """How many there are, for the next head-end, which may know only of the founders."""
    removed: frozenset[str] = field(default=frozenset(), name="r")
    """Those of them that have left the mesh. They do not take this feed, so they need not vouch for it."""
    wall_ahead: int | None = field(default=None, name="w")
    """Only where some radios go by their wall clocks: the frames by which the head-end's has been stepped
    since it read it (`head_end.wall_time`)."""
    stepped: int = field(default=0, name="s")
    """From format 2: the same where none does, and all keep the old time."""
    every_frames: int = field(default=1, name="e")
    """From format 2: the next feed follows after so many (`cadence`)."""


class Inquiry(Struct, frozen=True, tag=True):
    """A head-end that has restarted, and has no commit yet, to every gateway."""

    nonce: int
    frame: int


class Voucher(Struct, frozen=True, tag=True):
    """A gateway's answer. No feed from before the inquiry will add to it."""

    gateway: str
    nonce: int
    epoch: int
    horizon: int
    """The greatest of each in any stamp that it has taken."""
    fallback_rescue_frames: int
    site_fingerprint: int
    advisory: Advisory | None = None
    gateways: int = 0
    removed: frozenset[str] = frozenset()
    board: bytes = b""
    """The notices as it last heard them, with the head-end's signature. It is sent in any format."""
    every_frames: int | UnsetType = UNSET
    """That of its last feed, if it was not 1."""


class Intake(Struct, frozen=True, array_like=True):
    """Which feeds a gateway has had, by their frames."""

    newest: int
    gaps: tuple[tuple[int, int], ...]
    """The latest pairs between which it had none."""
    wanted_from: int
    """Older video would come too late for viewers."""


def layers_under(cap: int) -> int:
    """Returns how many layers a gateway passes on from a feed with that `cap`."""
    return max(1, cap - LEAN)


class Report(Struct, frozen=True, tag=True, omit_defaults=True):
    """Gateway to every controller and head-end: what has come up over the air. Also its sign of life."""

    gateway: int
    frame: int
    facts: list[Fact]
    fed_frame: int = 0
    """When the head-end last sent it video."""
    awake_since: int = 0
    """Since when it has reported without a break. A controller cannot tell that from a break of its own."""
    epoch: int = 0
    """The one that it runs."""
    feed_lag: int | None = None
    """The age in frames of the freshest feed that has come since it last said this."""
    feed_cap: int | None = None
    """The `cap` of its last feed, for a head-end that is not feeding it yet."""
    claim_lag: int = 0
    """The age of the claims from the farther of two head-ends, whose feeds would be as late."""
    intake: Intake | None = None
    """None until it has been fed."""
    wants: tuple[tuple[int, int], ...] = ()
    """Each ward that asks the head-end for its rows, and the epoch for which it holds them."""
    held: int = 0
    """Beside those, the epoch for which the gateway holds its own page."""
    delay_frames: int = 0
    """The run's delay."""
    wall_ahead: int | UnsetType = UNSET
    """The frames by which its wall clock has been stepped since it read it, if any."""


class Heartbeat(Struct, frozen=True, tag=True):
    """Leader to the other controllers, and to the head-ends."""

    controller: int
    term: int
    epoch: int
    hears_head_end: bool = True
    serial: int = 0
    """Of the newest standing orders that it knows to have been stored."""


class HeadEndStatus(Struct, frozen=True, tag=True):
    """Head-end to every controller, every few frames."""

    nonce: int
    """Drawn afresh each time the head-end starts."""
    epoch: int
    """The newest that it holds, or 0 while it waits for its first."""
    start: int
    """The frame in which that epoch starts, or started, to run."""
    running_epoch: int = 0
    """The newest that has started, and has outlived the longer leases of those before it.
    It also waits until a gateway runs it, so that no `FallbackRescue` can bring those back."""
    rescue: int = 0
    """The newest rescue that it has stamped, if any."""
    rescue_start: int = 0
    inherited: int = 0
    """The epoch that its predecessor left, if it was told. It then needs that commit, and no proof."""
    serial: int = 0
    orders: StandingOrders | None = None
    """Those of its newest commit. The orders themselves go only while a leader is heard to lack them."""
    has_aired: bool = False
    """Without the emulator: it has held an epoch under this set-up, even before a reboot."""
    signature: bytes = b""
    """Of `serial` and `orders`, since a controller may put those back into the store."""
    kept_epoch: int = 0
    """If the orders are from its disk (`head_end.kept_orders`), an epoch that had them."""


class Choice(Struct, frozen=True, tag=True):
    """An operator's service to every head-end: the source to put before the others, if any."""

    source: int | None
    at_ns: int
    """By the sender's wall clock. Of two, the later holds."""
    signature: bytes = b""


class Typed(Struct, frozen=True, tag=True):
    """An operator's service to every head-end: a captioner's line, in one language or several."""

    lines: tuple[tuple[str, str], ...]
    seconds: float
    at_ns: int
    """By the clock that notices end by. A head-end takes each once, and none whose time is over."""
    signature: bytes = b""


class Committed(Struct, frozen=True, tag=True, omit_defaults=True):
    """Leader to head-end."""

    commit: Commit
    nonce: int = 0
    """If not 0: a swap in the store, begun after this nonce was seen, proved that no epoch is newer."""
    signature: bytes = b""


class Alarm(Struct, frozen=True, tag=True):
    """Any controller to head-end: some relays need the rescue, or only a keyframe."""

    frame: int
    rescue: bool = True


class Removals(Struct, frozen=True, array_like=True):
    """The gateways that have left the mesh, as far as quorums allow for that (`messages.tenure`)."""

    frame: int = 0
    """Of two, the later holds."""
    leaving: frozenset[str] = frozenset()
    """None of these is the "one gateway"."""
    gone: frozenset[str] = frozenset()
    """Those of them that are not among "all the gateways" either."""


class Legacy(Struct, frozen=True, array_like=True):
    """What a head-end's successor must know."""

    epoch: int
    """No newer one has been stamped by any head-end."""
    stamp: Stamp | None = None
    """One that has been given."""
    gateways: frozenset[str] = frozenset()
    """At least those that have been added to the mesh up to that epoch."""
    removals: Removals = Removals()

    @property
    def is_running(self) -> bool:
        """Whether no switch was under way, so that a successor can simply renew the stamp."""
        return self.stamp is not None and self.stamp.epoch == self.epoch


class Claim(Struct, frozen=True, tag=True):
    """Either of two head-ends to every arbiter, every few frames."""

    head_end_index: int
    nonce: int
    frame: int
    stands: bool
    """It asks to be active for a term from `frame`. If not, it gives up whatever this nonce was granted."""
    legacy: Legacy | None = None
    """Only from one that is active."""
    mark: Mark | UnsetType = UNSET
    """From format 2. Without one, its pictures leave unmarked, and whoever grants this forgets any mark."""


class Grant(Struct, frozen=True, tag=True):
    """An arbiter's answer to a claim, whose `head_end_index`, `nonce` and `frame` it repeats."""

    arbiter: str
    head_end_index: int
    nonce: int
    frame: int
    granted: bool
    legacy: Legacy | None
    """The last that it has been told since it started."""
    late_frames: int = 0
    """The term counts from so long after the claim's frame."""
    mark: Mark | UnsetType = UNSET
    """The last that it has been told, unless it has forgotten that."""


class Baton(Struct, frozen=True, array_like=True, omit_defaults=True):
    """Where the stream stood when a head-end resigned, in `frame`."""

    frame: int
    picture_frame: int
    """When its last picture left the encoder."""
    picture: int
    seqs: tuple[int, ...]
    """The next number for a picture, and for a packet of each layer."""
    ladder: Ladder
    unsigned: bytes = b""
    """The digest of its last pictures, which the successor's first signature is to cover."""
    signature: bytes = b""
    """From format 2. A baton may come by way of a gateway, so without this its digest is not taken."""


class Word(Struct, frozen=True, tag=True):
    """Each head-end to the other, before each claim."""

    frame: int
    active: bool
    retiring: bool
    gateways: frozenset[str]
    """Those that answer it."""
    fitness: tuple[int, ...]
    epoch: int
    """Of the newest commit that it holds."""
    remembers: bool
    """It has been told a `Legacy`."""
    leaving_ladder: Ladder | None
    """While it hands over, what the other should encode for."""
    baton: Baton | None
    controllers: frozenset[str] = frozenset()
    """Those that answer it."""
    answered: dict[str, int] = {}
    """By gateway, the frame of its newest claim that has been answered."""
    places: Places | None = None
    frozen: tuple[int, ...] = ()
    """The sources that it has seen freeze. This and the next two are sent in any format."""
    live_playlists: tuple[LivePlaylist, ...] = ()
    records: bool = False
    """It makes pictures for the recording alone, since no head-end is active."""
    waking_ladder: Ladder | UnsetType = UNSET
    """From format 2: it will soon hand over, so the other is to start encoding for this."""
    is_awake: bool | UnsetType = UNSET
    """The answer, once that encoder runs."""
    cut_tick: int | UnsetType = UNSET
    """From format 2, with `leaving_ladder`: the tick of the first picture that it leaves to the other."""

    def can_take_over(self, epoch: int) -> bool:
        return self.remembers and self.epoch >= epoch and bool(self.gateways) and not self.retiring


class Forward(Struct, frozen=True, tag=True):
    """Active head-end to standby: pass this on to a gateway that only the standby can reach."""

    gateway: str
    feed: Feed


class Detour(Struct, frozen=True, tag=True):
    """From one head-end to the other, which has this `head_end_index`, by way of a controller."""

    head_end_index: int
    message: Claim | Grant | Word | Copy | Forward | Committed


class Rise(Struct, frozen=True, tag=True):
    """Controller to head-end, as the store's witness, where their own line is down."""

    controller: int
    nonce: int
    question: Testify
    answer: tuple[int, Testimony] | None = None
    """On its way back: the head-end's number, and what that says."""


Message = (
    Feed
    | Inquiry
    | Voucher
    | Report
    | Heartbeat
    | HeadEndStatus
    | Committed
    | Alarm
    | Claim
    | Grant
    | Word
    | Copy
    | Forward
    | Detour
    | Rise
    | Request
)
