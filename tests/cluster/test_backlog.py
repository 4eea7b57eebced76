"""Which earlier records count as audited."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from lanterncast.emulator.cluster import backlog
from lanterncast.emulator.cluster.folders import is_audited

NO_ROOM = (2, "cannot copy record.1, which is still being written: No space left on device")
EMPTY = (2, "record.1 cannot be judged: it holds no transmissions from a counted run")


@pytest.mark.parametrize("ends", [[(1, "")], [EMPTY], [NO_ROOM, (2, "out of memory"), (-9, ""), (1, "")]])
def test_w46_an_audit_is_tried_until_it_has_judged_the_record(tmp_path, monkeypatch, ends):
    marked_before = []

    async def audit(*words, **options):
        code, said = ends[len(marked_before)]
        marked_before.append(is_audited(tmp_path))
        return Mock(
            communicate=AsyncMock(return_value=(b"", said.encode())), wait=AsyncMock(return_value=code)
        )

    async def story():
        auditing = asyncio.create_task(backlog.audit_in_turn([tmp_path]))
        while not (is_audited(tmp_path) or auditing.done()):
            await asyncio.sleep(0.001)

    monkeypatch.setattr(asyncio, "create_subprocess_exec", audit)
    monkeypatch.setattr(backlog, "RETRY_S", 0)
    monkeypatch.setattr(
        backlog, "os", SimpleNamespace(**vars(backlog.os) | {"nice": Mock(), "sched_setscheduler": Mock()})
    )
    asyncio.run(asyncio.wait_for(story(), 30))
    assert marked_before == [False] * len(ends)
