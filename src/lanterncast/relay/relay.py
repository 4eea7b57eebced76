"""A relay: from what its radio heard to what its radio does next.

It starts knowing its own number, its neighbours' and the radio's parameters, and keeps nothing on disk. Time,
the slot table and leases all come over the air; only a gateway has a cable as well.

Invariant: it sends only while its clock is within half the guard (`clock`) and its epoch cannot have fallen
(`leases`); and in stream slots only under a lease on an epoch whose row it holds. An order stands no longer
than all of that is sure to last.
"""

import math
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from struct import Struct
from typing import Literal

from lanterncast.mac import radio as mac
from lanterncast.mac.radio import (
    HEARD,
    INBOX,
    ORDER,
    READING,
    RUN,
    SLOT,
    VIDEO,
    Order,
    item,
    nearest,
)
from lanterncast.model.mesh import Layer, Mesh, Radio
from lanterncast.relay.clock import BOUND_STEPS, Clock
from lanterncast.relay.clock_rate import GOOD_ENOUGH, RateFit, pack_rate
from lanterncast.relay.neighbours import JOIN_FRAMES, SILENT_BEATS, Neighbours
from lanterncast.relay.reports import Collector, Reports
from lanterncast.relay.streams import Streams
from lanterncast.relay.table_sync import TableSync
from lanterncast.wire.cable import Feed, Report
from lanterncast.wire.leases import SENDER_ORDER_FRAMES, Leases
from lanterncast.wire.notes import CHUNK, WANT_PACKETS, WANT_ROWS
from lanterncast.wire.stamps import pack_stamp, unpack_stamp
from lanterncast.wire.tables import OwnRow, Table, table_places

LISTENER_ORDER_FRAMES = 16
"""A listener thinks twice as often while somebody is watching, or it is waiting for a layer."""
YOUTH_S = 2.5
"""For this long after joining, a sender passes on the freshest time, for the relays still to join."""
HOPS_TO_SPARE = 64
"""A sender lets its order age the time so little that this many more could do the same."""
RAISE_WAIT_S = 3
MAX_WAITING_FEEDS = 32


@dataclass(frozen=True)
class RelayConfig:
    index: int
    radio: Radio
    layers: tuple[Layer, ...]
    gateway: bool
    asks: tuple[int, ...]
    """What each of its access points asks for while it has no viewers."""
    neighbours: tuple[int, ...]
    table_places: tuple[int, ...]
    discipline: bool = True
    """False leaves the clock uncorrected, to show that it then collides."""

    @staticmethod
    def of(mesh: Mesh, index: int, *, discipline: bool = True) -> "RelayConfig":
        asks = tuple(mesh.access_points[position].asks for position in mesh.access_points_at[index])
        gateway, near = mesh.relays[index].gateway, mesh.neighbours[index]
        return RelayConfig(
            index, mesh.radio, mesh.layers, gateway, asks, near, table_places(mesh), discipline
        )


