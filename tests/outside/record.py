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
        self.has_rescues = run.get("version", 1) >= 3
        plans = {path.stem: json.loads(path.read_text()) for path in folder.glob("epochs/*.json")}
        self.plans = {int(name): plan for name, plan in plans.items() if name.isdigit()}
        self.second_versions = sorted(name for name in plans if not name.isdigit())
        self.sent, self.lost = read_table(folder / "sent"), read_table(folder / "lost")
        self.pictures, self.served = read_table(folder / "pictures"), read_table(folder / "served")

        self.radio, self.top = self.mesh["radio"], len(self.mesh["layers"])
        self.second = round(1000 / self.radio["frame_ms"])  # in frames
        self.delay = round(run.get("delay_s", 0) * self.second)  # 0 in a record from before there was one
        self.first, self.last = self.report["first_frame"], self.report["last_frame"]
        self.frames = max(self.last, int(self.sent["frame"].max())) + 1
        self.names = [relay["id"] for relay in self.mesh["relays"]]
        self.index = {name: number for number, name in enumerate(self.names)}
        self.gateway = np.array([bool(relay.get("gateway")) for relay in self.mesh["relays"]])
        self.links = np.array([[self.index[a], self.index[b]] for a, b in self.mesh["links"]])
        self.link_number = np.full((len(self.names),) * 2, -1)
        for ends in (self.links.T, self.links.T[::-1]):
            self.link_number[tuple(ends)] = np.arange(len(self.links))
        self.home = {spot["id"]: self.index[spot["relay"]] for spot in self.mesh["access_points"]}
        self.founders = run.get("relays") or len(self.names), run.get("links", len(self.links))
        self._gateways_at_launch = run.get("gateways")
        self.first_grown = run.get("first_grown") or self.founders
        self.stays = _stays(self.mesh["access_points"][: run.get("access_points")], self.events, self.frames)
        self.whole_slots = np.array([layer["slots"] for layer in self.mesh["layers"]])
        self.own_mbps = np.diff([0, *(layer["mbps"] for layer in self.mesh["layers"])])
        self.launch_way_loss = np.zeros((2, len(self.links)), np.float32)
        for a, b, *rates in self.mesh.get("link_loss") or ():
            a, b = self.index[a], self.index[b]
            self.launch_way_loss[self.way(a, b)], self.launch_way_loss[self.way(b, a)] = rates[0], rates[-1]

    def events_and_refusals(self) -> list[dict]:
        """In the order of events.jsonl."""
        lines = list(self.events)
        for place, line in reversed(list(zip(self._places, self.refused, strict=False))):
            lines.insert(place, line)
        return lines

    @property
    def launch_loss(self) -> np.ndarray:
        return self.launch_way_loss.max(0)

    def way(self, sender, hearer) -> tuple:
        """An index for a direction: 0 if it is as the mesh file lists the link, or else 1; and the link."""
        link = self.link_number[sender, hearer]
        return (self.links[link, 0] != sender) * 1, link

    def ladder(self, plan: dict) -> list[int]:
        return plan.get("ladder") or self.whole_slots.tolist()

    def layers_sent(self, plan: dict) -> np.ndarray:
        return np.array([len(plan["relays"].get(name, {}).get("slots", ())) for name in self.names])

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
        for first, epoch in self._first_frames().items():
            found[:, first:] = self.gateways_in(epoch)[:, None]
        return found

    def _first_frames(self) -> dict[int, int]:
        firsts = {0: 0}
        for epoch in sorted(self.meshes):
            firsts[int(self.sent["frame"][self.sent["epoch"] >= epoch].min(initial=self.frames))] = epoch
        return firsts

    def stages(self) -> list[tuple[int, int, np.ndarray]]:
        """Spans of frames, each with the links that had been built. Each begins as its epoch first sends."""
        firsts = self._first_frames()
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
        """The live relays that something from the live, cabled gateways reaches."""
        source, sink = np.concatenate([self.links[usable], self.links[usable][:, ::-1]]).T
        reached = self.gateway & live & cabled
        while (fresh := sink[(reached & passes_on)[source] & live[sink] & ~reached[sink]]).size:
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
        self.faults = [event for event in record.events if event["do"] != "viewers"]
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
        self._blocked = self._blocked_by_bursts()
        self.usable = ~self.cut & ~self._blocked & (self.loss <= USABLE_LOSS)
        self.troubled = ~self.majority | ~self.head_end_live
        self.maintenance = [event for event in self.faults if self._is_maintenance(event)]
        for event in self.faults:
            self.troubled[event["frame"] : event["frame"] + 1] |= event not in self.maintenance
        self.reachable = np.zeros_like(self.live)
        for start, end in self.spans():
            self.reachable[:, start:end] = self.reached(start)[:, None]

    def _is_maintenance(self, event):
        """An order, a new roof's start, or work on a relay that is drained, by the running plan too."""
        if event["do"] in ("drain", "undrain", "guarantee", "apply"):
            return True
        applied = (
            [e["mesh"] for e in self.faults if e["do"] == "apply" and e["frame"] <= event["frame"]]
            if event["do"] == "cut"
            else []
        )
        if applied and event.get("links") and not event.get("cables"):
            return not any(
                ends in applied[-1]["links"] or ends[::-1] in applied[-1]["links"] for ends in event["links"]
            )
        nodes, record, sent = self.nodes_of(event), self._record, self._record.sent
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
        running = sent["epoch"][sent["frame"] <= event["frame"]].max(initial=0)
        return record.marked((running - 1) | 1)[nodes].all()

    def reached(self, frame: int, passes_on: np.ndarray | bool = True) -> np.ndarray:
        """The relays to which video could come in this frame."""
        passes_on = passes_on & ~self.drained[:, frame]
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
        if not event.get("one_way") or event.get("links") is None:
            return 0 if event.get("one_way") else slice(None), links
        ends = np.array([[record.index[name] for name in link] for link in event["links"]], int)
        return record.way(*ends.reshape(-1, 2).T)

    def links_of(self, event: dict) -> list[int] | slice:
        record = self._record
        if event.get("links") is None:
            if record.founders[1] == len(record.links) or event not in self.faults:
                return slice(None)
            earlier = self.faults[: self.faults.index(event)]
            ordered = (self.links_of(each["mesh"]) for each in earlier if each["do"] == "apply")
            return slice(max([record.founders[1], *(1 + max(links, default=0) for links in ordered)]))
        return [record.link_number[record.index[a], record.index[b]] for a, b in event["links"]]
