"""How writes are repeated."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from lanterncast.nodes.controller.effects import Head, SwapStore
from lanterncast.nodes.controller.store import keys, parts
from lanterncast.nodes.controller.store.client import Client
from lanterncast.nodes.controller.store.keys import HEAD, MAX_REQUEST_BYTES, Version, epoch_key


def test_a_large_seed_is_not_sent_again_while_etcd_is_still_reading_it():
    """T59."""
    calls, head = [], msgspec.msgpack.encode(Version(1, Head("run", 1, 0, 1), b""))

    async def call(method, **request):
        calls.append(method)
        await asyncio.sleep(0.3 * (method == "kv/txn"))
        return {"header": {"revision": 1}}

    async def story():
        client = Client(SimpleNamespace(call=call, ended=asyncio.Future()), None)
        await client.seed({HEAD: head, epoch_key(1): bytes(MAX_REQUEST_BYTES // 2)}, 1 << 32, 3)

    asyncio.run(story())
    assert calls.count("kv/txn") == 1


@pytest.mark.parametrize("foundings", [0, 1, 2])
def test_d2407_a_store_remembers_the_generation_in_which_0_5_0_last_wrote_to_it(monkeypatch, foundings):
    async def nothing(*_, **__):
        return {"succeeded": True}

    async def read_range(etcd, key, end):
        return {key: contents[key]} if key in contents else {}, 0

    async def story():
        for _ in range(3):
            await (client := Client(SimpleNamespace(call=nothing, ended=asyncio.Future()), nothing)).open()
            read = await client.read()
            assert read.old_generation == 5
            await client.swap(SwapStore(read.revision, read.head), None)

    old = msgspec.msgpack.encode(Version(revision := (5 << 32) + 9, Head("run", 1, 0, 0), b"12345678"))
    contents = {HEAD: old, keys.REVISION: b"%d" % revision, keys.BASE_REVISION: b"%d" % (5 << 32)}
    for generation in range(7, 7 + foundings):
        contents = keys.rebased(contents, generation << 32, 3)
    monkeypatch.setattr(parts, "read_range", read_range)
    monkeypatch.setattr(parts, "puts", lambda changes: contents.update(changes) or ())
    asyncio.run(story())
