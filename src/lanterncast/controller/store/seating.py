"""Changing etcd's members, as its leader does for a controller that has come back.

Invariant: at most one seat is empty, so a quorum of etcd is always a majority of the controllers.

The newcomer is a voter at once. It has a new identity and has promised nothing, so Raft's own argument for
changing one member at a time covers it, and the seat is empty for milliseconds, not for a whole catch-up.
"""

import time

from lanterncast.controller.store.command import peer_url
from lanterncast.controller.store.etcd import Etcd


class Seating:
    def __init__(self, etcd: Etcd, seats: int) -> None:
        self._etcd = etcd
        self._seats = seats
        self._added_in_second: dict[int, int] = {}

    async def member_ids(self) -> dict[int, int]:
        """By seat, as far as this member has heard."""
        listed = (await self._etcd.call("cluster/member/list")).get("members", ())
        by_url = {member["peerURLs"][0]: int(member["ID"]) for member in listed}
        return {seat: by_url[peer_url(seat)] for seat in range(self._seats) if peer_url(seat) in by_url}

    async def reseat(self, seat: int) -> int | None:
        """The id of a member that has never run, now in that seat; or None if it is too soon for one."""
        ids = await self.member_ids()
        for empty in set(range(self._seats)) - ids.keys() - {seat}:
            await self._add(empty)
        # etcd makes an id from the address and the second, and refuses one that it has removed.
        if self._added_in_second.get(seat) == int(time.time()):
            return None
        if seat in ids:
            await self._etcd.call("cluster/member/remove", ID=ids[seat])
        return await self._add(seat)

    async def _add(self, seat: int) -> int:
        added = await self._etcd.call("cluster/member/add", peerURLs=[peer_url(seat)])
        self._added_in_second[seat] = int(time.time())
        return int(added["member"]["ID"])
