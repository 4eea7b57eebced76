"""A running cluster, as the commands that give it orders reach it: through the operator's port.

Invariant: the credential goes only to this machine, or by TLS to the cluster's own key or a trusted proxy.
"""

import argparse
import base64
import hashlib
import http.client
import json
import ssl
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from lanterncast.model.errors import UserError
from lanterncast.system.hosts import is_loopback

DEFAULT_URL = "http://127.0.0.1:8800"
PATIENCE_S, _LOOK_S = 15, 0.05
ROOM_S = 3


def add_remote_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--url", default=DEFAULT_URL, help=f"of the operator's page (default: {DEFAULT_URL})")
    parser.add_argument("--credential", type=Path, metavar="FILE", help="the file with the page's credential")
    parser.add_argument("--pin", help="for https: the cluster's key, sha256//..., as the run's log gives it")


def no_room_words(names: list[str]) -> str:
    return f"the plan has no room for {len(names):,} of the access points: {', '.join(names)}"


class Remote:
    def __init__(self, args: argparse.Namespace) -> None:
        self._url, self._pin, self._credential = args.url, args.pin, {}
        try:
            self._place = place = urlsplit(args.url)
            self._host, self._port = place.hostname or "", place.port
        except ValueError as error:
            raise UserError(f"--url {args.url!r}: {error}") from error
        if place.scheme not in ("http", "https") or not self._host:
            raise UserError(f"--url {args.url!r} is not an address such as {DEFAULT_URL}")
        if place.scheme == "http" and (args.pin or not is_loopback(self._host)):
            raise UserError(
                f"orders cross a network only by HTTPS: use --url https://{place.netloc} and --pin"
            )
        if args.credential:
            credential = args.credential.read_bytes().strip().decode("latin-1")
            if not (credential and credential.isascii() and credential.isprintable()):
                raise UserError(f"{args.credential} does not hold a credential")
            self._credential = {"Authorization": f"Bearer {credential}"}

    def get(self, path: str) -> Any:
        return self._ask("GET", path, None, self._credential)

    def act(self, event: dict[str, Any], path: str = "/actions") -> Any:
        return self._ask(
            "POST", path, json.dumps(event), {"Content-Type": "application/json"} | self._credential
        )

    def wait_until(
        self, holds: Callable[[dict[str, Any]], bool], seconds: float = PATIENCE_S
    ) -> dict[str, Any]:
        """The first `/status` of which that is true, or the last before the time is over."""
        until_s = time.monotonic() + seconds
        while not holds(status := dict(self.get("/status"))) and time.monotonic() < until_s:
            time.sleep(_LOOK_S)
        return status

    def left_out(self) -> list[str]:
        """Those who have a path and still no video, once the leader has had time to find room for them."""
        return list(self.wait_until(lambda status: not status["left_out"], ROOM_S)["left_out"])

    def _ask(self, method: str, path: str, body: str | None, headers: dict[str, str]) -> Any:
        try:
            with closing(self._connect()) as connection:
                connection.request(method, self._place.path.rstrip("/") + path, body, headers)
                answer = connection.getresponse()
                text = answer.read().decode(errors="replace").strip()
            if answer.status == 200:
                return json.loads(text)
            if answer.status == 503 and answer.headers.get_content_type() == "application/json":
                text = f"the page at {self._url} does not know how the network stands just now; ask again"
        except ssl.SSLCertVerificationError as error:
            raise UserError(f"{self._url} is not trusted: give --pin, which is in the run's log") from error
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise UserError(f"no running cluster answers at {self._url}: {error}") from error
        raise UserError(text[:2000] + " Name its file with --credential." * (answer.status == 401))

    def _connect(self) -> http.client.HTTPConnection:
        if self._place.scheme == "http":
            return http.client.HTTPConnection(self._host, self._port, PATIENCE_S)
        context = ssl.create_default_context()
        if self._pin:
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = http.client.HTTPSConnection(self._host, self._port, timeout=PATIENCE_S, context=context)
        connection.connect()
        if self._pin and _pin_of(connection.sock.getpeercert(binary_form=True) or b"") != self._pin:
            connection.close()
            raise UserError(f"{self._url} has another key than --pin, so nothing was sent to it")
        return connection


def _pin_of(certificate: bytes) -> str:
    from cryptography import x509
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

    key = x509.load_der_x509_certificate(certificate).public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
    return f"sha256//{base64.b64encode(digest).decode()}"
