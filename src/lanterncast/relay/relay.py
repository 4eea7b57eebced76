"""A relay: from what its radio heard to what its radio sends next.

It starts knowing its own number and the radio's parameters, and keeps nothing on disk. Time, the slot table
and leases all come over the air; only a gateway has a cable as well.

Invariant: it sends only while its clock is within half the guard (`clock`) and its epoch cannot have fallen
(`leases`); and in stream slots only under a lease on an epoch whose table it holds.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from msgspec.structs import replace

from lanterncast.mac.radio import DOZE, HEARD, INBOX, LISTEN, ORDER, RUN, SLEEP, STAND
from lanterncast.model.mesh import Layer, Mesh, Radio
from lanterncast.relay.beacons import Beacons
from lanterncast.relay.clock import BOUND_STEPS
from lanterncast.relay.clock_rate import Tempo
from lanterncast.relay.gossip import Gossip
from lanterncast.relay.seats import Seat, Usher, read_seat, seat_in
from lanterncast.relay.stream import REQUEST, LayerStream
from lanterncast.relay.transmitter import Transmitter
from lanterncast.relay.uplink import BY_PRIORITY, Reporter, Uplink
from lanterncast.relay.witness import Witness
from lanterncast.video.reassembly import Reassembler
from lanterncast.wire.cable import LAUNCH_S, Feed, Report
from lanterncast.wire.notes import CHUNK, RESEND, WANT, WELCOME, note, split_notes
from lanterncast.wire.tables import Tables

LONGEST_SLEEP_FRAMES = 12
PICTURES_EVERY_FRAMES = 3
RAISE_WAIT_S = 3
MAX_WAITING_FEEDS = 32
ASKS_OF_ONE_NEIGHBOUR = 3


@dataclass(frozen=True)
class RelayConfig:
    index: int
    radio: Radio
    layers: tuple[Layer, ...]
    gateway: bool
    asks: tuple[int, ...]
    """What each of its access points asks for while it has no viewers."""
    drift_ppm: float
    discipline: bool = True
    """False leaves the clock uncorrected, to show that it then collides."""

    @staticmethod
    def of(mesh: Mesh, index: int, *, drift_ppm: float, discipline: bool = True) -> "RelayConfig":
        asks = tuple(mesh.access_points[position].asks for position in mesh.access_points_at[index])
        return RelayConfig(
            index, mesh.radio, mesh.layers, mesh.relays[index].gateway, asks, drift_ppm, discipline
        )


class Relay:
    def __init__(self, config: RelayConfig) -> None:
        radio, layer_count = config.radio, len(config.layers)
        self.config = config
        self.frame = 0
        self.epoch = 0
        self.pictures = Reassembler(radio, layer_count)
        self._beacons = Beacons(radio, config.drift_ppm, gateway=config.gateway, discipline=config.discipline)
        self._tempo = Tempo(radio, config.index, self._beacons.clock)
        self._tables = Tables()
        self._seat: Seat | None = None
        self._usher: Usher | None = None
        self._gossip = Gossip(radio, config.index, self._tables)
        self._uplink = Uplink(layer_count)
        self._witness = Witness(config.index, config.asks, layer_count, self._uplink, radio)
        self._reporter = Reporter(config.index, layer_count) if config.gateway else None
        self._streams = [
            LayerStream(radio, number, layer.slots, self.pictures)
            for number, layer in enumerate(config.layers, 1)
        ]
        self._transmitter = Transmitter(radio, self._streams, self._gossip, self._uplink)
        self._feeds: deque[Feed] = deque(maxlen=MAX_WAITING_FEEDS)
        self._fed_bulletins: tuple[bytes, ...] = ()
        self._asked_frames = [0] * len(config.asks)
        self._tables_used = (0, 0)
        self._layers_sent = 0
        self._booting = self._catching_up = True
        """Since its boot, and since it last lacked the running table, it has not passed the table on."""
        self._boot_ns: int | None = None
        self._waited_frames = 0
        self._wake_frame = self._pictures_frame = self._fed_frame = 0

    def step(self, inbox: bytes) -> bytes:
        """Takes an inbox and gives the order for the next frame, or the one after if the inbox has a lead."""
        local_ns, heard, runs, lead = INBOX.unpack_from(inbox)
        at = INBOX.size + heard * HEARD.size
        if self._tables.layout is None:
            self._boot_ns = local_ns if self._boot_ns is None else self._boot_ns
            self._waited_frames = (local_ns - self._boot_ns) // self.config.radio.frame_ns
        if self._beacons.clock.frame_at(local_ns) > self._wake_frame + 1:
            self._lose_touch()  # this process was stopped
        records = inbox[INBOX.size : at]
        frame = self.frame = self._beacons.hear(records, local_ns)
        while self._feeds:
            self._take_feed(self._feeds.popleft())
        for _ in range(runs):
            layer, forwarded, sender, seq, size = RUN.unpack_from(inbox, at)
            at += RUN.size + size
            self._streams[layer - 1].receive(seq, inbox[at - size : at], sender, forwarded, frame)
        if at < len(inbox):
            self._read_notes(inbox[at:], records)
        return self._order(frame, frame + lead, lit=runs > 0)

    def set_viewers(self, access_point: int, counts: Sequence[int]) -> None:
        if self._witness.set_viewers(access_point, counts):
            self._asked_frames[access_point] = self.frame

    def ask_state(self, access_point: int) -> Literal["granted", "waiting", "refused"]:
        """A raise that finds airtime is served within `RAISE_WAIT_S`; one that has not by then is refused."""
        if self._witness.asks[access_point] <= self.pictures.layers:
            return "granted"
        recent = self.frame - self._asked_frames[access_point] < self.config.radio.frames(RAISE_WAIT_S)
        return "waiting" if recent or not self.pictures.layers else "refused"

    def feed(self, feed: Feed) -> None:
        self._feeds.append(feed)

    def take_report(self) -> Report | None:
        if self._reporter is None:
            return None
        report = self._reporter.report(self._uplink, self.frame, self._beacons.neighbours)
        return report and replace(report, blank=self._tables.layout is None, fed_frame=self._fed_frame)

    def _take_feed(self, feed: Feed) -> None:
        if self._beacons.leases is not None:
            self._beacons.leases.hear_stamp(feed.stamp)
        if feed.bulletins != self._fed_bulletins:
            self._fed_bulletins = feed.bulletins
            for bulletin in feed.bulletins:
                self._gossip.hear_bulletin(bulletin)
        for layer, seq, payload in feed.packets:
            if 1 <= layer <= len(self._streams) and 0 < len(payload) <= self.config.radio.payload_bytes:
                self._streams[layer - 1].receive(seq, payload, self.config.index, False, self.frame)
                self._fed_frame = self.frame

    def _read_notes(self, notes: bytes, records: bytes) -> None:
        for kind, body in split_notes(notes):
            if kind == CHUNK:
                self._gossip.hear_chunk(body)
            elif kind in (WANT, RESEND) and len(body) == REQUEST.size and 1 <= body[0] <= len(self._streams):
                layer, low_bits, wanted = REQUEST.unpack(body)
                self._streams[layer - 1].hear_request(low_bits, wanted, self.frame)
            elif kind == WANT:
                self._gossip.hear_want(body)
            elif kind == WELCOME and body.startswith(b"\0"):
                self._tempo.hear(body, records, self.frame)
            elif kind == WELCOME:
                self._sit(self._seat or read_seat(body, self.config.index))
            elif kind in BY_PRIORITY:
                self._uplink.add(kind, body, self.frame)

    def _order(self, frame: int, due: int, *, lit: bool) -> bytes:
        """All before `frame` has been heard, and the order is for `due`. `lit`: the inbox had video."""
        beacons, transmitter = self._beacons, self._transmitter
        lease_left = beacons.lease_left(due)
        leases, bound_steps = beacons.leases, beacons.clock.bound_steps(due)
        self.epoch = leases.epoch if leases else 0
        if (self.epoch, self._tables.newest) != self._tables_used:
            self._use_tables()
        seat = self._seat
        if not (leases and self.epoch and seat) or bound_steps > BOUND_STEPS:
            self._lose_touch()
            self._tend_streams(frame, streaming=False, speaking=False)
            self._wake_frame = due + (1 if self.config.gateway else LONGEST_SLEEP_FRAMES)
            return ORDER.pack(0, 0, 0, self._wake_frame - due, LISTEN, 0, b"")

        streaming = lease_left > 0 and transmitter.slot_count > 0
        to_turn = (seat.phase - due) % seat.cycle_frames if seat.phase >= 0 else LONGEST_SLEEP_FRAMES
        if lit and not lease_left and leases.stamp.epoch > self.epoch:
            to_turn = (
                to_turn or seat.cycle_frames
            )  # The next epoch has probably begun, and it will soon hear.
        self._tend_streams(frame, streaming=streaming, speaking=streaming or not to_turn)
        self._watch_links(frame, seat, leases.stamp.horizon)
        transmitter.next_hop = beacons.next_hop(frame) if self._uplink.waiting else None
        if leases.stamp.epoch > self._tables.newest and beacons.upstream is not None:
            transmitter.request(self._gossip.want(frame, beacons.upstream))

        parts = [b""]
        transmitter.tempo = self._tempo.note(due) if streaming or not to_turn else b""
        transmitter.filler = self._tempo.filler(due)
        if streaming:
            transmitter.fill_stream(parts, table_first=self._catching_up)
        offer = beacons.neighbours.up < seat.degree
        if not to_turn:
            seats = self._seats_to_offer(seat) if offer else b""
            transmitter.fill_turn(parts, seat.slot, seats, with_beacon=not streaming, offer=offer)
        entries = transmitter.slot_count * streaming + (not to_turn)
        to_turn = to_turn or seat.cycle_frames
        mode = STAND if streaming else SLEEP
        if streaming and not transmitter.behind():
            sleep = min(beacons.frames_to_pulse(due, bound_steps), lease_left)
            sleep = min(sleep, to_turn) if offer or self._uplink.waiting else sleep
        elif streaming or self.config.gateway:
            sleep = 1
        else:
            sleep = min(to_turn, LONGEST_SLEEP_FRAMES)
            if self._streams[0].keeps:  # It may have to send as soon as a stamp comes, or this epoch ends.
                sleep = max(1, min(sleep, lease_left))
            elif lit and leases.stamp.epoch <= self._tables.newest:
                mode = DOZE
        self._wake_frame = due + sleep
        beacon = beacons.beacon(due, bound_steps, lease_left, leases.stamp, streaming)
        parts[0] = ORDER.pack(*beacons.clock.timing(due), self.epoch, sleep, mode, entries, beacon)
        return b"".join(parts)

    def _use_tables(self) -> None:
        tables, index = self._tables, self.config.index
        switched = self.epoch != self._tables_used[0]
        self._tables_used = (self.epoch, tables.newest)
        if tables.layout is None:
            return
        tables.retire(self.epoch)
        self._gossip.retire(self.epoch, booting=self._booting)
        self._sit(seat_in(tables.layout, index))
        if self._usher is None:
            self._usher = Usher(self.config.radio, tables.layout)
            seating_frames = self._usher.round_frames()
            self._beacons.neighbours.shorten_first_grace(self.frame, self._waited_frames, seating_frames)
            if self.frame - self._waited_frames > self.config.radio.frames(LAUNCH_S):
                self._witness.say_booted(self.frame)
        own = {
            epoch: rows[index]
            for epoch, rows in tables.rows.items()
            if epoch >= self.epoch and index < len(rows)
        }
        self._transmitter.use(own.get(self.epoch, ()))
        self._layers_sent = len(own.get(self.epoch, ()))
        kept, offered = max(map(len, own.values()), default=0), self._senders()
        for layer, stream in enumerate(self._streams, 1):
            stream.keeps = layer <= kept
            if switched and offered and layer > max(offered.values()) and not self.config.gateway:
                stream.stop(self.frame)

    def _sit(self, seat: Seat | None) -> None:
        self._seat = seat
        if seat:
            self._beacons.neighbours.cycle_frames = seat.cycle_frames

    def _seats_to_offer(self, seat: Seat) -> bytes:
        usher, neighbours = self._usher, self._beacons.neighbours
        silent = neighbours.silent()
        return usher.notes(silent, neighbours.up + len(silent) < seat.degree) if usher else b""

    def _senders(self) -> dict[int, int]:
        """How many layers each neighbour that is heard sends in the running epoch."""
        rows = self._tables.rows.get(self.epoch, [])
        return {other: len(rows[other]) for other in self._beacons.neighbours.heard() if other < len(rows)}

    def _tend_streams(self, frame: int, *, streaming: bool, speaking: bool) -> None:
        # A sender that has just caught up starts its video after the table, or each hop would add that delay.
        if self.epoch > self._tables.newest:
            self._catching_up = True
        elif self.epoch and not self._gossip.queued:
            self._booting = self._catching_up = False
        sent = self._layers_sent if streaming and not self._catching_up else 0
        for layer, stream in enumerate(self._streams, 1):
            if stream.holes and stream.review_holes(frame) and speaking:
                neighbour, kind = stream.source, WANT if stream.bridging else RESEND
                if stream.asks >= ASKS_OF_ONE_NEIGHBOUR:
                    able = [other for other, layers in self._senders().items() if layers >= layer]
                    neighbour = able[stream.asks % len(able)] if able else neighbour
                for request in stream.requests(frame):
                    self._transmitter.request(note(kind, neighbour, request))
            if layer > sent and stream.queue:
                stream.queue.clear()
        if frame - self._pictures_frame >= PICTURES_EVERY_FRAMES:
            self._pictures_frame = frame
            for stream in self._streams:
                stream.hand_on(frame)
            self.pictures.poll(frame)

    def _watch_links(self, frame: int, seat: Seat, horizon: int) -> None:
        neighbours = self._beacons.neighbours
        if frame - self._beacons.pulse_heard_frame > 3 * seat.cycle_frames + LONGEST_SLEEP_FRAMES:
            self._lose_touch()
        else:
            neighbours.judge(frame)
            self._witness.speak(frame, neighbours, seat.degree)
            self._witness.watch_video(frame, horizon, self._streams[0].newest_seq())

    def _lose_touch(self) -> None:
        self._beacons.neighbours.lose_touch()
        self._witness.lose_touch()
