"""Hosts' names, and which of them only this machine can reach."""

import ipaddress
from urllib.parse import urlsplit

EVERY_HOST = ("", "0.0.0.0", "::")


def host_name(authority: str) -> str:
    """From a `Host` header: the name by which the client knows this machine."""
    try:
        return urlsplit(f"//{authority}").hostname or ""
    except ValueError:
        return ""


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
