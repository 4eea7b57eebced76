"""What an event may hold."""

import json

import pytest

from lanterncast.cli.main import main
from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import MAX_VIEWERS, parse_action, parse_scenario
from tests.cluster.rig import write_ladder, write_scenario


@pytest.mark.parametrize(
    ("counts", "code"), [([0, 600_000, 600_000], 0), ([0, MAX_VIEWERS - 1, 1], 0), ([0, MAX_VIEWERS, 1], 2)]
)
def test_counts_of_viewers_are_either_refused_or_can_be_read_back(tmp_path, counts, code):
    """D12."""
    scenario = write_scenario(tmp_path, 1, {"at": 0, "do": "viewers", "ap": "at-b2", "counts": counts})
    words = ["simulate", write_ladder(tmp_path), "--scenario", scenario, "--out", tmp_path / "record"]
    assert main(list(map(str, words))) == code
    assert (tmp_path / "record").exists() == (code == 0)
    assert code or json.loads((tmp_path / "record/report.json").read_text())["viewer_mean_mbps"] > 0


@pytest.mark.parametrize(
    ("fields", "named"),
    [
        ({"do": "pause", "relays": ["a1"], "seconds": 5}, "seconds"),
        ({"do": "restart", "controllers": [0], "misconfigured": True}, "misconfigured"),
    ],
)
def test_an_action_with_a_field_that_nothing_reads_is_refused(tmp_path, fields, named):
    """W10."""
    with pytest.raises(UserError, match=named):
        parse_action(fields, load_mesh(write_ladder(tmp_path)), 3, 1)


def test_a_line_of_a_record_is_an_action(tmp_path):
    line = {"frame": 7, "at": 3, "do": "kill", "relays": ["a1"], "controllers": [], "cause": "outside"}
    assert parse_action(line, load_mesh(write_ladder(tmp_path)), 3, 1).relays == ("a1",)


def test_a_field_without_its_unit_is_a_misspelling(tmp_path):
    """W10."""
    with pytest.raises(UserError, match="did you mean 'drift_ppm'"):
        parse_scenario('{"seconds": 5, "drift": 500}', load_mesh(write_ladder(tmp_path)))


def test_an_added_field_is_no_misspelling_of_one_that_its_verb_does_not_read(tmp_path):
    """W10."""
    text = '{"seconds": 5}\n{"at": 1, "do": "kill", "relays": ["a1"], "date": "Friday"}'
    assert parse_scenario(text, load_mesh(write_ladder(tmp_path))).events


@pytest.mark.parametrize("word", ["", "0", "every"])
def test_e86_a_word_that_names_no_cable_is_refused(tmp_path, word):
    with pytest.raises(UserError, match="is not 'all'"):
        parse_action({"do": "cut", "cables": [word]}, load_mesh(write_ladder(tmp_path)), 3, 1)
