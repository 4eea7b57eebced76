"""Values of any size, through an etcd whose JSON gateway gives no answer over 4 MiB.

A long value is stored in parts, under keys that follow its own, and a range is read in pages.

Invariant: all parts of a value are written in one transaction, and all pages are read at one revision.
"""

from base64 import b64decode
from collections import defaultdict
from collections.abc import Iterator

from lanterncast.nodes.controller.store.etcd import Etcd, EtcdError, Json
from lanterncast.nodes.controller.store.keys import Contents

PART_BYTES, PAGE_KEYS = 500_000, 8
_PART = b"#"
_COMPACTED = "required revision has been compacted"
"""etcd has dropped the revision of the first page, so the read must begin again."""


def puts(contents: Contents) -> Iterator[Json]:
    """For a transaction. A key that has had a long value must not be written again."""
    for key, value in contents.items():
        for at in range(0, len(value) or 1, PART_BYTES):
            name = key + _PART + b"%09d" % at if at else key
            yield {"request_put": {"key": name, "value": value[at : at + PART_BYTES]}}


async def read_range(etcd: Etcd, key: bytes, end: bytes = b"", since: int = 0) -> tuple[Contents, int]:
    """What the member holds there that is newer than etcd's own revision `since`, and its latest."""
    while True:
        try:
            return await _read_pages(etcd, key, end, since)
        except EtcdError as error:
            if _COMPACTED not in str(error):
                raise


async def _read_pages(etcd: Etcd, key: bytes, end: bytes, since: int) -> tuple[Contents, int]:
    request = {"range_end": end, "min_mod_revision": since and since + 1, "serializable": True}
    pairs: list[Json] = []
    revision = 0
    while True:
        page = await etcd.call("kv/range", key=key, limit=PAGE_KEYS, revision=revision, **request)
        pairs += page.get("kvs", ())
        revision = revision or int(page["header"]["revision"])
        if not page.get("more"):
            return joined(pairs), revision
        key = b64decode(pairs[-1]["key"]) + b"\0"


def joined(pairs: list[Json]) -> Contents:
    """From etcd's keys and values, in its order."""
    parts = defaultdict(list)
    for pair in pairs:
        parts[b64decode(pair["key"]).partition(_PART)[0]].append(b64decode(pair["value"]))
    return {key: b"".join(value) for key, value in parts.items()}
