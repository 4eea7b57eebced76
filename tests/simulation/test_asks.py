import pytest

from lanterncast.model.mesh import Radio
from lanterncast.video.stream.picture import DELAY_S
from tests.simulation.stories import running, sketch
from tests.simulation.watching import layers_at


@pytest.mark.parametrize(
    ("slots", "at_once", "later"), [(120, "granted", "granted"), (12, "waiting", "refused")]
)
def test_a_raise_is_granted_if_there_is_airtime_and_otherwise_waits_and_is_refused(
    tmp_path, slots, at_once, later
):
    with running(sketch("gabc", asks=1, radio=Radio(slots=slots)), tmp_path) as city:
        relay = city.relay(3)
        assert relay.ask_state(0) == "granted"
        city.do("viewers", ap="at-c", counts=[0, 0, 0, 1])
        assert relay.ask_state(0) == at_once
        city.wait(2.5 + DELAY_S)
        assert relay.ask_state(0) == later


def test_f14_a_raise_is_refused_in_time_while_a_neighbour_keeps_changing_a_higher_ask(tmp_path):
    with running(sketch("gabc", asks=1, radio=Radio(slots=12)), tmp_path) as city:
        states = []
        for step in range(8):
            city.do("viewers", ap="at-c", counts=[0, 0, 1, step % 2])
            city.wait(1.1)
            states.append(city.relay(3).ask_state(0))
        assert layers_at(city, "c") < 3
    assert states == ["waiting"] * 4 + ["refused"] * 4
