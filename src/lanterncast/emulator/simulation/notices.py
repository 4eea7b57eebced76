"""Notices drawn by chance, to race a scenario's faults, and a judge of whether relays have them."""

import random

from msgspec import structs

from lanterncast.emulator.simulation.simulation import Simulation
from lanterncast.emulator.simulation.stories import AFTERMATH_S
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import Notices, in_force, most_bytes
from lanterncast.model.scenario import Event, Scenario
from lanterncast.nodes.head_end.announcer import round_s
from lanterncast.protocol.messages.board import read_board

LOOK_S, MARGIN_S = 0.1, 0.2
JUDGED_S = 4
"""A run lasts so much longer, for the last notice to be due everywhere."""


def with_notices(mesh: Mesh, scenario: Scenario) -> Scenario:
    """Their texts cannot be compressed, so some fill all the room that there is, and some are refused."""
    chance, at, events = random.Random(f"notices {scenario.seed}"), 0.0, list(scenario.events)
    while (at := round(at + chance.choice((0.3, 8)) * chance.random(), 2)) < scenario.seconds - AFTERMATH_S:
        length = min(chance.choice((0, 20, 20, most_bytes(mesh) // 9, most_bytes(mesh) // 6)), 500)
        text = {
            tag: "".join(chr(chance.randrange(0x4E00, 0x9FFF)) for _ in range(length)) for tag in ("zh", "ja")
        }
        aps = chance.choice((None, (chance.choice(mesh.access_points).id,)))
        events.append(Event(at, "notice", text=text, seconds=chance.choice((2, 600, 600)), aps=aps))
    events.append(Event(0, "notice", text={"en": "First"}, seconds=600, aps=(mesh.access_points[0].id,)))
    events.sort(key=lambda event: event.at)
    return structs.replace(scenario, seconds=scenario.seconds + JUDGED_S, events=tuple(events))


class NoticeJudge:
    """A relay must have the notices once it has played through a round of them."""

    def __init__(self, simulation: Simulation, delay_s: float) -> None:
        self.problems: list[str] = []
        self._simulation, self._delay_s = simulation, delay_s
        self._notices: Notices = ()
        self._due: dict[int, int] = {}

    def look(self, _seconds: float = 0) -> None:
        """Call in every frame."""
        city, mesh = self._simulation, self._simulation.world.mesh
        if city.frame % mesh.radio.frames(LOOK_S) or self.problems:
            return
        notices, running = city.order_client.stored.notices, city.head_ends.running_epoch
        aired = city.commits.get(running - city.rescuing)
        if notices != self._notices or not (
            aired and aired.orders.notices == notices and city.world.has_majority()
        ):
            self._notices, self._due = notices, {}
            return
        due = city.frame + mesh.radio.frames(self._delay_s + round_s(notices, mesh) + MARGIN_S)
        self._due = {
            relay: self._due.get(relay, due) for relay in range(len(mesh.relays)) if city.layers(relay)
        }
        for relay in (relay for relay, frame in self._due.items() if frame <= city.frame):
            self._check(relay)

    def check_the_store(self) -> None:
        """Call at the end."""
        city = self._simulation
        if city.world.has_majority() and city.order_client.stored.notices != city.world.notices:
            self.problems.append("the store does not have the notices that were ordered")

    def _check(self, index: int) -> None:
        city, now_s = self._simulation, self._simulation.world.clock()
        relay = city.relay(index)
        board = read_board(relay.pictures.board(), None) if relay else None
        had = [(n.text, n.aps) for n in (board.notices if board else ()) if n.end_ms > 1000 * now_s + 1]
        owed = [(n.text, n.aps) for n in in_force(self._notices, now_s + 0.001)]
        if had != owed:
            self.problems.append(f"frame {city.frame}: {city.world.mesh.relays[index].id} lacks the notices")
