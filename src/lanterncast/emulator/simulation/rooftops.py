"""A simulation's relays and air, as the cables and the record see them.

Groups play a frame while the cables' side begins the next, which needs nothing but the gateways' reports.
"""

import logging
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from lanterncast.emulator.air.air import Air
from lanterncast.emulator.air.air_messages import Played, join_borders
from lanterncast.emulator.air.loading import warm_up
from lanterncast.emulator.air.rows import backhaul_rows, lost_rows, sent_rows
from lanterncast.emulator.machines.misconfiguring import complaint
from lanterncast.emulator.simulation.relay_groups import GroupProcess, Outcome, RelayGroup, Task
from lanterncast.emulator.simulation.thinking import Relays, Thoughts, start_helper, think
from lanterncast.emulator.simulation.workers import Worker
from lanterncast.model.districts import district_count, districts_with, share_out
from lanterncast.model.lineage import Recabling, founding, handed_down
from lanterncast.model.mesh import Mesh
from lanterncast.model.scenario import Scenario, applied_mesh
from lanterncast.nodes.relay.compiled import compiling, simulations_relay
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.relay import Relay
from lanterncast.record.record import RecordWriter

HELPED_RELAYS = 100
"""A group takes a process for each so many of its relays. Sending fewer their inboxes would gain nothing."""
OTHER_CORES = 2
"""The cables' side fills one, and the planner another."""

log = logging.getLogger(__name__)


