"""A copy of some districts' air, kept in step by the hub. Shards and the recorder are built on it."""

import asyncio
from collections import defaultdict, deque
from collections.abc import Sequence

from msgspec.structs import replace

from lanterncast.emulator.air import air_messages as messages
from lanterncast.emulator.air.air import Air, Spread
from lanterncast.emulator.air.feeds import PIECE_BYTES, until_drained
from lanterncast.emulator.air.packing import pack, unpack
from lanterncast.model.districts import district_count
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.fec_channel import FecChannel
from lanterncast.protocol.net.hub_voting import HubVoter
from lanterncast.protocol.net.processes import first_of
from lanterncast.protocol.net.transport import packed

KEPT_FRAMES = 112
"""For a new hub. It is more than any replica may lag."""
UNSURE_FRAMES = 5
"""What it has told the hub in the last so many may have died with that. The air waits for older words."""


class Replica:
    _physics: messages.Physics
    air: Air
    """Exists from `made` on."""

    def __init__(self, mesh: Mesh, owned: Sequence[int], spread: Spread = map) -> None:
        self._mesh, self._owned, self._spread = mesh, owned, spread
        self.district_count = district_count(mesh)
        self.hub = FecChannel[messages.ToReplica](messages.ToReplica, self._hear)
        self.lead_frames = 0
        self._mismatched = False
        self.reached: messages.Advance | None = None
        """From where it could go on with a new hub."""
        self._advances = deque[messages.Advance](maxlen=KEPT_FRAMES)
        self._told: deque[tuple[int, type, bytes]] = deque()
        self._pieces: dict[int, list[bytes]] = defaultdict(list)
        self._snapshots = asyncio.Queue[bytes]()

    async def follow(self, cluster: Cluster, name: str, host: str, hub_voter: HubVoter | None = None) -> None:
        """Returns when the hub ends the run, hangs up or goes away. By default it is the air's own."""
        self.hub = FecChannel[messages.ToReplica](messages.ToReplica, self._hear)
        self._snapshots = asyncio.Queue()
        await (hub_voter or HubVoter(cluster, name, host)).open(self.hub, name)
        if at := self.reached:
            applied = {
                advance.frame: advance.applied for advance in self._advances if advance.term == at.term
            }
            self.hub.send(messages.Resume(self._physics, at.frame, at.term, at.shards, applied))
        elif remains := self.remains():
            self.hub.send(remains)
        await first_of(self.hub.until_closed(), self._send_snapshots())
        if self._mismatched:
            raise UserError(f"{name}: this machine's mesh is not the one that the air runs")

    def tell(self, message: messages.FromShard) -> None:
        """Tells the hub, and any that takes over from it."""
        self._told.append((self.air.frame, type(message), packed(message)))
        self.hub.send_packed(self._told[-1][2])
        while self._told[0][0] < self.air.frame - KEPT_FRAMES:
            self._told.popleft()

    def _silences(self) -> list[messages.Played]:
        """Its word on the last frame, which it has not played. Whoever has played that has spoken first."""
        districts = self._physics.districts if self.district_count > 1 else ()
        return [messages.Played(district, self.air.frame - 1) for district in districts]

    def remains(self) -> messages.Remains | None:
        """What it knows of its last run while it has no air."""

    def made(self, run_id: str) -> None:
        """The air is new, as it was before frame 0."""

    def restored(self) -> None:
        """The air has been brought to where the others are."""

    def name_radios(self) -> None:
        """The conductor does not know which are attached."""

    def about_to_play(self) -> None:
        """The air is to play a frame at once."""

    def played(self) -> None:
        """The air has just played a frame."""

    def played_elsewhere(self, played: messages.Played) -> None:
        """A district that this replica does not play has rows for the record."""

    def switched(self, switch: messages.Switch) -> None:
        """A radio, here or elsewhere, has been switched."""

    def gather(self) -> None:
        """The air is ready to wake its relays."""

    def excuse(self, relays: Sequence[int]) -> None:
        """These relays will not answer."""

    def halt(self) -> None:
        self.hub.close()

    async def _send_snapshots(self) -> None:
        while snapshot := memoryview(await self._snapshots.get()):
            for start in range(0, len(snapshot), PIECE_BYTES):
                piece = pack(snapshot[start : start + PIECE_BYTES])
                self.hub.send(messages.Snapshot(piece, start == 0, start + PIECE_BYTES >= len(snapshot)))
                await until_drained(self.hub)

    def _take_piece(self, piece: messages.Snapshot) -> None:
        if piece.first:
            self._pieces.clear()
        self._pieces[piece.donor].append(unpack(piece.packed))
        if piece.last:
            self.air.restore([b"".join(pieces) for pieces in self._pieces.values()])
            self._pieces.clear()
            for played in self._silences():
                self.hub.send(played)
            self.restored()

    def _play(self, batch: bytes, borders: dict[int, bytes]) -> None:
        """The hub is told before any relay is, so no relay knows of a frame that the record lacks."""
        physics = self._physics
        batch = unpack(batch) if physics.far else batch
        if physics.packs_borders:
            borders = dict(zip(borders, self._spread(unpack, borders.values()), strict=True))
        self.air.step(batch, borders)
        for played in self._spread(self._as_told, self.air.played) if self.district_count > 1 else ():
            self.tell(played)
        self.played()

    def _as_told(self, played: messages.Played) -> messages.Played:
        if played.district in self._physics.recorders_districts:
            played = replace(played, sent=b"", lost=b"", backhaul=b"")
        if self._physics.packs_borders:
            played = replace(played, borders={to: pack(data) for to, data in played.borders.items()})
        return played

    def _hear(self, message: messages.ToReplica) -> None:
        match message:
            case messages.Advance():
                if message.frame:
                    self.about_to_play()
                    self._play(message.batch, message.borders)
                for command in message.commands:
                    self._apply(command)
                self.reached = message
                self._advances.append(message)
                self.gather()
            case messages.Leap(to):
                self.air.leap(to.frame)
                for command in to.commands:
                    self._apply(command)
                self.reached = to
                self._advances.clear()
                self._advances.append(to)
                for played in self._silences():
                    self.tell(played)
                self.restored()
            case messages.Recount(after):
                self._recount(after)
                self.hub.send(message)
            case messages.GoOn():
                self.lead_frames = 0
                if message.has_new_conductor:  # It would take an old stall for one in its own record.
                    self._told = deque(word for word in self._told if word[1] is not messages.RadioNews)
                self._tell_again(self.air.frame - UNSURE_FRAMES)
                if message.has_new_conductor:
                    self.name_radios()
            case messages.Played():
                self.played_elsewhere(message)
            case messages.Lead():
                self.lead_frames = message.frames
            case messages.Excuse():
                self.excuse(message.relays)
            case messages.Halt():
                self.halt()
            case messages.AskSnapshot():
                take = self.air.supplement if message.is_supplement else self.air.snapshot
                self._snapshots.put_nowait(take(message.districts))
            case messages.Snapshot():
                self._take_piece(message)
            case messages.Physics(run_id, fingerprint, seed, offset_ms, drift_ppm, delay_s):
                self._physics, self._mismatched = message, fingerprint != self._mesh.digest
                if self._mismatched:
                    self.hub.close()
                    return
                self.air = Air(
                    self._mesh,
                    seed=seed,
                    offset_ms=offset_ms,
                    drift_ppm=drift_ppm,
                    owned=self._owned,
                    districts=message.districts,
                    delay_s=delay_s,
                    spread=self._spread,
                )
                self.reached = None
                self._told.clear()
                self._advances.clear()
                self.made(run_id)

    def _recount(self, after: int) -> None:
        """Borders that were empty are named too, since another replica must not be given any there."""
        empty = dict.fromkeys((*self._physics.districts, messages.EVERY_DISTRICT), b"")
        for advance in self._advances:
            if advance.frame > after:
                self.hub.send(replace(advance, borders=empty | advance.borders))
        self._tell_again(after)

    def _tell_again(self, since: int) -> None:
        for frame, _, told in self._told:
            if frame >= since:
                self.hub.send_packed(told)

    def _apply(self, command: messages.Command) -> None:
        match command:
            case messages.Switch(relay, do, life):
                self.air.silence(relay) if do == "silence" else self.air.switch_on(relay, life)
                self.switched(command)
            case messages.Grow(revisions, births, recabling):
                self.air.grow(revisions, births)
                self.air.recable(recabling)
            case messages.Desert(founders):
                self.air.desert(founders)
            case messages.Carry(frame, oscillators):
                self.air.carry(frame, oscillators)
            case messages.Forget(district):
                self.air.forget(district)
            case messages.Cut(links, cut):
                self.air.set_cut(links, cut)
            case messages.Loss(rate, links, burst_ms, ways, backhaul_ways):
                self.air.set_loss(rate, links, burst_ms, ways, backhaul_ways)
            case messages.Losses(ways):
                self.air.set_losses(ways)
            case messages.Rerate(backhaul):
                self.air.rerate(backhaul)
            case messages.Throttle(links, mbps):
                self.air.throttle(links, mbps)
