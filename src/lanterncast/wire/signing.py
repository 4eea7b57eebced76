"""The signatures on plans: Ed25519, under a *plan key* that only controllers and head-ends hold.

The leader signs each commit that it sends a head-end, and the head-end signs each chunk that it cuts from
one. A roof has only the public half.

The emulator has no keys. Zeros of the same length stand in, and its relays never load `cryptography`.
"""

from hashlib import sha256

import msgspec
from msgspec.structs import replace

from lanterncast.model.mesh import Mesh
from lanterncast.wire.cable import Commit, Committed

SIGNATURE_BYTES = 64
CHUNK_USE, COMMIT_USE = b"lanterncast chunk 1", b"lanterncast commit 1"
"""What is signed begins with one of these, so that neither can pass for the other."""


def signing_key(plan_key: bytes, mesh: Mesh) -> bytes:
    """Each mesh has its own, since a row of an earlier one may be another relay's. No key gives none."""
    return plan_key and sha256(b"signing " + plan_key + mesh.fingerprint.encode()).digest()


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


def signed(message: Committed, private: bytes | None) -> Committed:
    return replace(message, signature=signature_of(_words(message), private)) if private else message


def is_signed(message: Committed, private: bytes | None) -> bool:
    return not private or is_genuine(_words(message), message.signature, public_key(private))


def _words(message: Committed) -> bytes:
    """The commit is read back first, since a cable turns a whole number into a float where one is due."""
    commit = msgspec.msgpack.decode(msgspec.msgpack.encode(message.commit), type=Commit)
    return COMMIT_USE + msgspec.msgpack.encode((commit, message.nonce), order="deterministic")
