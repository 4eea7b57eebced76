"""Counting the viewers who stay connected to a dead relay. It cannot tell of them, so its server is asked."""

import asyncio
from collections.abc import Callable

from lanterncast.emulator.faults.notes import Notes
from lanterncast.tools.web.operator.viewer_poll import ViewerPoll

EVERY_S = 0.25


async def count_waiting_viewers(notes: Notes, address_of: Callable[[int], tuple[str, int] | None]) -> None:
    """Never returns. A server that does not answer has none."""
    while True:
        await asyncio.sleep(EVERY_S)
        if relays := list(notes.waiting):
            words = await ViewerPoll({relay: at for relay in relays if (at := address_of(relay))}).ask_once()
            for relay in relays:
                notes.hear_waiting(relay, words[relay].viewers if relay in words else {})
