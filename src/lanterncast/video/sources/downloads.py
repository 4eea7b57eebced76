"""Fetching over http and https with the system's roots, a URL's password and the server's cookies."""

import gzip
import io
import ssl
import string
import time
import zlib
from collections.abc import Callable, Iterator
from http import HTTPStatus
from http.client import HTTPException, HTTPResponse
from http.cookiejar import CookieJar
from urllib import request
from urllib.error import HTTPError
from urllib.parse import quote, unquote, urlsplit

RETRY_S, RETRIES = 0.25, 40
PIECE_BYTES = 2**16
_GONE = (HTTPStatus.NOT_FOUND, HTTPStatus.GONE, HTTPStatus.FORBIDDEN)
"""Object stores give the last for what they lack."""

Judge = Callable[[bytes, bool], bool]
"""Whether an answer is what was asked for, by its first bytes and by whether it will be shown no more."""


class _WrongAnswerError(OSError):
    """Some proxies give a page of their own, with status 200, for what they cannot reach."""


class Downloads:
    def __init__(self, roots: str | None, timeout_s: float) -> None:
        self.timeout_s = timeout_s
        self._passwords = request.HTTPPasswordMgrWithDefaultRealm()
        self._tls, self._cookies = ssl.create_default_context(cafile=roots), CookieJar()

    def whole(self, url: str, beginning: bytes, most_bytes: int) -> tuple[str, bytes | None]:
        """Where it was redirected to, and its body, unless that begins otherwise. It is tried once."""
        with self.ask(url, {}) as answer:
            body = gzip.open(answer) if answer.getheader("Content-Encoding") == "gzip" else answer  # noqa: SIM115
            try:
                data = body.read(len(beginning))
                if data != beginning:
                    return answer.url, None
                data += body.read(most_bytes)
            except (HTTPException, EOFError, zlib.error) as error:
                raise OSError("its server's answer broke off") from error
            if len(data) > most_bytes:
                raise ValueError(f"a part of it has over {most_bytes // 2**20} MiB")
            if answer.length:
                raise OSError("its server's answer broke off")
        return answer.url, data

    def pieces(
        self,
        url: str,
        first: int = 0,
        end: int | None = None,
        may_come: Callable[[], bool] = lambda: False,
        is_it: Judge = lambda head, is_all: True,
    ) -> Iterator[bytes]:
        """As they come. After an error it goes on from the same byte. What the server lacks is empty, but
        is waited for while it `may_come`. It also lacks what it answers with something else."""
        has_begun = False
        for tries_left in reversed(range(RETRIES)):
            try:
                pieces = self._pieces(url, first, end)
                for piece in pieces if has_begun else _judged(pieces, is_it):
                    first, has_begun = first + len(piece), True
                    yield piece
            except (OSError, HTTPException) as error:
                is_gone = isinstance(error, HTTPError) and error.code in _GONE
                if (is_gone or isinstance(error, _WrongAnswerError)) and not (tries_left and may_come()):
                    return
                if not tries_left:
                    raise OSError(f"a part of it cannot be fetched: {error}") from error
                time.sleep(RETRY_S)
            else:
                return

    def _pieces(self, url: str, first: int, end: int | None) -> Iterator[bytes]:
        part = {"Range": f"bytes={first}-{end - 1 if end else ''}"} if first or end else {}
        with self.ask(url, part) as answer:
            at = first if answer.status == HTTPStatus.PARTIAL_CONTENT else 0
            while (end is None or at < end) and (piece := answer.read1(PIECE_BYTES)):
                yield piece[max(first - at, 0) : end and end - at]
                at += len(piece)
            if answer.length and (end is None or at < end):
                raise OSError("its server's answer broke off")

    def ask(self, url: str, headers: dict[str, str]) -> HTTPResponse:
        place = urlsplit(url)
        if place.scheme not in ("http", "https"):
            raise ValueError("it names something that is not on the web")
        bare = place._replace(netloc=place.netloc.rpartition("@")[2])
        if place.username:
            secret = unquote(place.username), unquote(place.password or "")
            self._passwords.add_password(None, f"{bare.scheme}://{bare.netloc}", *secret)
        asked = request.Request(
            quote(bare.geturl(), string.punctuation), None, headers | {"User-Agent": "lanterncast"}
        )
        web = request.build_opener(  # Its handlers count failures, so none is used twice.
            request.HTTPSHandler(context=self._tls),
            request.HTTPCookieProcessor(self._cookies),
            request.HTTPBasicAuthHandler(self._passwords),
            request.HTTPDigestAuthHandler(self._passwords),
        )
        try:
            answer: HTTPResponse = web.open(asked, None, self.timeout_s)
        except HTTPException:  # Its text may repeat the address.
            raise OSError("its address or its server's answer is malformed") from None
        return answer


def _judged(pieces: Iterator[bytes], is_it: Judge) -> Iterator[bytes]:
    head = b""
    while not (head and is_it(head, False)):
        head += (piece := next(filter(None, pieces), b""))
        if not piece or len(head) > PIECE_BYTES:
            if not (head and is_it(head, True)):
                raise _WrongAnswerError
            break
    yield head
    yield from pieces


class PiecesReader:
    """As a file that FFmpeg can read."""

    def __init__(self, pieces: Iterator[bytes]) -> None:
        self._pieces, self._piece = filter(None, pieces), io.BytesIO()

    def read(self, size: int) -> bytes:
        if not (data := self._piece.read(size)):
            self._piece = io.BytesIO(next(self._pieces, b""))
        return data or self._piece.read(size)
