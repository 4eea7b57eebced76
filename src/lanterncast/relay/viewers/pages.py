"""The files of the viewer's page, and a relay's other answers that are not streams."""

import re
from functools import cache
from importlib.resources import files

from aiohttp import web

STATIC = {"viewer.html": "text/html", "viewer.css": "text/css", "viewer.js": "text/javascript"}
_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "Content-Security-Policy": (
        "default-src 'self'; connect-src 'self' ws: wss:; media-src 'self' blob:; img-src data:"
    ),
}


def static(name: str) -> web.Response:
    answer = response(200, read(name), STATIC[name])
    answer.enable_compression()
    return answer


def plain(status: int, text: str) -> web.Response:
    return response(status, f"{text}\n".encode(), "text/plain")


def response(status: int, body: bytes, content_type: str) -> web.Response:
    answer = web.Response(
        status=status, body=body, content_type=content_type, charset="utf-8", headers=_HEADERS
    )
    answer.force_close()
    return answer


@cache
def read(name: str) -> bytes:
    """A script comes with the modules that it imports, since each request costs a crowd a connection."""
    folder, seen = files("lanterncast.web") / "static", set()

    def whole(name: bytes) -> bytes:
        if name in seen:
            return b""
        seen.add(name)
        text = (folder / name.decode()).read_bytes()
        return re.sub(rb'(?m)^import .* from "\./(.*)";$', lambda found: whole(found[1]), text)

    return whole(name.encode())
