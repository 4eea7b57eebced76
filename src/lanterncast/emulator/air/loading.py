"""Loading the air's compiled code, before any frame waits for it."""

from collections.abc import Callable
from functools import partial

import numpy as np

from lanterncast.emulator.air.air import Air
from lanterncast.model.mesh import Mesh
from lanterncast.protocol.mac import state
from lanterncast.protocol.mac.hearing import RECEPTION, hear
from lanterncast.protocol.mac.inboxes import new_inboxes
from lanterncast.protocol.mac.sending import fill_packet
from lanterncast.video.stream.picture import DELAY_S


def airs_parts(mesh: Mesh) -> dict[str, Callable[[], object]]:
    """For `Compilation`. The first includes the second, which it comes to last and so finds done."""
    return {"air": partial(warm_up, mesh), "radios": partial(_warm_up_radios, mesh)}


def _warm_up_radios(mesh: Mesh) -> None:
    radios, packet = state.new_radios(mesh, DELAY_S, np.arange(1)), np.zeros(1, state.PACKET)[0]
    hear(radios, new_inboxes(radios, mesh.radio.frame_ns, np.arange(1)), packet, np.zeros(0, RECEPTION))
    fill_packet(radios, packet)


def warm_up(mesh: Mesh) -> None:
    """Loads the compiled physics, so that frame 0 does not wait for it."""
    air = Air(mesh, seed=0, offset_ms=0, drift_ppm=0, owned=sorted({0, *list(mesh.backhaul_at)[:1]}))
    air.boot(0)
    for _ in range(2):
        list(air.wakes())
        air.step(air.compact([]))
    air.set_losses(b"")
    air.oscillators(np.full(1, air.horizon))
