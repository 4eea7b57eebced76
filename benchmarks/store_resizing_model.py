"""A model of runs that follow one another on the same folders, with any number of controllers each.

The rules for founding are the product's own. A run has any majority of its controllers and a witness, or all
of them. The folders that it leaves out are at hand or not. It may end at any point: when only some marks are
written, or only some disks have its commit. Between runs any disks may be damaged, and one may be emptied.
What has been shown must never be lost, and a run with every folder at hand and intact must never be refused.
Left out is damage to most disks of a store that is halfway through growing, which can go unnoticed.
"""

import itertools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace

from benchmarks.store_search import Breach, Label, search
from lanterncast.nodes.controller.store import rules
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.controller.store.statuses import Founding, Salvaged, Statuses, Waiting, majority
from lanterncast.protocol.messages.store import Level


class Folder(NamedTuple):
    history: tuple[int, ...] = ()
    """The generation of each commit so far."""
    member_count: int = 0
    marked: int = 0
    mark_member_count: int = 0
    damage: str = ""

    @property
    def revision(self) -> int:
        return max(self.history, default=0) * REVISIONS_PER_GENERATION


class State(NamedTuple):
    folders: tuple[Folder, ...]
    runs: int
    faults: int
    shown: tuple[int, ...] = ()
    shown_by: int = 0
    """So many members."""
    witnessed: Level = Level()
    is_harmed: bool = False
    has_emptied: bool = False

    def with_folders(self, which: Iterable[int], **changes: object) -> "State":
        folders = list(self.folders)
        for member_index in which:
            folders[member_index] = folders[member_index]._replace(**changes)  # type: ignore[arg-type]
        return self._replace(folders=tuple(folders))


def _subsets(member_count: tuple[int, ...], least: int) -> Iterator[tuple[int, ...]]:
    for size in range(least, len(member_count) + 1):
        yield from itertools.combinations(member_count, size)


class ResizingModel:
    """A mutation overrides one of the members that come before `explore`."""

    keeps_seed = True

    def salvaged(self, folder: Folder) -> Salvaged:
        mark = Level(0, folder.marked)
        return Salvaged(
            folder.revision, folder.damage, None, mark, folder.member_count, folder.mark_member_count
        )

    def founding(self, statuses: Statuses, member_count: int, witnessed: Level | None) -> Founding | None:
        return rules.founding("", statuses, member_count, witnessed)

    def explore(self, runs: int, faults: int, counts: tuple[int, ...] = (1, 2, 3, 5)) -> int:
        def steps(state: State) -> Iterator[tuple[Label, State]]:
            yield from self._harm(state)
            for member_count in counts if state.runs else ():
                for present in _subsets(tuple(range(member_count)), majority(member_count)):
                    for at_hand in (True, False) if 0 in present else (False,):
                        yield from self._run(state, member_count, present, at_hand)

        return search(State((Folder(),) * max(counts), runs, faults), steps)

    def _harm(self, state: State) -> Iterator[tuple[Label, State]]:
        if not (state.faults and state.runs):
            return
        after = state._replace(faults=state.faults - 1, is_harmed=True)
        for member_index, folder in enumerate(state.folders):
            if folder != Folder() and (
                folder.mark_member_count <= state.shown_by or (not state.is_harmed and state.shown_by >= 3)
            ):
                yield (
                    ("damage", member_index),
                    after.with_folders([member_index], history=(), member_count=0, damage="garbled"),
                )
                if not state.has_emptied and state.shown_by >= 3:
                    emptied = after.with_folders([member_index], **Folder()._asdict())
                    yield ("empty", member_index), emptied._replace(has_emptied=True)

    def _run(
        self, state: State, member_count: int, present: tuple[int, ...], at_hand: bool
    ) -> Iterator[tuple[Label, State]]:
        used = {member_index for member_index, folder in enumerate(state.folders) if folder != Folder()}
        if used and used.isdisjoint(present) and not at_hand:
            return  # Nothing tells this from a new store.
        retired = range(member_count, len(state.folders)) if at_hand else range(0)
        disks = {
            member_index: self.salvaged(state.folders[member_index]) for member_index in (*present, *retired)
        }
        if at_hand:
            disks[0] = replace(
                disks[0], retired={member_index: disks[member_index] for member_index in retired}
            )
        statuses = {member_index: Waiting(str(member_index), disks[member_index]) for member_index in present}
        founding = self.founding(
            statuses, member_count, state.witnessed if len(present) < member_count and state.shown else None
        )
        label = (f"run {member_count} with", present, "and the other folders" * at_hand)
        if not founding:
            if at_hand and len(present) == member_count and not state.is_harmed:
                raise Breach(f"{' '.join(map(str, label))} is refused")
            return
        best = max(
            (state.folders[member_index] for member_index in disks), key=lambda folder: folder.revision
        )
        seed = best.history
        if seed[: len(state.shown)] != state.shown:
            raise Breach(f"{' '.join(map(str, label))} has lost what was shown in {state.shown}")
        generation, history = founding.generation, (*seed, founding.generation)
        for marked in _subsets(present, 1) if state.runs > 1 else ():
            begun = state._replace(runs=state.runs - 1).with_folders(
                marked, marked=generation, mark_member_count=member_count
            )
            if seed and founding.resizes and self.keeps_seed:
                begun = begun.with_folders(marked, history=seed, member_count=best.member_count, damage="")
            yield (*label, "marks", marked), begun
            if len(marked) >= (member_count if founding.resizes else majority(member_count)):
                begun = begun._replace(witnessed=state.witnessed.joined(Level(0, generation)))
                for keeping in _subsets(marked, 1):
                    after = begun.with_folders(keeping, history=history, member_count=member_count, damage="")
                    if len(keeping) >= majority(member_count):
                        level = Level(generation * REVISIONS_PER_GENERATION, generation)
                        after = after._replace(
                            shown=history, shown_by=member_count, witnessed=level.joined(state.witnessed)
                        )
                    yield (*label, "marks", marked, "keeps on", keeping), after
