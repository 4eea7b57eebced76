import gc

from lanterncast.emulator.simulation import commit_log
from lanterncast.protocol.messages.cable import Commit
from tests.simulation.stories import parent_of, sketch, unaudited

DIAMOND = sketch("gabxy", "gcdx")


def play(directory):
    """Returns how many commits were in memory at the end, and all of them."""

    def in_memory():
        gc.collect()
        return sum(type(each) is Commit for each in gc.get_objects())

    before = in_memory()
    with unaudited(DIAMOND, directory, reserve=False) as city:
        for verb in ("drain", "undrain") * 8:
            city.do(verb, relays=[parent_of(city, "x") if verb == "drain" else "all"])
            city.wait(1)
        return in_memory() - before, dict(city.commits)


def test_z1742_a_simulation_holds_only_its_newest_commits_and_still_knows_them_all(tmp_path, monkeypatch):
    monkeypatch.setattr(commit_log, "COMMITS_HELD", 1000)
    most, whole = play(tmp_path / "all")
    monkeypatch.setattr(commit_log, "COMMITS_HELD", 2)
    held, commits = play(tmp_path / "few")
    assert list(commits.items()) == list(whole.items())
    assert held < len(whole) / 2 < most
