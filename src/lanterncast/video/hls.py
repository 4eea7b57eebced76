"""HLS: Python fetches the playlists and segments, and FFmpeg plays them.

FFmpeg cannot be told where the roots for a segment's certificate are, and it forgets at each connection what
it has played.

Invariant: no segment of a live playlist is played twice, and one is in hand when the one before it ends.
"""

import io
import re
import ssl
import string
import time
from dataclasses import dataclass
from http.client import HTTPException, HTTPResponse
from urllib import request
from urllib.parse import quote, unquote, urljoin, urlsplit

import av
from av.container import InputContainer
from cryptography.hazmat.primitives import padding
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

FIRST_SEGMENTS, LATER_SEGMENTS = 2, 3
"""How many new ones a live playlist must have to be joined, and joined again. FFmpeg begins three back."""
PATIENT_SEGMENTS = 4
"""A live playlist that has not grown for so long has stopped."""
POLL_S = 0.5
MAX_BYTES = 256 * 2**20

_MAGIC = b"#EXTM3U"
_NAMES = re.compile(r'^[^#\s].*?(?=\s*$)|(?<=URI=")[^"]+', re.MULTILINE)
_ENCRYPTED = "crypto+"


class NoPlaylistError(ValueError):
    pass


@dataclass
class _Live:
    """What is known of a playlist that has been seen without an end."""

    wanted: int
    """Its `edge` from which it may be joined."""
    edge: int
    """The number that its next segment will have."""
    text: str
    grew_s: float


class Hls:
    """One source's connections, one after another."""

    def __init__(self, url: str, roots: str | None, timeout_s: float) -> None:
        self._url, self._timeout_s = url, timeout_s
        self._passwords = request.HTTPPasswordMgrWithDefaultRealm()
        self._web = request.build_opener(
            request.HTTPSHandler(context=ssl.create_default_context(cafile=roots)),
            request.HTTPCookieProcessor(),
            request.HTTPBasicAuthHandler(self._passwords),
            request.HTTPDigestAuthHandler(self._passwords),
        )
        self._live: dict[int, _Live] = {}
        """By the order in which they are opened, since an address may be new at each connection."""
        self._joined: dict[str, _Live | None] = {}
        """This connection's playlists, by address."""
        self._is_open = False

    def open(self, segment_options: dict[str, str]) -> InputContainer:
        self._joined, self._is_open = {}, False
        options = {"http_persistent": "0", "http_multiple": "0"}
        options["seg_format_options"] = ":".join(map("=".join, segment_options.items()))
        container = av.open(self._url, format="hls", container_options=options, io_open=self._open)
        self._is_open = True
        return container

    def _open(self, url: str, flags: int, options: dict[str, str]) -> io.BytesIO:
        """Once it plays, a segment that cannot be had is passed over."""
        if live := self._joined.get(url):
            return io.BytesIO(self._reloaded(url, live).encode())
        try:
            data = self._get(url, options)
        except OSError:
            if not self._is_open:
                raise
            return io.BytesIO()
        if data.startswith(_MAGIC):
            return io.BytesIO(self._join(url, data.decode()).encode())
        return io.BytesIO(data)

    def _join(self, url: str, text: str) -> str:
        self._joined[url] = None
        live = self._live.get(place := len(self._joined))
        if "#EXT-X-ENDLIST" in text and live:
            raise ValueError("it has ended")
        if "#EXT-X-ENDLIST" in text or "#EXT-X-STREAM-INF" in text:
            return text
        if live is None or _edge(text) < live.edge:  # Its encoder has begun again.
            first = _number(text, "MEDIA-SEQUENCE")
            live = self._live[place] = _Live(first + FIRST_SEGMENTS, -1, text, 0)
        live.grew_s = time.monotonic()
        self._note(live, text)
        while live.edge < live.wanted:
            time.sleep(POLL_S)
            if _edge(text := self._get(url, {}).decode()) < live.edge or "#EXT-X-ENDLIST" in text:
                raise ValueError("it has ended")
            self._note(live, text)
        self._joined[url], live.wanted = live, live.edge + LATER_SEGMENTS
        return live.text

    def _reloaded(self, url: str, live: _Live) -> str:
        """One that fails, or comes from a stale cache, counts as unchanged."""
        try:
            text = self._get(url, {}).decode()
        except OSError:
            text = live.text
        self._note(live, text)
        live.wanted = live.edge + LATER_SEGMENTS
        return live.text

    def _note(self, live: _Live, text: str) -> None:
        now_s, edge = time.monotonic(), _edge(text)
        if edge >= live.edge:
            live.grew_s, live.edge, live.text = now_s if edge > live.edge else live.grew_s, edge, text
        patience_s = PATIENT_SEGMENTS * max(_number(live.text, "TARGETDURATION"), 1)
        if now_s - live.grew_s > patience_s and "#EXT-X-ENDLIST" not in live.text:
            raise TimeoutError("its playlist has stopped")

    def _get(self, url: str, options: dict[str, str]) -> bytes:
        """A playlist's names are made absolute, since FFmpeg does not learn of redirects."""
        with self._ask(url.removeprefix(_ENCRYPTED), options) as answer:
            try:
                data = answer.read(len(_MAGIC))
                if data != _MAGIC and not self._joined:
                    raise NoPlaylistError("it is neither a video nor an HLS playlist")
                data += answer.read(MAX_BYTES)
            except HTTPException as error:
                raise OSError("its server's answer broke off") from error
        if len(data) > MAX_BYTES:
            raise ValueError(f"a part of it has over {MAX_BYTES // 2**20} MiB")
        if "offset" in options and answer.status != 206:
            data = data[int(options["offset"]) : int(options["end_offset"])]
        if url.startswith(_ENCRYPTED):
            return _decrypted(data, bytes.fromhex(options["key"]), bytes.fromhex(options["iv"]))
        if data.startswith(_MAGIC):
            return _NAMES.sub(
                lambda name: urljoin(answer.url, name[0]), data.decode(errors="replace")
            ).encode()
        return data

    def _ask(self, url: str, options: dict[str, str]) -> HTTPResponse:
        place = urlsplit(url)
        if place.scheme not in ("http", "https"):
            raise ValueError("its playlist names something that is not on the web")
        bare = place._replace(netloc=place.netloc.rpartition("@")[2])
        if place.username:
            secret = unquote(place.username), unquote(place.password or "")
            self._passwords.add_password(None, f"{bare.scheme}://{bare.netloc}", *secret)
        part = (
            {"Range": f"bytes={options['offset']}-{int(options['end_offset']) - 1}"}
            if "offset" in options
            else {}
        )
        address = quote(bare.geturl(), safe=string.punctuation)
        try:
            answer: HTTPResponse = self._web.open(
                request.Request(address, headers=part), None, self._timeout_s
            )
        except HTTPException:  # Its text may repeat the address.
            raise OSError("its address or its server's answer is malformed") from None
        return answer


def _number(text: str, tag: str) -> int:
    found = re.search(rf"#EXT-X-{tag}:\s*(\d+)", text)
    return int(found[1]) if found else 0


def _edge(text: str) -> int:
    return _number(text, "MEDIA-SEQUENCE") + text.count("#EXTINF")


def _decrypted(data: bytes, key: bytes, first_block: bytes) -> bytes:
    cipher, unpadder = (
        Cipher(algorithms.AES(key), modes.CBC(first_block)).decryptor(),
        padding.PKCS7(128).unpadder(),
    )
    return unpadder.update(cipher.update(data) + cipher.finalize()) + unpadder.finalize()
