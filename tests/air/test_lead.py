"""Which shards are asked for their relays' orders earlier while the air is behind the clock."""

from unittest.mock import Mock

import pytest

from lanterncast.emulator.air.air_messages import MAX_LEAD_FRAMES
from lanterncast.emulator.air.shard_line import LEAD_SPARE_FRAMES, ShardLine


@pytest.mark.parametrize(("far", "is_crowded"), [(False, False), (True, False), (False, True)])
def test_only_a_far_or_crowded_shard_gets_a_lead_and_only_while_it_needs_one(far, is_crowded):
    shard = ShardLine(0, Mock(), far, is_crowded)
    for frame in range(300):
        shard.answered = frame - 1
        shard.adjust_lead(frame, behind=True)
    assert shard.lead_frames == MAX_LEAD_FRAMES * (far or is_crowded)

    for frame in range(300, 300 + 3 * LEAD_SPARE_FRAMES):
        shard.answered = frame + 1
        shard.adjust_lead(frame, behind=False)
    assert shard.lead_frames == 0
