"""T114: what a keeper passes on arrives whole, however much it is."""

import asyncio
import socket
from unittest.mock import Mock

from lanterncast.model.standing_orders import StandingOrders
from lanterncast.nodes.controller.installation import install
from lanterncast.nodes.relay.config import RelayConfig
from lanterncast.nodes.relay.shell import Shell
from lanterncast.protocol.net import reporting
from lanterncast.protocol.net.orders_line import OrdersLine, in_parts
from lanterncast.protocol.net.passing import Outbox
from tests.simulation.stories import sketch

NAMES = tuple(f"harbour-lamp-post-{number}" for number in range(100_000))


def passed_on(messages, read):
    """What each look finds. The node looks only after all have been sent."""

    async def story():
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with ours, theirs:
            ours.setblocking(False)
            outbox, found = Outbox(ours), []
            for message in messages:
                outbox.send(message)
            for _ in range(500):
                found.append(read(theirs))
                await asyncio.sleep(0)
            outbox.close()
        return found

    return asyncio.run(story())


def test_t114_orders_that_overflow_the_line_reach_the_controller(monkeypatch):
    def read(theirs):
        monkeypatch.setattr(reporting, "_keeper", theirs)
        return line.read()

    line, orders = OrdersLine(), StandingOrders(1, NAMES)
    assert list(filter(None, passed_on(in_parts(orders), read))) == [orders]


def test_t114_a_relay_takes_more_access_points_than_fit_one_note():
    mesh = sketch("ga")
    shell = Shell(RelayConfig.of(mesh, install(mesh).site(1)), "run", lambda: None, Mock())
    passed_on([reporting.Housed(1, NAMES[:5000], (1,) * 5000)], shell.read_scripted)
    assert shell.viewers._point_ids == NAMES[:5000]
