"""Answers as bytes, for the requests that never reach the HTTP server."""

from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Handler

from lanterncast.nodes.relay.viewers.links import ANY_SITE

MAX_QUICK_BYTES = 96 << 10
"""A new connection takes so much in one write."""


def as_bytes(response: web.Response) -> bytes:
    body = response.body if isinstance(response.body, bytes) else b""
    headers = {**response.headers, "Content-Length": len(body), "Connection": "close"}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {response.status} {HTTPStatus(response.status).phrase}\r\n{lines}\r\n".encode() + body


def busy() -> web.Response:
    return web.Response(
        status=503, text="Too many requests. Try again.\n", headers={"Retry-After": "1"} | ANY_SITE
    )


BUSY = as_bytes(busy())


@web.middleware
async def close_afterwards(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Requests are rationed as they connect, so a connection may carry only one."""
    try:
        response = await handler(request)
    except web.HTTPException as refusal:
        refusal.force_close()
        raise
    response.force_close()
    return response
