from pathlib import Path

import pytest

from tests.outside.record import Record
from tests.outside.ring import RING
from tests.outside.schedule import Schedule
from tests.outside.trial import simulate
from tests.outside.verdict import judge_folder


@pytest.fixture(scope="session")
def sound(tmp_path_factory):
    folder = tmp_path_factory.mktemp("outside") / "ring"
    simulate(folder, RING, Schedule({"seconds": 14}, [{"at": 9, "do": "kill", "relays": ["busiest"]}]))
    assert judge_folder(folder)[0] == []
    return Record(folder / "record")


@pytest.fixture(scope="session")
def undelayed():
    """The same run by 0.3.0, which had no playout delay."""
    folder = Path(__file__).with_name("ring-of-0.3.0")
    assert judge_folder(folder)[0] == []
    return Record(folder)
