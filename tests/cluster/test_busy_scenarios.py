"""What the conductor saves on when events come by the thousand."""

import asyncio
import logging
from types import SimpleNamespace

from lanterncast.emulator.cluster import keepers
from lanterncast.emulator.faults.weather_log import WeatherLog
from lanterncast.emulator.machines.keeper_messages import Order
from lanterncast.model.world import Action
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.net.reporting import Scripted
from lanterncast.protocol.net.transport import Channel, packed


def test_scripted_viewers_go_together_and_keep_their_place_among_orders(monkeypatch):
    monkeypatch.setattr(keepers, "roles_of", lambda _: [role])
    role, writes, channel = Role("relays", 0), [], Channel(None, print)
    channel.send_packed = writes.append
    first, second, third, last = (Scripted(0, 0, (count,)) for count in range(4))
    messages = first, second, third, Order("kill", (0,)), last

    async def story():
        lines = keepers.Keepers(SimpleNamespace(), print, print)
        lines._channels[role] = channel
        for message in messages:
            lines.send(role, message)
        assert writes == [packed(first), packed(second) + packed(third), packed(messages[3])]
        while lines._gathered:
            await asyncio.sleep(keepers.GATHER_S)

    asyncio.run(story())
    assert b"".join(writes) == b"".join(map(packed, messages))


def test_the_log_counts_changes_of_loss_by_the_second(caplog):
    caplog.set_level(logging.INFO)
    weather, named = WeatherLog(), 0
    for frame in range(400):
        named += weather.note([Action("loss", frame / 100)] * (frame < 250))
        weather.tell_if_due(frame / 100)

    assert named == 1
    assert [int(line.split()[2]) for line in caplog.messages] == [100, 100, 49]
