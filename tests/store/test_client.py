"""How writes are repeated."""

import asyncio
from types import SimpleNamespace

import msgspec

from lanterncast.nodes.controller.effects import Head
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
