"""What a gateway remembers of its feeds, for a head-end that restarts and finds no majority.

Invariant: a voucher covers every stamp that this gateway has taken from an earlier head-end, or ever will.

From an inquiry on, it takes no older feed, though one may still be on a line. It has no disk, so after its
own start it vouches only once it has been fed. That is enough, because a feed reaches only the process that
it was sent to, and so is no older than any that an earlier process took.
"""

from msgspec import UNSET
from msgspec.structs import replace

from lanterncast.protocol.messages.cable import Feed, Inquiry, Voucher


class Recollection:
    def __init__(self, gateway: str) -> None:
        self._voucher = Voucher(gateway, 0, 0, 0, 0, 0)
        self._fence = self._removals_frame = 0

    def admits(self, feed: Feed) -> bool:
        if feed.frame < self._fence or self._voucher.gateway in feed.removed:
            return False
        old, stamp = self._voucher, feed.stamp
        newest = max(old.epoch, stamp.epoch), max(old.horizon, stamp.horizon)
        gateways = max(old.gateways, feed.gateways)
        removed = old.removed & feed.removed
        if (feed.removed or self._removals_frame) and feed.frame > self._removals_frame:
            removed, self._removals_frame = feed.removed, feed.frame
        last = feed if stamp.epoch >= old.epoch else old
        self._voucher = Voucher(
            old.gateway,
            0,
            *newest,
            last.fallback_rescue_frames,
            feed.site_fingerprint,
            last.advisory,
            gateways,
            removed,
            every_frames=feed.every_frames if feed.every_frames > 1 else UNSET,
        )
        return True

    def answer(self, inquiry: Inquiry) -> Voucher | None:
        self._fence = max(self._fence, inquiry.frame)
        return replace(self._voucher, nonce=inquiry.nonce) if self._voucher.epoch else None
