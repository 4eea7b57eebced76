"""Adds to `store_model` what can happen to a head-end as the store's witness.

    python -m benchmarks.store_witness_model

A question may reach it by way of other nodes, at any later time, and its answer may be lost. To be told to
forget is to lose power, as far as the store goes. Its keeper may end in good order, and hand its watermark
on. The cluster may be set up again with the other number of head-ends, which stops every keeper; and one that
is stopped may stay so throughout. To keep the states few, crashes come only after the last setup, and late
questions only in histories that have none.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from benchmarks.store_model import MEMBER_INDICES, Bequest, Bounds, Model, State, Step, ended_wait
from lanterncast.protocol.messages.store import Level


class WitnessModel(Model):
    """A mutation overrides one of the members that come before `steps`."""

    def hear_round(self, witness: Level | None, level: Level) -> Level | None:
        return witness and witness.joined(level)

    def inherit(self, bequest: Bequest | None, head_ends: int) -> tuple[Level | None, Bequest | None]:
        """What a keeper starts with, and what then still lies in the machine's memory."""
        return bequest.level if bequest and bequest.head_ends == head_ends else None, None

    def steps(self, state: State) -> Iterator[Step]:
        for label, after in super().steps(state):
            if after.left.crashes == state.left.crashes or not state.left.setups:
                yield label, after
        for number, witness in enumerate(state.witnesses):
            if number in state.stopped:
                level, rest = self.inherit(state.bequests[number], len(state.witnesses))
                started = _bequeathed(replace(state, stopped=state.stopped - {number}), number, rest)
                yield ("start head-end", number, level), started.with_witness(number, level)
                continue
            if state.left.stops:
                yield ("stop head-end", number), _stopped(state.spend("stops"), number)
            for level in () if state.left.setups or state.was_set_up else _asked(state):
                risen = self.hear_round(witness, level)
                yield ("a question comes round to", number, level), state.with_witness(number, risen)
        if state.left.setups:
            yield ("set up with", 3 - len(state.witnesses), "head-ends"), _set_up_again(state.spend("setups"))


def _asked(state: State) -> Iterator[Level]:
    """The first and the latest that each cluster has announced."""
    for cluster in state.clusters:
        yield from (Level(0, cluster.founding.generation), cluster.level)


def _bequeathed(state: State, number: int, bequest: Bequest | None) -> State:
    return replace(state, bequests=(*state.bequests[:number], bequest, *state.bequests[number + 1 :]))


def _stopped(state: State, number: int) -> State:
    """A keeper writes over nothing that is there."""
    level = state.witnesses[number]
    bequest = state.bequests[number] or (Bequest(level, len(state.witnesses)) if level else None)
    state = _bequeathed(state.with_witness(number, None), number, bequest)
    return replace(state, stopped=state.stopped | {number})


def _set_up_again(state: State) -> State:
    for number in range(len(state.witnesses)):
        state = _stopped(state, number)
    for member_index in MEMBER_INDICES:
        state = ended_wait(state, member_index).with_member(
            member_index, cluster=None, admitted_to=None, watermark=None
        )
    count = 3 - len(state.witnesses)
    clusters = tuple(replace(each, halves_left=0, risen=frozenset()) for each in state.clusters)
    return replace(
        state, clusters=clusters, witnesses=(None,) * count, stopped=frozenset(range(count)), was_set_up=True
    )


if __name__ == "__main__":
    for bounds in (Bounds(crashes=2, stops=2), Bounds(crashes=1, setups=2), Bounds(1, head_ends=2, setups=1)):
        print(f"{bounds}: {WitnessModel().explore(bounds):,} states, and no breach")
