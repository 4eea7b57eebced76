"""A relay: from what its radio heard to what its radio does next.

It starts knowing only its `RelayConfig`, and keeps nothing on disk. Time, the slot table and leases all come
from its neighbours, over the air or on backhaul; only a gateway has a cable as well.

Invariant: it sends only once a stamp has shown that its site configuration is this city's (`stamps`), while
its clock is within half the guard (`clock`) and its epoch cannot have fallen (`leases`); and in stream slots
only under a lease on an epoch whose row it holds. An order stands no longer than all of that is sure to last.
"""

from collections import deque
from collections.abc import Sequence

from msgspec.structs import replace

from lanterncast.model.backhaul import ACROSS
from lanterncast.nodes.relay.account import Account, Totals
from lanterncast.nodes.relay.clock_rate import pack_rate
from lanterncast.nodes.relay.collector import Collector
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.link_loss import SILENT_BEATS
from lanterncast.nodes.relay.long_stands import LongStands
from lanterncast.nodes.relay.neighbours import JOIN_FRAMES, Neighbours
from lanterncast.nodes.relay.observer import Observer
from lanterncast.nodes.relay.outlets import Outlets
from lanterncast.nodes.relay.raises import AskState, Raises
from lanterncast.nodes.relay.reports import Reports
from lanterncast.nodes.relay.shedding import CLEAN_LOSS
from lanterncast.nodes.relay.stands import Stands
from lanterncast.nodes.relay.streams import Flow, Streams
from lanterncast.nodes.relay.table_sync import TableSync
from lanterncast.nodes.relay.timekeeping import Timekeeping
from lanterncast.nodes.relay.timetable import Timetable
from lanterncast.protocol.mac import radio as mac
from lanterncast.protocol.mac.radio import (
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
from lanterncast.protocol.messages.cable import (
    PROMISE_S,
    Advisory,
    Claim,
    Feed,
    ReleaseFact,
    Report,
    is_rescue,
)
from lanterncast.protocol.messages.formats import FIRST, SECOND
from lanterncast.protocol.messages.leases import Leases
from lanterncast.protocol.messages.notes import CARRIED, CHUNK, PROBE, WANT_ROWS
from lanterncast.protocol.messages.stamps import (
    UNKNOWN,
    HeardStamp,
    advisory_in,
    clears,
    has_drains,
    is_sealed_by,
    pack_horizon,
    pack_stamp,
    pulse_of,
    unpack_stamp,
)
from lanterncast.protocol.messages.tenure import term_frames

YOUTH_S = 0.5
"""For this long after joining, a sender passes on the freshest time, for the relays still to join. It then
thinks in every frame, which triples the load of a city that has just started."""
MAX_WAITING_FEEDS = 32
FEEDERS_EVERY_FRAMES = 32
LAUNCH_FRAMES = 4
"""A relay that boots by this frame is part of the launch."""


def _collector_for(config: RelayConfig) -> Collector:
    return Collector(config.index, len(config.layers), config.radio.frames(config.delay_s))


class Relay:
    def __init__(self, config: RelayConfig) -> None:
        radio, layer_count = config.radio, len(config.layers)
        self.config, self.is_gateway = config, config.gateway
        self._was_gateway, self._number = config.gateway, config.index
        self._cycle_frames, self._ward_bit = config.site.cycle_frames, config.site.ward % mac.WARD_BITS
        """Of the configuration, whose own fields compiled code would look up by name at every wake."""
        self.frame = 0
        """All before this has been heard."""
        self.wall_ahead_frames = 0
        """For a real gateway's reports."""
        self.heard_lateness_ns: dict[int, int] = {}
        """On a radio interface: how late each neighbour's packets may have left."""
        self.misconfigured = False
        """Its site configuration is not the running city's, so it will never send."""
        self._sealed_with = config.site.fingerprint ^ config.salt
        self._time = Timekeeping(
            radio, exact=config.gateway or not config.discipline, lateness_ns=config.lateness_ns
        )
        self.clock, self._time_event = self._time.clock, 0
        self._outbox: list[bytes] = []
        self._leases: Leases | None = None
        """Made in the first frame whose number is sure, which stands for the frame of the boot."""
        self._timetable = Timetable(config)
        self._table, self._layers_of = self._timetable.table, self._timetable.layers_of
        self._sync = TableSync(self._table, self._outbox, gateway=config.gateway)
        self._neighbours = Neighbours(radio, config.neighbours)
        self._outlets = Outlets(config, self._outbox)
        self._reports = Reports(radio, config.index, self._neighbours, config.asks, layer_count)
        self.account: Account | None = None
        """Only a real roof is given one. The emulator has its record."""
        self._streams = Streams(config, self._outbox, self._reports.asks)
        self.pictures, self._naps = self._streams.pictures, self._streams.naps
        self._stands = (LongStands if config.long_naps else Stands)(
            config.site, self._streams, self._neighbours, self._timetable, self._sync, self._reports
        )
        self._observer = Observer(
            self._reports, self._streams, self._neighbours, self._timetable, self._outlets
        )
        self._collector = _collector_for(config) if config.gateway else None
        self._has_uplink = config.gateway
        self._layer_count = layer_count
        self._feeds: deque[Feed] = deque(maxlen=MAX_WAITING_FEEDS)
        self._raises = Raises(config, config.asks, 0)
        self._boot_ns: int | None = None
        self._rebooted = self._row_is_stale = self._leased = self._joined = False
        """It has joined once it has passed its first table on. Video would only queue behind that."""
        self._youth_frames = radio.frames(YOUTH_S)
        self._stamp, self._has_drains = (0, 0), False
        self._fed_epoch = self._prompt = 0
        self._advisory: Advisory | None = None
        """At a gateway, the head-end's for that epoch."""
        self._stamp_frame = self._wake_frame = self._fed_frame = self._join_frame = self._feeders_frame = 0

    @property
    def epoch(self) -> int:
        return self._timetable.epoch

    @property
    def planned_hops(self) -> int:
        """That the time must cross, or 0 until it has a table."""
        return self._table.hops

    @property
    def refused_chunks(self) -> int:
        return self._table.refused

    @property
    def unread_format(self) -> int:
        """The format in use if this release does not speak it, or else 0. It then sends no video."""
        return self._table.unread_format

    def totals_to_keep(self, kept: Totals) -> Totals:
        """There are none in the first format. Until it has a table, those `kept` tell which is in use."""
        is_first = self._table.format == FIRST and (self._table.whole_epoch > 0 or not kept.frame)
        return Totals() if is_first or self.account is None else self.account.totals(self.frame)

    def state_release(self, release: ReleaseFact, key_serial: int = 0) -> None:
        """Has it say so among its facts from now on, and read no other formats."""
        self._table.spoken = release.oldest_format, release.newest_format
        self._reports.release, self._observer.key_serial = release, key_serial

    def take_served(self) -> list[tuple[int, int, int]]:
        """Returns the changes in what its viewers get, as `Reassembler.served` has them, and reports them."""
        served, self.pictures.served = self.pictures.served, []
        if self.account is not None:
            for frame, layers, _ in served:
                self.account.note_served(frame, layers)
        return served

    def step(self, inbox: bytes) -> bytes:
        """Takes an inbox, and gives the order that starts after the frame in which it thinks."""
        (
            local_ns,
            heard_count,
            stamp,
            stamp_rest,
            running,
            running_low_bits,
            running_left,
            thinking,
            events,
            overtaken,
            overtaken_rest,
        ) = INBOX.unpack_from(inbox)
        backlogs = mac.BACKLOG.unpack_from(inbox, INBOX.size + READING.size)
        at, flows = INBOX.size + READING.size + mac.BACKLOG.size, []
        for _ in range(self._layer_count):
            waiting, waiting_age, newest, whole_age, whole, lacking = mac.FLOW.unpack_from(inbox, at)
            flows.append(Flow(waiting, waiting_age, newest, whole_age, whole, lacking))
            at += mac.FLOW.size
        heard = inbox[at : at + heard_count * HEARD.size]
        if self.is_gateway != (self._was_gateway != bool(events & mac.RECABLED)):
            self._change_cable()
        if self._time_event != events & (mac.TIMED | mac.UNTIMED):
            self._time_event = events & (mac.TIMED | mac.UNTIMED)
            self._keep_time_afresh()
        if new_stamp := stamp > self._stamp[0] or (stamp == self._stamp[0] and stamp_rest > self._stamp[1]):
            self.misconfigured |= not is_sealed_by(stamp_rest, self._sealed_with)
        if heard and not self.clock.exact:
            self._time.hear(inbox, heard, local_ns, pulse_of(stamp_rest), self.heard_lateness_ns)
        frame = self.frame = self.clock.frame_at(local_ns) if self._time.dated else 0
        leases = self._leases or self._begin(local_ns, stamped=new_stamp)
        if leases is None or self.misconfigured:
            return self._silence(1 if self.is_gateway else self._naps.longest)
        has_leapt, self._time.has_leapt = self._time.has_leapt, False
        if frame > self._wake_frame or events & mac.DEAF or has_leapt:  # Or else this process was stopped.
            self._lose_touch()
            self._neighbours.deaf_until = frame
        self._neighbours.hear(self._outlets.hear(heard, frame) if self._time_event else heard, frame)
        if new_stamp:
            self._stamp, self._stamp_frame = (stamp, stamp_rest), frame
            if overtaken:  # Only an overtaken stamp says when its epoch starts.
                leases.hear_stamp(unpack_stamp(overtaken, overtaken_rest))
            self._hear_stamp(unpack_stamp(stamp, stamp_rest), stamp_rest, leases)
        if running > leases.epoch or not self._leased:
            start = nearest(running_low_bits, frame)
            leases.hear_running(running, start, start + running_left)
        while self.is_gateway and self._feeds:
            self._take_feed(self._feeds.popleft(), leases)
        if self._collector is not None and self._has_uplink != self._collector.has_uplink(
            leases.stamp.horizon
        ):
            self._has_uplink = not self._has_uplink
            self._reports.start_afresh(frame)
        self._sync.sending = backlogs[0] > 0
        self._read_runs(inbox, at + len(heard))
        self._streams.tend(frame, flows, self._neighbours.worst_loss > CLEAN_LOSS)
        order = self._order(frame + thinking, leases, backlogs)
        if self._outbox:
            order += b"".join(self._outbox)
            self._outbox.clear()
        return order

    def set_access_points(self, asks: Sequence[int]) -> None:
        """In place of those that it had. None has viewers yet."""
        self._reports.set_access_points(asks)
        self._raises, self._feeders_frame = Raises(self.config, asks, self.frame), 0

    def set_viewers(self, access_point: int, counts: Sequence[int]) -> None:
        if self._reports.set_viewers(access_point, counts):
            self._feeders_frame = 0
            self._raises.note(access_point, self._reports.asks[access_point], self.frame)

    def ask_state(self, access_point: int) -> AskState:
        return self._raises.state(access_point, self.pictures.layers, self.frame)

    def feed(self, feed: Feed) -> None:
        self.misconfigured |= feed.site_fingerprint != self.config.site.fingerprint
        if self.is_gateway:
            self._feeds.append(feed)

    def note_claim(self, claim: Claim) -> None:
        if self._collector:
            self._collector.note_claim(claim, self.frame, term_frames(self.config.radio))

    def replay_facts_soon(self) -> None:
        """At a gateway, for a head-end or controller that has just connected."""
        if self._collector:
            self._collector.replay_soon()

    def take_report(self, spare_facts: int | None = None) -> Report | None:
        if self._collector is None or self.misconfigured:
            return None
        self._collector.is_urgent |= bool(self._sync.wants)
        self._collector.spare_facts = spare_facts
        report = self._collector.report(self.frame, self._fed_frame, self.epoch, self._table.format)
        if report and self.wall_ahead_frames and self._table.format >= SECOND:
            report = replace(report, wall_ahead=self.wall_ahead_frames)
        if report and self._sync.wants:
            fed = self.frame - self._fed_frame < FEEDERS_EVERY_FRAMES
            wants = self._sync.take_wants(mac.NOBODY if fed else self._neighbours.next_hop)
            return replace(report, wants=wants, held=self._table.whole_epoch)
        return report

    def _change_cable(self) -> None:
        """It keeps its rows, leases and pictures, so nobody loses anything by it."""
        config, gateway = self.config, not self.is_gateway
        self.is_gateway = self._has_uplink = self._sync.is_gateway = gateway
        self._collector = _collector_for(config) if gateway else None
        self._feeds.clear()
        self._fed_frame = self._feeders_frame = 0
        if gateway or self._leases is None or self._time_event:
            self._keep_time_afresh()
        if not gateway and self._leases is not None and config.discipline and self._time_event != mac.TIMED:
            self.clock.let_go(self.frame * config.radio.frame_ns)
            self._time.dated = True
        self._reports.start_afresh(self.frame)

    def _keep_time_afresh(self) -> None:
        config, on_air = self.config, self._time_event != mac.UNTIMED
        exact = self.is_gateway or self._time_event == mac.TIMED or not config.discipline
        self._time = Timekeeping(config.radio, exact=exact, lateness_ns=config.lateness_ns, on_air=on_air)
        self.clock, self._boot_ns = self._time.clock, None

    def _begin(self, local_ns: int, *, stamped: bool) -> Leases | None:
        """Nothing is done until the time is known, and a stamp has come to check the configuration by."""
        if self._boot_ns is None:
            self._boot_ns = local_ns
        if self._time.dated and (stamped or self._feeds) and not self.misconfigured:
            boot_frame = self.clock.frame_at(self._boot_ns)
            self._leases, self._rebooted = Leases(self.frame), boot_frame > LAUNCH_FRAMES
            if self._rebooted:
                started_frame = boot_frame - self.config.radio.frames(self.config.waited_s)
                self.pictures.playout.reboot(started_frame)
            else:
                self.pictures.playout.launch()
        return self._leases

    def _hear_stamp(self, stamp: HeardStamp, rest: int, leases: Leases) -> None:
        leases.hear_stamp(stamp)
        if stamp.epoch == leases.stamp.epoch:
            self._has_drains = has_drains(rest)
        if (advisory := advisory_in(stamp, rest)) is not None:
            self._streams.steadiness.advisory = advisory
            if not is_rescue(stamp.epoch):  # A rescue's stamps have no room to speak of notices.
                self._prompt = mac.PROMPT * self._streams.steadiness.has_notices
                if not self._prompt:
                    self.pictures.end_notices(pulse_of(rest))
        if self._has_drains and clears(stamp, rest, self._number):
            self._timetable.cleared = stamp.epoch

    def _take_feed(self, feed: Feed, leases: Leases) -> None:
        leases.hear_stamp(HeardStamp.of(feed.stamp))
        if feed.stamp.epoch == leases.stamp.epoch:
            self._fed_epoch, self._advisory = feed.stamp.epoch, feed.advisory
            self._has_drains = bool(feed.advisory and feed.advisory.drained)
        if self._collector:
            self._collector.note_feed(feed, self.frame, leases.stamp.horizon)
        self._row_is_stale |= self._timetable.lacking > 0
        self._sync.hear_feed(self.frame, feed)
        for layer, seq, payload in feed.packets:
            if self._streams.inject(layer, seq, payload):
                self._fed_frame = self.frame

    def _read_runs(self, inbox: bytes, at: int) -> None:
        asked: set[bytes] | None = None
        while at < len(inbox):
            route, kind, seq, size = RUN.unpack_from(inbox, at)
            start, at = at + RUN.size, at + RUN.size + size
            if route == VIDEO and kind:
                self.pictures.push(kind, seq, inbox, start, at)
            elif route == VIDEO:
                self.pictures.look_past_hole(seq, inbox[start:at])
            elif route == mac.OUTLET:
                self._outlets.hear_state(seq, inbox[start:at], self.frame)
            elif kind in (PROBE, CARRIED):
                self._outlets.hear_note(kind, inbox[start:at], self.frame)
            elif kind == CHUNK:
                self._sync.hear_chunk(route, inbox[start:at])
                self._row_is_stale = True
            elif kind == WANT_ROWS:
                self._sync.hear_want(self.frame, inbox[start:at], asked := asked or set())
            elif self._collector:
                self._collector.hear(kind, inbox[start:at], self.frame, route == mac.ALERT)

    def _order(self, due: int, leases: Leases, backlogs: tuple[int, int]) -> bytes:
        clock, streams, neighbours = self.clock, self._streams, self._neighbours
        timetable, gateway, lease_left = self._timetable, self._has_uplink, leases.frames_left(due)
        self._leased = lease_left > 0
        if self._row_is_stale or leases.epoch != timetable.epoch or leases.stamp.epoch != timetable.coming:
            self._use_timetable(leases)
        pulse = due if gateway else pulse_of(self._stamp[1])
        turn, is_wired = timetable.turn, timetable.is_born and not self._outlets.is_empty
        if (turn is None and not is_wired) or not self._time.may_send(due, pulse):
            self._lose_touch()
            frames = 1 if self.is_gateway or not leases.epoch else streams.longest_nap_frames(self.frame)
            self._wake_frame = due + frames
            return self._silence(frames)
        if not self._joined:
            self._join_frame = self._join_frame or due + JOIN_FRAMES
            self._joined = timetable.rescuing or not self._sync.sending or due >= self._join_frame
        slots = timetable.packed_slots if lease_left or leases.stamp.epoch == leases.epoch else b""
        streaming = bool(slots and lease_left)
        turn_wait = mac.NO_TURN if turn is None else (turn[0] - due) % self._cycle_frames
        stamp = (0, 0)
        if gateway and self._collector:
            pulse = self._collector.feed_timing.pulse(self.frame, due)
            is_blind = self._has_drains and self._fed_epoch < leases.stamp.epoch  # It came by radio.
            stamp = pack_stamp(
                leases.stamp, pulse, self._sealed_with, UNKNOWN if is_blind else self._advisory
            )
            self._stamp_frame = self.frame
        self._speak(streaming=streaming, soon=streaming or is_wired or not turn_wait, backlogs=backlogs)
        if slots or is_wired:
            is_young = due < self._join_frame + self._youth_frames
            stand = self._stands.send(self.frame, due, clock, leases, lease_left, turn_wait, is_young)
        else:
            stand = self._stands.listen(self.frame, due, clock, leases, lease_left, turn_wait)
        if self._collector:
            is_idle = not (slots or is_wired or streams.kept or self.pictures.is_seeking or timetable.lacking)
            fed_frames = self._collector.nap_frames(self.frame, lease_left if is_idle else 0)
            stand.frames = min(stand.check_frames or stand.frames, fed_frames)
            stand.check_frames = 0
        may_stream = self._joined and not (self._has_drains and timetable.may_be_drained)
        may_stream &= not self._table.unread_format
        if is_wired:
            stand.flags *= bool(slots)
            self._outbox.append(self._outlets.items(may_stream))
        if self._feeders_frame <= self.frame or neighbours.turned:
            self._choose_feeders()
        self._wake_frame = due + stand.frames
        (start_ns, length_ns), (rate, rate_bound) = clock.timing(due), pack_rate(clock)
        flags = stand.flags | self._stands.radio_flags() | self._prompt | mac.SEEK * self.pictures.is_seeking
        head = ORDER.pack(
            *Order(
                frames=stand.frames,
                wake_on=stand.wake_on | mac.ON_CALL | mac.ON_TABLE * bool(timetable.lacking),
                layers=streams.sent * may_stream,
                next_hop=self._number if gateway else neighbours.next_hop,
                start_ns=start_ns,
                length_ns=length_ns,
                frame=due & 0xFFFF,
                epoch=leases.epoch,
                lease=min(lease_left, mac.LONGEST_LEASE),
                flags=flags,
                bound=stand.bound,
                rate=rate,
                rate_bound=rate_bound,
                turn_slot=0 if turn is None else turn[1],
                turn_wait=turn_wait,
                cycle=self._cycle_frames,
                slot_count=len(slots) // SLOT.size,
                flood_copies=neighbours.flood_copies,
                ward=self._ward_bit,
                feeders=streams.feeders,
                needs=streams.needs,
                ripeness=self.pictures.ripeness,
                patience=self.pictures.patience,
                silence=neighbours.silence_frames,
                stamp=stamp[0],
                stamp_rest=stamp[1],
                lapsed=0 if lease_left else pack_horizon(leases.epoch, due),
                bound_parts=stand.bound_parts,
                bound_growth=stand.bound_growth,
                check_frames=stand.check_frames,
                next_epoch=leases.stamp.epoch,
                next_lease=stand.next_lease,
            )
        )
        return head + slots

    def _silence(self, frames: int) -> bytes:
        """An order to send nothing, and to wake at any packet."""
        wake_on = 0 if self.misconfigured else mac.ON_PACKET | mac.ON_TABLE * bool(self._timetable.lacking)
        layers = self._streams.sent * (self._joined or self._timetable.rescuing)
        next_hop = self._number if self._has_uplink else mac.NOBODY
        order = Order(frames, wake_on, layers, next_hop, flags=mac.SEEK * self.pictures.is_seeking)
        return ORDER.pack(
            *order._replace(
                ward=self._ward_bit,
                ripeness=self.pictures.ripeness,
                patience=self.pictures.patience,
            )
        )

    def _speak(self, *, streaming: bool, soon: bool, backlogs: tuple[int, int]) -> None:
        """Fills the outbox. `soon`: this order sends something."""
        frame, neighbours, timetable = self.frame, self._neighbours, self._timetable
        if frame - self._stamp_frame > 3 * self._cycle_frames + mac.MAX_ORDER_FRAMES:
            self._lose_touch()
        else:
            neighbours.judge(frame, self._cycle_frames, streaming, self._layers_of)
            self._observer.look(frame, has_rebooted=self._rebooted)
            if soon:
                self._report()
        if soon and timetable.lacking and neighbours.next_hop != mac.NOBODY:
            self._sync.want(frame, timetable.lacking, neighbours.next_hop)
        if timetable.rescuing:  # Every neighbour has its row already.
            return
        if soon and neighbours.silent and not backlogs[1]:
            self._sync.offer(mac.OFFER, neighbours.silent, frame)
        if streaming and neighbours.idle:
            self._sync.offer(mac.CALL, neighbours.idle, frame)

    def _report(self) -> None:
        for route, kind, body in self._observer.take_facts(self.frame, self.account):
            if self._collector:
                self._collector.hear(kind, body, self.frame, route == mac.ALERT)
            if not self._has_uplink:
                self._outbox.append(item(route, kind, 0, body))

    def _use_timetable(self, leases: Leases) -> None:
        timetable, switched, self._row_is_stale = self._timetable, leases.epoch != self.epoch, False
        amendment = timetable.amendment
        timetable.use(leases.epoch, leases.stamp.epoch)
        if timetable.amendment is not None and timetable.amendment is not amendment:
            is_news = self._table.amended_epoch > self._table.first_epoch  # And not just lost in a reboot.
            due_frame = self.frame + self.config.radio.frames(PROMISE_S) * is_news
            self._neighbours.add(
                timetable.amendment.neighbours, due_frame + SILENT_BEATS * self._cycle_frames
            )
            self._reports.note_neighbours()
            self._outlets.add(timetable.amendment.neighbours)
        self._outlets.use(timetable.backhaul, self._table.format)
        self._streams.across = max(timetable.backhaul.values(), default=0)
        self._streams.use(timetable.slots, timetable.kept)
        self._feeders_frame = 0
        if switched:
            self._neighbours.switched_frame = self.frame
        if switched and timetable.rescuing:
            self._neighbours.summon(self.frame)

    def _choose_feeders(self) -> None:
        neighbours, timetable = self._neighbours, self._timetable
        neighbours.turned, self._feeders_frame = False, self.frame + FEEDERS_EVERY_FRAMES
        fed = self.is_gateway and self.frame - self._fed_frame < FEEDERS_EVERY_FRAMES
        heard = [] if fed else neighbours.heard()
        if (
            timetable.table.is_drained
            and neighbours.next_hop in heard
            and timetable.layers_of(neighbours.next_hop)
        ):
            heard = [neighbours.next_hop]  # Any other may have no way to the video but through this relay.
        senders = {other: (timetable.layers_of(other), neighbours.loss_of(other)) for other in heard}
        self._streams.steadiness.guaranteed_layers = self._table.guaranteed_layers
        upstream = timetable.parent + ACROSS, timetable.parent, neighbours.next_hop
        self._streams.choose_feeders(senders, upstream, neighbours.choppy(self.frame))
        if self.account is not None:
            sending = [other for other in heard if senders[other][0]]
            is_ordered = self._streams.steadiness.advisory.is_ordered
            self.account.note_senders(self.frame, sending, is_ordered=is_ordered)
        if fed:
            self.pictures.expected = len(self.config.layers)

    def _lose_touch(self) -> None:
        self._neighbours.excuse(self.frame)
        self._reports.start_afresh(self.frame)
        self._streams.excuse(self.frame, self._table.hops)
