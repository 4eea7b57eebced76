"""The air, as one replica sees it: the whole city's channel, and the radios of some of its districts.

Invariant: replicas that are given the same calls, batches and borders play a district identically, whichever
other districts they play and whichever relays they own.

Relays think for a frame: after `step` has played frame f, `wakes` gives the inboxes, and `compact` makes
the answers into this replica's batch for frame f + 2.
"""

import io
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from itertools import accumulate, chain, starmap
from operator import itemgetter
from typing import Any

import numpy as np
from msgspec import msgpack, structs
from numpy.typing import NDArray

from lanterncast.emulator.air.air_messages import Grow, Played, join_borders
from lanterncast.emulator.air.channel import (
    CHANGING,
    CUT,
    UNBUILT,
    ChangedEdges,
    backhaul_places,
    carry_back,
    carry_over,
    furthest_stamp,
    new_channel,
    note_batch,
    set_way_losses,
)
from lanterncast.emulator.air.clocks import OSCILLATOR, Clocks
from lanterncast.emulator.air.district import District
from lanterncast.emulator.air.growth import Growth
from lanterncast.emulator.air.losses import WAY_LOSS
from lanterncast.emulator.air.repeats import Repeats
from lanterncast.emulator.air.rows import backhaul_rows, lost_rows, sent_rows
from lanterncast.model.backhaul import Backhaul, is_backhaul
from lanterncast.model.districts import districts_of, districts_with
from lanterncast.model.lineage import Recabling, founding, handed_down
from lanterncast.model.mesh import Link, Mesh, Revisions, Way, link
from lanterncast.protocol.mac import state
from lanterncast.protocol.mac.fields import ENVELOPE_BYTES
from lanterncast.protocol.mac.orders import make_batch
from lanterncast.protocol.messages.cadence import feed_every_frames
from lanterncast.video.stream.picture import DELAY_S

_VIDEO = "splices", "video", "payloads"
"""Of `Radios`. They are the same in every district."""
_NOWHERE = -2
"""A district with no relays, in which a replica that plays none keeps the video."""

Spread = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]


