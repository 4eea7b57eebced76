"""Links judged from what a radio counts, and the reports that follow."""

import random
from itertools import pairwise

import pytest

from lanterncast.model.mesh import USABLE_LOSS, Radio
from lanterncast.nodes.controller.losses import LinkLosses
from lanterncast.nodes.relay.collector import Collector
from lanterncast.nodes.relay.link_loss import SILENT_BEATS
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.nodes.relay.reports import Reports
from lanterncast.protocol.mac.radio import ALERT, FACT, FACT_HEAD, FOREMOST, HEARD, NOBODY, SHUNNED
from lanterncast.protocol.messages.cable import AskFact, Light
from lanterncast.protocol.messages.facts import head, link_byte, read_fact
from lanterncast.protocol.messages.notes import LINKS
from lanterncast.tools.maps.generate import generate_city

CYCLE = 8


def listen(neighbours, frames, sends, loss=0.0, promised=15, seed=0):
    """One neighbour, with `sends(frame)` packets in each frame. Returns each state that became news."""
    chance, news, run, last = random.Random(seed), [], 0, frames[0]
    for frame in frames:
        runs = []
        for _ in range(sends(frame)):
            if chance.random() < loss:
                run += 1
            else:
                runs.append((run, min(frame - last, 64)))
                run, last = 0, frame
        if runs:
            missed = sum(each for each, _ in runs)
            gaps = sum(each > 0 for each, _ in runs), max(span * (each > 0) for each, span in runs)
            neighbours.hear(HEARD.pack(5, len(runs), missed, frame, promised, 1, *gaps), frame + 1)
        neighbours.judge(frame + 1, CYCLE, True, lambda relay: 0)
        if neighbours.changes.pop(0, None) is not None:
            news.append((frame, neighbours.states(0, 1)[0].loss))
    return news


def test_a_sender_is_down_after_four_frames_and_a_listener_after_four_turns():
    sender, listener = Neighbours(Radio(), [5]), Neighbours(Radio(), [5])
    assert listen(sender, range(200), lambda frame: frame < 100) == [(0, 0), (103, 1)]
    turns = listen(listener, range(200), lambda frame: frame < 100 and frame % CYCLE == 0, promised=0)
    assert turns == [(0, 0), (96 + 4 * CYCLE, 1)]
    assert (sender.next_hop, sender.silent) == (NOBODY, [5])


@pytest.mark.parametrize(("switched_frame", "is_soon"), [(50, True), (101, False)])
def test_f2053_a_sender_that_dies_with_little_lease_left_is_soon_down(switched_frame, is_soon):
    """Unless the epoch has changed since, for then it may only be waiting for its row."""
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(100), lambda frame: 5, loss=0.2, promised=6)
    neighbours.switched_frame = switched_frame
    ((frame, loss),) = listen(neighbours, range(100, 500), lambda frame: 0)[-1:]
    assert loss == 1 and (frame < 140) == is_soon


@pytest.mark.parametrize("loss", [0.01, 0.08, 0.2, 0.4])
@pytest.mark.parametrize("packets", [1, 12])
def test_a_lossy_link_settles_on_its_rate_and_is_not_called_down(loss, packets):
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(500), lambda frame: packets, loss)
    news = listen(neighbours, range(500, 6500), lambda frame: packets, loss, seed=1)
    assert all(rate < 1 for _, rate in news) and len(news) <= 4
    assert neighbours.states(0, 1)[0].loss == pytest.approx(loss, rel=0.5, abs=0.02)


