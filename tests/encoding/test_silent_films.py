"""Whatever `--video` names may come to have sound, so the stream has a track for it from the start."""

from contextlib import closing

import pytest

from lanterncast.video.encoding.studio import open_studio
from lanterncast.video.stream.slices import playable
from tests.encoding.clips import SLOW_RADIO, SMALL_LAYERS, write_video


@pytest.mark.parametrize("replay", [False, True])
def test_e3_a_silent_film_is_sent_with_a_sound_track(tmp_path, replay):
    with closing(
        open_studio(SLOW_RADIO, SMALL_LAYERS[:1], write_video(tmp_path / "f.mp4"), replay)
    ) as studio:
        assert all(playable(studio.shoot(tick).layers).sound for tick in range(5))
