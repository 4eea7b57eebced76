"""D2844: a caption is confirmed only once a gateway has it, and one that was refused is not aired."""

import pytest

from lanterncast.nodes.head_end.captioner import Captioner
from lanterncast.nodes.head_end.delivery import Delivery
from lanterncast.nodes.head_end.typed_lines import TypedLines
from lanterncast.protocol.messages.cable import Report, Typed
from tests.simulation.stories import running, sketch
from tests.viewers.rooftop import shoot_in_a_loop

MESH = sketch("ga")


@pytest.mark.parametrize(
    ("head_ends", "lost_s", "least_s", "most_s"), [(2, 0, 0, 0.5), (1, 0.8, 0.8, 1.5), (2, 2, None, None)]
)
def test_d2844_a_picture_is_delivered_once_a_gateway_has_it(
    tmp_path, monkeypatch, head_ends, lost_s, least_s, most_s
):
    with running(MESH, tmp_path, head_ends=head_ends, clean=False) as city:
        station, delivery, waits_s, start = city.head_ends[0], Delivery(MESH.radio), [], city.frame
        hear, tick = station.hear, station.tick

        def hearing(message, **how):
            if isinstance(message, Report):
                delivery.hear(message)
            return hear(message, **how)

        def ticking(frame, pictures):
            delivery.note(frame, mail := tick(frame, pictures))
            return mail

        monkeypatch.setattr(station, "hear", hearing)
        monkeypatch.setattr(station, "tick", ticking)
        delivery.call_after(start, lambda: waits_s.append((city.frame - start) / 100))
        if lost_s:
            city.do("isolate", head_end=True)
            city.wait(lost_s)
            city.do("rejoin", head_end=True)
        city.wait(2)
    assert least_s < waits_s.pop() < most_s if most_s else not waits_s


@pytest.mark.parametrize("is_deposed", [False, True])
def test_d2900_a_line_awaits_the_last_picture_that_may_carry_its_signature(is_deposed):
    delivery, awaited = Delivery(MESH.radio), []
    delivery.call_after = lambda frame, then: awaited.append(frame)
    delivery.note_picture(0)
    delivery.call_once_viewable(print)
    for picture, frame in enumerate([3, 7, 60, 63, 67]):
        delivery.note_picture(frame)
        if is_deposed and not picture:
            delivery.forget()
    assert awaited == [60] * (not is_deposed)


def heard(*ages_s, is_by_air_time=True):
    """Returns the answers to one line, and the calls that await its delivery."""
    captioner, answers, awaited = Captioner(MESH), [], []
    lines = TypedLines(captioner, awaited.append)
    for tick, age_s in enumerate(ages_s, 1):
        lines.hear(Typed((("en", "A line"),), 20, 0), answers.append, age_s, 0, is_by_air_time=is_by_air_time)
        captioner.add_to(shoot_in_a_loop(tick)[1][0], (), keyframe=False)
    return answers, awaited


def test_d2844_a_line_goes_once_and_has_no_answer_until_it_is_delivered():
    answers, [deliver] = heard(0, 0.2, 0.4)
    assert not answers
    deliver()
    assert [fate.state for fate in answers] == ["aired"]


def test_d2742_a_line_that_its_page_has_given_up_is_not_aired():
    assert heard(2.5)[1] and not heard(4.5)[1]
    assert heard(4.5, is_by_air_time=False)[1]