class Relay:
    def __init__(self, config: RelayConfig) -> None:
        radio, layer_count = config.radio, len(config.layers)
        self.config = config
        self.frame = 0
        """All before this has been heard."""
        self.epoch = 0
        self.clock = Clock(radio, exact=config.gateway or not config.discipline)
        self._outbox: list[bytes] = []
        self._fits: dict[int, RateFit] = {}
        self._leases: Leases | None = None
        """Made in the first frame whose number is sure, which stands for the frame of the boot."""
        self._table = Table(radio, config.table_places, layer_count, config.index)
        self._sync = TableSync(self._table, self._outbox)
        self._neighbours = Neighbours(radio, config.neighbours)
        self._reports = Reports(radio, config.index, self._neighbours, config.asks, layer_count)
        self._streams = Streams(
            radio, config.layers, self._outbox, self._senders, self._neighbours.loss_of, self._reports.asks
        )
        self.pictures = self._streams.pictures
        self._collector = Collector(config.index, layer_count) if config.gateway else None
        self._backlogs = Struct("<" + mac.BACKLOG.format[1:] * (layer_count + 1))
        self._feeds: deque[Feed] = deque(maxlen=MAX_WAITING_FEEDS)
        self._asked_frames = [0] * len(config.asks)
        self._row: OwnRow | None = None
        self._row_is_stale = self._leased = self._joined = False
        """It has joined once it has passed its first table on. Video would only queue behind that."""
        self._slots = b""
        self._offered = 0
        """The most layers that a neighbour sends."""
        self._youth_frames = radio.frames(YOUTH_S)
        self._stamp = (0, 0)
        self._stamp_frame = self._wake_frame = self._fed_frame = self._join_frame = 0

    def step(self, inbox: bytes) -> bytes:
        """Takes an inbox, and gives the order that starts after the frame in which it thinks."""
        local_ns, heard, stamp, stamp_rest, running, running_low_bits, running_left, thinking = (
            INBOX.unpack_from(inbox)
        )
        if heard and not self.clock.exact:
            self._hear_time(inbox, local_ns)
        frame = self.frame = self.clock.frame_at(local_ns)
        if frame > self._wake_frame:  # This process was stopped.
            self._lose_touch()
        backlogs = self._backlogs.unpack_from(inbox, at := INBOX.size + READING.size)
        at += self._backlogs.size
        self._neighbours.hear(inbox[at : (at := at + heard * HEARD.size)], frame)
        if self._leases is None and (heard or self.config.gateway):
            self._leases = Leases(frame)
        if self._leases is not None:
            if (stamp, stamp_rest) > self._stamp:
                self._stamp, self._stamp_frame = (stamp, stamp_rest), frame
                self._leases.hear_stamp(unpack_stamp(stamp, stamp_rest))
            if running > self.epoch or not self._leased:
                start = nearest(running_low_bits, frame)
                self._leases.hear_running(running, start, start + running_left)
            while self._feeds:
                self._take_feed(self._feeds.popleft(), self._leases)
        self._sync.sending = backlogs[0] > 0
        self._read_runs(inbox, at)
        order = self._order(frame + thinking, backlogs)
        if self._outbox:
            order += b"".join(self._outbox)
            self._outbox.clear()
        return order

    def set_viewers(self, access_point: int, counts: Sequence[int]) -> None:
        if self._reports.set_viewers(access_point, counts):
            self._asked_frames[access_point] = self.frame

    def ask_state(self, access_point: int) -> Literal["granted", "waiting", "refused"]:
        """A raise that finds airtime is served within `RAISE_WAIT_S`; one that has not by then is refused."""
        if self._reports.asks[access_point] <= self.pictures.layers:
            return "granted"
        recent = self.frame - self._asked_frames[access_point] < self.config.radio.frames(RAISE_WAIT_S)
        return "waiting" if recent or not self.pictures.layers else "refused"

    def feed(self, feed: Feed) -> None:
        self._feeds.append(feed)

    def take_report(self) -> Report | None:
        return self._collector.report(self.frame, self._fed_frame) if self._collector else None

    def _hear_time(self, inbox: bytes, local_ns: int) -> None:
        place, boot, packets, bound, rate, rate_bound, low_bits, nominal_ns, arrival_ns, apart_ns, *sums = (
            READING.unpack_from(inbox, INBOX.size)
        )
        clock = self.clock
        true_ns = nearest(low_bits, clock.frame_at(local_ns)) * self.config.radio.frame_ns + round(nominal_ns)
        if clock.rate_bound > GOOD_ENOUGH:
            if place not in self._fits or not self._fits[place].takes(boot, true_ns):
                self._fits[place] = RateFit(boot, true_ns)
            self._fits[place].add(true_ns, apart_ns, packets, *sums)
            self._fits[place].teach(clock, rate, rate_bound)
        clock.hear(true_ns, arrival_ns, packets, bound)

    def _take_feed(self, feed: Feed, leases: Leases) -> None:
        leases.hear_stamp(feed.stamp)
        self._row_is_stale |= self._table.whole_epoch < self.epoch or feed.stamp.epoch > self.epoch
        self._sync.hear_feed(feed.chunks)
        for layer, seq, payload in feed.packets:
            if self._streams.inject(layer, seq, payload, self.frame):
                self._fed_frame = self.frame

    def _read_runs(self, inbox: bytes, at: int) -> None:
        frame, end, streams, asked = self.frame, len(inbox), self._streams, set[bytes]()
        while at < end:
            route, kind, covers, sender, target, size = RUN.unpack_from(inbox, at)
            at += RUN.size + size
            body = inbox[at - size : at]
            if route == VIDEO:
                streams.layers[kind - 1].receive(target, body, sender, frame)
            elif covers:
                streams.layers[kind - 1].receive_coded(target + 1 - covers, target, body, frame)
            elif kind == CHUNK:
                self._sync.hear_chunk(route, body)
                self._row_is_stale = True
            elif kind == WANT_ROWS:
                self._sync.hear_want(body, asked)
            elif kind == WANT_PACKETS:
                streams.hear_request(sender, body, frame)
            elif self._collector:
                self._collector.hear(kind, body, frame)

    def _order(self, due: int, backlogs: Sequence[int]) -> bytes:
        leases, clock, streams, neighbours = self._leases, self.clock, self._streams, self._neighbours
        lease_left = leases.frames_left(due) if leases else 0
        self._leased = lease_left > 0
        if leases and (self._row_is_stale or leases.epoch != self.epoch):
            self._use_table(leases.epoch)
        row, gateway = self._row, self.config.gateway
        lacking = max(1, leases.stamp.epoch if leases else 0)
        lacking *= self._table.whole_epoch < lacking
        wake_on = mac.ON_TABLE if lacking else 0
        if not (leases and self.epoch and row) or clock.steps_before(due + 1) > BOUND_STEPS:
            self._lose_touch()
            streams.tend(self.frame, backlogs, speaking=False)
            frames = 1 if gateway or (leases and not self.epoch) else LISTENER_ORDER_FRAMES
            self._wake_frame, next_hop = due + frames, self.config.index if gateway else mac.NOBODY
            return ORDER.pack(*Order(frames, wake_on | mac.ON_PACKET, streams.sent * self._joined, next_hop))

        if not self._joined:
            self._join_frame = self._join_frame or due + JOIN_FRAMES
            self._joined = not self._sync.sending or due >= self._join_frame
        slots, stamp = self._slots if lease_left else b"", (0, 0)
        turn_wait = (row.turn[0] - due) % row.cycle_frames if row.turn else mac.NO_TURN
        if slots:
            frames, flags, steps = self._stand(due, 1 if gateway else min(SENDER_ORDER_FRAMES, lease_left))
        else:  # Its turn falls only in an order's first frame.
            resting = self.pictures.on_picture is None and self.pictures.layers >= self._offered
            frames = (
                1 if gateway else min(turn_wait or row.cycle_frames, LISTENER_ORDER_FRAMES >> (not resting))
            )
            flags, steps = 0, clock.steps_before(due + 1)
            if streams.kept and leases.stamp.epoch > self.epoch:
                frames = min(frames, lease_left or max(1, leases.stamp.start - due))
            elif streams.kept:
                wake_on |= mac.ON_STAMP
        if gateway:
            stamp, self._stamp_frame = pack_stamp(leases.stamp, due), self.frame
        self._speak(row, lacking, bool(slots), bool(slots) or not turn_wait, backlogs)
        self._wake_frame = due + frames
        order = Order(
            frames,
            wake_on | mac.ON_NEWS,
            streams.sent * self._joined,
            self.config.index if gateway else neighbours.next_hop,
            *clock.timing(due),
            *(due & 0xFFFF, self.epoch, min(lease_left, 0x7F), flags, math.ceil(steps), *pack_rate(clock)),
            *(row.turn[1] if row.turn else 0, turn_wait, row.cycle_frames, len(slots) // SLOT.size),
            *(neighbours.up_copies, neighbours.flood_copies, streams.take_emptied(), streams.hurried),
            streams.layers[0].shed_below,
            *stamp,
        )
        return ORDER.pack(*order) + slots

    def _stand(self, due: int, frames: int) -> tuple[int, int, float]:
        """A sender's order: its frames, its flags, and the clock's bound at its end.

        An order ages the time that it passes on, so a poor clock makes for short ones.
        """
        clock, flags = self.clock, 0
        spare, growth = BOUND_STEPS - clock.steps_before(due + 1), clock.steps_per_frame
        if due < self._join_frame + self._youth_frames:
            frames, flags = 1, mac.FILL
        elif spare < frames * HOPS_TO_SPARE * growth:
            frames, flags = max(1, int(spare / (HOPS_TO_SPARE * growth))), mac.FILL
        lasts = spare > (frames + 3 * SILENT_BEATS) * growth
        return frames, flags | mac.PROMISE * lasts, clock.steps_before(due + frames)

    def _speak(self, row: OwnRow, lacking: int, streaming: bool, soon: bool, backlogs: Sequence[int]) -> None:
        """Fills the outbox. `lacking`: an epoch whose table it lacks. `soon`: this order sends something."""
        frame, neighbours = self.frame, self._neighbours
        self._streams.tend(frame, backlogs, speaking=soon)
        if frame - self._stamp_frame > 3 * row.cycle_frames + LISTENER_ORDER_FRAMES:
            self._lose_touch()
        else:
            neighbours.judge(frame, row.cycle_frames, streaming, self._table.layers_of)
            dark = self._streams.is_dark(frame)
            for route, kind, body in self._reports.take(frame, dark) if soon else ():
                if self._collector:
                    self._collector.hear(kind, body, frame)
                else:
                    self._outbox.append(item(route, kind, 0, body))
        if soon and lacking and neighbours.next_hop != mac.NOBODY:
            self._sync.want(frame, lacking, neighbours.next_hop)
        if soon and neighbours.silent and not backlogs[1]:
            self._sync.offer(mac.OFFER, neighbours.silent)
        if streaming and neighbours.idle:
            self._sync.offer(mac.CALL, neighbours.idle)

    def _use_table(self, epoch: int) -> None:
        switched, self.epoch, self._row_is_stale = epoch != self.epoch, epoch, False
        self._row = self._table.own_row(epoch)
        slots = self._row.slots if self._row else ()
        self._slots = b"".join(SLOT.pack(slot, layer) for layer, held in enumerate(slots, 1) for slot in held)
        self._streams.use(slots, self._table.most_own_layers(epoch))
        self._offered = max(self._senders().values(), default=0)
        if switched and self._table.whole_epoch == epoch and not self.config.gateway:
            self._streams.stop_unsent(self.frame)

    def _senders(self) -> dict[int, int]:
        """How many layers each neighbour that is heard sends."""
        return {other: self._table.layers_of(other) for other in self._neighbours.heard()}

    def _lose_touch(self) -> None:
        self._neighbours.excuse(self.frame)
        self._reports.start_afresh()
        self._streams.excuse(self.frame)