@pytest.mark.parametrize("seed", range(5))
def test_bursts_neither_put_a_usable_link_out_of_use_nor_make_it_seem_clear(seed):
    neighbours, chance, missed, fading, rates = Neighbours(Radio(), [5]), random.Random(seed), 0, False, []
    for frame in range(3000):  # 15% is lost, in bursts of 5 frames on average.
        fading = chance.random() < (0.8 if fading else 0.2 * 0.15 / 0.85)
        missed += 12 * fading
        if not fading:
            neighbours.hear(
                HEARD.pack(5, 12, missed, frame, 15, 1, missed > 0, (missed // 12 + 1) * (missed > 0)),
                frame + 1,
            )
            neighbours.judge(frame + 1, CYCLE, True, lambda relay: 0)
            missed = 0
            rates += [neighbours.states(0, 1)[0].loss] * (frame > 500)
    assert min(rates) > 0.06 and max(rates) < 0.25


def test_rare_bursts_are_taken_for_a_failure_only_once_and_are_forgotten_when_they_end():
    neighbours, said = Neighbours(Radio(), [5]), []
    for frame in range(3100):
        after = frame % 200 == 110 and frame < 2000
        if not (100 <= frame % 200 < 110 and frame < 2000):
            neighbours.hear(HEARD.pack(5, 12, 120 * after, frame, 15, 1, after, 10 * after), frame + 1)
        neighbours.judge(frame + 1, CYCLE, True, lambda relay: 0)
        if neighbours.changes.pop(0, None) is not None:
            said.append((frame, round(neighbours.states(0, 1)[0].loss, 2)))
    assert [frame for frame, loss in said if loss > USABLE_LOSS] == [103]
    assert all(loss >= 0.05 for frame, loss in said if 110 < frame < 2000) and said[-1][1] <= 0.01
    assert all(later - earlier >= 60 for (earlier, _), (later, _) in pairwise(said[3:]))


def test_after_bursts_a_failure_is_still_noticed_within_a_second_and_at_once_when_they_are_long_over():
    for dies, most_frames in ((1000, 99), (3000, 4)):
        neighbours = Neighbours(Radio(), [5])
        news = listen(neighbours, range(100), lambda frame: 12)
        for frame in range(100, 1000, 50):
            neighbours.hear(HEARD.pack(5, 12, 240, frame, 15, 1, 1, 20), frame + 1)
            news += listen(neighbours, range(frame + 1, frame + 30), lambda frame: 12)
        news += listen(neighbours, range(980, dies + 100), lambda frame, dies=dies: 12 * (frame < dies))
        (down,) = (frame for frame, loss in news if loss == 1)
        assert dies < down <= dies + most_frames


@pytest.mark.parametrize(("gap", "excused_frames"), [(10, 30), (60, 30), (70, 0)])
def test_f47_one_gap_excuses_only_a_short_silence_and_none_if_it_is_too_long_for_a_burst(gap, excused_frames):
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(100), lambda frame: 1)
    listen(neighbours, range(100, 100 + gap), lambda frame: 0)
    neighbours.hear(HEARD.pack(5, 1, gap, 100 + gap, 15, 1, 1, gap), 101 + gap)
    assert neighbours.silence_frames == SILENT_BEATS + excused_frames


@pytest.mark.parametrize(("loss", "usable"), [(0.2, True), (0.28, False)])
def test_the_controller_can_tell_a_link_just_past_the_usable_loss_from_one_at_it(loss, usable):
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(1500), lambda frame: 5, loss)
    report = read_fact(
        LINKS, head(0, 0, 0, Light.LIT, 0) + bytes([link_byte(*neighbours.states(0, 1))]), 0, 5
    )
    losses = LinkLosses(city := generate_city(5))
    losses.measure(city.links[0], *report.links, 0)
    losses.review(1, hurried=True)
    assert (not losses.unusable) == usable


@pytest.mark.parametrize("start", range(500, 530, 5))
def test_a_sudden_heavy_loss_is_known_within_a_second(start):
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(start), lambda frame: 12)
    listen(neighbours, range(start, start + 100), lambda frame: 12, loss=0.4)
    assert neighbours.states(0, 1)[0].loss == pytest.approx(0.4, abs=0.1)


def test_silence_does_not_count_while_the_relay_is_itself_out_of_touch():
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(100), lambda frame: 1)
    neighbours.excuse(500)
    assert listen(neighbours, range(500, 600), lambda frame: frame > 520) == []


def test_news_is_said_at_once_and_then_ever_more_rarely_with_its_first_frame():
    neighbours = Neighbours(Radio(), [5])
    reports, said = Reports(Radio(), 0, neighbours, (), 5), []
    for frame in range(3000):
        neighbours.hear(HEARD.pack(5, 1, 0, frame, 15, 1, 0, 0) * (frame < 1000), frame + 1)
        neighbours.judge(frame + 1, CYCLE, True, lambda relay: 0)
        said += [(frame, route, read_fact(kind, body, frame, 5)) for route, kind, body in reports.take(frame)]
    down = [(frame, route, fact.frame) for frame, route, fact in said if fact.links[0].loss == 1]
    assert down[:3] == [(1003, ALERT, 1003), (1015, ALERT, 1003), (1063, FACT, 1003)]
    gaps = [later[0] - earlier[0] for earlier, later in pairwise(down)]
    assert gaps == sorted(gaps) and len(down) < 7


def test_a_gateway_passes_on_news_once_and_keeps_replaying_the_latest():
    reports, collector = Reports(Radio(), 3, Neighbours(Radio(), []), (2, 2), 5), Collector(0, 5)
    old = reports.take(10)
    reports.set_viewers(1, [0, 0, 0, 7, 0])
    for _, kind, body in reports.take(20) + old:
        collector.hear(kind, body, 25)
    for frames in (range(25, 26), range(300, 400)):
        sent = [report.facts for frame in frames if (report := collector.report(frame, 0))]
        asks = {fact for facts in sent for fact in facts if isinstance(fact, AskFact)}
        assert asks == {AskFact(3, 20, (0, 1, 0, 1, 0), 7)}


