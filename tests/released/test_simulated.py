"""A record that 0.3.0 simulated. 0.1.0's is opened in tests/audit."""

import shutil
from pathlib import Path

from lanterncast.cli.main import main
from tests.released.test_released import read, within


def test_it_gives_the_same_figures_at_the_delay_that_it_ran_with(tmp_path):
    record = shutil.copytree(Path(__file__).parents[1] / "outside/ring-of-0.3.0", tmp_path / "record")
    then = read(record / "report.json")
    assert main(["audit", str(record)]) == 0
    assert within(then | {"delay_s": 1}, read(record / "report.json"))
