"""Who may use the front port.

Invariant: an action is carried out only for the holder of the page's credential or, on a port that
listens on loopback alone, for a program on this machine or for the operator's page itself. The credential is
neither asked for nor accepted where it would cross a network in the clear.

A page from another site fails three ways. It cannot send JSON without a preflight, which is never granted.
Its browser names it in `Origin`. And if it points its own name at loopback, that name is in `Host`.
"""

import hmac

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from lanterncast.model.hosts import host_name, is_loopback

HEADERS = {
    "Content-Security-Policy": (
        "default-src 'self'; frame-src http: https:; frame-ancestors 'self'; "
        "base-uri 'none'; form-action 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}
_PROXY_HEADERS = ("Forwarded", "X-Forwarded-For", "X-Real-IP")


def guard(*, on_loopback: bool, credential: str) -> Middleware:
    @web.middleware
    async def check(request: web.Request, handler: Handler) -> web.StreamResponse:
        if on_loopback and not is_loopback(host_name(request.host)):
            raise web.HTTPForbidden(text="This port answers only to localhost and loopback addresses.\n")
        if request.method not in ("GET", "HEAD"):
            origin = request.headers.get("Origin")
            if origin not in (None, f"http://{request.host}", f"https://{request.host}"):
                raise web.HTTPForbidden(text="Other sites cannot send actions.\n")
            if request.content_type != "application/json":
                raise web.HTTPUnsupportedMediaType(text="Send an action as application/json.\n")
            local = on_loopback and not any(name in request.headers for name in _PROXY_HEADERS)
            if not local and not _is_private(request):
                raise web.HTTPForbidden(text=f"Send actions to https://{request.host}/actions.\n")
            if not local and not _holds(request, credential):
                raise web.HTTPUnauthorized(
                    text="This action needs the page's credential.\n",
                    headers={"WWW-Authenticate": "Bearer"},
                )
        return await handler(request)

    return check


async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
    for name, value in HEADERS.items():
        response.headers.setdefault(name, value)


def _is_private(request: web.Request) -> bool:
    """By TLS, or from this machine, where a tunnel or an HTTPS proxy may end."""
    if request.secure:
        return True
    here = request.get_extra_info("sockname", ("",))[0]
    near = request.remote == here or is_loopback(request.remote or "")
    return near and request.headers.get("X-Forwarded-Proto") != "http"


def _holds(request: web.Request, credential: str) -> bool:
    scheme, _, offered = request.headers.get("Authorization", "").partition(" ")
    matches = hmac.compare_digest(offered.strip().encode(errors="replace"), credential.encode())
    return bool(credential) and scheme.lower() == "bearer" and matches
