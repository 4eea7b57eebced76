"""Visits every state of three controllers and the head-ends, to check the store's rules for founding.

    python -m benchmarks.store_model [--crashes 3] [--commits 1] [--foundings 1] [--head-ends 1]

The rules are the product's own. etcd is taken to be a correct Raft: a cluster commits while a majority of its
members run. Any step may be put off for ever, which covers pauses, partitions and machines that stay away.
Any crash, the head-end's too, may be a power cut, and controller 0 may come back with an empty or damaged
disk, or any version that was ever written. An announcer never dies, which only gives it more chances to be
late. A founding is one step, because its founder proves that all its waits were going on as it asked the
witness. Then `store_resizing_model` is run, for changed numbers of members and damage to most disks.
"""

import argparse
import itertools
import sys
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from benchmarks.store_resizing_model import ResizingModel
from benchmarks.store_search import Breach, search
from lanterncast.nodes.controller.store import rules
from lanterncast.nodes.controller.store.keys import REVISIONS_PER_GENERATION
from lanterncast.nodes.controller.store.statuses import (
    Founding,
    Running,
    Salvaged,
    Statuses,
    Waiting,
    majority,
)
from lanterncast.protocol.messages.store import Level

MEMBER_INDICES = range(3)
PAIRS = list(itertools.combinations(MEMBER_INDICES, 2))
FORGETFUL = 0


class Bounds(NamedTuple):
    crashes: int = 3
    commits: int = 1
    foundings: int = 1
    head_ends: int = 1
    stops: int = 0
    setups: int = 0
    """These two are for `store_witness_model`."""


class Version(NamedTuple):
    revision: int = 0
    history: tuple[int, ...] = ()
    """A name for each commit so far."""
    ancestry: tuple[int, ...] = (0,)


class Bequest(NamedTuple):
    level: Level
    head_ends: int


class Controller(Struct, frozen=True, cache_hash=True):
    cluster: int | None
    """Where its member runs. None while it waits."""
    held: Version
    mark: Level
    watermark: Level | None
    """None while it is not trusted."""
    admitted_to: int | None = None
    damage: str = ""
    mark_head_ends: int = 1
    is_copy: bool = False
    """It was restored with a version that another place may have written."""


class Cluster(Struct, frozen=True, cache_hash=True):
    founding: Founding
    seed: Version
    written: tuple[Version, ...] = ()
    settled: Version = Version()
    """What it announces, or has announced. That is at first only its generation."""
    halves_left: int = 2
    """Of the announcement: the witness or every disk, and a majority of watermarks."""
    risen: frozenset[int] = frozenset()

    @property
    def level(self) -> Level:
        return Level(self.settled.revision, self.founding.generation)


class State(Struct, frozen=True):
    members: tuple[Controller, ...]
    clusters: tuple[Cluster, ...]
    witnesses: tuple[Level | None, ...]
    shown: Version
    left: Bounds
    disk_lost: bool = False
    was_set_up: bool = False
    stopped: frozenset[int] = frozenset()
    bequests: tuple[Bequest | None, ...] = (None, None)

    @property
    def running_witnesses(self) -> list[tuple[int, Level | None]]:
        return [each for each in enumerate(self.witnesses) if each[0] not in self.stopped]

    def with_member(self, member_index: int, **changes: object) -> "State":
        changes = ({"damage": "", "is_copy": False} if "held" in changes else {}) | changes
        members = (
            *self.members[:member_index],
            replace(self.members[member_index], **changes),
            *self.members[member_index + 1 :],
        )
        return replace(self, members=members)

    def with_cluster(self, index: int, **changes: object) -> "State":
        changed = replace(self.clusters[index], **changes)
        return replace(self, clusters=(*self.clusters[:index], changed, *self.clusters[index + 1 :]))

    def with_witness(self, number: int, level: Level | None) -> "State":
        return replace(self, witnesses=(*self.witnesses[:number], level, *self.witnesses[number + 1 :]))

    def spend(self, what: str) -> "State":
        return replace(self, left=self.left._replace(**{what: getattr(self.left, what) - 1}))


Step = tuple[tuple[object, ...], State]


