"""Opening a URL with FFmpeg.

The TLS library in PyAV's wheel looks for the system's roots only where Red Hat keeps them, so it is told
where they are. FFmpeg does not pass that on to a playlist's segments, so Python fetches those.
"""

import os
import ssl
from collections.abc import Callable
from functools import partial
from urllib.parse import urlsplit
from urllib.request import urlopen

import av
from av.container import InputContainer

_WHEELS_ROOTS = "/etc/pki/tls/cert.pem"
_ROOTS = (_WHEELS_ROOTS, "/etc/ssl/certs/ca-certificates.crt", "/etc/ssl/cert.pem", "/etc/ssl/ca-bundle.pem")


def fetch(url: str, options: dict[str, str], timeout_s: tuple[float, float]) -> InputContainer:
    """The timeouts are for opening and for reading."""
    place, options = urlsplit(url), options | {"tls_verify": "1"}
    roots = ssl.get_default_verify_paths().cafile or next(filter(os.path.isfile, _ROOTS), _WHEELS_ROOTS)
    opener: Callable[[str, int, dict[str, str]], object] | None = None
    if place.scheme.startswith("rtsp"):
        options["rtsp_flags"] = "prefer_tcp"  # UDP does not cross NAT, a firewall or a tunnel.
    if os.path.realpath(roots) != os.path.realpath(_WHEELS_ROOTS):
        options["ca_file"] = roots
        if place.scheme == "https" and place.path.lower().endswith(".m3u8"):
            options["http_persistent"] = "0"
            opener = partial(_open, ssl.create_default_context(cafile=roots), timeout_s[1])
    return av.open(url, container_options=options, timeout=timeout_s, io_open=opener)


def _open(context: ssl.SSLContext, timeout_s: float, url: str, flags: int, options: dict[str, str]) -> object:
    if urlsplit(url).scheme not in ("http", "https"):
        raise ValueError("its playlist is encrypted, or names something that is not on the web")
    return urlopen(url, timeout=timeout_s, context=context)
