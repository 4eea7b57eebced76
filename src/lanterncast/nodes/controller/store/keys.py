"""The store's keys and values.

Revisions are the store's own, not etcd's, so that they keep rising when the etcd cluster is founded anew.
"""

import zlib

import msgspec
from msgspec import Struct

from lanterncast.nodes.controller.effects import Head
from lanterncast.protocol.messages.cable import Commit

Contents = dict[bytes, bytes]

REVISION = b"revision"
"""What every swap compares and raises. Absent until the cluster has been seeded."""
BASE_REVISION = b"base-revision"
"""Where this cluster's revisions begin: far above anything that an earlier cluster reached."""
MEMBER_COUNT = b"seats"
"""How many controllers this cluster has. Releases 0.1.0 and 0.2.0 did not say."""
ANCESTRY = b"ancestry"
"""The revisions at which the clusters before this one were left, oldest first."""
WRITER = b"writer"
"""Only on a disk: the place that copied it from its own member."""
HEAD = b"head"
EPOCHS = b"epoch/"

KEPT_EPOCHS = 32
KEPT_ANCESTORS = 64
MAX_REQUEST_BYTES = 8 << 20
SWAP_ID_BYTES = 8
QUICK_BYTES = 500_000
"""The store's deadlines allow for a plan of this size, which is twice that of the largest mesh's rows."""
REVISIONS_PER_GENERATION = 1 << 32


class Version(Struct, frozen=True):
    """The value of `HEAD`."""

    revision: int
    head: Head
    swap_id: bytes
    """Lets a repeated swap recognise its own work. Release 0.5.0 writes only that part, which is random.
    Later ones add the digits of `StoreRead.old_generation`."""


class Entry(Struct, frozen=True):
    """The value of an epoch's key."""

    epoch: int
    run_id: str
    packed_commit: bytes

    @staticmethod
    def of(commit: Commit, run_id: str) -> "Entry":
        return Entry(commit.plan.epoch, run_id, zlib.compress(msgspec.msgpack.encode(commit), level=1))

    def commit(self) -> Commit:
        return msgspec.msgpack.decode(zlib.decompress(self.packed_commit), type=Commit)


def bulk_of(plan_bytes: int) -> float:
    """By how much longer the deadlines are for it."""
    return max(1, plan_bytes / QUICK_BYTES)


def epoch_key(epoch: int) -> bytes:
    return EPOCHS + b"%012d" % epoch


def rebased(contents: Contents, base_revision: int, member_count: int) -> Contents:
    """The seed of a new cluster. It outranks whatever an earlier one left unsettled on an absent disk."""
    base = b"%d" % base_revision
    ancestry = (*ancestry_of(contents), revision_of(contents))[-KEPT_ANCESTORS:]
    cluster = {
        BASE_REVISION: base,
        MEMBER_COUNT: b"%d" % member_count,
        ANCESTRY: b" ".join(b"%d" % n for n in ancestry),
    }
    if HEAD not in contents:
        return cluster | {REVISION: b"0"}
    version = msgspec.msgpack.decode(contents[HEAD], type=Version)
    head = msgspec.msgpack.encode(msgspec.structs.replace(version, revision=base_revision))
    epochs = {key: value for key, value in contents.items() if key.startswith(EPOCHS)}
    return epochs | cluster | {REVISION: base, HEAD: head}


def trimmed(contents: Contents) -> Contents:
    """Less the epochs that a swap deletes, and any other old ones that one seed could not carry."""
    epochs, kept = sorted(key for key in contents if key.startswith(EPOCHS)), dict(contents)
    for key in epochs[:-1]:
        age = int(epochs[-1].removeprefix(EPOCHS)) - int(key.removeprefix(EPOCHS))
        if age >= KEPT_EPOCHS or sum(map(len, kept.values())) > MAX_REQUEST_BYTES // 2:
            del kept[key]
    return kept


def revision_of(contents: Contents) -> int:
    return int(contents.get(REVISION, 0))


def ancestry_of(contents: Contents) -> tuple[int, ...]:
    return tuple(map(int, contents.get(ANCESTRY, b"").split()))


def generation_of(revision: int) -> int:
    return revision // REVISIONS_PER_GENERATION