class Model:
    """A mutation overrides one of the members that come before `_announce`."""

    halves = ("vouch", "rise")
    announces_generation = True
    disks_to_mark = len(MEMBER_INDICES)
    rebooted_watermark: Level | None = None
    rebooted_witness: Level | None = None

    def founding(self, statuses: Statuses, witnessed: Level | None, head_ends: int) -> Founding | None:
        return rules.founding("", statuses, len(MEMBER_INDICES), witnessed, head_ends)

    def testimony(self, watermarks: Sequence[Level | None]) -> Level | None:
        return rules.testimony(watermarks)

    def may_rise(self, own: Controller, cluster: int) -> bool:
        return own.cluster == cluster

    def _announce(self, state: State, index: int, cluster: Cluster) -> Iterator[Step]:
        level, vouching = cluster.level, self.halves[-cluster.halves_left] == "vouch"
        needs_marks = cluster.risen or (cluster.founding.resizes and not cluster.written)
        for number, witness in state.running_witnesses if vouching and not needs_marks else ():
            told = state.with_witness(number, witness and witness.joined(level))
            yield ("tell witness", number, level), _half_done(told, index)
        for member_index, own in enumerate(state.members):
            if member_index not in cluster.risen and self.may_rise(own, index):
                mark = own.mark.joined(level) if vouching else own.mark
                after = state.with_member(
                    member_index, mark=mark, watermark=own.watermark and own.watermark.joined(level)
                )
                if len(cluster.risen) + 1 == (
                    self.disks_to_mark if vouching else majority(len(MEMBER_INDICES))
                ):
                    after = _half_done(after, index)
                else:
                    after = after.with_cluster(index, risen=cluster.risen | {member_index})
                yield ("mark" if vouching else "rise", member_index, level), after

    def _crash(self, state: State) -> Iterator[Step]:
        if not state.left.crashes:
            return
        state = state.spend("crashes")
        for number, _ in state.running_witnesses:
            yield ("cut the power of head-end", number), state.with_witness(number, self.rebooted_witness)
        versions = [Version(), *(version for cluster in state.clusters for version in cluster.written)]
        for member_index, own in enumerate(state.members):
            after = ended_wait(state, member_index).with_member(member_index, cluster=None, admitted_to=None)
            for verb, watermark in ("crash", own.watermark), ("cut the power of", self.rebooted_watermark):
                crashed = after.with_member(member_index, watermark=watermark)
                yield (verb, member_index), crashed
                for held in versions if member_index == FORGETFUL else ():
                    restored = replace(
                        crashed.with_member(
                            member_index, held=held, mark=Level(), is_copy=own.is_copy or held != own.held
                        ),
                        disk_lost=True,
                    )
                    yield (verb, member_index, "and restore", held), restored
                    if not held.revision:
                        yield (
                            (verb, member_index, "and damage it"),
                            restored.with_member(member_index, damage="garbled"),
                        )

    def _wait(self, state: State) -> Iterator[Step]:
        statuses = {
            member_index: Waiting(
                str(member_index),
                Salvaged(
                    own.held.revision,
                    own.damage,
                    own.watermark,
                    own.mark,
                    len(MEMBER_INDICES),
                    mark_head_ends=own.mark_head_ends,
                    ancestry=own.held.ancestry,
                    writer=None if own.is_copy else member_index,
                ),
            )
            for member_index, own in enumerate(state.members)
            if own.cluster is None
        }
        running = {own.cluster for own in state.members if own.cluster is not None}
        for member_index, status in statuses.items():
            if (admitted_to := state.members[member_index].admitted_to) is not None:
                yield ("rejoin", member_index), _started(state, member_index, admitted_to)
            for index in running:
                if rules.offered_founding(status, {0: Running(state.clusters[index].founding)}):
                    yield ("join", member_index), _started(state, member_index, index)
        for present in (*PAIRS, MEMBER_INDICES):
            if statuses.keys() >= set(present):
                yield from self._found(
                    state, {member_index: statuses[member_index] for member_index in present}
                )

    def _found(self, state: State, statuses: Statuses) -> Iterator[Step]:
        held = {state.members[member_index].held for member_index in statuses}
        answers = itertools.product(*((None, witness) for witness in state.witnesses))
        for witnessed in dict.fromkeys(map(self.testimony, answers)):
            founding = self.founding(statuses, witnessed, len(state.witnesses))
            if witnessed and not founding and not (state.disk_lost or state.was_set_up):
                raise Breach(f"{list(statuses)} have their disks and the witness, and still wait")
            for seed in (each for each in held if founding and each.revision == max(held).revision):
                _check_extends(seed, state.shown)
                if founding and state.left.foundings:
                    cluster = Cluster(
                        founding, seed, halves_left=len(self.halves) * self.announces_generation
                    )
                    after = replace(state.spend("foundings"), clusters=(*state.clusters, cluster))
                    for founder in statuses:
                        yield ("found", founder, founding), _started(after, founder, len(state.clusters))

    def _work(self, state: State, index: int, cluster: Cluster) -> Iterator[Step]:
        if cluster.halves_left:
            yield from self._announce(state, index, cluster)
        running = [member_index for member_index, own in enumerate(state.members) if own.cluster == index]
        if len(running) < majority(len(MEMBER_INDICES)) or (cluster.halves_left and not cluster.written):
            return
        generation, after = cluster.founding.generation, state
        if cluster.written:
            head = cluster.written[-1]
            version, after = (
                Version(head.revision + 1, (*head.history, state.left.commits), head.ancestry),
                state.spend("commits"),
            )
            yield from self._settle(state, index, head, running)
        elif any(other.written and other.founding.generation >= generation for other in state.clusters):
            raise Breach(f"generation {generation} is no newer than one that has written")
        else:
            seed = cluster.seed
            version = Version(
                generation * REVISIONS_PER_GENERATION, seed.history, (*seed.ancestry, seed.revision)
            )
        # At first only one disk knows that a write is committed.
        for member_index in running if after.left.commits >= 0 else ():
            written = after.with_cluster(index, written=(*cluster.written, version))
            yield ("write", member_index, version), written.with_member(member_index, held=version)

    def _settle(self, state: State, index: int, head: Version, running: list[int]) -> Iterator[Step]:
        cluster = state.clusters[index]
        for pair in itertools.combinations(running, 2):
            settled = state.with_member(pair[0], held=head).with_member(pair[1], held=head)
            if cluster.settled != head:
                begun = settled.with_cluster(
                    index, settled=head, halves_left=len(self.halves), risen=frozenset()
                )
                yield ("settle", pair), begun
                continue
            for number, witness in state.running_witnesses:
                if witness is None:
                    yield ("trust witness", number, pair), settled.with_witness(number, cluster.level)
            for member_index, own in enumerate(state.members):
                if own.cluster is None:
                    yield ("admit", member_index), settled.with_member(member_index, admitted_to=index)
                elif member_index in pair and own.watermark is None:
                    yield (
                        ("trust", member_index),
                        settled.with_member(member_index, watermark=cluster.level),
                    )

    def steps(self, state: State) -> Iterator[Step]:
        clusters = (self._work(state, *each) for each in enumerate(state.clusters))
        return itertools.chain(self._crash(state), self._wait(state), *clusters)

    def explore(self, bounds: Bounds) -> int:
        """The number of states. Raises `Breach`, with the shortest story that leads to one."""
        first = Version(REVISIONS_PER_GENERATION)
        cluster = Cluster(Founding("", (None,) * len(MEMBER_INDICES)), first, (first,), first, halves_left=0)
        members = tuple(
            Controller(0, first, Level(0, 1), cluster.level, mark_head_ends=bounds.head_ends)
            for _ in MEMBER_INDICES
        )
        start = State(members, (cluster,), (cluster.level,) * bounds.head_ends, first, bounds)
        return search(start, self.steps)


