"""A viewer server one of whose ports another program has."""

import asyncio

import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.nodes.relay.viewers import process
from lanterncast.protocol.net.config import LOOPBACK, Address, new_secret
from lanterncast.protocol.net.connections import bind, connect_near, listen
from lanterncast.protocol.net.processes import first_of


def test_t80_only_that_relay_goes_without_and_only_until_the_port_is_free(monkeypatch):
    for whole_process in ("give_way", "die_if_stuck", "collect_in_short_pauses"):
        monkeypatch.setattr(process, whole_process, lambda: None)
    secret, served = new_secret(), []

    async def until_served(address):
        while not (line := connect_near(address, secret)):
            await asyncio.sleep(0.01)
        line.close()
        served.append(address)

    async def story(other_program):
        await until_served(free)
        assert connect_near(taken, secret) is None
        other_program.close()
        await until_served(taken)

    with bind(Address(LOOPBACK, 0)) as one, bind(Address(LOOPBACK, 0)) as other:
        taken, free = (Address(*held.getsockname()) for held in (one, other))
        posts = [process.Post(taken, ["a"]), process.Post(free, ["b"])]
        with listen(taken) as other_program:
            both = first_of(process.run_viewers(posts, DEFAULT_LAYERS, secret, None), story(other_program))
            asyncio.run(asyncio.wait_for(both, 60))
    assert served == [free, taken]


def test_t81_a_port_that_another_cluster_serves_is_refused(monkeypatch):
    for whole_process in ("give_way", "die_if_stuck", "collect_in_short_pauses"):
        monkeypatch.setattr(process, whole_process, lambda: None)

    async def both(posts):
        await first_of(*(process.run_viewers(posts, DEFAULT_LAYERS, new_secret(), None) for _ in range(2)))

    with bind(Address(LOOPBACK, 0)) as held, pytest.raises(UserError, match="already running"):
        asyncio.run(asyncio.wait_for(both([process.Post(Address(*held.getsockname()), ["a"])]), 20))
