"""The options in an SRT address, as ffmpeg and OBS write them, so that one address serves at both ends."""

from typing import NamedTuple
from urllib.parse import parse_qsl

PASSPHRASE_BYTES = (10, 79)
LATENCY_US = (20_000, 8_000_000)
"""The least and the most. libsrt's buffer holds 8 s of 10 Mbps."""

_LATENCIES = ("latency", "rcvlatency", "tsbpddelay")
_FOR_THE_SENDER = {
    "peerlatency", "pbkeylen", "pkt_size", "payload_size", "maxbw", "inputbw", "oheadbw", "sndbuf",
    "send_buffer_size", "snddropdelay", "kmrefreshrate", "kmpreannounce", "linger",
}  # fmt: skip
_PATIENCE = {"timeout", "listen_timeout", "connect_timeout"}
"""A head-end tries again for ever."""


class Settings(NamedTuple):
    passphrase: str = ""
    stream_id: str = ""
    latency_us: int = 1_000_000
    """How long a lost packet may take to be sent again. SRT's own 120 ms is less than a far round trip."""


def read_settings(query: str, listens: bool) -> Settings:
    """Raises a ValueError, which quotes nothing: any part of a mistyped address may be the passphrase."""
    settings, implied = Settings(), {"mode": "listener" if listens else "caller", "transtype": "live"}
    for name, value in parse_qsl(query):
        if name == "passphrase":
            least, most = PASSPHRASE_BYTES
            if not least <= len(value.encode()) <= most:
                raise ValueError(f"an SRT passphrase has {least} to {most} characters")
            settings = settings._replace(passphrase=value)
        elif name in ("streamid", "srt_streamid"):
            settings = settings._replace(stream_id=value)
        elif name in _LATENCIES:
            least, most = LATENCY_US
            if not (value.isdecimal() and least <= int(value) <= most):
                raise ValueError(f"{name} is in microseconds, from {least} to {most}: 2000000 is 2 s")
            settings = settings._replace(latency_us=int(value))
        elif name not in _FOR_THE_SENDER | _PATIENCE and implied.get(name) != value:
            raise ValueError("takes passphrase, streamid and latency, and listen: in place of mode")
    return settings
