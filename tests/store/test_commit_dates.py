"""Which member's word dates a commit."""

import asyncio

import pytest

from lanterncast.controller.store import reader
from lanterncast.controller.store.keys import Entry
from lanterncast.controller.store.reader import Sighting, earliest_dates


@pytest.mark.parametrize(
    ("sightings", "dates"),
    [
        ([(1, 90, False), (1, 40, True), (1, 95, False)], [(1, 40)]),
        ([(1, 10, False), (1, 40, True)], [(1, 40)]),
        ([(1, 90, False), (1, 60, False), (1, 70, False)], [(1, 60)]),
        ([(1, 50, False), (2, 80, True)], [(1, 50), (2, 80)]),
    ],
    ids=["a late follower", "a follower with a stale clock", "a dead writer", "a new writer"],
)
def test_the_writers_word_counts_or_else_the_earliest(sightings, dates, monkeypatch):
    monkeypatch.setattr(reader, "WRITER_S", 0.05)

    async def read():
        arrivals = asyncio.Queue()
        for epoch, frame, by_writer in sightings:
            arrivals.put_nowait(Sighting(Entry(epoch, "run", b""), frame, by_writer))
        given = earliest_dates(arrivals)
        return [await anext(given) for _ in dates]

    assert [(entry.epoch, frame) for entry, frame in asyncio.run(read())] == dates