class Air:
    def __init__(
        self,
        mesh: Mesh,
        *,
        seed: int,
        offset_ms: float,
        drift_ppm: float,
        owned: Sequence[int],
        districts: Sequence[int] = (),
        delay_s: float = DELAY_S,
        spread: Spread = map,
    ) -> None:
        """It plays `districts`, or else those of the relays that it owns. `spread` may use threads.

        It may own relays that the mesh has yet to gain.
        """
        self.frame = 0
        """The next to be played."""
        self.collisions = 0
        """Transmissions lost to one so far, in the districts played here."""
        self.played: list[Played] = []
        """Each of those in the last frame."""
        self._mesh, self._delay_s, self._spread = mesh, delay_s, spread
        self._homes, self._owned = districts_of(mesh), np.array(owned, dtype=np.int64)
        self._clocks = Clocks(mesh, seed % (1 << 62), offset_ms, drift_ppm)
        self._channel = new_channel(mesh, seed % (1 << 62), self._clocks)
        self._growth, self._backhaul_places = Growth(), backhaul_places(mesh)
        self._clocks.plug_in(self._growth.timed(mesh))
        numbers = districts or districts_with(mesh, [r for r in owned if r < len(mesh.relays)]) or [_NOWHERE]
        self._districts = {number: self._blank(number) for number in numbers}
        self._note_districts()
        self._order_frame, self._changed = 0, ChangedEdges()
        self._lives: dict[int, int] = {}
        self._repeats = Repeats()
        for way, rate in mesh.way_loss.items():
            self.set_loss(rate, ways=[way])
        self._rate_backhaul(mesh.backhaul)

    def wakes(self, extra_frames: int = 0) -> Iterator[tuple[int, memoryview]]:
        """The owned relays that must think now. An inbox lasts until the next call.

        With `extra_frames` their orders are for so much later, which leaves the batch longer to travel.
        """
        self._order_frame = self.frame + 1 + extra_frames
        frames, recabled = (self.frame, self._order_frame), self._growth.recabling.relays
        return chain(*(each.wakes(*frames, recabled) for each in self._districts.values()))

    def compact(self, orders: Sequence[tuple[int, bytes]]) -> bytes:
        """The answers to the last `wakes`, less any malformed. Who has not answered is woken again."""
        orders = sorted(orders, key=itemgetter(0))
        data = np.frombuffer(b"".join([order for _, order in orders]), np.uint8)
        relays = np.array([relay for relay, _ in orders], np.int64)
        ends = np.array(list(accumulate(len(order) for _, order in orders)), np.int64)
        batch = np.empty(len(data) + ENVELOPE_BYTES * len(orders), np.uint8)
        batch = batch[: make_batch(self._radios, data, relays, ends, batch)]
        for district in self._districts.values():
            district.note_naps(batch, self._order_frame)
        gateways_nap = feed_every_frames(self._mesh) > 1
        return self._repeats.drop(batch, self._radios, cuts_stocked=gateways_nap).tobytes()

    def step(self, batch: bytes, borders: Mapping[int, bytes] | None = None) -> None:
        """Plays one frame from every replica's batch, and from the borders of the frame before.

        A replica that plays every district has those itself.
        """
        channel = self._channel
        whole = self._repeats.restore(np.frombuffer(batch, np.uint8), self._is_played, channel.live[0])
        taken = np.empty(len(whole), np.uint8)
        taken = taken[: note_batch(channel, whole, taken)]
        if len(self._growth.births) > self._growth.in_force:
            self._bring_in()
        crossing = join_borders(self.played, self._districts) if borders is None else borders
        spread = self._spread if len(self._districts) > 1 else map
        played = spread(
            lambda each: each.step(self.frame, taken, crossing, self._growth.retimed),
            self._districts.values(),
        )
        self.played = [each for each in played if each.district != _NOWHERE]
        self.collisions += sum(each.collisions for each in self.played)
        channel.live[1:] = channel.live[:-1]
        self._changed.age(channel.edges)
        self._clocks.advance()
        self.frame += 1

    def skip(self, frames: int) -> None:
        """So many frames pass in which no radio sends."""
        self.frame += frames
        self._changed.note()
        self.played = []
        self._clocks.skip(frames)
        for district in self._districts.values():
            district.fall_silent()

    def leap(self, frame: int) -> None:
        """To a later frame, with every radio silenced."""
        for relay in np.flatnonzero(self._channel.live[0]).tolist():
            self.silence(relay)
        self.skip(frame - self.frame)

    @property
    def horizon(self) -> int:
        """The furthest of the stamps that gateways have last given their radios."""
        return furthest_stamp(self._channel.orders)

    @property
    def relay_count(self) -> int:
        return len(self._mesh.relays)

    @property
    def epoch(self) -> int:
        """The newest in any radio's standing order."""
        orders = self._channel.orders
        return int(orders["epoch"].max(where=orders["frames"] > 0, initial=0))

    @property
    def growth(self) -> Grow:
        """The part that has been stored, on which all airs of a run agree."""
        growth = self._growth
        return Grow(growth.revisions[: len(growth.births)], growth.births, growth.recabling)

    def sent(self) -> NDArray[np.void]:
        return sent_rows(self.played)

    def lost(self) -> NDArray[np.void]:
        return lost_rows(self.played)

    def backhaul(self) -> NDArray[np.void]:
        return backhaul_rows(self.played)

    def boot(self, relay: int) -> None:
        """Switches a radio on, with a new clock error and no memory."""
        self._clocks.restart(relay)
        self._channel.boots[relay] += 1
        self._channel.live[1:, relay] = False
        self._switch(relay, True, booted=True)

    def silence(self, relay: int) -> None:
        """Makes a radio deaf and mute; its clock runs on."""
        self._channel.orders["frames"][relay] = 0
        self._switch(relay, False)

    def desert(self, founders: Sequence[int]) -> None:
        """Silences them, and each added roof that shares the group of one."""
        chosen = np.isin(np.arange(len(founding(self._mesh).relays)), founders).tolist()
        for relay in np.flatnonzero(handed_down(self._mesh, chosen)).tolist():
            self.silence(relay)

    def resume(self, relay: int) -> None:
        self._switch(relay, True)

    def switch_on(self, relay: int, life: int) -> None:
        """Boots it only once for each process of its relay, whose clock must not step."""
        if self._lives.get(relay) != life:
            self._lives[relay] = life
            self.boot(relay)
        elif not self._channel.live[0, relay]:
            self.resume(relay)

    def oscillators(self, lives: NDArray[np.int64]) -> NDArray[np.void]:
        """Of the relays that have a life in this table."""
        return self._clocks.oscillators(lives)

    def carry(self, frame: int, oscillators: bytes) -> None:
        """These processes have run until that frame, perhaps in another air. Their clocks go on."""
        rows = np.frombuffer(oscillators, OSCILLATOR)
        rows = rows[rows["relay"] < len(self._clocks.rate)]
        for relay, life in rows[["relay", "life"]].tolist():
            if self._lives.get(relay) != life:
                self.switch_on(relay, life)
                self.silence(relay)
        self._clocks.carry_on(rows, self.frame - frame)

    def forget(self, district: int) -> None:
        """Its radios lose their memory and their orders. Their clocks run on."""
        relays = self._homes == district
        self._channel.orders["frames"][relays] = 0
        self._channel.boots[relays & (self._channel.boots > 0)] += 1
        if district in self._districts:
            self._renew(district, {name: getattr(self._radios, name) for name in _VIDEO})

    def set_cut(self, links: Iterable[Link], cut: bool) -> None:
        links = list(links)
        self._changed.note(self._edges(links))
        for bits, edges in (
            (self._channel.edges["cut"][0], self._edges(links)),
            (self._channel.backhaul["cut"], self._backhaul_edges(links)),
        ):
            bits[edges] = bits[edges] & ~CUT | CUT * cut

    def rerate(self, links: Iterable[Backhaul]) -> None:
        """These backhaul links have this capacity and delay from now on, and their radios know it."""
        radio, edges = self._mesh.radio, self._channel.backhaul
        for each in links:
            both = self._backhaul_edges([each.name])
            edges["link_bytes"][both] = radio.frame_bytes(each.mbps)
            edges["delay_frames"][both] = each.delay_frames(radio.frame_ms)
        for district in self._districts.values():
            district.rerate()

    def throttle(self, links: Iterable[Link], mbps: float | None) -> None:
        """These backhaul links really carry no more than that. Their radios are not told."""
        real_bytes = max(1, self._mesh.radio.frame_bytes(mbps)) if mbps else 0
        self._channel.backhaul["throttled_bytes"][self._backhaul_edges(links)] = real_bytes

    def grow(self, revisions: Revisions, births: Sequence[int], owned: Sequence[int] | None = None) -> None:
        """Between two steps. Both begin with those that were stored before. New radios are off.

        `births` has, for the first few revisions, the epoch from which their links carry and interfere.
        """
        self._give_way_to(revisions)
        known = self._growth
        if len(revisions) >= len(known.revisions):  # A new conductor or a returning shard may know of fewer.
            births = *births, *known.births[len(births) :]
            self._take_growth(structs.replace(known, revisions=revisions, births=births), owned)

    def recable(self, recabling: Recabling) -> None:
        """Between two steps. Each relay that it concerns learns of it with its next inbox."""
        known, mesh = self._growth, self._mesh
        if recabling.epoch <= known.recabling.epoch:
            return
        self._growth = structs.replace(known, recabling=recabling)
        self._set_clocks(known.timed(mesh))

    def _set_clocks(self, timed_before: frozenset[int]) -> None:
        timed = self._growth.timed(self._mesh)
        new = timed - timed_before
        self._growth = structs.replace(
            self._growth, retimed=tuple(sorted(timed & new.union(self._growth.retimed)))
        )
        self._clocks.plug_in(timed)
        for relay in (relay for relay in new if self._channel.boots[relay]):
            self._channel.boots[relay] += 1  # Or its neighbours would take the step for a rate.
            if district := self._districts.get(self._homes[relay]):
                district.count_boot(relay)

    def set_loss(
        self,
        rate: float,
        links: Iterable[Link] | None = None,
        burst_ms: float = 0,
        ways: Sequence[Way] = (),
        backhaul_ways: Sequence[Way] = (),
    ) -> None:
        """With ways of either kind, only in those directions. With nothing named, on all of the air."""
        links = None if links is None else list(links)
        on_air: list[int] | slice = [self._edge(*way) for way in ways]
        across = [self._backhaul_places[way] for way in backhaul_ways]
        if not (ways or backhaul_ways):
            on_air, across = (
                slice(None) if links is None else self._edges(links),
                self._backhaul_edges(links or ()),
            )
        self._changed.note(on_air)
        for edges, chosen in ((self._channel.edges[0], on_air), (self._channel.backhaul, across)):
            if chosen:
                edges["loss"][chosen], edges["burst_ns"][chosen] = rate, round(burst_ms * 1e6)

    def set_losses(self, ways: bytes) -> None:
        """Takes rows of `WAY_LOSS`."""
        rows = np.frombuffer(ways, WAY_LOSS)
        set_way_losses(self._channel, rows, places := np.empty(len(rows), np.int64))
        self._changed.note(places.tolist())

    def snapshot(self, districts: Iterable[int]) -> bytes:
        """Between two steps: all that another replica needs to play these districts on from here."""
        arrays: dict[str, Any] = {name: getattr(self._channel, name) for name in CHANGING}
        arrays |= {name: getattr(self._radios, name) for name in _VIDEO} | self._clocks.state()
        arrays["lives"] = np.array(list(self._lives.items()), np.int64)
        arrays["growth"] = np.frombuffer(msgpack.encode(self._growth), np.uint8)
        return self.supplement(districts, **arrays)

    def supplement(self, districts: Iterable[int], **arrays: Any) -> bytes:
        """What these districts add to another replica's snapshot of the same frame."""
        for number in districts:
            own = self._districts[number].state().items()
            arrays |= {f"{number} {name}": array for name, array in own if name not in _VIDEO}
        np.savez(file := io.BytesIO(), frame=self.frame, **arrays)
        return file.getvalue()

    def restore(self, snapshots: Iterable[bytes]) -> None:
        """All are of one frame. A district that none of them holds begins with no memory."""
        arrays = {name: array for each in snapshots for name, array in np.load(io.BytesIO(each)).items()}
        growth = msgpack.decode(arrays["growth"].tobytes(), type=Growth)
        self._give_way_to(growth.revisions)
        self._take_growth(growth)
        for name in CHANGING:
            getattr(self._channel, name)[:] = arrays[name]
        self._clocks.plug_in(growth.timed(self._mesh))
        self._clocks.restore(arrays)
        self._lives = dict(arrays["lives"].tolist())
        self.frame = int(arrays["frame"])
        self._changed.note()
        for number in self._districts:
            self._renew(number, arrays)
            prefix = f"{number} "
            if own := {name.removeprefix(prefix): arrays[name] for name in arrays if name.startswith(prefix)}:
                self._districts[number].restore(arrays | own)

    def radio_of(self, relay: int) -> tuple[state.Radios, int]:
        """The radios of its district, and its row among them."""
        radios = self._districts[self._homes[relay]].radios
        return radios, int(radios.rows[relay])

    @property
    def _radios(self) -> state.Radios:
        """Any district's."""
        return next(iter(self._districts.values())).radios

    def _bring_in(self) -> None:
        """An epoch begins in the first frame for which a radio's order has it."""
        if (begun := bisect_right(self._growth.births, self.epoch)) > self._growth.in_force:
            timed_before = self._growth.timed(self._mesh)
            self._take_growth(structs.replace(self._growth, in_force=begun))
            self._set_clocks(timed_before)

    def _give_way_to(self, revisions: Revisions) -> None:
        """Gives up any others, which a lost conductor never stored. Every radio then loses its memory."""
        pairs = enumerate(zip(revisions, self._growth.revisions, strict=False))
        if (kept := next((n for n, (new, old) in pairs if new != old), None)) is None:
            return
        old, before, video = (
            self._channel,
            self._growth,
            {name: getattr(self._radios, name) for name in _VIDEO},
        )
        self._growth = structs.replace(
            before,
            revisions=before.revisions[:kept],
            births=before.births[:kept],
            in_force=min(before.in_force, kept),
        )
        self._mesh = mesh = self._growth.mesh_from(self._mesh)
        self._homes, self._backhaul_places = districts_of(mesh), backhaul_places(mesh)
        self._note_districts()
        self._clocks.take_mesh(mesh, self._growth.timed(mesh))
        self._channel = channel = new_channel(mesh, old.seed, self._clocks)
        carry_back(old, channel)
        self._changed.note()
        channel.boots[channel.boots > 0] += 1
        for number in self._districts:
            self._renew(number, video)

    def _take_growth(self, growth: Growth, owned: Sequence[int] | None = None) -> None:
        before, self._growth, old = self._growth, growth, self._channel
        if (len(growth.revisions), growth.in_force) == (len(before.revisions), before.in_force):
            return
        self._mesh = mesh = growth.mesh_from(self._mesh)
        self._homes, self._backhaul_places = districts_of(mesh), backhaul_places(mesh)
        self._note_districts()
        self._owned = self._owned if owned is None else np.union1d(self._owned, np.array(owned, np.int64))
        self._clocks.take_mesh(mesh, growth.timed(mesh))
        self._channel = new_channel(mesh, old.seed, self._clocks)
        edges, bits = carry_over(old, self._channel), self._channel.edges["cut"]
        across = self._channel.backhaul["cut"]
        self._changed.note()
        for revision in growth.revisions[len(before.revisions) :]:
            bits[:, self._edges(starmap(link, revision.links))] = UNBUILT
            across[self._backhaul_edges(each.name for each in revision.backhaul)] = UNBUILT
            self._rate_backhaul(revision.backhaul)
            for way, rate in revision.losses:
                self.set_loss(rate, ways=[way])
        for revision in growth.revisions[before.in_force : growth.in_force]:
            bits[0, self._edges(starmap(link, revision.links))] &= ~UNBUILT
            across[self._backhaul_edges(each.name for each in revision.backhaul)] &= ~UNBUILT
        for number, district in self._districts.items():
            self._districts[number] = self._blank(number)
            self._districts[number].succeed(district, edges)

    def _note_districts(self) -> None:
        """Call when the mesh has changed."""
        self._is_played = np.isin(self._homes, list(self._districts))

    def _blank(self, number: int) -> District:
        time_events = self._growth.time_events(self._mesh)
        return District(self._mesh, self._channel, number, self._owned, self._delay_s, time_events)

    def _renew(self, number: int, video: Mapping[str, NDArray[Any]]) -> None:
        self._districts[number] = district = self._blank(number)
        for name in _VIDEO:
            getattr(district.radios, name)[:] = video[name]

    def _switch(self, relay: int, live: bool, *, booted: bool = False) -> None:
        self._channel.live[0, relay] = live
        if district := self._districts.get(self._homes[relay]):
            district.switch(relay, booted=booted)

    def _edges(self, links: Iterable[Link]) -> list[int]:
        """Returns the places of both directions of those that are on the air."""
        return [self._edge(*way) for pair in links if not is_backhaul(pair) for way in (pair, pair[::-1])]

    def _edge(self, sender: int, hearer: int) -> int:
        return int(self._channel.first_edge[sender] + self._mesh.neighbours[sender].index(hearer))

    def _backhaul_edges(self, links: Iterable[Link]) -> list[int]:
        return [
            self._backhaul_places[way] for pair in links if is_backhaul(pair) for way in (pair, pair[::-1])
        ]

    def _rate_backhaul(self, links: Sequence[Backhaul]) -> None:
        """Makes these links as their file has them."""
        self.rerate(links)
        for each in links:
            for way in (each.ends, each.ends[::-1]):
                self.set_loss(each.loss_from(way[0]), backhaul_ways=[way])
