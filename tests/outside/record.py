"""A record as arrays, and the state of the world in each of its frames."""

import json
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

USABLE_LOSS = np.float32(0.2)
CATCH_UP_S = 1
BACKDATED_S = 0.5  # a break is dated from the last good picture, which came before the fault
BLOCKED_S, SHORT_BURST_S = 1, 0.1
NEVER = 1 << 40
COVERS = ("cover0", "cover1", "cover2", "cover3")
BACKHAUL_COLUMNS = ("frame", "relay", "to", "epoch", "layer", "seq", "bytes", "lost")


class Breach(NamedTuple):
    clause: str
    detail: str


def read_lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def read_table(folder: Path) -> dict[str, np.ndarray]:
    """Every column as int64, with -1 for null."""
    table = pq.read_table(folder)
    names = [name for name in table.column_names if name != "covers"]
    columns = {name: table[name].cast(pa.int64()).fill_null(-1).to_numpy().copy() for name in names}
    return columns | (_covers(table["covers"].combine_chunks()) if "covers" in table.column_names else {})


def _covers(lists):
    """Each of `COVERS` is `layer * NEVER + seq`. A row that covers too many gets a packet of no layer."""
    rows, pairs = lists.value_parent_indices().to_numpy(), lists.flatten().flatten().to_numpy().reshape(-1, 2)
    columns, place = (
        np.full((len(COVERS), len(lists)), -1),
        np.arange(len(rows)) - np.searchsorted(rows, rows),
    )
    columns[place % len(COVERS), rows] = (pairs[:, 0] * NEVER + pairs[:, 1]) * (place < len(COVERS))
    return dict(zip(COVERS, columns, strict=True))


def stretches(mask: np.ndarray) -> np.ndarray:
    """[start, end) of each run of True."""
    return np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2)


def longest(mask: np.ndarray) -> tuple[int, int]:
    """The length and start of the longest run of True."""
    return max(((int(end - start), int(start)) for start, end in stretches(mask)), default=(0, 0))


def widened(mask: np.ndarray, before: int, after: int) -> np.ndarray:
    wide = np.zeros_like(mask)
    for start, end in stretches(mask):
        wide[max(0, start - before) : end + after] = True
    return wide


def most_layers(row: dict) -> int:
    return max([len(row.get("slots", ())), *row.get("backhaul", {}).values()])


def _stays(spots, events, frames):
    """Each access point once for each span, from `start` to `end`, in which no `apply` changed it."""
    standing = {spot["id"]: spot | {"start": 0, "end": frames} for spot in spots}
    stays = list(standing.values())
    for event in (event for event in events if event["do"] == "apply"):
        wanted = {spot["id"]: spot for spot in event["mesh"]["access_points"]}
        for name, stay in list(standing.items()):
            if any(wanted.get(name, {}).get(key) != stay.get(key) for key in ("relay", "asks", "least_mbps")):
                standing.pop(name).update(end=event["frame"], removed=name not in wanted)
        new = {
            n: spot | {"start": event["frame"], "end": frames}
            for n, spot in wanted.items()
            if n not in standing
        }
        stays, standing = [*stays, *new.values()], standing | new
    return stays


