import pytest

from tests.cluster.rig import Command, Run, write_ladder


@pytest.fixture
def ladder(tmp_path):
    return write_ladder(tmp_path)


@pytest.fixture
def start(tmp_path):
    """Starts commands, and kills whichever are left at the end."""
    started = []

    def start(*words, kind: type[Command] = Run, **options):
        started.append(kind(tmp_path, *words, **options))
        return started[-1]

    yield start
    for command in started:
        command.close()
