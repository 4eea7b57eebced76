"""Links as people type them, and the small pages that a viewer gets in place of the picture."""

import base64
import difflib
import hashlib
import unicodedata
from collections.abc import Iterable
from html import escape
from urllib.parse import quote

from aiohttp import web

from lanterncast.protocol.net.config import Address
from lanterncast.system.hosts import EVERY_HOST, is_loopback

LONGEST_GUESS = 64
"""No more of a wrong name than this is compared or shown."""
TRAILING = "/.,;:!) "
"""What a link picks up from the sentence around it."""
ANY_SITE = {"Access-Control-Allow-Origin": "*"}
"""Lets other sites' pages read an answer. A refusal or a redirect needs it as much as the stream does."""

_STYLE = (
    "body{margin:0 auto;padding:4vmin 20px;max-width:30em;background:#0d1220;color:#eef1f8;"
    "font:clamp(11px,5vw,18px)/1.4 system-ui,sans-serif;overflow-wrap:break-word}"
    "h1{color:#ffc757;font-size:1.3em}"
    "a{display:block;margin:8px 0;padding:12px;border:1px solid #39445f;border-radius:8px;"
    "background:#1b2336;color:inherit;text-decoration:none}"
)
_RETRY = (
    "setInterval(() => fetch(location.href, {method: 'HEAD', redirect: 'manual'})"
    ".then((answer) => answer.status === 503 || location.reload(), () => {}), 1000 + 1000 * Math.random())"
)
"""It asks before it reloads, since a reload that fails leaves the browser's error page there for good."""
_RETRY_HASH = base64.b64encode(hashlib.sha256(_RETRY.encode()).digest()).decode()
_POLICY = f"default-src 'self'; img-src data:; style-src 'unsafe-inline'; script-src 'sha256-{_RETRY_HASH}'"


class Names:
    """The access points' names. Capitals and trailing punctuation count only where they tell two apart."""

    def __init__(self, names: Iterable[str]) -> None:
        self._alike: dict[str, list[str]] = {}
        for name in names:
            self._alike.setdefault(_loosely(name), []).append(name)

    def find(self, typed: str) -> str | None:
        alike = self._alike.get(_loosely(typed), [])
        exact = (name for name in (typed, typed.removesuffix("!")) if name in alike)
        return next(exact, alike[0] if len(alike) == 1 else None)

    def nearest(self, typed: str) -> list[str]:
        close = difflib.get_close_matches(_loosely(typed)[:LONGEST_GUESS], self._alike, cutoff=0.5)
        return [name for loose in close for name in self._alike[loose]]


def _loosely(name: str) -> str:
    return unicodedata.normalize("NFKC", name).casefold().rstrip(TRAILING).strip()


def path_to(door: str, name: str) -> str:
    """Browsers take a last word of one or two dots for a folder, however it is escaped."""
    return f"/{door}/{quote(name, safe='')}{'!' * (name in ('.', '..'))}"


def wrong_link(typed: str, nearest: Iterable[str]) -> web.Response:
    missing = f"There is no access point called “{escape(typed[:LONGEST_GUESS])}”. " if typed else ""
    offers = "".join(f'<a href="{path_to("view", name)}">Watch at {escape(name)}</a>' for name in nearest)
    advice = "Did you mean one of these?" if offers else "Check the link, or scan the code again."
    return _page(404, "This link is not quite right", f"<p>{missing}{advice}</p>{offers}")


def elsewhere(front: Address | None, asked_host: str, path: str) -> web.Response | None:
    """Sends a name that a relay does not serve to the front port, which knows all, if it is in reach."""
    if not (url := front_url(front, asked_host)):
        return None
    return web.Response(status=307, headers={"Location": url + path, "Cache-Control": "no-store"} | ANY_SITE)


def front_url(front: Address | None, asked_host: str) -> str:
    """Empty if it is out of the viewer's reach."""
    if front is None or not asked_host or (is_loopback(front.host) and not is_loopback(asked_host)):
        return ""
    return f"http://{Address(asked_host if front.host in EVERY_HOST else front.host, front.port)}"


def preflight(request: web.BaseRequest) -> web.Response | None:
    """The answer, if a browser asks whether another site's page may read HLS. Nothing else is granted."""
    if request.method != "OPTIONS" or not request.rel_url.raw_path.lower().startswith("/hls/"):
        return None
    allowed = {"Allow-Methods": "GET, HEAD", "Allow-Headers": "*, Authorization", "Max-Age": "7200"}
    response = web.Response(
        status=204, headers={f"Access-Control-{key}": value for key, value in allowed.items()} | ANY_SITE
    )
    response.force_close()
    return response


def relay_down() -> web.Response:
    words = "<p>This access point's relay is not running. The picture will start when it is back.</p>"
    response = _page(503, "No picture yet", f"{words}<script>{_RETRY}</script>")
    response.headers["Retry-After"] = "1"
    return response


def no_address() -> web.Response:
    words = (
        "<p>This access point's roof serves its viewers itself, and this page has not been told its address. "
        "The operator can name it under <code>viewers</code> in <code>network.json</code>.</p>"
    )
    return _page(404, "Watch from the access point's own network", words)


def _page(status: int, title: str, body: str) -> web.Response:
    """Any site may frame it, as it may the viewer's page."""
    text = (
        '<!doctype html><html lang="en"><meta name="viewport" content="width=device-width, initial-scale=1">'
        f'<link rel="icon" href="data:,"><title>{title}</title><style>{_STYLE}</style><h1>{title}</h1>{body}'
    )
    headers = {"Content-Security-Policy": _POLICY, "Cache-Control": "no-store"} | ANY_SITE
    return web.Response(status=status, text=text, content_type="text/html", headers=headers)