def test_what_a_relay_missed_while_it_was_stopped_is_not_its_links_loss():
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(200), lambda frame: frame % CYCLE == 0, promised=0)
    neighbours.excuse(800)
    neighbours.deaf_until = 800
    neighbours.hear(HEARD.pack(5, 1, 600 // CYCLE, 808, 0, 1, 1, 0), 809)
    listen(neighbours, range(810, 900), lambda frame: frame % CYCLE == 0, promised=0)
    assert neighbours.loss_of(5) == 0


@pytest.mark.parametrize("light", Light)
@pytest.mark.parametrize("strained", [False, True])
def test_a_fact_says_whether_its_relay_is_strained_whatever_its_light_and_repeat(light, strained):
    for repeat in range(9):
        fact = read_fact(LINKS, head(3, 100, 1, light, repeat, strained) + bytes(1), 100, 5)
        assert (fact.light, fact.strained, fact.first) == (light, strained, 6)


def test_f61_a_link_that_has_been_silent_for_a_second_is_not_reported_as_heard():
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(200), lambda frame: frame % CYCLE == 0, promised=0)
    for frame, is_heard in ((280, True), (320, False)):
        neighbours.excuse(frame)
        neighbours.judge(frame, CYCLE, True, lambda relay: 0)
        assert neighbours.heard() == [5] and (neighbours.states(0, 1) != [None]) == is_heard


def next_hops(neighbours, frames, heard):
    """`heard(frame)` gives each neighbour, the packets missed, and whether it was first."""
    hops = []
    for frame in frames:
        records = (
            HEARD.pack(at, 2, missed, frame, 15, first, missed, 0) for at, missed, first in heard(frame)
        )
        neighbours.hear(b"".join(records), frame + 1)
        neighbours.judge(frame + 1, CYCLE, True, lambda relay: 0)
        hops.append(neighbours.next_hop)
    return hops


def test_f61_facts_stay_on_a_lossy_way_up_though_a_clean_child_is_sometimes_first():
    heard = lambda frame: [(0, frame % 2, frame % 5 < 4), (1, 0, frame % 5 == 4)]  # noqa: E731
    assert set(next_hops(Neighbours(Radio(), [0, 1]), range(300), heard)) == {0}


def test_facts_soon_turn_round_when_stamps_come_only_by_a_detour():
    heard = lambda frame: [(0, 0, frame < 100), (1, 0, frame >= 100)]  # noqa: E731
    hops = next_hops(Neighbours(Radio(), [0, 1]), range(200), heard)
    assert set(hops[:100]) == {0} and set(hops[115:]) == {1}


def test_f61_the_start_of_a_rescue_forgives_no_silence():
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(120), lambda frame: frame < 100 and frame % CYCLE == 0, promised=0)
    neighbours.summon(120)
    assert listen(neighbours, range(120, 300), lambda frame: 0) == [(96 + SILENT_BEATS * CYCLE, 1)]


def test_f61_only_the_first_word_of_a_broken_link_overtakes_other_alerts():
    neighbours = Neighbours(Radio(), [5])
    reports, foremost = Reports(Radio(), 0, neighbours, (), 5), []
    for frame in range(400):
        neighbours.hear(HEARD.pack(5, 1, 0, frame, 15, 1, 0, 0) * (frame < 100), frame + 1)
        neighbours.judge(frame + 1, CYCLE, True, lambda relay: 0)
        reports.look(frame, dark=frame > 140, serving=frame < 140, blank=False)
        foremost += [frame for *_, body in reports.take(frame) if FACT_HEAD.unpack_from(body)[2] & FOREMOST]
    assert foremost == [103]


def loss_after_a_gap(frames, counted):
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(300), lambda frame: 12)
    neighbours.hear(HEARD.pack(5, 1200, counted, 300 + frames, 15, 1, 1, frames + 1), 301 + frames)
    neighbours.judge(400, CYCLE, True, lambda relay: 0)
    return neighbours.loss_of(5)


@pytest.mark.parametrize("frames", [22, 30, 45, 60])
def test_l112_a_burst_is_counted_whole_though_the_count_wraps(frames):
    assert loss_after_a_gap(frames, 12 * frames % 256) == loss_after_a_gap(frames, 12 * frames) > 0.1


def test_l112_a_silent_sender_has_not_wrapped_its_count():
    assert loss_after_a_gap(22, 1) < 0.001


def test_f1220_a_shunned_link_is_judged_if_it_is_a_failing_feeder():
    neighbours = Neighbours(Radio(), [5])
    listen(neighbours, range(200), lambda _: 8, loss=0.4)
    neighbours.hear(HEARD.pack(5, 8, 0, 200, 15, 1, 0, SHUNNED), 201)
    assert neighbours.states(0, 1) == [None]
    assert neighbours.states(0, 1, failing=5)[0].loss == pytest.approx(0.4, abs=0.05)


def test_a_strained_relay_says_so_at_once_on_its_feeders_page_and_then_afresh_every_second():
    reports, said = Reports(Radio(), 0, Neighbours(Radio(), range(1, 10)), (), 5), {}
    for frame in range(1500):
        is_strained = 1000 <= frame < 1250
        reports.note_strain(frame, is_strained, 8 if is_strained else NOBODY)
        for route, kind, body in reports.take(frame):
            if (fact := read_fact(kind, body, frame, 5)).strained and fact.first:
                said.setdefault(fact.frame, route)
    assert said == {1000: ALERT, 1100: ALERT, 1200: FACT}
