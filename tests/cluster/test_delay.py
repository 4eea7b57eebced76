"""`--delay` reaches every part of a cluster."""

import json
import shutil

import pyarrow.parquet as pq
import pytest

from lanterncast.cli.main import main
from tests.cluster.rig import LEAN, Command, write_scenario
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401
from tests.cluster.test_setup_again import setup  # noqa: F401


def assert_plays_after(run, report, delay_s):
    assert (report["delay_s"], report["dark_ap_s"]) == (delay_s, 0)
    left = {row["picture"]: row["frame"] for row in pq.read_table(run.record / "pictures").to_pylist()}
    served = pq.read_table(run.record / "served").to_pylist()
    lags = [row["frame"] - left[row["picture"]] for row in served if row["layers"]]
    assert max(lags) == round(100 * delay_s)  # A relay that is lit late may play sooner.


def test_a_run_plays_each_picture_so_long_after_it_left_the_encoder(start, ladder, tmp_path):
    scenario = write_scenario(tmp_path, 1, controllers=1)
    run = start("run", ladder, *LEAN, "--delay", 3.5, "--scenario", scenario)

    assert_plays_after(run, run.report(), 3.5)


def test_relays_keep_the_delay_of_the_airs_folder_whatever_their_own_says(start, folder, tmp_path):  # noqa: F811
    stale = shutil.copytree(folder, tmp_path / "stale")
    cluster = json.loads((folder / "cluster.json").read_text())
    cluster["settings"]["delay_s"] = 1.5
    (folder / "cluster.json").write_text(json.dumps(cluster))
    machine = start("node", stale, *" ".join(MACHINES).split(), kind=Command)
    machine.named("lc shard:1")
    air = start_air(start, folder).until_ready()

    assert_plays_after(air, air.stop(), 1.5)


@pytest.mark.parametrize("delay_s", [0.5, 10])
def test_a_cluster_folder_holds_it(setup, delay_s):  # noqa: F811
    assert setup().settings.delay_s == 2.5
    assert setup("abc", "pq", "--delay", str(delay_s)).settings.delay_s == delay_s


@pytest.mark.parametrize("command", ["run", "demo", "setup", "simulate"])
@pytest.mark.parametrize("delay_s", ["0.49", "10.01", "nan"])
def test_one_outside_the_limits_is_refused(command, delay_s, capsys):
    with pytest.raises(SystemExit, match="2"):
        main([command, "--delay", delay_s])
    assert f"{delay_s} is not between 0.5 and 10" in capsys.readouterr().err
