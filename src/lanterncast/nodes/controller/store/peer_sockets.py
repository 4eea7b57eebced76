"""The Unix sockets that a controller's etcd takes for the other members."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterable, Iterator

from lanterncast.nodes.controller.store.command import peer_socket
from lanterncast.nodes.controller.store.disk import Disk, Unwritable


@contextlib.contextmanager
def tunnel_peer_sockets(
    disk: Disk, member_indices: Iterable[int], on_call: Callable[[int, socket.socket], None]
) -> Iterator[None]:
    """Not by `loop.sock_accept`, which fails if it is cancelled just as a caller arrives."""

    def accept(member_index: int, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            local, _ = listener.accept()
            local.setblocking(False)
            on_call(member_index, local)

    loop = asyncio.get_running_loop()
    with contextlib.ExitStack() as opened:
        for member_index in member_indices:
            listener = opened.enter_context(socket.socket(socket.AF_UNIX))
            try:
                listener.bind(disk.socket(peer_socket(member_index)))
            except OSError as error:
                raise Unwritable(f"{disk.sockets}: {error.strerror}") from error
            listener.listen()
            listener.setblocking(False)
            loop.add_reader(listener, accept, member_index, listener)
            opened.callback(loop.remove_reader, listener)
        yield
