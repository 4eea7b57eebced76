"""Links as people type them, and the small pages that a viewer gets in place of the picture."""

import base64
import difflib
import hashlib
import unicodedata
from collections.abc import Iterable, Mapping
from html import escape
from typing import NamedTuple
from urllib.parse import quote, urlencode

from aiohttp import web

from lanterncast.model.languages import is_right_to_left
from lanterncast.model.signage import BUILT_IN, Words, built_in_words, filled
from lanterncast.protocol.net.config import Address
from lanterncast.system.hosts import EVERY_HOST, is_loopback

LONGEST_GUESS = 64
"""No more of a wrong name than this is compared or shown."""
TRAILING = "/.,;:!) "
"""What a link picks up from the sentence around it."""
CHOICES = ("lang", "captions", "layers", "embed")
"""What a link to the viewer's page may choose. Each page on the way there hands them on."""
ANY_SITE = {"Access-Control-Allow-Origin": "*"}
"""Lets other sites' pages read an answer. A refusal or a redirect needs it as much as the stream does."""

_UNTYPED = str.maketrans("\xf8\u0142\u0111\u0131", "oldi", "'`\xb4\u2018\u2019\u02bb\u02bc")
"""Four letters whose marks Unicode does not part from them, and the apostrophes."""
_STYLE = (
    "body{margin:0 auto;padding:4vmin 20px;max-width:30em;background:#0d1220;color:#eef1f8;"
    "font:clamp(11px,5vw,18px)/1.4 system-ui,sans-serif;overflow-wrap:break-word}"
    "h1{color:#ffc757;font-size:1.3em}"
    "a{display:block;margin:8px 0;padding:12px;border:1px solid #39445f;border-radius:8px;"
    "background:#1b2336;color:inherit;text-decoration:none}"
    "ul{padding:0;list-style:none}input,button{margin:4px 4px 0 0;padding:10px;font:inherit}"
    "label{display:block}"
)
_RETRY = (
    "setInterval(() => fetch(location.href, {method: 'HEAD', redirect: 'manual'})"
    ".then((answer) => answer.status === 503 || location.reload(), () => {}), 1000 + 1000 * Math.random())"
)
"""It asks before it reloads, since a reload that fails leaves the browser's error page there for good."""
_RETRY_HASH = base64.b64encode(hashlib.sha256(_RETRY.encode()).digest()).decode()
_POLICY = f"default-src 'self'; img-src data:; style-src 'unsafe-inline'; script-src 'sha256-{_RETRY_HASH}'"


class Language(NamedTuple):
    tag: str
    words: Words

    def html(self, key: str, **values: object) -> str:
        return escape(filled(self.words[key], **values))


ENGLISH = Language(BUILT_IN[0], built_in_words(BUILT_IN[0]))


class Names:
    """The access points' names. Capitals and trailing punctuation count only where they tell two apart."""

    def __init__(self, names: Iterable[str]) -> None:
        self._alike: dict[str, list[str]] = {}
        for name in names:
            self._alike.setdefault(loosely(name), []).append(name)

    def find(self, typed: str) -> str | None:
        alike = self._alike.get(loosely(typed), [])
        exact = (name for name in (typed, typed.removesuffix("!")) if name in alike)
        return next(exact, alike[0] if len(alike) == 1 else None)

    def nearest(self, typed: str) -> list[str]:
        close = difflib.get_close_matches(loosely(typed)[:LONGEST_GUESS], self._alike, cutoff=0.5)
        return [name for loose in close for name in self._alike[loose]]


def loosely(name: str) -> str:
    return unicodedata.normalize("NFKC", name).casefold().rstrip(TRAILING).strip()


def searchable(name: str) -> str:
    """Few type accents or apostrophes in a search. Any other punctuation parts words."""
    letters = unicodedata.normalize("NFKD", loosely(name).translate(_UNTYPED))
    return "".join(
        " " if unicodedata.category(each)[0] == "P" else each
        for each in letters
        if not unicodedata.combining(each)
    )


def is_found(words: Iterable[str], name: str) -> bool:
    """Both are `searchable`. The words may come in any order, and may run the name's together."""
    joined = name.replace(" ", "")
    return all(word in joined for word in words)


def path_to(door: str, name: str) -> str:
    """Browsers take a last word of one or two dots for a folder, however it is escaped."""
    return f"/{door}/{quote(name, safe='')}{'!' * (name in ('.', '..'))}"


def choices_in(query: Mapping[str, str]) -> dict[str, str]:
    return {key: query[key][:LONGEST_GUESS] for key in CHOICES if key in query}


def link_to_page(name: str, query: Mapping[str, str]) -> str:
    """It is HTML."""
    choices = urlencode(choices_in(query), errors="replace")
    return escape(f"{path_to('view', name)}{choices and '?'}{choices}")


def wrong_link(
    typed: str, nearest: Iterable[str], language: Language, query: Mapping[str, str]
) -> web.Response:
    say = language.html
    missing = f"{say('no_such_place', name=typed[:LONGEST_GUESS])} " if typed else ""
    offers = "".join(
        f'<a href="{link_to_page(name, query)}">{say("watch_at", name=name)}</a>' for name in nearest
    )
    advice = say("did_you_mean" if offers else "check_link")
    return small_page(404, say("wrong_link"), f"<p>{missing}{advice}</p>{offers}", language)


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
    """The answer, if a browser asks whether another site's page may read HLS or notices, and only those."""
    if request.method != "OPTIONS" or not request.rel_url.raw_path.lower().startswith(("/hls/", "/notices/")):
        return None
    allowed = {"Allow-Methods": "GET, HEAD", "Allow-Headers": "*, Authorization", "Max-Age": "7200"}
    response = web.Response(
        status=204, headers={f"Access-Control-{key}": value for key, value in allowed.items()} | ANY_SITE
    )
    response.force_close()
    return response


def relay_down(language: Language = ENGLISH) -> web.Response:
    body = f"<p>{language.html('relay_down')}</p><script>{_RETRY}</script>"
    response = small_page(503, language.html("no_picture_yet"), body, language)
    response.headers["Retry-After"] = "1"
    return response


def no_address() -> web.Response:
    words = (
        "<p>This access point's roof serves its viewers itself, and this page has not been told its address. "
        "The operator can name it under <code>viewers</code> in <code>network.json</code>.</p>"
    )
    return small_page(404, "Watch from the access point's own network", words)


def small_page(status: int, title: str, body: str, language: Language = ENGLISH) -> web.Response:
    """Both texts are HTML. Any site may frame it, as it may the viewer's page."""
    direction = "rtl" if language.tag not in BUILT_IN and is_right_to_left(language.tag) else "ltr"
    text = (
        f'<!doctype html><html lang="{escape(language.tag)}" dir="{direction}">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f'<link rel="icon" href="data:,"><title>{title}</title><style>{_STYLE}</style>'
        f"<main><h1>{title}</h1>{body}</main>"
    )
    headers = {"Content-Security-Policy": _POLICY, "Cache-Control": "no-store"} | ANY_SITE
    return web.Response(status=status, text=text, content_type="text/html", headers=headers)
