"""What a new hub hands the replicas that the last one had left in different frames."""

import asyncio
from unittest.mock import Mock

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.feeds import Feed
from lanterncast.emulator.air.takeover import Takeover
from tests.air.rig import line

PHYSICS = air.Physics("run", "", 1, 2, 20)
RECORDER = None


def offer(frame, *words, term=0):
    return air.Resume(PHYSICS, frame, term, [0, 1, 2], {frame: 0}), words


def take_over(offers):
    """Returns the frame at which the hub stands, and what each replica has missed."""
    physics = air.Physics("run", "", 0, 0, 0)
    takeover, prepare = Takeover(physics, 2, Mock(hears=lambda voter: False)), Mock()

    async def come(shard, resume, words):
        def answer(question):
            for word in (*words, question) if isinstance(question, air.Recount) else ():
                takeover.hear(feed, word, shard)

        takeover.hear(feed := Feed(Mock(send=answer), [0, 1]), resume, shard)
        return await takeover.missed_by(feed)

    async def story():
        takeover.puts_off(air.Recall())
        return await asyncio.gather(*(come(n, *each) for n, each in offers.items()), takeover.decide(prepare))

    missed = dict(zip(offers, asyncio.run(story()), strict=False))
    return prepare.call_args.args[1].frame, missed


def test_borders_that_one_replica_was_given_stand_and_the_rest_are_made_from_what_is_left():
    advance = air.Advance(10, b"orders", [air.Forget(1)], {0: b"from the dead too"}, shards=[0, 1, 2])
    played = air.Played(1, 8, {0: b"from the living", 1: b"its own"})
    frame, missed = take_over({0: offer(10, advance), 1: offer(9, played)})
    [handout] = missed[1]
    assert (frame, missed[0], handout.advance) == (10, [], advance)
    assert handout.borders([0, 1]) == {0: b"from the dead too", 1: b"its own"}


def test_a_shard_that_played_on_under_a_deposed_hub_joins_anew():
    assert take_over({0: offer(10, term=6), 1: offer(500)}) == (10, {0: [], 1: None})


def test_a_shard_that_nobody_can_catch_up_joins_anew():
    assert take_over({0: offer(10, air.Advance(10, b"", [])), 1: offer(8)}) == (10, {0: [], 1: None})


def test_a_recorder_is_not_handed_a_frame_whose_rows_have_died_with_their_shard():
    ahead = offer(10, air.Advance(10, b"", [], shards=[0, 1]))
    assert take_over({0: ahead, RECORDER: offer(9)})[1][RECORDER] is None
    assert take_over({0: ahead, 1: offer(9), RECORDER: offer(9)})[1][RECORDER]


def test_a_radio_boots_once_for_each_process_though_two_conductors_switch_it_on():
    first, second = line(offset_ms=2), line(offset_ms=2)
    first.switch_on(3, life=7)
    second.restore([first.snapshot([0])])
    second.switch_on(3, life=7)
    assert second._clocks.offset_ns[3] == first._clocks.offset_ns[3]
    second.switch_on(3, life=8)
    assert second._clocks.offset_ns[3] != first._clocks.offset_ns[3]
