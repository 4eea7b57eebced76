"""Who may use the front port.

Invariant: an action is carried out only for the holder of the cluster's credential or, on a port that
listens on loopback alone, for a program on this machine or for the operator's page itself.

A page from another site fails three ways. It cannot send JSON without a preflight, which is never granted.
Its browser names it in `Origin`. And if it points its own name at loopback, that name is in `Host`.
"""

import hmac
from urllib.parse import urlsplit

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from lanterncast.model.hosts import is_loopback

HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; frame-src http: https:; frame-ancestors 'self'; "
        "base-uri 'none'; form-action 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_PROXY_HEADERS = ("Forwarded", "X-Forwarded-For", "X-Real-IP")


def host_name(request: web.Request) -> str:
    """The name by which the client knows this machine."""
    try:
        return urlsplit(f"//{request.host}").hostname or ""
    except ValueError:
        return ""


def guard(*, on_loopback: bool, secret: str) -> Middleware:
    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        if on_loopback and not is_loopback(host_name(request)):
            raise web.HTTPForbidden(text="This port answers only to localhost and loopback addresses.\n")
        if request.method not in ("GET", "HEAD"):
            origin = request.headers.get("Origin")
            if origin not in (None, f"http://{request.host}", f"https://{request.host}"):
                raise web.HTTPForbidden(text="Other sites cannot send actions.\n")
            if request.content_type != "application/json":
                raise web.HTTPUnsupportedMediaType(text="Send an action as application/json.\n")
            local = on_loopback and not any(name in request.headers for name in _PROXY_HEADERS)
            if not local and not _holds(request, secret):
                raise web.HTTPUnauthorized(
                    text="This action needs the cluster's credential.\n",
                    headers={"WWW-Authenticate": "Bearer"},
                )
        return await handler(request)

    return check


async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        response.headers.setdefault(name, value)


def _holds(request: web.Request, secret: str) -> bool:
    scheme, _, offered = request.headers.get("Authorization", "").partition(" ")
    matches = hmac.compare_digest(offered.strip().encode(errors="replace"), secret.encode())
    return bool(secret) and scheme.lower() == "bearer" and matches