def _half_done(state: State, index: int) -> State:
    cluster = state.clusters[index]
    state = state.with_cluster(index, halves_left=cluster.halves_left - 1, risen=frozenset())
    if cluster.halves_left > 1 or not cluster.written:
        return state
    lower, higher = sorted([state.shown, cluster.settled])
    _check_extends(higher, lower)
    return replace(state, shown=higher)


def _check_extends(later: Version, shown: Version) -> None:
    if later.history[: len(shown.history)] != shown.history:
        raise Breach(f"{later} has lost what was shown in {shown}")


def ended_wait(state: State, member_index: int) -> State:
    """Every wait of a place has one name here, so the foundings forget those that are over."""
    for index, cluster in enumerate(state.clusters):
        if cluster.founding.waits[member_index]:
            waits = tuple(
                None if other == member_index else wait for other, wait in enumerate(cluster.founding.waits)
            )
            state = state.with_cluster(index, founding=replace(cluster.founding, waits=waits))
    return state


def _started(state: State, member_index: int, index: int) -> State:
    own, level = state.members[member_index], Level(0, state.clusters[index].founding.generation)
    watermark = own.watermark and own.watermark.joined(level)
    return ended_wait(state, member_index).with_member(
        member_index,
        cluster=index,
        mark=own.mark.joined(level),
        watermark=watermark,
        admitted_to=None,
        mark_head_ends=len(state.witnesses),
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in Bounds._field_defaults.items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    try:
        print(f"{Model().explore(Bounds(**vars(parser.parse_args()))):,} states, and no breach")
        print(f"{ResizingModel().explore(runs=3, faults=1):,} states of resizing, and no breach")
    except Breach as breach:
        print(breach)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
