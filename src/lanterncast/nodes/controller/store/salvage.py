"""What a waiting controller's disk holds.

Invariant: reading changes nothing, and a disk that has served and yields nothing is damaged, never empty.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterator
from pathlib import Path

from msgspec import structs

from lanterncast.model.scenario import MAX_CONTROLLERS
from lanterncast.nodes.controller.store import files, keys
from lanterncast.nodes.controller.store.ancestry import clock_at
from lanterncast.nodes.controller.store.binary import Binary
from lanterncast.nodes.controller.store.disk import RELEASED_DATA, Disk
from lanterncast.nodes.controller.store.files import MARK, SALVAGE, Damage, Mark
from lanterncast.nodes.controller.store.keys import MEMBER_COUNT, Contents, revision_of
from lanterncast.nodes.controller.store.released import ReleasedData
from lanterncast.nodes.controller.store.statuses import Salvaged
from lanterncast.protocol.messages.store import Level

log = logging.getLogger(__name__)


async def salvage(
    binary: Binary, disk: Disk, member_index: int, member_count: int
) -> tuple[Salvaged, list[Contents]]:
    """Controller 0 also reads the folders, beside its own, of controllers that the store no longer has."""
    own, contents = await _read(binary, disk, disk.folder, member_index)
    copies, retired = [contents], {}
    for other, folder in _neighbours(disk.folder, member_index).items() if member_index == 0 else ():
        if other >= member_count:
            retired[other], contents = await _read(binary, disk, folder, other)
            copies.append(contents)
    return structs.replace(own, retired=retired, clock=clock_at(time.time())), copies


def stray_folder(own: Path, member_index: int, highest: Level) -> Path | None:
    """One beside `own` that has got further than every controller's, as if they had been renumbered."""
    for other, folder in _neighbours(own, member_index).items():
        with contextlib.suppress(Damage):
            if (
                (not highest.revision and ReleasedData(folder, other).has_served)
                or revision_of(files.read_salvage(folder) or {}) > highest.revision
                or (files.read_mark(folder) or Mark(0, 0)).generation > highest.generation
            ):
                return folder
    return None


def _neighbours(own: Path, member_index: int) -> dict[int, Path]:
    stem = own.name.removesuffix(str(member_index))
    folders = {
        other: own.with_name(f"{stem}{other}") for other in range(MAX_CONTROLLERS) if other != member_index
    }
    return {other: folder for other, folder in folders.items() if folder.is_dir()}


async def _read(binary: Binary, disk: Disk, folder: Path, member_index: int) -> tuple[Salvaged, Contents]:
    harms: dict[str, str] = {}

    @contextlib.contextmanager
    def reading(part: str) -> Iterator[None]:
        try:
            yield
        except Damage as damage:
            log.warning("the store in %s is damaged: %s", folder, damage)
            harms[part] = str(damage)

    kept, mark, in_etcd = None, None, Contents()
    released = await asyncio.to_thread(ReleasedData, folder, member_index)
    with reading(RELEASED_DATA):
        in_etcd = await released.contents(binary, disk)
    with reading(MARK):
        mark = await asyncio.to_thread(files.read_mark, folder)
    with reading(SALVAGE):
        is_released = released.exists or bool(mark and not mark.member_count)
        kept = await asyncio.to_thread(files.read_salvage, folder, is_released=is_released)
        if mark and not released.exists:
            _check_nothing_is_missing(mark, kept)
    if in_etcd and not (mark and mark.member_count):
        harms.pop(SALVAGE, None)  # Under an earlier release it was only the seed of that data.
    if in_etcd or MEMBER_COUNT in (kept or {}):
        harms.pop(MARK, None)  # The contents need no mark to show that they are whole.
    contents, mark = max(in_etcd, kept or {}, key=revision_of), mark or Mark(0, 0)
    # A folder of an earlier release shows at least that the store had this place.
    member_count = int(contents.get(MEMBER_COUNT, 0)) or max(
        released.member_count, (member_index + 1) * bool(contents or harms)
    )
    damage = ", and ".join(harms.values())
    salvaged = Salvaged(
        revision_of(contents),
        damage,
        mark=mark.level,
        member_count=member_count,
        mark_member_count=mark.member_count,
        mark_head_ends=mark.head_ends or 1,
        ancestry=keys.ancestry_of(contents),
        writer=int(contents.get(keys.WRITER, member_index)) if MEMBER_COUNT in contents else None,
    )
    return salvaged, contents


def _check_nothing_is_missing(mark: Mark, kept: Contents | None) -> None:
    if kept is None:
        raise Damage(f"it has served, but has no {SALVAGE}")
    if not mark.member_count and keys.generation_of(revision_of(kept)) < mark.generation:
        raise Damage("it has served under release 0.2.0, but has no etcd/")
