"""Asking the viewer servers what their relays hand them, and who watches.

Most roofs have only the radio, so any server may be out of reach. Nothing is concluded from that, and its
last word no longer counts.
"""

import asyncio
import time
from collections.abc import Mapping
from contextlib import suppress

import aiohttp
import msgspec

from lanterncast.nodes.relay.viewers.news import SERVED_PATH, Service
from lanterncast.protocol.net.bulletins import EVERY_S
from lanterncast.protocol.net.config import Address

AT_ONCE = 32
PATIENCE_S = 2
FRESH_S = 2 * PATIENCE_S
RETRY_S = 5

_decode = msgspec.json.Decoder(dict[int, Service]).decode


class ViewerPoll:
    def __init__(self, addresses: Mapping[int, tuple[str, int]]) -> None:
        self.ask_at(addresses)
        self._words: dict[int, tuple[float, Service]] = {}
        self._spokesmen: set[tuple[str, int]] = set()
        """One address of each server that answers. It speaks for all that server's relays."""
        self._spoken_for: dict[tuple[str, int], list[int]] = {}

    def ask_at(self, addresses: Mapping[int, tuple[str, int]]) -> None:
        self._relays = {address: relay for relay, address in addresses.items()}

    def fresh(self) -> dict[int, Service]:
        since_s = time.monotonic() - FRESH_S
        return {relay: word for relay, (at_s, word) in self._words.items() if at_s > since_s}

    async def run(self) -> None:
        """Those that answer are asked apart from the rest, whose silence would hold them up."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._search())
            async with _session() as http:
                while True:
                    asking = (self._ask(http, address) for address in self._spokesmen)
                    await asyncio.gather(asyncio.sleep(EVERY_S), *asking)

    async def _search(self) -> None:
        async def go_round() -> None:
            for address, relay in unasked:
                if relay not in self._words or self._words[relay][0] < time.monotonic() - 2 * EVERY_S:
                    await self._ask(http, address)

        async with _session() as http:
            while True:
                unasked = iter(self._relays.items())
                await asyncio.gather(*(go_round() for _ in range(AT_ONCE)))
                await asyncio.sleep(RETRY_S)

    async def ask_once(self) -> dict[int, Service]:
        """Those that answer in time."""
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S), _session() as http:
                for address, relay in self._relays.items():
                    if relay not in self._words:
                        await self._ask(http, address)
        return self.fresh()

    async def _ask(self, http: aiohttp.ClientSession, address: tuple[str, int]) -> None:
        self._spokesmen.discard(address)
        with suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
            async with http.get(f"http://{Address(*address)}{SERVED_PATH}", allow_redirects=False) as answer:
                words = {(address[0], port): word for port, word in _decode(await answer.read()).items()}
            if known := words.keys() & self._relays.keys():
                self._words |= {self._relays[at]: (time.monotonic(), words[at]) for at in known}
                self._spokesmen.add(min(known))
                self._spoken_for[min(known)] = [self._relays[at] for at in known]
                return
        for relay in self._spoken_for.pop(address, ()):
            self._words.pop(relay, None)


def _session() -> aiohttp.ClientSession:
    connector = aiohttp.TCPConnector(limit=AT_ONCE, force_close=True)
    timeout = aiohttp.ClientTimeout(sock_connect=PATIENCE_S, sock_read=PATIENCE_S)
    return aiohttp.ClientSession(connector=connector, timeout=timeout)
