"""Who may use the front port.

Invariant: anybody may read what `is_public`. All else, and every action, is only for the holder of the page's
credential or, on a port that listens on loopback alone, for a program of this user's on this machine, such as
the operator's browser. An operator who publishes the map lets anybody read the rest too. The credential is
neither asked for nor accepted where it would cross a network in the clear.

A proxy on this machine speaks for strangers, and may not say so. But it runs as a user of its own, or as
nginx does by default, passes requests on as HTTP/1.0. Either makes it need the credential.

A page from another site fails three ways. It cannot send JSON without a preflight, which only HLS is given.
Its browser names it in `Origin`. And if it points its own name at loopback, that name is in `Host`, with this
very port, which a proxy's public address does not have. Posing as a proxy only makes it need the credential.
"""

import hmac
import re

from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler, Middleware

from lanterncast.nodes.relay.viewers.links import preflight
from lanterncast.system.hosts import host_name, is_loopback
from lanterncast.system.peer_users import is_own_users

MAX_ACTION_BYTES = 16 << 20
"""An `apply` holds a whole mesh. Only a request that has passed the guard is read so far."""
HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; frame-src http: https:; frame-ancestors 'self'; "
        "base-uri 'none'; form-action 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_PUBLIC = re.compile(
    r"/(status|metrics|alerts\.yml|links|static/\w[\w.-]*)?|/(?i:watch|view|hls|notices)(/.*)?", re.DOTALL
)
"""None of these says where a roof stands. The operator's page is an empty frame until it has read `/page`."""
_OPERATORS = re.compile(r"/(mesh|drain|page)(/.*)?", re.DOTALL)
"""A stranger is told that these need the credential. Any other path is taken for a mistyped link."""
PROXY_HEADERS = ("Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP")
_EXPOSED = " What you sent as a credential has crossed the network in the clear, so replace it."
_UNLESS_HTTPS = " If you did use HTTPS, only have the proxy set X-Forwarded-Proto."


def is_public(raw_path: str) -> bool:
    return bool(_PUBLIC.fullmatch(raw_path))


async def _not_found(request: web.Request) -> web.StreamResponse:
    raise web.HTTPNotFound()


def guard(
    *, on_loopback: bool, credential: str, is_published: bool = False, lost: Handler = _not_found
) -> Middleware:
    """`lost` answers a stranger's mistyped link."""

    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        proxied = any(name in request.headers for name in PROXY_HEADERS)
        foreign = not is_loopback(host_name(request.host))
        if on_loopback and foreign and (not proxied or _names_this_port(request)):
            raise web.HTTPForbidden(text="This port answers only to localhost and loopback addresses.\n")
        if (granted := preflight(request)) is not None:
            return granted
        path = request.rel_url.raw_path
        if request.method not in ("GET", "HEAD"):
            origin = request.headers.get("Origin")
            if not proxied and origin not in (None, f"http://{request.host}", f"https://{request.host}"):
                raise web.HTTPForbidden(text="Other sites cannot send actions.\n")
            if request.content_type != "application/json":
                raise web.HTTPUnsupportedMediaType(text="Send an action as application/json.\n")
        elif is_published or is_public(path):
            return await handler(request)
        local = on_loopback and not proxied and _is_own(request)
        if local or (refusal := _refusal(request, proxied, credential)) is None:
            return await handler(request)
        if request.method in ("GET", "HEAD") and not _OPERATORS.fullmatch(path):
            return await lost(request)
        raise refusal

    return check


def _is_own(request: web.Request) -> bool:
    here, there = (request.get_extra_info(end) for end in ("sockname", "peername"))
    return bool(request.version >= HttpVersion11 and here and there and is_own_users(here[:2], there[:2]))


def _refusal(request: web.Request, proxied: bool, credential: str) -> web.HTTPException | None:
    needs = f"This {'action' if request.method == 'POST' else 'request'} needs the page's credential"
    if not _is_private(request, proxied):
        exposed = _EXPOSED * ("Authorization" in request.headers) + _UNLESS_HTTPS * proxied
        where = f"https://{request.host}{request.rel_url.raw_path}"
        return web.HTTPForbidden(text=f"{needs}, so send it to {where}.{exposed}\n")
    if not _holds(request, credential):
        return web.HTTPUnauthorized(text=f"{needs}.\n", headers={"WWW-Authenticate": "Bearer"})
    return None


async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        response.headers.setdefault(name, value)


def _is_private(request: web.Request, proxied: bool) -> bool:
    """By TLS, or from this machine, where a tunnel or an HTTPS proxy may end."""
    if request.secure:
        return True
    here = request.get_extra_info("sockname", ("",))[0]
    near = request.remote == here or is_loopback(request.remote or "")
    schemes = request.headers.get("X-Forwarded-Proto", "").split(",")
    schemes += [hop.get("proto", "") for hop in request.forwarded]
    if proxied:  # A browser names the scheme that it used. Of a proxy that names none, nothing is known.
        page = request.headers.get("Origin") or request.headers.get("Referer", "")  # A GET has no origin.
        scheme, _, host = page.partition("://")
        schemes.append("https" if host and is_loopback(host_name(host)) else scheme)  # Or it used a tunnel.
    named = {scheme.strip().lower() for scheme in schemes}
    is_in_doubt = proxied and "https" not in named and "Authorization" in request.headers
    return near and "http" not in named and not is_in_doubt


def _names_this_port(request: web.Request) -> bool:
    _, colon, port = request.host.rpartition("]")[2].rpartition(":")
    named = port if colon else "443" if request.secure else "80"
    return named == str(request.get_extra_info("sockname", ("", 0))[1])


def _holds(request: web.Request, credential: str) -> bool:
    scheme, _, offered = request.headers.get("Authorization", "").partition(" ")
    matches = hmac.compare_digest(offered.strip().encode(errors="replace"), credential.encode())
    return bool(credential) and scheme.lower() == "bearer" and matches
