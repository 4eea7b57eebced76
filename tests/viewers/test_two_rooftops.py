"""Tests run several servers in one process, each on a thread."""

import socket
from concurrent.futures import ThreadPoolExecutor

from lanterncast.protocol.net.transport import Deframer, framed


def test_z265_a_read_is_not_overwritten_by_another_threads():
    class Overtaken(socket.socket):
        def recv_into(self, *given):
            count = super().recv_into(*given)
            assert other.submit(Deframer().read, theirs).result() == [b"second"]
            return count

    (to_ours, plain), (to_theirs, theirs) = socket.socketpair(), socket.socketpair()
    with to_ours, to_theirs, theirs, Overtaken(fileno=plain.detach()) as ours, ThreadPoolExecutor(1) as other:
        to_ours.sendall(framed(b"first"))
        to_theirs.sendall(framed(b"second"))
        assert Deframer().read(ours) == [b"first"]
