import pytest

from lanterncast.model.errors import UserError
from lanterncast.model.mesh_file import load_mesh
from lanterncast.model.scenario import load_scenario, parse_scenario, scenario_jsonl
from tests.audit.stage import city

HEADER = '{"seconds": 10}\n'


def test_a_scenario_survives_being_written_and_read():
    mesh = load_mesh("benchmarks/cities/old-town.json")
    scenario = load_scenario("benchmarks/cities/old-town.festival.jsonl", mesh)
    assert (scenario.seconds, scenario.seed, len(scenario.events)) == (30, 4, 838)
    assert parse_scenario(scenario_jsonl(scenario).decode(), mesh) == scenario


def test_blank_lines_added_fields_and_events_past_the_end_are_passed_over():
    text = (
        '\r\n{"seconds": 10, "note": "short"}\r\n\r\n'
        '{"at": 1, "do": "loss", "rate": 0.01, "comment": "rain"}\r\n'
        '{"at": 11, "do": "kill", "head_end": true}'
    )
    assert [event.do for event in parse_scenario(text, city()).events] == ["loss"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "first line must be a header"),
        ('{"at": 0, "do": "loss", "rate": 0}', "line 1: the first line must be a header"),
        ('{"seconds": 0}', "line 1: .*seconds"),
        ('{"seconds": 5, "controlers": 5}', "did you mean 'controllers'"),
        (HEADER + '{"at": 1, "do": "kill"', "line 2: "),
        (HEADER + '{"at": 1, "do": "melt"}', "line 2: .*'melt', not one of viewers"),
        (HEADER + '{"at": 1, "do": "kill"}', "kill needs 'relays'"),
        (HEADER + '{"at": 1, "do": "viewers", "ap": "ap1"}', "viewers needs 'counts'"),
        (HEADER + '{"at": 1, "do": "viewers", "ap": "ap9", "counts": []}', "'ap9' is not in mesh"),
        (HEADER + '{"at": 1, "do": "kill", "relays": ["r9"]}', "'r9' is not in mesh"),
        (HEADER + '{"at": 1, "do": "kill", "controllers": [3]}', "controller 3 is not 0 to 2"),
        (HEADER + '{"at": 1, "do": "cut", "links": [["r0", "r3"]]}', "no link from 'r0' to 'r3'"),
        (HEADER + '{"at": 1, "do": "cut", "links": ["r0", "r1"]}', "not a pair of relays"),
        (HEADER + '{"at": 1, "do": "loss", "rate": 5}', "rate"),
        (HEADER + '{"at": 1, "do": "loss", "rate": 0.5, "link": ["busiest"]}', "did you mean 'links'"),
        (HEADER + '{"at": 1, "do": "loss", "rate": 0.5, "relays": ["r1"]}', "loss takes no 'relays'"),
        (
            HEADER + '{"at": 2, "do": "loss", "rate": 0}\n{"at": 1, "do": "loss", "rate": 0}',
            "line 3: .*order",
        ),
    ],
)
def test_a_mistake_is_named_with_its_line(text, message):
    with pytest.raises(UserError, match=message):
        parse_scenario(text, city())
