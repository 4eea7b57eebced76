"""What a client asked for, when a proxy may stand between. Anyone can claim it, so it grants nothing."""

import re
from collections.abc import Mapping

HOST_HEADERS = ("host", "x-forwarded-host", "forwarded")


def asked_host(headers: Mapping[str, str]) -> str:
    """With its port, if any. `headers` must answer to names in lower case."""
    return _forwarded(headers, "host") or headers.get("host", "")


def asked_place(headers: Mapping[str, str]) -> str:
    """`asked_host`, with the port that a proxy has named apart from it."""
    host, port = asked_host(headers), _forwarded(headers, "port")
    unusual = re.fullmatch(r"[0-9]{1,5}", port) and port not in ("80", "443")
    return f"{host}:{port}" if host and unusual and not re.search(r":[0-9]+$", host) else host


def visitor(headers: Mapping[str, str], peer: str) -> str:
    """Returns the client's address, without any port."""
    said = _forwarded(headers, "for")
    return (
        said.rpartition("]")[0].lstrip("[")
        or (said if said.count(":") > 1 else said.partition(":")[0])
        or peer
    )


def asked_scheme(headers: Mapping[str, str]) -> str:
    """It is http unless a proxy says otherwise, as phones would not trust our own TLS."""
    return _forwarded(headers, "proto").lower() or "http"


def _forwarded(headers: Mapping[str, str], name: str) -> str:
    """Each proxy of a chain appends its own, so the client's comes first."""
    if said := headers.get(f"x-forwarded-{name}"):
        return said.partition(",")[0].strip()
    hop = headers.get("forwarded", "").partition(",")[0]
    found = hop and re.search(rf'(?:^|; *){name}="?([^"; ]*)', hop, re.IGNORECASE)
    return found[1] if found else ""
