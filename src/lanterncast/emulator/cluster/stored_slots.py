"""Which rescue slots a run with no folder installs its relays with.

Its relays are installed before its store is up, so this reads the controllers' files. It decides nothing
else, and a wrong answer costs at worst the rescue (`controller.installation`).
"""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from lanterncast.model.mesh import Mesh
from lanterncast.nodes.controller.store.files import Damage, read_salvage
from lanterncast.nodes.controller.store.keys import EPOCHS, Contents, Entry, revision_of
from lanterncast.protocol.net.processes import die_with_parent
from lanterncast.system.durable import in_time

PATIENCE_S = 1
"""For each folder, whose disk may be frozen."""


def stored_spares_masts(state_dir: Path, mesh: Mesh) -> bool:
    """Returns the `Cluster.spares_masts` that the newest commit on these disks depends on."""
    copies: list[Contents] = [{}]

    def read(folder: Path) -> None:
        with suppress(Damage):  # The store itself reports that.
            copies.append(read_salvage(folder) or {})

    for folder in state_dir.glob("controller-*[0-9]"):
        in_time(partial(read, folder), PATIENCE_S)
    newest = max(copies, key=revision_of)
    if not (epochs := [key for key in newest if key.startswith(EPOCHS)]):
        return True
    commit = msgspec.msgpack.decode(newest[max(epochs)], type=Entry).commit()
    if not (stored := commit.orders.mesh_in(mesh)).revisions:
        return True
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork"), die_with_parent) as apart:
        return apart.submit(_spares_masts, stored, commit.site_fingerprint).result()


def _spares_masts(stored: Mesh, fingerprint: int) -> bool:
    """It loads the compiler, which every relay that was forked from the same process would carry."""
    from lanterncast.nodes.controller.installation import spares_masts_for

    return spares_masts_for(stored, fingerprint)
