"""How a new hub goes on from where the last one had come to.

The conductor says what it has heard, and each replica which frame it has reached. They are handed the rest
from the log, and say their last words again. One that is too late or too far behind joins as if it were new.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from lanterncast.air.air_messages import FromConductor, Recall, Resume
from lanterncast.air.hub_log import Handout, HubLog
from lanterncast.model.errors import UserError
from lanterncast.net.transport import Channel

PATIENCE_S = 1.0
"""For the other replicas, once one is back from which the air could go on."""
_LOOK_S = 0.005


class Takeover:
    def __init__(self, log: HubLog, run_id: str) -> None:
        self.is_under_way, self.is_decided = log.has_had_hub, asyncio.Event()
        if not self.is_under_way:
            self.is_decided.set()
        self._log, self._run_id = log, run_id
        self._recall: Recall | None = None
        self._orders: list[FromConductor] = []
        """What else the conductor has said meanwhile."""
        self._offers: dict[Channel[Any], tuple[int | None, list[Handout]]] = {}
        """Each replica's number, if it is a shard, and the frames that it has missed."""

    def puts_off(self, message: FromConductor) -> bool:
        if isinstance(message, Recall):
            self._recall = message
        elif self.is_under_way:
            self._orders.append(message)
        return self.is_under_way

    def finish(self) -> list[FromConductor]:
        """Returns what has been put off."""
        self.is_under_way = False
        return self._orders

    def hear_replica(self, channel: Channel[Any], offer: Resume, shard: int | None = None) -> None:
        is_welcome = offer.run_id == self._run_id and not self.is_decided.is_set()
        if is_welcome and (handouts := self._log.since(offer.frame)):
            self._offers[channel] = shard, handouts[1:]

    async def decide(self, prepare: Callable[[Recall, Handout], None]) -> tuple[Recall, list[Handout]]:
        """Returns the frames that the conductor has missed, once each replica that goes on has its own.

        Before any is answered, `prepare` is given the newest frame.
        """
        patience_s = PATIENCE_S
        while not (self._recall and self._keep_sound_offers(self._recall)) or (
            len(self._offers) <= len(self._recall.shards) and (patience_s := patience_s - _LOOK_S) > 0
        ):
            await asyncio.sleep(_LOOK_S)
        if not (handouts := self._log.since(self._recall.began.frame)):
            raise UserError("the air's hub has died too far ahead of the scenario for another to take over")
        prepare(self._recall, handouts[-1])
        self.is_decided.set()
        while self._offers:
            await asyncio.sleep(0)
        return self._recall, handouts[1:]

    async def missed_by(self, channel: Channel[Any]) -> list[Handout] | None:
        """None for a replica that must join anew. Any other is told that it goes on."""
        await self.is_decided.wait()
        if channel not in self._offers:
            return None
        channel.send(Resume(self._run_id))
        return self._offers.pop(channel)[1]

    def _keep_sound_offers(self, recall: Recall) -> int:
        offers, known = self._offers.items(), (None, *recall.shards)
        self._offers = {channel: offer for channel, offer in offers if channel.is_open and offer[0] in known}
        return len(self._offers)
