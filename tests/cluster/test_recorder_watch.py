"""W64: the air goes on without a recorder, so the run has to notice that it has none."""

import asyncio
from unittest.mock import Mock

from lanterncast.emulator.air.air_messages import RECORDER, Began, Recorded
from lanterncast.emulator.machines.keeper_messages import Replace
from tests.faults.test_orders import city, counting  # noqa: F401


def play(city, lives):  # noqa: F811
    """For each second, whether the page lists the record; and what the launchers were sent."""

    async def story():
        live, _ = await counting(city)
        live.record.trouble, live.attendance.has_begun, live.launchers.send_all = None, True, Mock()
        unsaved, recorded = [], 0
        for second, works in enumerate(lives):
            for frame in range(100 * second, 100 * second + 100, 10):
                recorded = max(frame - 100, 0) if works else recorded
                live._hear_hub(Began(frame, frame / 100, 0, Recorded(recorded, 1, 0)))
            unsaved.append(any(ailment.kind == "record" for ailment in live.ailments()))
        return unsaved, [call.args[0] for call in live.launchers.send_all.call_args_list]

    return asyncio.run(story())


def test_a_recorder_that_keeps_dying_is_listed_without_a_break_until_one_lasts(city):  # noqa: F811
    unsaved, sent = play(city, [True] * 2 + ([False] * 10 + [True] * 5) * 3 + [True] * 6)
    assert all(unsaved[4:47]) and not unsaved[-1] and not sent


def test_one_that_lags_or_is_back_at_once_is_not(city):  # noqa: F811
    assert play(city, [True] * 40 + [False] + [True] * 2) == ([False] * 43, [])


def test_a_new_one_that_hangs_before_it_has_joined_is_replaced(city):  # noqa: F811
    assert play(city, [True] + [False] * 40)[1] == [Replace(RECORDER, unless_busy=True)]
