"""What a member says of its own disk."""

import asyncio
import contextlib
from base64 import b64encode
from types import SimpleNamespace

from lanterncast.nodes.controller.store import copying
from lanterncast.nodes.controller.store.disk import HUNG_S, Disk
from lanterncast.nodes.controller.store.keys import REVISION


def test_a_member_whose_etcd_stands_still_is_in_trouble_until_it_has_caught_up(tmp_path, monkeypatch):
    """W42. On a hung disk etcd answers, but applies nothing, so the controller has nothing to write."""
    clock, applied = SimpleNamespace(now_s=1.0), SimpleNamespace(revision=5)
    monkeypatch.setattr(copying, "time", SimpleNamespace(monotonic=lambda: clock.now_s), raising=False)

    async def call(method, **request):
        pair = {"key": b64encode(REVISION), "value": b64encode(b"%d" % applied.revision)}
        return {"header": {"revision": 1}, "kvs": [pair]}

    async def story(disk):
        member = copying.Copying(
            SimpleNamespace(call=call, ended=asyncio.Future()), disk, 0, lambda news: None
        )
        await member.keep(5)
        clock.now_s += 2 * HUNG_S
        for _ in range(2):
            assert member.trouble is None
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(member.keep(6), 0.05)
            clock.now_s += 0.6 * HUNG_S
        assert "does not keep up" in member.trouble
        applied.revision = 6
        await member.keep(6)
        assert member.trouble is None

    with contextlib.closing(Disk(tmp_path)) as disk:
        asyncio.run(story(disk))
