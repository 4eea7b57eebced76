from datetime import UTC, datetime, timedelta

import pytest

from lanterncast.nodes.standalone.network import load_site
from lanterncast.nodes.standalone.replay_mark import Mark, ReplayMark
from lanterncast.protocol.mac.keyring import Lap
from tests.standalone.test_network_folder import set_up


@pytest.mark.parametrize("frame", [7, 1 << 31], ids=["the true time", "a thief's"])
def test_a_mark_outlasts_a_restart_but_never_shuts_out_a_new_key(tmp_path, frame):
    def installed(*options):
        assert set_up(tmp_path / "network", *options) == 0
        site = load_site(tmp_path / "network/sites/r3.json")
        return ReplayMark(tmp_path / "mark", site), max(site.keys)

    installed()[0].write(Mark(frame, lap=Lap(0, 9)))
    assert installed()[0].read().frame == frame
    mark, change = installed("--new-key-at", (datetime.now(UTC) + timedelta(days=1)).isoformat())
    assert 7 < change < 1 << 31 and mark.read().frame == min(frame, change)
    assert mark.read().lap == (Lap(0, 9) if frame < change else Lap(change))