class Record:
    """`links` has those on the air and then those of backhaul, which `is_backhaul` marks."""

    def __init__(self, folder: Path):
        self.mesh = json.loads((folder / "mesh.json").read_text())
        self.report = json.loads((folder / "report.json").read_text())
        lines = read_lines(folder / "events.jsonl")
        self.events, self.refused = (
            [e for e in lines if bool(e.get("refused")) == so] for so in (False, True)
        )
        self._places = [
            sum(not e.get("refused") for e in lines[:at])
            for at, line in enumerate(lines)
            if line.get("refused")
        ]
        self.meshes = {int(path.stem): json.loads(path.read_text()) for path in folder.glob("meshes/*.json")}
        self.commits = read_lines(folder / "commits.jsonl")
        self.real_viewers = read_lines(folder / "viewers.jsonl")
        self.pacing = read_lines(folder / "pacing.jsonl")
        self.unserved = read_lines(folder / "unserved.jsonl")
        self.takeovers = read_lines(folder / "takeovers.jsonl")
        run = json.loads((folder / "run.json").read_text())
        self.controllers, self.head_ends = run["controllers"], run.get("head_ends", 1)
        self.is_simulated = run.get("mode") == "simulate"
        self.has_rescues = run.get("version", 1) >= 3
        plans = {path.stem: json.loads(path.read_text()) for path in folder.glob("epochs/*.json")}
        self.plans = {int(name): plan for name, plan in plans.items() if name.isdigit()}
        self.second_versions = sorted(name for name in plans if not name.isdigit())
        self.sent, self.lost = read_table(folder / "sent"), read_table(folder / "lost")
        self.pictures, self.served = read_table(folder / "pictures"), read_table(folder / "served")
        self.backhaul = {name: np.zeros(0, int) for name in BACKHAUL_COLUMNS}
        if any(folder.glob("backhaul/*.parquet")):
            self.backhaul = read_table(folder / "backhaul")

        self.radio, self.top = self.mesh["radio"], len(self.mesh["layers"])
        self.second = round(1000 / self.radio["frame_ms"])  # in frames
        self.delay = round(run.get("delay_s", 0) * self.second)  # 0 in a record from before there was one
        self.first, self.last = self.report["first_frame"], self.report["last_frame"]
        self.frames = max(int(table["frame"].max(initial=self.last)) for table in self.tables()) + 1
        self.names = [relay["id"] for relay in self.mesh["relays"]]
        self.index = {name: number for number, name in enumerate(self.names)}
        self.gateway = np.array([bool(relay.get("gateway")) for relay in self.mesh["relays"]])
        pairs = [*self.mesh["links"], *(entry["ends"] for entry in self.mesh.get("backhaul", ()))]
        self.links = np.array([[self.index[a], self.index[b]] for a, b in pairs], int).reshape(-1, 2)
        self.is_backhaul = np.arange(len(pairs)) >= len(self.mesh["links"])
        self.link_number, self.backhaul_number = numbers = np.full((2, *(len(self.names),) * 2), -1)
        for ends in (self.links.T, self.links.T[::-1]):
            numbers[(self.is_backhaul * 1, *ends)] = np.arange(len(self.links))
        self.launch_backhaul = run.get("backhaul", self.mesh.get("backhaul", []))
        self.home = {spot["id"]: self.index[spot["relay"]] for spot in self.mesh["access_points"]}
        self.founders = run.get("relays") or len(self.names), run.get("links", len(self.mesh["links"]))
        self._gateways_at_launch = run.get("gateways")
        self.first_grown = run.get("first_grown") or self.founders
        # These also count the links of an `apply` that another replaced before it came into force.
        self._sizes = run.get("mesh_sizes", ()), run.get("backhaul_sizes", ())
        self.stays = _stays(self.mesh["access_points"][: run.get("access_points")], self.events, self.frames)
        self.whole_slots = np.array([layer["slots"] for layer in self.mesh["layers"]])
        self.own_mbps = np.diff([0, *(layer["mbps"] for layer in self.mesh["layers"])])
        self.launch_way_loss = np.zeros((2, len(self.links)), np.float32)
        for a, b, *rates in self.mesh.get("link_loss") or ():
            a, b = self.index[a], self.index[b]
            self.launch_way_loss[self.way(a, b)], self.launch_way_loss[self.way(b, a)] = rates[0], rates[-1]
        for entry in self.first_ratings().values():
            (a, b), loss = (self.index[name] for name in entry["ends"]), entry.get("loss", 0)
            self.launch_way_loss[self.way(a, b, backhaul=True)] = loss
            self.launch_way_loss[self.way(b, a, backhaul=True)] = entry.get("loss_back", loss)

    def tables(self) -> tuple[dict, dict]:
        """The transmissions on the air, and those on backhaul."""
        return self.sent, self.backhaul

    def transmissions(self) -> dict[str, np.ndarray]:
        """The rows of `sent` and then those of `backhaul`, with -1 in a column that a row's table lacks."""
        sizes = [len(table["frame"]) for table in self.tables()]
        if not sizes[1]:
            return self.sent | {"to": np.broadcast_to(-1, sizes[0])}
        parts = list(zip(self.tables(), sizes, strict=True))
        return {
            name: np.concatenate([table.get(name, np.broadcast_to(-1, size)) for table, size in parts])
            for name in (*self.sent, "to")
        }

    def backhaul_of(self, pairs: list) -> list[int]:
        return [self.backhaul_number[self.index[a], self.index[b]] for a, b in pairs]

    def by_link(self, entries: list[dict]) -> dict[int, dict]:
        return dict(zip(self.backhaul_of([entry["ends"] for entry in entries]), entries, strict=True))

    def first_ratings(self) -> dict[int, dict]:
        """By link, each backhaul link's entry at launch, or in the first `apply` that had it."""
        ordered = [event["mesh"].get("backhaul", []) for event in self.events if event["do"] == "apply"]
        lists = [self.launch_backhaul, *ordered, self.mesh.get("backhaul", [])]
        return self.by_link([entry for entries in reversed(lists) for entry in entries])

    def ratings_in(self, epoch: int) -> dict[int, dict]:
        """By link, each backhaul link's entry in the last mesh to have it, up to that epoch."""
        later = (mesh.get("backhaul", []) for number, mesh in sorted(self.meshes.items()) if number <= epoch)
        return self.by_link([entry for entries in (self.launch_backhaul, *later) for entry in entries])

    def events_and_refusals(self) -> list[dict]:
        """In the order of events.jsonl."""
        lines = list(self.events)
        for place, line in reversed(list(zip(self._places, self.refused, strict=False))):
            lines.insert(place, line)
        return lines

    @property
    def launch_loss(self) -> np.ndarray:
        return self.launch_way_loss.max(0)

    def way(self, sender, hearer, *, backhaul: bool = False) -> tuple:
        """An index for a direction: 0 if it is as the mesh file lists the link, or else 1; and the link."""
        link = (self.backhaul_number if backhaul else self.link_number)[sender, hearer]
        return (self.links[link, 0] != sender) * 1, link

    def ladder(self, plan: dict) -> list[int]:
        return plan.get("ladder") or self.whole_slots.tolist()

    def layers_sent(self, plan: dict) -> np.ndarray:
        """By relay, the most that it sends, in slots or on any backhaul link."""
        return np.array([most_layers(plan["relays"].get(name, {})) for name in self.names])

    def layers_by_way(self, plan: dict) -> np.ndarray:
        """The layers that the plan sends in each direction of each link, indexed as by `way`."""
        in_slots = np.array([len(plan["relays"].get(name, {}).get("slots", ())) for name in self.names])
        layers = in_slots[self.links.T] * ~self.is_backhaul
        for name, row in plan["relays"].items():
            for far, count in row.get("backhaul", {}).items():
                if far in self.index and self.backhaul_of([(name, far)])[0] >= 0:
                    layers[self.way(self.index[name], self.index[far], backhaul=True)] = count
        return layers

    def joining(self, some: list[int], others: list[int]) -> np.ndarray:
        """The links of either kind between each of some relays and its counterpart among the others."""
        links = np.append(self.link_number[some, others], self.backhaul_number[some, others])
        return links[links >= 0]

    def tree(self, plan: dict) -> np.ndarray:
        """By link, whether it joins a relay to its parent."""
        pairs = [(name, row["parent"]) for name, row in plan["relays"].items() if row["parent"] is not None]
        ends = np.array([[self.index[name] for name in pair] for pair in pairs], int).reshape(-1, 2)
        return np.isin(np.arange(len(self.links)), self.joining(*ends.T))

    def by_way(self, passes_on: np.ndarray | bool) -> np.ndarray:
        """What is given for all relays or for each, for each direction of each link that it sends on."""
        if np.ndim(passes_on) == 2:
            return passes_on
        return np.broadcast_to(passes_on, len(self.names))[self.links.T]

    def marked(self, epoch: int) -> np.ndarray:
        """The relays that its plan calls drained."""
        rows = self.plans.get(epoch, {}).get("relays", {})
        return np.array([bool(rows.get(name, {}).get("drained")) for name in self.names])

    def path_up(self, epoch: int, relay: int) -> list[int]:
        rows, path = self.plans[epoch]["relays"], [relay]
        while len(path) <= len(rows) and (parent := rows.get(self.names[path[-1]], {}).get("parent")):
            path.append(self.index[parent])
        return path

    def rescue_of(self, epoch: int) -> list[dict]:
        """The plan that follows an odd epoch, if there is one."""
        return [self.plans[epoch + 1]] if self.has_rescues and epoch % 2 and epoch + 1 in self.plans else []

    @cached_property
    def housed(self) -> np.ndarray:
        """By relay and frame, its access points."""
        counts = np.zeros((len(self.names), self.frames), np.int16)
        for stay in self.stays:
            counts[self.index[stay["relay"]], stay["start"] : stay["end"]] += 1
        return counts

    @cached_property
    def has_viewers(self) -> np.ndarray:
        """By relay and frame: it has an access point, or lost it to an `apply` that is then refused."""
        found = self.housed > 0
        for line in (line for line in self.refused if "taken_back" in line):
            found[found[:, line["taken_back"] - 1], line["taken_back"] : line["frame"]] = True
        return found

    def built_by(self, epoch: int) -> tuple[np.ndarray, np.ndarray]:
        """Which relays, and which links, were there at launch or in any mesh up to that epoch."""
        relays, links = (
            np.arange(len(all_)) < n for all_, n in zip((self.names, self.links), self.founders, strict=True)
        )
        for mesh in (mesh for number, mesh in self.meshes.items() if number <= epoch):
            relays[: self.first_grown[0]] = links[: self.first_grown[1]] = True
            relays[[self.index[relay["id"]] for relay in mesh["relays"]]] = True
            links[[self.link_number[self.index[a], self.index[b]] for a, b in mesh["links"]]] = True
        links[list(self.ratings_in(epoch))] = True
        for first, sizes in zip((0, len(self.mesh["links"])), self._sizes, strict=True):
            links[first : first + max((size[-1] for size in sizes if size[0] <= epoch), default=0)] = True
        return relays, links

    def gateways_in(self, epoch: int) -> np.ndarray:
        """Each relay is what the last mesh to name it, up to that epoch, says."""
        gateway = self.gateway.copy()
        if self._gateways_at_launch:
            gateway[: self.founders[0]] = np.isin(range(self.founders[0]), self._gateways_at_launch)
        for number in sorted(number for number in self.meshes if number <= epoch):
            for relay in self.meshes[number]["relays"]:
                gateway[self.index[relay["id"]]] = bool(relay.get("gateway"))
        return gateway

    @cached_property
    def is_gateway(self) -> np.ndarray:
        """By relay and frame. `gateway` has all that ever are."""
        found = np.empty((len(self.names), self.frames), bool)
        for first, epoch in self.first_frames().items():
            found[:, first:] = self.gateways_in(epoch)[:, None]
        return found

    def first_frames(self) -> dict[int, int]:
        """The frame from which each mesh runs, and its epoch."""
        firsts = {0: 0}
        for epoch in sorted(self.meshes):
            frames = (table["frame"][table["epoch"] >= epoch] for table in self.tables())
            firsts[int(min(each.min(initial=self.frames) for each in frames))] = epoch
        return firsts

    def stages(self) -> list[tuple[int, int, np.ndarray]]:
        """Spans of frames, each with the links that had been built. Each begins as its epoch first sends."""
        firsts = self.first_frames()
        return [(a, b, self.built_by(firsts[a])[1]) for a, b in pairwise(sorted({*firsts, self.frames}))]

    @cached_property
    def interferes(self) -> np.ndarray:
        """In the end."""
        return self.interference(np.ones(len(self.links), bool))

    def interference(self, built: np.ndarray) -> np.ndarray:
        x, y = (np.array([relay[axis] for relay in self.mesh["relays"]], float) for axis in "xy")
        linked = np.append(built, False)[self.link_number].astype(np.float32)
        close = np.hypot(x[:, None] - x, y[:, None] - y) <= self.radio["interference_m"]
        return (close | (linked + linked @ linked > 0)) & ~np.eye(len(x), dtype=bool)

    def flood(
        self,
        live: np.ndarray,
        usable: np.ndarray,
        passes_on: np.ndarray | bool = True,
        *,
        cabled: np.ndarray,
    ) -> np.ndarray:
        """The live relays that something from the live, cabled gateways reaches.

        `passes_on` is by relay, or by direction and link.
        """
        is_open = self.by_way(passes_on) & usable
        source, sink = self.links.T[is_open], self.links.T[::-1][is_open]
        reached = self.gateway & live & cabled
        while (fresh := sink[reached[source] & live[sink] & ~reached[sink]]).size:
            reached[fresh] = True
        return reached


