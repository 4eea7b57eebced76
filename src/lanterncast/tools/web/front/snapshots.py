"""Passing the operator's requests on to the conductor's process, which the air waits for.

Invariant: whatever comes to the front port, the conductor is asked one thing at a time in three lanes:
actions, monitoring and the page. After each, the lane rests for `REST` times as long as it took. All who ask
the same while they wait get one answer, which was made after they asked. An action that the conductor has had
for `LONGEST_ACTION_S` gives up its lane, since it waits for something else. The conductor keeps their order.
"""

import asyncio
import http.client
import io
import json
import socket
import time
from collections.abc import Awaitable, Callable

from aiohttp import hdrs, web

from lanterncast.tools.web.front.answers import MAX_QUICK_BYTES, as_bytes, busy

REST, LONGEST_REST_S = 4, 0.25
LONGEST_ACTION_S = 0.5
MAX_QUESTIONS = 16
"""Different ones that may wait. Those below always may, and ignore their query."""
ALWAYS_ASKED = ("/status", "/metrics")
SNAPSHOT_S = 1
"""How long an answer may be given again to requests that are past their quota."""

_Answer = tuple[int, dict[str, str], bytes]
_PASSED_ON = (hdrs.CONTENT_TYPE, hdrs.ALLOW)


class Snapshots:
    def __init__(
        self, dial: Callable[[], Awaitable[socket.socket]], headers: dict[str, str], at_launch: dict[str, int]
    ) -> None:
        """`dial` gives a connection to the operator's app. `headers` go with every answer.

        `at_launch` is what `/status` says of the access points until the app has first answered.
        """
        self._dial, self._headers = dial, headers
        self._actions, self._monitoring, self._page = (asyncio.Lock() for _ in range(3))
        self._waiting: dict[str, asyncio.Task[_Answer]] = {}
        self._recent: dict[str, tuple[float, bytes]] = {}
        self._status = json.dumps({"frame": 0, "epoch": 0} | at_launch).encode()
        """The last that the conductor gave."""

    def recent(self, path: str, query: str) -> bytes | None:
        until_s, answer = self._recent.get(_target(path, query), (0, None))
        return answer if time.monotonic() < until_s else None

    async def answer(self, request: web.Request) -> web.Response:
        target = _target(request.rel_url.raw_path, request.rel_url.raw_query_string)
        if request.method == hdrs.METH_POST:
            asking = asyncio.create_task(self._ask(hdrs.METH_POST, target, await request.read()))
        elif request.method not in (hdrs.METH_GET, hdrs.METH_HEAD):
            raise web.HTTPMethodNotAllowed(request.method, [hdrs.METH_GET, hdrs.METH_HEAD, hdrs.METH_POST])
        elif target in self._waiting:
            asking = self._waiting[target]
        elif len(self._waiting) < MAX_QUESTIONS or target in ALWAYS_ASKED:
            asking = self._waiting[target] = asyncio.create_task(self._ask(hdrs.METH_GET, target))
        else:
            return busy()
        return _response(await asyncio.shield(asking))

    async def _ask(self, method: str, target: str, body: bytes = b"") -> _Answer:
        questions = self._monitoring if target in ALWAYS_ASKED else self._page
        await (turn := questions if method == hdrs.METH_GET else self._actions).acquire()
        began_s = time.monotonic()
        if method == hdrs.METH_GET:
            del self._waiting[target]
        dialled = asyncio.ensure_future(self._dial())
        exchange = asyncio.create_task(self._exchange(dialled, method, target, body))
        try:
            await asyncio.wait([dialled])
            await asyncio.wait([exchange], timeout=LONGEST_ACTION_S if turn is self._actions else None)
        finally:
            rest_s = min(REST * (time.monotonic() - began_s), LONGEST_REST_S)
            asyncio.get_running_loop().call_later(rest_s, turn.release)
        try:
            status, headers, content = await exchange
        except (OSError, EOFError):
            status, headers, content = self._out_of_reach(target)
        answer = status, self._headers | headers, content
        if target == "/status" and status == 200:
            self._status = content
        if method == hdrs.METH_GET and status == 200 and len(content) < MAX_QUICK_BYTES:
            self._recent = {key: kept for key, kept in self._recent.items() if kept[0] > began_s}
            self._recent[target] = time.monotonic() + SNAPSHOT_S, as_bytes(_response(answer))
        return answer

    def _out_of_reach(self, target: str) -> _Answer:
        """As at launch, when programs already poll `/status` for `ready`."""
        if target != "/status":
            return 503, {hdrs.CONTENT_TYPE: "text/plain"}, b"The run is out of reach.\n"
        last = json.loads(self._status)
        health = {"state": "failing" if last["frame"] else "starting", "text": "The run is out of reach"}
        content = json.dumps(last | {"ready": False, "health": health}).encode()
        return 503, {hdrs.CONTENT_TYPE: "application/json"}, content

    async def _exchange(
        self, dialled: Awaitable[socket.socket], method: str, target: str, body: bytes
    ) -> _Answer:
        reader, writer = await asyncio.open_connection(sock=await dialled)
        try:
            writer.write(f"{method} {target} HTTP/1.0\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
            head = io.BytesIO(await reader.readuntil(b"\r\n\r\n"))
            status, headers = int(head.readline().split()[1]), http.client.parse_headers(head)
            content = await reader.readexactly(int(headers.get(hdrs.CONTENT_LENGTH, 0)))
        finally:
            writer.close()
        return status, {name: headers[name] for name in _PASSED_ON if name in headers}, content


def _target(path: str, query: str) -> str:
    return f"{path}?{query}" if query and path not in ALWAYS_ASKED else path


def _response(answer: _Answer) -> web.Response:
    status, headers, body = answer
    return web.Response(status=status, headers=headers, body=body)
