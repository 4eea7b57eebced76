"""A mesh that grows by chance: new roofs, links and gateways, to race the faults of a scenario."""

import json
import math
import random
import statistics
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec import structs, to_builtins

from lanterncast.emulator.simulation.backhaul import draw_link
from lanterncast.emulator.simulation.maintenance import put_off
from lanterncast.emulator.simulation.stories import AFTERMATH_S
from lanterncast.model.backhaul import backhaul_entries
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.resolving import resolve
from lanterncast.model.scenario import Event, Scenario
from lanterncast.model.world import World
from lanterncast.nodes.controller.installation import install

REACH = 1.4
"""Times the median link. A new roof is linked to every relay within that."""

Document = dict[str, Any]


def with_growth(mesh: Mesh, scenario: Scenario) -> Scenario:
    """Some changes come while nothing fails, some in quick succession, and some close to a fault."""
    chance, scenario = random.Random(f"growth {scenario.seed}"), put_off(scenario)
    end, faults = scenario.seconds - AFTERMATH_S, [e.at for e in scenario.events if e.do != "viewers"]
    times = [chance.uniform(0, 1), *(chance.uniform(0, end) for _ in range(2))]
    times += [at + chance.uniform(-1, 0.5) for at in chance.sample(faults, min(3, len(faults)))]
    times += [at + chance.uniform(0, 0.6) for at in chance.sample(times, 2)]
    events = list(scenario.events)
    with suppress(UserError):  # No plan fits this city.
        events += changes(mesh, chance, sorted(round(min(at, end), 2) for at in times), mishaps=True)
    return structs.replace(scenario, events=tuple(sorted(events, key=lambda event: event.at)))


def changes(mesh: Mesh, chance: random.Random, times: Iterable[float], *, mishaps: bool) -> Iterator[Event]:
    """Each sets out from the last that there was room for. `mishaps` take down or reboot what was added."""
    world, earlier = World(mesh), list[Document]()
    world.admit = install(mesh).admit
    lengths = [
        math.hypot(mesh.relays[a].x - mesh.relays[b].x, mesh.relays[a].y - mesh.relays[b].y)
        for a, b in mesh.links
    ]
    reach_m = REACH * statistics.median(lengths or [1])
    for number, at in enumerate(times):
        earlier.append(json.loads(mesh_json(world.mesh)))
        editor = _Editor(json.loads(mesh_json(world.mesh)), chance, reach_m, f"new-{number}")
        edits: list[Callable[[], object]] = [*[editor.add_roof] * 4, editor.add_link, editor.add_gateway]
        if mesh.backhaul:
            edits += [
                partial(edit, mesh) for edit in (editor.add_dish, editor.add_wired_roof, editor.rerate) * 2
            ]
        chance.choice(edits + [editor.add_row, editor.remove_roof, editor.replace_roof] * mishaps)()
        goes_back = mishaps and chance.random() < 0.1
        yield (event := Event(at, "apply", mesh=chance.choice(earlier) if goes_back else editor.file))
        world.apply(resolve(world, event))
        if mishaps and chance.random() < 0.3 and len(world.mesh.relays) > len(mesh.relays):
            roof = chance.randrange(len(mesh.relays), len(world.mesh.relays))
            names = tuple(world.mesh.relays[r].id for r in (roof, *world.mesh.joined_to[roof][:2]))
            yield Event(down := round(at + chance.random(), 2), "kill", relays=names)
            yield Event(round(down + chance.random(), 2), "restart", relays=names)


class _Editor:
    def __init__(self, file: Document, chance: random.Random, reach_m: float, name: str) -> None:
        self.file, self._chance, self._reach_m, self._name = file, chance, reach_m, name

    def add_roof(self, host: Document | None = None) -> Document:
        file, chance = self.file, self._chance
        host, name = host or chance.choice(file["relays"]), f"{self._name}-{len(file['relays'])}"
        angle, far_m = chance.uniform(0, math.tau), self._reach_m * chance.random() ** 0.5
        roof = {
            "id": name,
            "x": host["x"] + far_m * math.cos(angle),
            "y": host["y"] + far_m * math.sin(angle),
        }
        file["links"] += [
            [site["id"], name] for site in file["relays"] if _metres(site, roof) <= self._reach_m
        ]
        file["relays"].append(roof)
        file["access_points"].append(
            {"id": name, "relay": name, "asks": chance.randint(1, len(file["layers"]))}
        )
        return roof

    def add_row(self) -> None:
        self.add_roof(self.add_roof(self.add_roof()))

    def add_gateway(self) -> None:
        self.add_roof()["gateway"] = True

    def add_link(self) -> None:
        """From any relay to the nearest that it has none to. In a lossy city it is lossy too."""
        file, site = self.file, self._chance.choice(self.file["relays"])
        linked = {site["id"]}.union(*(ends for ends in file["links"] if site["id"] in ends))
        others = sorted(
            (_metres(site, other), other["id"]) for other in file["relays"] if other["id"] not in linked
        )
        for _, name in others[:1]:
            file["links"].append([site["id"], name])
            file.get("link_loss", []).append([site["id"], name, round(self._chance.uniform(0, 0.3), 2)])

    def add_dish(self, mesh: Mesh, ends: list[str] | None = None) -> None:
        """It takes the place of any that the two roofs have."""
        ends = ends or [site["id"] for site in self._chance.sample(self.file["relays"], 2)]
        drawn = draw_link(self._chance, mesh, (0, 1), lossy=bool(mesh.link_loss))
        others = [each for each in self.file.get("backhaul", ()) if set(each["ends"]) != set(ends)]
        self.file["backhaul"] = [*others, *to_builtins(backhaul_entries([drawn], ends))]

    def add_wired_roof(self, mesh: Mesh) -> None:
        """Backhaul feeds it. It may have no link on the air, or only one to a second new roof."""
        feeder, links = self._chance.choice(self.file["relays"]), list(self.file["links"])
        roof = self.add_roof()
        self.add_dish(mesh, [feeder["id"], roof["id"]])
        if self._chance.random() < 0.7:
            self.file["links"] = links
            if self._chance.random() < 0.5:
                self.file["links"] = [*list(links), [roof["id"], self.add_roof(roof)["id"]]]

    def rerate(self, mesh: Mesh) -> None:
        if self.file.get("backhaul"):
            self.add_dish(mesh, self._chance.choice(self.file["backhaul"])["ends"])

    def remove_roof(self, site: Document | None = None) -> None:
        file, name = self.file, (site or self._chance.choice(self.file["relays"][-4:]))["id"]
        if any(other.get("gateway") and other["id"] != name for other in file["relays"]):
            file["relays"] = [other for other in file["relays"] if other["id"] != name]
            file["access_points"] = [point for point in file["access_points"] if point["relay"] != name]
            for key in file.keys() & {"links", "link_loss"}:
                file[key] = [ends for ends in file[key] if name not in ends]
            for key in file.keys() & {"backhaul"}:
                file[key] = [each for each in file[key] if name not in each["ends"]]

    def replace_roof(self) -> None:
        self.add_roof(site := self._chance.choice(self.file["relays"]))
        self.remove_roof(site)


def _metres(a: Document, b: Document) -> float:
    return math.hypot(a["x"] - b["x"], a["y"] - b["y"])
