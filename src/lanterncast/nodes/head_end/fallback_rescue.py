"""The rescue that a head-end stamps after a restart, for as long as no leader proves a commit to it.

Invariant: it is committed, no relay can hear of a newer epoch, and it starts past every horizon that one can.

Stamps reach the air only through gateways, so their vouchers together cover all of them
(`messages.vouching`). The newest epoch in those is a rescue, or was committed together with one. The fallback
rescue has that commit's lease for a rescue, or a later one's, which allows for a slow line. Every commit
since allows for that lease, until a gateway has run a newer epoch (`HeadEndStatus.running_epoch`). From then
on the vouchers name that one.

Vouchers tell when the last lease really ends, where a commit tells only how long it can be. So a commit with
a very long one for slow backhaul is put off until the fallback rescue has had its chance.

One of two head-ends stamps it only if both have restarted (`Tenure.have_both_forgotten`).

An added gateway starts only once an earlier one has been fed its epoch, so that one's voucher tells of it.
So does one that comes back. One that every voucher calls removed has taken no feed as new as theirs.
"""

from lanterncast.model.mesh import Mesh
from lanterncast.protocol.messages.cable import STATUS_EVERY_FRAMES, Commit, Feed, Inquiry, Voucher, is_rescue
from lanterncast.protocol.messages.leases import Lessor

WAIT_S = 0.5
"""A majority is usually much quicker. It is also more than nothing, so no predecessor's feed is as new."""
LONG_LEASE_S, ANSWER_S = 2 * WAIT_S, 0.25
"""The second is for all the vouchers to come. A gateway that has restarted too sends none."""


class FallbackRescue:
    def __init__(self, mesh: Mesh, nonce: int, first_frame: int) -> None:
        self.lessor: Lessor | None = None
        self.feed_every_frames = 1
        """As all the gateways were last fed."""
        self._gateways, self._nonce = len(mesh.gateways), nonce
        self._ask_frame = first_frame + max(1, mesh.radio.frames(WAIT_S))
        self._frame, self._put_off_until = first_frame, 0
        self._long_frames, self._answer_frames = map(mesh.radio.frames, (LONG_LEASE_S, ANSWER_S))
        self._vouchers: dict[str, Voucher] = {}

    @property
    def vouched(self) -> set[str]:
        """The gateways that have, or need not."""
        return {*self._vouchers, *self._removed}

    @property
    def boards(self) -> list[bytes]:
        return [voucher.board for voucher in self._vouchers.values()]

    @property
    def _removed(self) -> frozenset[str]:
        return frozenset.intersection(
            *[voucher.removed for voucher in self._vouchers.values()] or [frozenset()]
        )

    def puts_off(self, commit: Commit) -> bool:
        """Returns whether the commit is to be dropped for now. The leader sends it again."""
        is_long = commit.rescue_lease_frames > 0 and commit.longest_lease_frames > self._long_frames
        if self.lessor or not is_long or not any(row.backhaul for row in commit.plan.rows):
            return False
        self._put_off_until = self._put_off_until or self._frame + self._answer_frames
        self._ask_frame = min(self._ask_frame, self._frame + 1)
        return self._frame < self._put_off_until

    def inquiry(self, frame: int) -> Inquiry | None:
        """Call in every frame."""
        self._frame = frame
        if self.lessor or frame < self._ask_frame:
            return None
        self._ask_frame = frame + STATUS_EVERY_FRAMES
        return Inquiry(self._nonce, frame)

    def hear(self, voucher: Voucher) -> None:
        if voucher.nonce == self._nonce and voucher.fallback_rescue_frames and not self.lessor:
            self._vouchers = self._vouchers | {voucher.gateway: voucher}
            self._gateways = max(self._gateways, voucher.gateways)

    def feed(self, frame: int, packets: list[tuple[int, int, bytes]]) -> Feed | None:
        if len(self.vouched) < self._gateways:
            return None
        newest = max(self._vouchers.values(), key=lambda voucher: voucher.epoch)
        if self.lessor is None:
            rescue = newest.epoch + (not is_rescue(newest.epoch))
            horizon = max(voucher.horizon for voucher in self._vouchers.values())
            self.lessor = Lessor(rescue, frame, newest.fallback_rescue_frames, max(0, horizon - frame))
            self.feed_every_frames = min(voucher.every_frames or 1 for voucher in self._vouchers.values())
        self.lessor.renew(frame)
        return Feed(
            self.lessor.stamp,
            (),
            packets,
            newest.site_fingerprint,
            frame,
            None,
            newest.fallback_rescue_frames,
            newest.advisory,
            self._gateways,
            self._removed,
        )
