"""The head-end as the store's witness: it remembers how far the store has got, when controllers cannot.

Invariant: no answer is sent before the watermark has risen to the question's level.
"""

import asyncio
import contextlib

from lanterncast.protocol.messages.store import WITNESS, Testify, Testimony
from lanterncast.protocol.net.config import Address, Cluster
from lanterncast.protocol.net.connections import REDIAL_S, dial
from lanterncast.protocol.net.transport import packed, receive
from lanterncast.protocol.net.watermark import Watermark


def testify(watermark: Watermark, question: Testify) -> Testimony:
    if question.forgets == watermark.name:
        watermark.forget()
    watermark.rise(question.level)
    if question.trusts == watermark.name:
        watermark.trust()
    return Testimony(watermark.level, watermark.name)


async def bear_witness(cluster: Cluster, watermark: Watermark, head_end_index: int = 0) -> None:
    """Until cancelled."""
    name = f"{WITNESS} {head_end_index}"
    await asyncio.gather(
        *(_answer(place.store, cluster.store_secret, name, watermark) for place in cluster.controllers)
    )


async def _answer(store: Address, secret: str, name: str, watermark: Watermark) -> None:
    while True:
        connection = await dial(store, secret, name)
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(sock=connection)
            with contextlib.closing(writer):
                while True:
                    writer.write(packed(testify(watermark, await receive(reader, Testify))))
        await asyncio.sleep(REDIAL_S)
