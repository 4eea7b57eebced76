"""What a head-end's keeper does once, before it starts any head-end.

A source that cannot be read is refused only at a cluster's first start with it, where it is a mistake of the
operator's. From then on the show may be running, and a source that is away is a slate.
"""

import hmac
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.net.config import Cluster
from lanterncast.system.cache import users_folder, writable
from lanterncast.system.disk_threads import start_disk_thread
from lanterncast.system.durable import sync, write_durably
from lanterncast.video.encoding.clip import Clip
from lanterncast.video.encoding.studio import listed, prepare_again, prepare_studio
from lanterncast.video.sources.inlets import LISTEN, endpoint, for_second_head_end, name_of

RETRY_S = 1


def videos_of(cluster: Cluster, head_end_index: int) -> list[str]:
    """A second head-end on the first one's machine must listen for its sources elsewhere."""
    beside = head_end_index and cluster.head_ends[head_end_index].host == cluster.head_end.host
    return [for_second_head_end(video) if beside else video for video in listed(cluster.settings.video)]


def prepare(cluster: Cluster, mesh: Mesh, head_end_index: int, state_dir: Path) -> Clip | None:
    """Returns the clip to replay, if any. Each head-end inherits it, and so needs neither file nor cache."""
    videos, replay = videos_of(cluster, head_end_index), cluster.settings.encoding == "replay"
    _check_ports(cluster, head_end_index, videos)
    mark = state_dir / f"head-end-{head_end_index}.sources"
    checked = hmac.digest(cluster.secret.encode(), f"sources {videos}".encode(), "sha256")
    stand_in = (own := users_folder()) and own / f"sources-{checked.hex()}"
    if _is_noted(mark, checked, stand_in):
        return prepare_again(mesh.radio, mesh.layers, videos, replay)
    clip, tried = prepare_studio(mesh.radio, mesh.layers, videos, replay), threading.Event()
    start_disk_thread(lambda: _note(mark, checked, stand_in, tried))
    tried.wait(RETRY_S)
    return clip


def _is_noted(mark: Path, checked: bytes, stand_in: Path | None) -> bool:
    with suppress(OSError):
        if mark.read_bytes() == checked:
            return True
    with suppress(OSError):
        return bool(stand_in and stand_in.exists())
    return False


def _note(mark: Path, checked: bytes, stand_in: Path | None, tried: threading.Event) -> None:
    """Until it has worked. Meanwhile an empty file in the cache stands in, which needs no room."""
    while True:
        with suppress(OSError):
            mark.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_durably(mark, checked)
            if stand_in and stand_in.exists():
                stand_in.unlink()
            return tried.set()
        with suppress(OSError):
            if stand_in and not stand_in.exists():
                writable(stand_in.parent)
                stand_in.touch()
                sync(stand_in.parent)
        tried.set()
        time.sleep(RETRY_S)


def _check_ports(cluster: Cluster, head_end_index: int, videos: list[str]) -> None:
    """The cluster's own may not be listening yet, so trying a port would not show that it is taken."""
    taken = cluster.ports_on(cluster.head_ends[head_end_index].host)
    for video in (video for video in videos if video.startswith(LISTEN)):
        wanted = endpoint(video)
        if wanted.kind == socket.SOCK_STREAM and wanted.port in taken:
            raise UserError(f"{name_of(video)}: the cluster itself uses port {wanted.port}")
