"""When each relay and link came to be. mesh.json lists them all, in the order in which `apply` added them.

What a mesh adds carries packets, and interferes, from the first frame of the epoch that brings it in.
A relay gains or loses its cable in that frame too. mesh.json calls it a gateway if it ever was one.
A backhaul link's new capacity, loss and delay hold from the `apply` itself.
"""

import dataclasses
from bisect import bisect_right
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from lanterncast.model.alteration import alteration, altered, differences
from lanterncast.model.backhaul import Backhaul, BackhaulEntry, backhaul_link, read_backhaul
from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link, Mesh
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.plan import Plan
from lanterncast.record.meshes import mesh_files
from lanterncast.tools.audit.extent import Extent
from lanterncast.tools.audit.spans import FOREVER, Span, covers, held_at, lasting, union
from lanterncast.tools.audit.tables import windows


class Size(NamedTuple):
    """So many of the first in mesh.json."""

    relays: int
    links: int


class Stage(NamedTuple):
    frame: int
    epoch: int
    size: Size
    unplugged: frozenset[int]
    """The gateways of mesh.json that are ordinary relays meanwhile."""
    backhaul: tuple[Backhaul, ...]
    """The links that have been brought in, as the epoch's mesh rates them."""


class Growth:
    def __init__(
        self, extent: Extent, mesh: Mesh, wanted: Sequence[tuple[int, Mesh]], first_frames: Mapping[int, int]
    ) -> None:
        """`wanted` has the frame and the document of each `apply`. Some epochs' `first_frames` are known."""
        info, self._mesh, self._first_frames = extent.info, mesh, first_frames
        self.at_launch = size = Size(len(mesh.relays[: info.relays]), len(mesh.links[: info.links]))
        self.applied: list[tuple[int, Mesh]] = []
        """The same, with the positions of mesh.json."""
        for frame, document in wanted:
            new = altered(mesh, alteration(mesh, document))
            if any(each.relays or each.links or each.cabled or each.backhaul for each in new.revisions):
                raise UserError(f"mesh.json lacks relays or links that the apply of frame {frame} added")
            self.applied.append((frame, new))
        first = info.first_grown or _unnamed(mesh, [new for _, new in self.applied], extent)
        self._least = Size(*map(max, size, first))
        """Of any mesh but the one at launch."""
        self._ordered = [(0, size)]
        for frame, new in self.applied:
            self._ordered.append((frame, size := Size(*map(max, size, self._least, _size_of(new)))))
        founding = mesh.backhaul if info.backhaul is None else _founding_backhaul(mesh, info.backhaul)
        self._rated = [(0, founding)]
        """The backhaul links that had been ordered by each frame, with their latest ratings."""
        for frame, new in self.applied:
            if (rated := _with(self._rated[-1][1], new.standing_backhaul)) != self._rated[-1][1]:
                self._rated.append((frame, rated))
        self.files = mesh_files(extent.directory)
        self.lacking = sorted(set(info.mesh_epochs) - self.files.keys())
        """The epochs whose mesh is lost. Each is taken to have brought in all that had been ordered."""
        later = set(mesh.gateways).difference(info.gateways or mesh.gateways)
        unplugged = frozenset(relay for relay in later if relay < self.at_launch.relays)
        self.stages = [Stage(0, 0, self.at_launch, unplugged, founding)]
        self._of_stage = lru_cache(2)(self._cut_down)
        has_changed = (
            max(size, self._least) > self.at_launch or later or any(new.uncabled for _, new in self.applied)
        )
        awaited = sorted([*self.files, *self.lacking]) if has_changed or info.backhaul is not None else []
        for _, fields in extent.lines("commits.jsonl") if awaited else ():
            epoch, seen = fields.get("epoch"), fields.get("frame")
            # A size cap may have taken a mesh's own line.
            while isinstance(epoch, int) and isinstance(seen, int) and awaited and awaited[0] <= epoch:
                self._note_commit(extent, awaited.pop(0), seen)

    def first_frames(self, end: int) -> dict[int, int]:
        """Returns those of the stages before this frame, by their epochs."""
        return {stage.epoch: stage.frame for stage in self.stages[1:] if stage.frame < end}

    def ordered_by(self, frame: int) -> Size:
        return self._ordered[bisect_right(self._ordered, frame, key=lambda each: each[0]) - 1][1]

    @property
    def rerated_frames(self) -> list[int]:
        return [frame for frame, _ in self._rated[1:]]

    def unbuilt_in(self, frame: int) -> frozenset[Link]:
        stage = self._stage_in(frame)
        return self._beyond(stage.size, stage.backhaul)

    def unordered_in(self, frame: int) -> frozenset[Link]:
        return self._beyond(self.ordered_by(frame), held_at(self._rated, frame))

    def _beyond(self, size: Size, backhaul: tuple[Backhaul, ...]) -> frozenset[Link]:
        names = {each.name for each in self._mesh.backhaul}.difference(each.name for each in backhaul)
        return frozenset(self._mesh.links[size.links :]).union(names)

    def unplugged_in(self, frame: int) -> frozenset[int]:
        return self._stage_in(frame).unplugged

    def cabled_spans(self) -> dict[int, list[Span]]:
        """When each was a gateway that has not always been one."""
        spells = list(lasting([(stage.frame, stage.unplugged) for stage in self.stages]))
        return {
            relay: union((start, end) for start, end, unplugged in spells if relay not in unplugged)
            for relay in frozenset().union(*(stage.unplugged for stage in self.stages))
        }

    def mesh_in(self, frame: int) -> Mesh:
        return self._of_stage(self._stage_in(frame))

    def mesh_of(self, epoch: int, rescue: Plan | None = None) -> Mesh:
        """It has every relay, but those still to come have no link and no cable.

        A rescue is as installed. It floods, so a gateway that has lost its cable stays a root of its tree.
        """
        stage = next((s for s in reversed(self.stages) if s.epoch <= epoch), self.stages[0])
        roots = {
            r for r in stage.unplugged if rescue and rescue.rows[r].slots and rescue.rows[r].parent is None
        }
        return self._of_stage(stage._replace(unplugged=stage.unplugged - roots))

    def backhaul_in(self, frame: int) -> tuple[Backhaul, ...]:
        """Returns every link as it was rated then, or else as it would first be."""
        later = (each for _, rated in reversed(self._rated) for each in rated)
        return _with(self._mesh.backhaul, (*later, *held_at(self._rated, frame)))

    def ratings_in(self, frame: int) -> dict[Link, Backhaul]:
        """A link that an `apply` changes has its new rating from that event's frame on."""
        return {each.name: each for each in self.backhaul_in(frame)}

    def birth_frame(self, relay: int) -> int:
        return next((stage.frame for stage in self.stages if relay < stage.size.relays), FOREVER)

    def _stage_in(self, frame: int) -> Stage:
        return next(stage for stage in reversed(self.stages) if stage.frame <= frame)

    def _note_commit(self, extent: Extent, epoch: int, frame: int) -> None:
        told = next((Size(*size) for at, *size in extent.info.mesh_sizes if at == epoch), None)
        if told and epoch in self.files:  # What the mesh names was brought in, whatever run.json says.
            told = Size(*map(max, told, self._named_by(load_mesh(self.files[epoch], recorded=True))))
        ordered_in = self._ordered_in(epoch, frame) if epoch in self.files and not told else frame
        size = told or max(self._least, self.ordered_by(ordered_in))
        last = self.stages[-1]
        unplugged = self._unplugged_by(epoch, frame, last.unplugged)
        backhaul = held_at(self._rated, frame)
        if self._mesh.backhaul and epoch in self.files:
            file = load_mesh(self.files[epoch], recorded=True)
            backhaul = _with(
                last.backhaul, altered(self._mesh, alteration(self._mesh, file)).standing_backhaul
            )
        backhaul = _with(self._mesh.backhaul[: dict(extent.info.backhaul_sizes).get(epoch, 0)], backhaul)
        if size > last.size or (unplugged, backhaul) != (last.unplugged, last.backhaul):
            first = self._first_frames.get(epoch) or _first_frame(extent, epoch, frame)
            self.stages.append(Stage(first, epoch, max(size, last.size), unplugged, backhaul))

    def _unplugged_by(self, epoch: int, frame: int, before: frozenset[int]) -> frozenset[int]:
        """A roof that is removed stays as it was."""
        mesh, ordered = self._mesh, [new for at, new in self.applied if at <= frame]
        if epoch in self.files:
            ordered.append(altered(mesh, alteration(mesh, load_mesh(self.files[epoch], recorded=True))))
        return ordered[-1].uncabled | before & ordered[-1].retired if ordered else before

    def _ordered_in(self, epoch: int, frame: int) -> int:
        """A commit brings in all that was ordered up to the same mesh, even what that has removed again."""
        file = load_mesh(self.files[epoch], recorded=True)
        same = (at for at, new in reversed(self.applied) if at <= frame and not differences(file, new))
        named = self._named_by(file)
        enough = (
            at for at, size in self._ordered if size.relays >= named.relays and size.links >= named.links
        )
        return max(next(same, 0), next(enough, 0))

    def _named_by(self, file: Mesh) -> Size:
        return _size_of(altered(self._mesh, alteration(self._mesh, file)))

    def _cut_down(self, stage: Stage) -> Mesh:
        mesh, size = self._mesh, stage.size
        mesh = mesh.with_gateways(r for r in mesh.gateways if r < size.relays and r not in stage.unplugged)
        if size.links < len(mesh.links) or stage.backhaul != mesh.backhaul:
            return dataclasses.replace(mesh, links=mesh.links[: size.links], backhaul=stage.backhaul)
        return mesh