class World:
    """Who was up, and which links worked, by frame. It follows events.jsonl and docs/formats.md only."""

    def __init__(self, record: Record):
        relays, self._record = len(record.names), record
        nodes = relays + record.controllers + record.head_ends  # in that order
        self.head_ends = range(nodes - record.head_ends, nodes)
        self.dead, self.paused, self.isolated, self.misconfigured = np.zeros((4, nodes, record.frames), bool)
        self.drained = np.zeros((relays, record.frames), bool)
        self.cut = np.zeros((len(record.links), record.frames), bool)
        self.way_loss = np.repeat(record.launch_way_loss[..., None], record.frames, axis=2)
        self.way_burst_frames = np.zeros_like(self.way_loss)
        self.dead[record.founders[0] : relays] = True  # until the run starts them
        self.faults = [event for event in record.events if event["do"] not in ("viewers", "notice")]
        switches = {
            "kill": [(self.dead, True), (self.paused, False), (self.misconfigured, False)],
            "restart": [(self.dead, False)],
            "pause": [(self.paused, True)],
            "resume": [(self.paused, False)],
            "isolate": [(self.isolated, True)],
            "rejoin": [(self.isolated, False)],
            "drain": [(self.drained, True)],
            "undrain": [(self.drained, False)],
        }
        for event in self.faults:
            for state, value in switches.get(event["do"], ()):
                state[self.nodes_of(event), event["frame"] :] = value
            if event.get("misconfigured"):
                self.misconfigured[self.nodes_of(event), event["frame"] :] = True
            elif event["do"] in ("cut", "mend"):
                self.cut[self.links_of(event), event["frame"] :] = event["do"] == "cut"
            elif event["do"] == "loss":
                where = (*self.ways_of(event), slice(event["frame"], None))
                burst_frames = (event.get("burst_ms") or 0) / record.radio["frame_ms"] * (event["rate"] > 0)
                self.way_loss[where], self.way_burst_frames[where] = event["rate"], burst_frames
        self._stages = record.stages()
        self.unbuilt = np.zeros_like(self.cut)
        for start, end, built in self._stages:
            self.unbuilt[~built, start:end] = True
        self.cut |= self.unbuilt
        self.mbps, self.delay_frames, self.throttled = self._capacities()
        self.unstarted = np.logical_and.accumulate(self.dead[:relays], axis=1)
        self.unstarted[: record.founders[0]] = False
        self.loss, self.burst_frames = self.way_loss.max(0), self.way_burst_frames.max(0)

        up = ~(self.dead | self.paused | self.isolated | self.misconfigured)
        self.live, self.head_end_up = up[:relays], up[self.head_ends]
        self.head_end_live, self.cabled = self.head_end_up.any(0), self._cabled()
        self.struck = ~self.live  # also where a relay is killed and restarted within one frame
        for event in self.faults:
            if event["do"] == "kill":
                killed = [record.index[name] for name in event.get("relays", ())]
                self.struck[killed, event["frame"] : event["frame"] + 1] = True
        self.majority = self._majority(up[self.all_nodes("controllers")])
        self._blocked = self._blocked_by_bursts() | self._blocked_backhaul()
        self.usable = ~self.cut & ~self._blocked & (self.loss <= USABLE_LOSS)
        self.usable[record.is_backhaul] &= self.mbps >= 2 * record.mesh["layers"][0]["mbps"]
        self.troubled = ~self.majority | ~self.head_end_live
        self.maintenance = [event for event in self.faults if self._is_maintenance(event)]
        for event in self.faults:
            self.troubled[event["frame"] : event["frame"] + 1] |= event not in self.maintenance
        self.reachable = np.zeros_like(self.live)
        for start, end in self.spans():
            self.reachable[:, start:end] = self.reached(start)[:, None]

    def _capacities(self):
        """By backhaul link and frame: the Mbps that it really carries, and its delay in whole frames.

        And by any link and frame, whether it carries less than the running plan's mesh says. A link itself
        changes with the `apply`, before any plan knows of it.
        """
        record, first = self._record, len(self._record.mesh["links"])
        planned, rated, delay_ms, limit = np.zeros((4, len(record.links) - first, record.frames))
        for start, epoch in sorted(record.first_frames().items()):
            for link, entry in record.ratings_in(epoch).items():
                planned[link - first, start:] = entry["mbps"]
        limit[:] = np.inf
        for link, entry in record.first_ratings().items():
            rated[link - first], delay_ms[link - first] = entry["mbps"], entry.get("delay_ms", 0)
        for event in self.faults:
            since = slice(event["frame"], None)
            if event["do"] == "throttle":
                limit[self.links_of(event) - first, since] = event.get("mbps") or np.inf
            for link, entry in record.by_link(event.get("mesh", {}).get("backhaul", [])).items():
                rated[link - first, since] = entry["mbps"]
                delay_ms[link - first, since] = entry.get("delay_ms", 0)
        mbps, delay_frames = np.minimum(rated, limit), np.ceil(delay_ms / record.radio["frame_ms"])
        return mbps, delay_frames.astype(int), np.pad(mbps < planned, ((first, 0), (0, 0)))

    def _is_maintenance(self, event):
        """An order, a new roof's start, or work on a relay that is drained, by the running plan too."""
        if event["do"] in ("drain", "undrain", "guarantee", "apply"):
            return True
        applied = (
            [e["mesh"] for e in self.faults if e["do"] == "apply" and e["frame"] <= event["frame"]]
            if event["do"] == "cut"
            else []
        )
        if applied and (event.get("links") or event.get("backhaul")) and not event.get("cables"):
            kept = {"links": applied[-1]["links"]}
            kept["backhaul"] = [entry["ends"] for entry in applied[-1].get("backhaul", ())]
            return not np.isin(self.links_of(event), self.links_of(kept)).any()
        nodes, record = self.nodes_of(event), self._record
        if (
            nodes
            and max(nodes) < len(self.drained)
            and self.unstarted[nodes, min(event["frame"], record.frames) - 1].all()
        ):
            return True
        if not (
            nodes
            and max(nodes) < len(self.drained)
            and self.drained[nodes, min(event["frame"], record.frames - 1)].all()
        ):
            return False
        running = max(
            each["epoch"][each["frame"] <= event["frame"]].max(initial=0) for each in record.tables()
        )
        return record.marked((running - 1) | 1)[nodes].all()

    def reached(self, frame: int, passes_on: np.ndarray | bool = True) -> np.ndarray:
        """The relays to which video could come in this frame."""
        passes_on = self._record.by_way(passes_on) & self._record.by_way(~self.drained[:, frame])
        return self._record.flood(
            self.live[:, frame], self.usable[:, frame], passes_on, cabled=self.cabled[:, frame]
        )

    def _cabled(self):
        """By relay and frame: it is a gateway, and a live head-end's cable to it is not on record as cut."""
        record = self._record
        whole = np.zeros((record.head_ends, *self.live.shape), bool)
        whole[:, record.gateway] = True
        for event in self.faults:
            for head_end, other in event.get("cables", ()):
                if other in record.index:
                    whole[head_end, record.index[other], event["frame"] :] = event["do"] == "mend"
        return (whole & self.head_end_up[:, None]).any(0) & record.is_gateway

    def _blocked_by_bursts(self):
        """Only losses show a block: each within one burst of the next, with nothing heard between.

        Two directions that lose alike are blocked together, and others each by itself.
        """
        record, sent, lost = self._record, self._record.sent, self._record.lost
        slots, blocked = record.radio["slots"], np.zeros_like(self.cut)
        (way, link), limit = record.way(lost["sender"], lost["relay"]), BLOCKED_S * record.second * slots
        in_burst = self.way_burst_frames[way, link, lost["frame"]] > 0
        way, link, tick = way[in_burst], link[in_burst], (lost["frame"] * slots + lost["slot"])[in_burst]
        loss, length = self.way_loss[:, link, tick // slots], self.way_burst_frames[:, link, tick // slots]
        alike, length = (loss[0] == loss[1]) & (length[0] == length[1]), np.choose(way, length)
        order = np.lexsort((tick, way := np.where(alike, 2, way), link))
        way, link, tick, length = way[order], link[order], tick[order], length[order]
        joined = (np.diff(link * 3 + way) == 0) & (np.diff(tick) <= length[:-1] * slots)
        for first, last in stretches(joined):
            if tick[last] - tick[first] > limit:
                rows = (sent["frame"] >= tick[first] // slots) & (sent["frame"] <= tick[last] // slots)
                senders = record.links[link[first], [[0], [1], [0, 1]][way[first]]]
                rows = np.flatnonzero(rows)[np.isin(sent["relay"][rows], senders)]
                tries = np.unique(sent["frame"][rows] * slots + sent["slot"][rows])
                for start, end in stretches(np.isin(tries, tick[first : last + 1])):
                    if tries[end - 1] - tries[start] > limit:
                        blocked[link[first], tries[start] // slots : tries[end - 1] // slots + 1] = True
        return blocked

    def _blocked_backhaul(self):
        """The same for each direction of a backhaul link, whose table has each packet's fate."""
        record, table, blocked = self._record, self._record.backhaul, np.zeros_like(self.cut)
        way, link = record.way(table["relay"], table["to"], backhaul=True)
        order = np.lexsort((table["frame"], way, link))
        way, link, frame, to = way[order], link[order], table["frame"][order], table["to"][order]
        length = self.way_burst_frames[way, link, frame]
        by_burst = (table["lost"][order] > 0) & (length > 0) & self.live[to, frame] & ~self.cut[link, frame]
        close = (np.diff(link * 2 + way) == 0) & (np.diff(frame) <= np.ceil(length[:-1]))
        for first, last in stretches(close & by_burst[:-1] & by_burst[1:]):
            if frame[last] - frame[first] >= BLOCKED_S * record.second:
                blocked[link[first], frame[first] : frame[last] + 1] = True
        return blocked

    def _majority(self, up):
        """A controller back with an old or empty disk counts once it has had the chance to catch up.

        That chance is a second spent beside a majority that counts, or beside all the others.
        """
        wiped = np.zeros_like(up)
        for event in self.faults:
            if event["do"] == "restart" and event.get("disk", "kept") != "kept":
                wiped[event.get("controllers", []), event["frame"] : event["frame"] + 1] = True
        majority, behind_frames = np.zeros(up.shape[1], bool), np.zeros(len(up), int)
        for frame, present in enumerate(up.T):
            behind_frames[wiped[:, frame]] = CATCH_UP_S * self._record.second
            majority[frame] = present.all() or (present & (behind_frames <= 0)).sum() > len(up) // 2
            behind_frames -= present & majority[frame]
        return majority

    def spans(self, more_changes=()) -> list[tuple[int, int]]:
        """Stretches of frames in which nothing changes."""
        frames = self._record.frames
        changes = {0, frames, *more_changes, *(event["frame"] for event in self.faults)}
        changes.update(start for start, _, _ in self._stages)
        changes.update(np.flatnonzero(np.diff(self._blocked).any(0)) + 1)
        return list(pairwise(sorted(frame for frame in changes if frame <= frames)))

    def reachable_for(self, seconds: float) -> np.ndarray:
        """By relay and frame. In calm, only maintenance can have left one unreachable more lately."""
        return ~np.array([widened(away, 0, round(seconds * self._record.second)) for away in ~self.reachable])

    def calm(self, settle_s: float) -> np.ndarray:
        """Nothing fails or is lost. What failed earlier may still be down."""
        return self._clear_of(self.troubled | self.loss.any(0), settle_s)

    def calm_for(self, lossy: np.ndarray, running: np.ndarray, settle_s: float) -> np.ndarray:
        """By relay and frame: nothing fails, and no relay on its way down the tree has a `lossy` link."""
        record, beside = self._record, np.zeros_like(self.live)
        for ends, frames in zip(record.links, lossy, strict=True):
            beside[ends] |= frames
        trouble = beside | self.troubled | self._blocked.any(0)
        for epoch in set(running.tolist()) & record.plans.keys() if lossy.any() else ():
            during = slice(*np.searchsorted(running, [epoch, epoch + 1]))
            for relay, row in enumerate(trouble):
                row[during] |= beside[record.path_up(epoch, relay), during].any(0)
        return np.array([self._clear_of(row, settle_s) for row in trouble])

    def settled(self, settle_s: float) -> np.ndarray:
        """Nothing fails. Loss is no failure if the mesh file has it, or if it leaves links usable.

        Without a delay, long bursts are one.
        """
        heavy = self.loss > np.maximum(self._record.launch_loss, USABLE_LOSS)[:, None]
        long_bursts = self.burst_frames > SHORT_BURST_S * self._record.second
        bursty = self._blocked if self._record.delay else long_bursts
        trouble = self.troubled | (heavy | bursty).any(0)
        trouble[0] |= self._record.launch_loss.any()  # that loss, too, has yet to stand
        return self._clear_of(trouble, settle_s)

    def _clear_of(self, trouble, settle_s):
        second = self._record.second
        return ~widened(trouble, round(BACKDATED_S * second), round(settle_s * second))

    def frames_of(self, verb: str, node: int) -> list[int]:
        return [e["frame"] for e in self.faults if e["do"] == verb and node in self.nodes_of(e)]

    def head_end_changes(self) -> list[int]:
        """The frames after which another head-end, or one with a new memory, may be the active one."""
        return [
            event["frame"]
            for event in self.faults
            if (event.get("head_end") and (len(self.head_ends) > 1 or event["do"] in ("restart", "rejoin")))
            or event["do"] == "hand_over"
            or event.get("cables")
        ]

    def all_nodes(self, role: str) -> range:
        relays = len(self._record.names)
        roles = {"relays": range(relays), "controllers": range(relays, self.head_ends[0])}
        return roles.get(role, self.head_ends)

    def nodes_of(self, event: dict) -> list[int]:
        record = self._record
        nodes = [record.index[name] for name in event.get("relays", ())]
        nodes += [len(record.names) + number for number in event.get("controllers", ())]
        head_ends = event.get("head_ends") or [0] * bool(event.get("head_end"))
        return nodes + [self.head_ends[number] for number in head_ends]

    def ways_of(self, event: dict) -> tuple:
        """An index into `way_loss`."""
        record, links = self._record, self.links_of(event)
        named = [*(event.get("links") or ()), *(event.get("backhaul") or ())]
        if not event.get("one_way") or not named:
            return 0 if event.get("one_way") else slice(None), links
        return (record.links[links, 0] != [record.index[sender] for sender, _ in named]) * 1, links

    def links_of(self, event: dict) -> np.ndarray:
        """Those that it names, of either kind. If it has neither list, all that were then on the air."""
        record, on_air = self._record, len(self._record.mesh["links"])
        if event.get("links") is None and event.get("backhaul") is None:
            if record.founders[1] == on_air or event not in self.faults:
                return np.arange(on_air)
            earlier = (each for each in self.faults[: self.faults.index(event)] if each["do"] == "apply")
            ordered = (self.links_of({"links": each["mesh"]["links"]}) for each in earlier)
            return np.arange(max([record.founders[1], *(1 + links.max(initial=-1) for links in ordered)]))
        links = [record.link_number[record.index[a], record.index[b]] for a, b in event.get("links") or ()]
        return np.array(links + record.backhaul_of(event.get("backhaul") or ()), int)
