"""The signatures on plans: Ed25519, under a *plan key* that only controllers and head-ends hold.

The leader signs each commit that it sends a head-end, and the head-end signs each chunk that it cuts from
one, its copy of the orders, and the video. The operator's page signs what it asks for. A roof has only the
public half.

A reader checks a signature over its own encoding of the message. So every release that speaks the format in
use must encode a message alike, whatever fields it has gained (`formats`).

The emulator signs only video. Zeros stand in for the rest, so its relays never load `cryptography`.
"""

from hashlib import sha256
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.model.standing_orders import Request, StandingOrders
from lanterncast.protocol.messages.cable import Baton, Choice, Commit, Committed, HeadEndStatus, Typed
from lanterncast.protocol.messages.copies import Copy
from lanterncast.video.stream.signatures import SIGNATURE_BYTES as SIGNATURE_BYTES

CHUNK_USE, COMMIT_USE = b"lanterncast chunk 1", b"lanterncast commit 1"
REQUEST_USE, CHOICE_USE, COPY_USE = b"lanterncast request 1", b"lanterncast choice 1", b"lanterncast orders 1"
TYPED_USE, BOARD_USE = b"lanterncast caption 1", b"lanterncast notices 1"
BATON_USE, PACKETS_USE = b"lanterncast baton 2", b"lanterncast packets 2"
"""What is signed begins with one of these, so that none can pass for another."""
_FIRST_COMMIT_FIELDS = Commit.__struct_fields__[: Commit.__struct_fields__.index("reason") + 1]
"""0.5.0 signs each of these, even at its default."""

Signed = TypeVar("Signed", bound=Committed | Request | Choice | Typed | HeadEndStatus | Baton | Copy)


def signing_key(plan_key: bytes, mesh: Mesh) -> bytes:
    """Each mesh has its own, since a row of an earlier one may be another relay's. No key gives none."""
    return plan_key and sha256(b"signing " + plan_key + mesh.fingerprint.encode()).digest()


def video_key(signing: bytes, secret: str) -> bytes:
    """Video is signed like plans. The emulator has no plan key, and makes one for this from its secret."""
    return signing or sha256(b"video " + secret.encode()).digest()


def public_key(private: bytes) -> bytes:
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    return Ed25519PrivateKey.from_private_bytes(private).public_key().public_bytes_raw()


def signature_of(data: bytes, private: bytes | None) -> bytes:
    if not private:
        return bytes(SIGNATURE_BYTES)
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

    return Ed25519PrivateKey.from_private_bytes(private).sign(data)


def is_genuine(data: bytes, signature: bytes, public: bytes | None) -> bool:
    if public is None:
        return True
    from cryptography.exceptions import InvalidSignature
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

    try:
        Ed25519PublicKey.from_public_bytes(public).verify(signature, data)
    except InvalidSignature:
        return False
    return True


def signed(message: Signed, private: bytes | None) -> Signed:
    return replace(message, signature=signature_of(_words(message), private)) if private else message


def is_signed(message: Signed, private: bytes | None) -> bool:
    return not private or is_genuine(_words(message), message.signature, public_key(private))


def _words(message: Committed | Request | Choice | Typed | HeadEndStatus | Baton | Copy) -> bytes:
    match message:
        case Committed(commit, nonce):
            return COMMIT_USE + msgspec.msgpack.encode((_fields_of(commit), nonce))
        case Request():
            return REQUEST_USE + _compact(_canonical(replace(message, signature=b""), Request))
        case Choice(source, at_ns):
            return CHOICE_USE + _canonical((source, at_ns), tuple[int | None, int])
        case Typed():
            return TYPED_USE + _canonical(replace(message, signature=b""), Typed)
        case Baton():
            return BATON_USE + _canonical(replace(message, signature=b""), Baton)
        case Copy():
            return PACKETS_USE + _canonical(replace(message, signature=b""), Copy)
        case HeadEndStatus(serial=serial, orders=orders):
            return COPY_USE + _compact(_canonical((serial, orders), tuple[int, StandingOrders | None]))


def _fields_of(commit: Commit) -> dict[str, msgspec.Raw]:
    """Those that later releases have added count only where they are set."""
    bare = Commit(commit.plan, commit.mesh_fingerprint, commit.lease_frames, commit.longest_lease_frames)
    fields = msgspec.msgpack.decode(_canonical(commit, Commit), type=dict[str, msgspec.Raw])
    fields["orders"] = msgspec.Raw(_compact(bytes(fields["orders"])))
    return {
        name: value
        for name, value in fields.items()
        if name in _FIRST_COMMIT_FIELDS or getattr(commit, name) != getattr(bare, name)
    }


def _compact(packed: bytes) -> bytes:
    """A structure of over 15 fields, such as the orders, gets a long header even if most are left out."""
    return msgspec.msgpack.encode(msgspec.msgpack.decode(packed))


def _canonical(value: object, shape: Any) -> bytes:
    """It is read back first, since a cable turns a whole number into a float where one is due."""
    read_back = msgspec.msgpack.decode(msgspec.msgpack.encode(value), type=shape)
    return msgspec.msgpack.encode(read_back, order="deterministic")