def cores_worth_using(mesh: Mesh, cores: int) -> int:
    """One for each district, or the fewest that leave none of them more districts than `cores` would."""
    districts = district_count(mesh)
    return -(-districts // -(-districts // cores))


def helpers_worth_using(mesh: Mesh, cores: int) -> int:
    """For each group of `cores_worth_using`, from the cores that those leave idle."""
    groups = cores_worth_using(mesh, cores)
    return max(0, min((cores - OTHER_CORES) // groups, len(mesh.relays) // groups // HELPED_RELAYS) - 1)


class Rooftops:
    def __init__(
        self,
        mesh: Mesh,
        scenario: Scenario,
        record: RecordWriter,
        delay_s: float,
        cores: int,
        compiled: bool = False,
        helpers: int = 0,
    ) -> None:
        def group_of(owned: list[int], relays: Relays) -> RelayGroup:
            seed, offset_ms, drift_ppm = scenario.seed, scenario.offset_ms, scenario.drift_ppm
            air = Air(mesh, seed=seed, offset_ms=offset_ms, drift_ppm=drift_ppm, delay_s=delay_s, owned=owned)
            return RelayGroup(air, self._beside_cables(mesh), relays)

        applied = (applied_mesh(event) for event in scenario.events if event.do == "apply")
        self._ever_cabled = {each.relays[relay].id for each in applied for relay in each.gateways}
        """By id, since a relay cannot move here from another process once it gets its cable."""

        self.frame = 0
        """The next to be played."""
        self.misconfigured: set[int] = set()
        """The relays that have found their site configuration wrong since they last started."""
        self._mesh, self._record, self._homes = mesh, record, share_out(mesh, cores)
        shares = [[r for r, home in enumerate(self._homes) if home == n] for n in range(max(self._homes) + 1)]
        self._districts = [districts_with(mesh, share) for share in shares]
        self._groups: list[RelayGroup | GroupProcess]
        self._helpers: list[Worker] = []
        if len(shares) == 1 and not helpers:
            self._kind = simulations_relay(len(mesh.relays), scenario.seconds) if compiled else Relay
            self._groups = [group_of(shares[0], Relays(self._kind))]
        else:
            with compiling(len(mesh.relays)):
                warm_up(mesh)
            kind = self._kind = simulations_relay(len(mesh.relays), scenario.seconds * compiled)
            self._helpers = [start_helper(kind) for _ in range(helpers * len(shares))]
            self._groups = [
                GroupProcess(
                    partial(group_of, share, Relays(kind, self._helpers[number :: len(shares)])),
                    has_gateways=not set(share).isdisjoint(self._beside_cables(mesh)),
                )
                for number, share in enumerate(shares)
            ]
        self._gateways: dict[int, Relay] = {}
        self._gateways_thoughts = Thoughts()
        self._outcomes: list[Outcome] = []
        self._is_playing = False
        """The groups' outcomes are still those of the frame before the last."""
        self._layers: dict[int, int] = {}
        self._due_frame, self._lit_frame, self._recabling = 0, 0, Recabling()

    @property
    def air(self) -> Air:
        return self._only_group.air

    @property
    def due_frame(self) -> int:
        """Relays say what they serve a little before it is due at their viewers."""
        self._collect()
        return self._due_frame

    @property
    def lit_frame(self) -> int:
        """The same, of relays that were dark."""
        self._collect()
        return self._lit_frame

    def relay(self, index: int) -> Relay:
        return self._gateways.get(index) or self._only_group.relays.here[index]

    def layers(self, index: int) -> int:
        self._collect()
        return self._layers[index]

    def boot(self, index: int, config: RelayConfig) -> None:
        self._collect()
        self._layers[index] = 0
        self.misconfigured.discard(index)
        self.on_air(Air.boot, index)
        if index in self._beside_cables(self._mesh):
            self._gateways[index] = self._kind(config)
        else:
            self._groups[self._homes[index]].tell(RelayGroup.start_relay, index, config)

    def grow(self, mesh: Mesh, births: Sequence[int]) -> None:
        self._mesh, self._homes = mesh, handed_down(mesh, self._homes[: len(founding(mesh).relays)])
        gateways = self._beside_cables(mesh)
        for relay in (self._layers.keys() & gateways) - self._gateways.keys():
            self._gateways[relay] = self._only_group.relays.here.pop(relay)
        for number, group in enumerate(self._groups):
            owned = [relay for relay, home in enumerate(self._homes) if home == number]
            group.tell(RelayGroup.grow, mesh.revisions, births, owned, gateways)
            if isinstance(group, GroupProcess):
                group.has_gateways = not set(gateways).isdisjoint(owned)

    def recable(self, recabling: Recabling) -> None:
        if recabling != self._recabling:
            self._recabling = recabling
            self.on_air(Air.recable, recabling)

    def _beside_cables(self, mesh: Mesh) -> list[int]:
        index = mesh.relay_index
        return [*mesh.gateways_ever, *(index[name] for name in self._ever_cabled if name in index)]

    def on_air(self, method: Callable[..., None], *arguments: Any) -> None:
        """Calls a method of every replica."""
        for group in self._groups:
            group.tell(RelayGroup.on_air, method, *arguments)

    def on_relay(self, index: int, method: str, *arguments: Any) -> None:
        """Calls a method of a relay, wherever that is."""
        if index in self._gateways:
            getattr(self._gateways[index], method)(*arguments)
        else:
            self._groups[self._homes[index]].tell(RelayGroup.on_relay, index, method, *arguments)

    def skip(self, frames: int) -> None:
        self._collect()
        self.on_air(Air.skip, frames)
        self.frame += frames
        self._outcomes = [outcome._replace(played=[]) for outcome in self._outcomes]

    def step(self) -> list[int]:
        """Plays a frame, and returns the gateways that have thought."""
        was_playing = self._is_playing
        self._collect(recording=False)
        self._begin_frame()
        if was_playing:  # The groups need not wait for this.
            self._record_frame()
        self.frame, self._is_playing = self.frame + 1, True
        inboxes = sorted(each for group in self._groups for each in group.gateways_inboxes())
        self._gateways_thoughts = think(self._gateways, inboxes)
        if isinstance(self._groups[0], RelayGroup):
            self._collect()
        return [index for index, _ in inboxes]

    def get_ready(self) -> None:
        """The groups may boot their relays while the first plan is made."""
        for group in self._groups:
            if isinstance(group, GroupProcess):
                group.send_calls()

    def finish(self) -> None:
        """The last frame's last losses become known only in the next. Nothing else of that is recorded."""
        self._collect()
        self._begin_frame()
        for group in self._groups:
            group.gateways_inboxes()
        self._outcomes = [group.outcome() for group in self._groups]
        lost = lost_rows(self._played())
        self._record.lost.add(lost[lost["frame"] < self.frame])

    def close(self) -> None:
        for group in self._groups:
            group.close()
        for helper in self._helpers:
            helper.close()

    @property
    def _only_group(self) -> RelayGroup:
        assert isinstance(self._groups[0], RelayGroup), "on several cores, that is in another process"
        return self._groups[0]

    def _begin_frame(self) -> None:
        batch, played = b"".join([outcome.batch for outcome in self._outcomes]), self._played()
        for group, districts in zip(self._groups, self._districts, strict=True):
            group.begin(Task(batch, self._gateways_thoughts.orders, join_borders(played, districts)))

    def _played(self) -> list[Played]:
        """Each district once, in order."""
        return list({each.district: each for outcome in self._outcomes for each in outcome.played}.values())

    def _collect(self, *, recording: bool = True) -> None:
        if self._is_playing:
            self._outcomes, self._is_playing = [group.outcome() for group in self._groups], False
            if recording:
                self._record_frame()

    def _record_frame(self) -> None:
        record, served = self._record, list[tuple[int, ...]]()
        for thoughts in (self._gateways_thoughts, *(outcome.thoughts for outcome in self._outcomes)):
            lit_frames = (frame for frame, index, *_ in thoughts.served if not self._layers[index])
            self._lit_frame = max([self._lit_frame, *lit_frames])
            self._layers |= thoughts.layers
            served += thoughts.served
            for index in set(thoughts.misconfigured) - self.misconfigured:
                self.misconfigured.add(index)
                log.warning("%s", complaint(self._mesh, index))
        if served:
            record.serve(sorted(served, key=lambda row: row[1]))
            self._due_frame = max(self._due_frame, *(row[0] for row in served))
        record.sent.add(sent_rows(played := self._played()))
        record.lost.add(lost_rows(played))
        record.backhaul.add(backhaul_rows(played))
        record.reached(self.frame)