def _with(links: Iterable[Backhaul], later: Iterable[Backhaul]) -> tuple[Backhaul, ...]:
    return tuple({each.name: each for each in (*links, *later)}.values())


def _founding_backhaul(mesh: Mesh, entries: list[BackhaulEntry]) -> tuple[Backhaul, ...]:
    index, names = mesh.relay_index, {each.name for each in mesh.backhaul}
    for a, b in (entry.ends for entry in entries):
        if backhaul_link(index.get(a, -1), index.get(b, -1)) not in names:
            raise UserError(f"mesh.json lacks the backhaul link from {a!r} to {b!r}, which run.json has")
    return read_backhaul(entries, index)


def _size_of(mesh: Mesh) -> Size:
    standing = set(mesh.standing_links)
    return Size(
        1 + max(relay for relay in range(len(mesh.relays)) if relay not in mesh.retired),
        max((count for count, ends in enumerate(mesh.links, 1) if ends in standing), default=0),
    )


def _unnamed(mesh: Mesh, applied: list[Mesh], extent: Extent) -> Size:
    """Up to the last that no `apply` names. If none is lost, an earlier run has added and removed those."""
    if not applied or not extent.finished or extent.lost_ends:
        return Size(0, 0)
    relays = frozenset.intersection(*(new.retired for new in applied))
    links = set(mesh.links).difference(*(new.standing_links for new in applied))
    counts = (count for count, ends in enumerate(mesh.links, 1) if ends in links)
    return Size(1 + max(relays, default=-1), max(counts, default=0))


def _first_frame(extent: Extent, epoch: int, committed: int) -> int:
    """In which it or a later one was sent. Where the air's record is missing, that of its commit."""
    if not covers(extent.air, committed):
        return committed
    for window in windows(extent.packets, committed, FOREVER):
        parts = (table.read(*window) for table in extent.packets)
        if len(frames := np.concatenate([rows["frame"][rows["epoch"] >= epoch] for rows in parts])):
            return int(frames.min())
    return FOREVER
