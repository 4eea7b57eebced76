"""A relay's UDP port, on the real kernel."""

import asyncio
import errno
import os
import socket
from contextlib import ExitStack

import pytest

from lanterncast.model.errors import UserError
from lanterncast.nodes.standalone.backhaul_socket import BackhaulSocket
from lanterncast.protocol.net.config import Address


@pytest.fixture
def links():
    """A relay's port, and the sockets of its far ends 0, 1 and 2."""
    with ExitStack() as held:
        fars = [held.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(3)]
        for far in fars:
            far.bind(("127.0.0.1", 0))
            far.settimeout(60)
        ours = BackhaulSocket(0, {n: Address(*far.getsockname()) for n, far in enumerate(fars)})
        for each in ours.sockets:
            held.enter_context(each)

        async def look_up():
            following = asyncio.create_task(ours.follow_names())
            while len(ours._places) < len(fars):
                await asyncio.sleep(0)
            following.cancel()

        asyncio.run(look_up())
        yield ours, fars


def refuse(monkeypatch, is_refused, number):
    def sendto(own, packet, place):
        if is_refused(own, place):
            raise OSError(number, os.strerror(number))
        return real(own, packet, place)

    real = socket.socket.sendto
    monkeypatch.setattr(socket.socket, "sendto", sendto)


def test_every_link_sends_from_the_relays_port_and_a_port_that_is_taken_is_named(links):
    ours, fars = links
    for number, far in enumerate(fars):
        ours.send(number, b"out")
        data, back = far.recvfrom(100)
        far.sendto(answer := b"back %d" % number, back)
        while answer not in dict(ours.arrivals.take()):
            far.sendto(answer, back)
        assert (data, back[1]) == (b"out", ours.sockets[0].getsockname()[1])
    with pytest.raises(UserError, match=f"cannot take UDP port {back[1]}"):
        BackhaulSocket(back[1], {0: Address(*back), 1: Address(*back)})
    with socket.socket(type=socket.SOCK_DGRAM) as other, pytest.raises(OSError, match="in use"):
        other.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        other.bind(back)


def test_f2045_a_dead_neighbour_fills_no_socket_that_another_link_needs(links, monkeypatch):
    (ours, fars), full = links, set()

    def is_full(own, place):
        full.update([own] * (place[1] == fars[0].getsockname()[1]))
        return own in full

    refuse(monkeypatch, is_full, errno.EAGAIN)
    ours.send(0, b"waits for ARP")
    ours.send(1, b"video")
    assert len(full) == 1 and fars[1].recv(100) == b"video"


def test_f2045_a_send_that_keeps_failing_is_logged_once_for_each_link(links, monkeypatch, caplog):
    ours, fars = links
    refuse(monkeypatch, lambda *_: True, errno.ENETUNREACH)
    for number in [0, 2] * 50:
        ours.send(number, b"video")
    assert caplog.messages == [
        f"packets cannot leave for {Address(*far.getsockname())}: Network is unreachable" for far in fars[::2]
    ]


def test_f2620_a_relay_with_no_link_at_all_goes_on_following_its_names():
    async def has_ended(port):
        following = asyncio.create_task(port.follow_names())
        for _ in range(10):
            await asyncio.sleep(0)
        return following.done()

    with (port := BackhaulSocket(0, {})).sockets[0]:
        assert not asyncio.run(has_ended(port))
