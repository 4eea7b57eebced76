"""What each far shard is sent of a batch.

Under loss most of a batch is video, which does not deflate. A plain packet that a relay sends again has been
in a batch before, so its bytes are only referred to. No radio forwards a coded packet or reads past its
header, so only the shards of its sender's neighbours get those bytes.

Invariant: what a shard rebuilds differs from the batch only in bytes that none of its relays can hear. So its
air plays the same as any other, but a shard's snapshot must come from an air that has had whole batches for
as long as it keeps packets.
"""

import zlib
from collections.abc import Callable, Iterator, Sequence

from msgspec import Struct, msgpack

from lanterncast.mac.radio import ENVELOPE, ITEM, ORDER, SLOT, VIDEO, Order

KEPT_PACKETS = 4096
"""Past so many the hub starts afresh, which costs each packet that is sent again one more copy."""

_SLOT_COUNT = Order._fields.index("slot_count")


class _Common(Struct, array_like=True):
    pieces: list[bytes]
    """The batch around the bodies of its packets."""
    bodies: list[int | None]
    """Where each is kept, or None if it is coded."""
    new: dict[int, bytes]
    """To keep first."""


_decode_common = msgpack.Decoder(_Common).decode


class Portion(Struct, frozen=True, array_like=True):
    common: bytes
    """Deflated, and the same for every shard."""
    coded: list[bytes | int]
    """The body of each coded packet, or only its length."""


class Divider:
    """The hub's end. Each shard must get a portion of every batch from some `start_afresh` on."""

    def __init__(self, hearers: Sequence[set[int]]) -> None:
        """`hearers` has, for each relay, the shards of its neighbours."""
        self._hearers = hearers
        self._kept: dict[bytes, int] = {}

    def start_afresh(self) -> None:
        self._kept.clear()

    def divide(self, batch: bytes) -> Callable[[int], Portion]:
        """Gives each shard's portion by its number."""
        common, kept, start = _Common([], [], {}), self._kept, 0
        coded: list[tuple[bytes, set[int]]] = []
        if len(kept) > KEPT_PACKETS:
            self.start_afresh()
        for sender, is_coded, at, end in _packets(batch):
            common.pieces.append(batch[start:at])
            body, start = batch[at:end], end
            if is_coded:
                coded.append((body, self._hearers[sender]))
            elif body not in kept:
                common.new[kept.setdefault(body, len(kept))] = body
            common.bodies.append(None if is_coded else kept[body])
        common.pieces.append(batch[start:])
        data = zlib.compress(msgpack.encode(common), 1)
        return lambda shard: Portion(data, [body if shard in near else len(body) for body, near in coded])


class Rebuilder:
    """A shard's end."""

    def __init__(self) -> None:
        self._kept: dict[int, bytes] = {}

    def rebuild(self, portion: Portion) -> bytes:
        common, coded = _decode_common(zlib.decompress(portion.common)), iter(portion.coded)
        self._kept |= common.new
        parts = common.pieces[:1]
        for place, piece in zip(common.bodies, common.pieces[1:], strict=True):
            parts += bytes(next(coded)) if place is None else self._kept[place], piece
        return b"".join(parts)


def _packets(batch: bytes) -> Iterator[tuple[int, bool, int, int]]:
    """The sender of each, whether it is coded, and where its body starts and ends."""
    end = 0
    while end < len(batch):
        sender, order_size = ENVELOPE.unpack_from(batch, end)
        at = end + ENVELOPE.size
        end = at + order_size
        at += ORDER.size + SLOT.size * ORDER.unpack_from(batch, at)[_SLOT_COUNT]
        while at < end:
            route, _, covers, _, size = ITEM.unpack_from(batch, at)
            at += ITEM.size + size
            if route >= VIDEO:
                yield sender, covers > 0, at - size, at
