import asyncio
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest

from lanterncast.field.network import load_site
from lanterncast.field.replay_mark import Mark, ReplayMark
from tests.field.test_network_folder import set_up


@pytest.mark.parametrize("frame", [7, 1 << 31], ids=["the true time", "a thief's"])
def test_a_mark_outlasts_a_restart_but_never_shuts_out_a_new_key(tmp_path, frame):
    def installed(*options):
        assert set_up(tmp_path / "network", *options) == 0
        site = load_site(tmp_path / "network/sites/r3.json")
        return ReplayMark(tmp_path / "mark", site), max(site.keys)

    keeping = installed()[0].keep(lambda: Mark(frame))
    with suppress(TimeoutError):
        asyncio.run(asyncio.wait_for(keeping, 0.01))
    assert installed()[0].read().frame == frame
    mark, change = installed("--new-key-at", (datetime.now(UTC) + timedelta(days=1)).isoformat())
    assert 7 < change < 1 << 31 and mark.read().frame == min(frame, change)
