"""Changing etcd's members, as its leader does for a controller that has come back.

Invariant: at most one place is empty, so a quorum of etcd is always a majority of the controllers.

The newcomer is a voter at once. It has a new identity and has promised nothing, so Raft's own argument for
changing one member at a time covers it, and the place is empty for milliseconds, not for a whole catch-up.
"""

import time

from lanterncast.nodes.controller.store.command import peer_url
from lanterncast.nodes.controller.store.etcd import Etcd


class Membership:
    def __init__(self, etcd: Etcd, member_count: int) -> None:
        self._etcd = etcd
        self._member_count = member_count
        self._added_in_second: dict[int, int] = {}

    async def member_ids(self) -> dict[int, int]:
        """By place, as far as this member has heard."""
        listed = (await self._etcd.call("cluster/member/list")).get("members", ())
        by_url = {member["peerURLs"][0]: int(member["ID"]) for member in listed}
        return {
            member_index: by_url[peer_url(member_index)]
            for member_index in range(self._member_count)
            if peer_url(member_index) in by_url
        }

    async def replace(self, member_index: int) -> int | None:
        """The id of a member that has never run, now in that place; or None if it is too soon for one."""
        ids = await self.member_ids()
        for empty in set(range(self._member_count)) - ids.keys() - {member_index}:
            await self._add(empty)
        # etcd makes an id from the address and the second, and refuses one that it has removed.
        if self._added_in_second.get(member_index) == int(time.time()):
            return None
        if member_index in ids:
            await self._etcd.call("cluster/member/remove", ID=ids[member_index])
        return await self._add(member_index)

    async def _add(self, member_index: int) -> int:
        added = await self._etcd.call("cluster/member/add", peerURLs=[peer_url(member_index)])
        self._added_in_second[member_index] = int(time.time())
        return int(added["member"]["ID"])
