"""The head-end as the store's witness: it remembers how far the store has got, when controllers cannot.

Invariant: no answer is sent before the watermark has risen to the question's level.
"""

import asyncio
import contextlib

from lanterncast.net.config import Address, Cluster
from lanterncast.net.connections import REDIAL_S, dial
from lanterncast.net.transport import packed, receive
from lanterncast.net.watermark import Watermark
from lanterncast.wire.store import WITNESS, Testify


async def bear_witness(cluster: Cluster, watermark: Watermark, seat: int = 0) -> None:
    """Until cancelled."""
    name = f"{WITNESS} {seat}"
    await asyncio.gather(
        *(_answer(place.store, cluster.secret, name, watermark) for place in cluster.controllers)
    )


async def _answer(store: Address, secret: str, name: str, watermark: Watermark) -> None:
    while True:
        connection = await dial(store, secret, name)
        with contextlib.suppress(OSError):
            reader, writer = await asyncio.open_connection(sock=connection)
            with contextlib.closing(writer):
                while True:
                    question: Testify = await receive(reader, Testify)
                    watermark.rise(question.level)
                    if question.complete:
                        watermark.trust()
                    writer.write(packed(watermark.level))
        await asyncio.sleep(REDIAL_S)
