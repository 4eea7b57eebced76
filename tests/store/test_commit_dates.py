"""Which member's word dates a commit."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from benchmarks.store_rig import commit_of
from lanterncast.nodes.controller.effects import (
    Head,
    ReadStore,
    StoreFailed,
    StoreRead,
    StoreSwapped,
    SwapStore,
)
from lanterncast.nodes.controller.store import reader
from lanterncast.nodes.controller.store.etcd import EtcdError
from lanterncast.nodes.controller.store.keys import Entry, epoch_key
from lanterncast.nodes.controller.store.reader import Readers, Sighting, earliest_dates
from lanterncast.nodes.controller.store.store import Store


@pytest.mark.parametrize(
    ("sightings", "dates"),
    [
        ([(1, 90, None), (1, 40, 38), (1, 95, None)], [(1, 40)]),
        ([(1, 10, None), (1, 40, 38)], [(1, 40)]),
        ([(1, 39, None), (1, 95, 38)], [(1, 39)]),
        ([(1, 90, None), (1, 60, None), (1, 70, None)], [(1, 60)]),
        ([(1, 50, None), (2, 80, 78)], [(1, 50), (2, 80)]),
    ],
    ids=[
        "a late follower",
        "a follower with a stale clock",
        "D9: a paused writer",
        "a dead writer",
        "a new writer",
    ],
)
def test_the_writers_word_counts_or_else_the_earliest(sightings, dates, monkeypatch):
    monkeypatch.setattr(reader, "WRITER_S", 0.05)

    async def read():
        arrivals = asyncio.Queue()
        for epoch, frame, proposed in sightings:
            arrivals.put_nowait(Sighting(Entry(epoch, "run", b""), frame, proposed))
        given = earliest_dates(arrivals)
        return [await anext(given) for _ in dates]

    assert [(entry.epoch, frame) for entry, frame in asyncio.run(read())] == dates


@pytest.mark.parametrize("asked", [ReadStore(), SwapStore(6, Head("run", 1, 0, 3), commit_of(3))])
def test_nothing_is_answered_if_etcd_crashes_before_the_record_is_told(asked, tmp_path):
    """D9."""
    client = AsyncMock()
    client.swap.return_value, client.read.return_value = StoreSwapped(7), StoreRead(7, None, commit_of(3))
    client.entries_after.side_effect = EtcdError("etcd has ended")
    store = Store(SimpleNamespace(controllers=[0], head_ends=[0], run_id="run"), 0, tmp_path, None, None)
    store._member = SimpleNamespace(is_open=True, client=client, bulk=1)
    assert asyncio.run(store.perform(asked)) == StoreFailed(refused=False)


def test_a_follower_dates_a_commit_by_when_it_was_asked_to_keep_it():
    """D9: it tells the reader up to half a second later, and the writer may have died unheard."""
    readers, channel, entry = Readers("run"), Mock(), Entry.of(commit_of(3), "run")
    readers._sent_epochs[channel], readers.frame = 0, 40
    readers.learn({epoch_key(3): msgspec.msgpack.encode(entry)})
    readers.frame = 66
    asyncio.run(readers.update(SimpleNamespace(entries_after=AsyncMock(return_value=[entry]))))
    channel.send.assert_called_once_with(Sighting(entry, 40, newest=3))
