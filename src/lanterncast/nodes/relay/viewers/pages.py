"""The files of the viewer's page, and a relay's other answers that are not streams."""

import re
from functools import cache
from html import escape
from importlib.resources import files

import msgspec
from aiohttp import web

from lanterncast.model.signage import BUILT_IN, Signage
from lanterncast.nodes.relay.viewers.links import ANY_SITE

STATIC = {"viewer.css": "text/css", "viewer.js": "text/javascript"}
STATIC |= {f"words-{tag}.json": "application/json" for tag in BUILT_IN}
_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "Content-Security-Policy": (
        "default-src 'self'; connect-src 'self' ws: wss: http:; media-src 'self' blob:; img-src data:"
    ),
}


def static(name: str) -> web.Response:
    answer = response(200, read(name), STATIC[name])
    answer.enable_compression()
    return answer


def view(front_url: str, signage: Signage, access_point: str) -> web.Response:
    """The page that an access point's last relay served may ask whether this one is there."""
    shown = {"title": signage.title, "place": signage.name_of(access_point), "words": signage.all_words()}
    data = f'data-front="{escape(front_url)}" data-signage="{escape(msgspec.json.encode(shown).decode())}"'
    page = read("viewer.html").replace(b'data-front="" data-signage=""', data.encode(errors="replace"))
    answer = response(200, page, "text/html")
    answer.enable_compression()
    answer.headers.update(ANY_SITE)
    return answer


def plain(status: int, text: str) -> web.Response:
    return response(status, f"{text}\n".encode(), "text/plain")


def ended() -> web.Response:
    return plain(410, "The show has ended.")


def response(status: int, body: bytes, content_type: str) -> web.Response:
    answer = web.Response(
        status=status, body=body, content_type=content_type, charset="utf-8", headers=_HEADERS
    )
    answer.force_close()
    return answer


@cache
def read(name: str) -> bytes:
    """A script comes with the modules that it imports, since each request costs a crowd a connection."""
    folder, seen = files("lanterncast.tools.web") / "static", set()

    def whole(name: bytes) -> bytes:
        if name in seen:
            return b""
        seen.add(name)
        text = (folder / name.decode()).read_bytes()
        return re.sub(rb'(?m)^import .* from "\./(.*)";$', lambda found: whole(found[1]), text)

    return whole(name.encode())
