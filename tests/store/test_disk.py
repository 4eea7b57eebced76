import asyncio
import contextlib

from lanterncast.controller.store.disk import Disk
from lanterncast.controller.store.keys import REVISION, epoch_key


def test_no_changed_byte_of_the_salvage_is_taken_for_other_contents(tmp_path):
    contents = {REVISION: b"17", epoch_key(3): b"a plan"}

    async def keep():
        await disk.keep(contents)

    with contextlib.closing(Disk(tmp_path)) as disk:
        asyncio.run(keep())
        assert disk.salvage() == contents
        written = (tmp_path / "salvage").read_bytes()
        for place in range(len(written)):
            (tmp_path / "salvage").write_bytes(
                written[:place] + bytes([written[place] ^ 1]) + written[place + 1 :]
            )
            found = disk.salvage()
            assert found is None or found.items() >= contents.items()
