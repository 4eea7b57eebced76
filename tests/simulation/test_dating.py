"""A relay dates a break from when its next picture was due, however long it was stopped."""

import pyarrow.parquet as pq
import pytest

from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import running, sketch
from tests.simulation.watching import play_out

LEAVES = "bcdefhijklmn"


@pytest.mark.parametrize("loss", [0, 0.3])
def test_packets_that_lay_in_the_radio_through_a_pause_do_not_postpone_a_break(loss, tmp_path):
    mesh = sketch("ga", *(f"a{leaf}" for leaf in LEAVES))
    with running(mesh, tmp_path) as city:
        city.do("loss", rate=loss)
        city.wait(0.2)
        for leaf in LEAVES:  # Each is caught at another point of its sleep.
            city.do("pause", relays=[leaf])
            city.wait(0.01)
        city.do("cut", links=[["a", leaf] for leaf in LEAVES])
        city.wait(0.4)
        resumed = city.frame
        city.do("resume", relays=["all"])
        city.wait(2)
        play_out(city)
    rows = pq.read_table(tmp_path / "served").to_pylist()
    for leaf in LEAVES:
        *_, last = (row for row in rows if row["relay"] == mesh.relay_index[leaf])
        assert last["layers"] == 0 and last["frame"] - mesh.radio.frames(DELAY_S) < resumed - 35, leaf


def test_a_row_that_a_relay_wrote_ahead_does_not_outlive_its_quick_restart(tmp_path):
    with running(sketch("gab"), tmp_path) as city:
        for _ in range(2):
            while not city.layers(2):
                city.step()
            city.do("kill", relays=["b"])
            city.do("restart", relays=["b"])
        city.wait(3)
