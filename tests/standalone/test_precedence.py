"""When a gateway may go on the air."""

from dataclasses import replace

import pytest

from lanterncast.nodes.standalone.precedence import HOP_CYCLES, Precedence, lost_s
from lanterncast.protocol.messages.cable import Light, LinksFact, LinkState, Report
from tests.standalone.test_timeliness import CONFIG, CYCLE, FRAME_NS

BOOT_NS, BOTH = 10**13, {"gateway 0", "gateway 5"}
CROSSING_NS = 3 * HOP_CYCLES * CYCLE * FRAME_NS


def gateway(relay=0, mark_frame=0):
    config = replace(CONFIG, gateway=True, site=CONFIG.site._replace(relay=relay))
    return Precedence(config, {5 - relay: 3}, BOOT_NS, mark_frame)


def leads_after_ns(
    precedence, reached=frozenset(), wrong_ns=None, air_frames=1000, reports=lambda frame: None
):
    for frame in range(1000):
        at_ns = BOOT_NS + frame * FRAME_NS
        if wrong_ns is not None and frame % CYCLE == 0 and frame <= air_frames:
            precedence.hear(at_ns + wrong_ns, at_ns)
        if frame % 4 == 0 and (report := reports(at_ns // FRAME_NS)):
            precedence.hear_report(report)
        if precedence.is_unopposed(at_ns, reached) and precedence.may_lead(at_ns, reached):
            return at_ns - BOOT_NS


@pytest.mark.parametrize("wrong_ns", [-(10**12), -300_000_000, -500_000, 500_000, 10**12])
def test_a_gateway_waits_for_air_that_keeps_another_time_to_fall_silent(wrong_ns):
    """With no other gateway on the cables, air that is far behind lasts only 3 s."""
    frames = 70 if wrong_ns == -(10**12) else 100
    assert (
        leads_after_ns(gateway(), BOTH - {"gateway 5"}, wrong_ns, frames)
        == (frames + 1 + 2 * CYCLE) * FRAME_NS
    )


@pytest.mark.parametrize("frames", [100, 900])
@pytest.mark.parametrize("wrong_ns", [-(10**12), -300_000_000, -500_000, 500_000, 10**12])
def test_z501_it_waits_out_air_that_another_gateway_keeps_going(wrong_ns, frames):
    """That one needs no head-end to keep its relays sending in their turns."""
    assert leads_after_ns(gateway(), BOTH, wrong_ns, frames) == (frames + 1 + 2 * CYCLE) * FRAME_NS


def test_z501_no_recording_holds_back_the_gateway_that_was_last_on_the_air():
    last = gateway(0, BOOT_NS // FRAME_NS)
    assert leads_after_ns(last, BOTH, -(10**12)) == leads_after_ns(gateway(), BOTH)


def test_a_gateway_joins_air_that_keeps_its_own_time_at_once():
    assert leads_after_ns(gateway(5), BOTH, -50_000) == 0 < leads_after_ns(gateway(5))


def test_g102_an_endless_recording_does_not_keep_a_gateway_silent():
    assert leads_after_ns(gateway(), wrong_ns=-(10**12)) < 3.5e9
    assert leads_after_ns(gateway(0, BOOT_NS // FRAME_NS), wrong_ns=-(10**12)) == leads_after_ns(gateway())


def test_l104_of_two_that_start_together_the_second_waits_until_the_firsts_air_can_have_come():
    first_ns, second_ns = (leads_after_ns(gateway(relay), BOTH) for relay in (0, 5))
    assert CROSSING_NS <= first_ns <= second_ns - CROSSING_NS


@pytest.mark.parametrize("wrong_ns", [-(10**8), 10**8])
def test_l104_of_two_on_the_air_the_one_that_is_behind_gives_way(wrong_ns):
    at_ns = BOOT_NS + leads_after_ns(precedence := gateway())
    precedence.hear(at_ns + wrong_ns, at_ns)
    assert precedence.is_overtaken == (wrong_ns > 0)


@pytest.mark.xfail(raises=TimeoutError, strict=True, reason="S3: it waits until its old air has died away")
def test_the_only_gateway_is_back_within_3_s_though_its_clock_has_moved_and_its_mark_is_lost():
    lingering_frames = CONFIG.radio.frames(lost_s(CONFIG))
    after_ns = leads_after_ns(gateway(), wrong_ns=2_000_000, air_frames=lingering_frames)
    assert after_ns < 3.6e9
    if after_ns > 3e9:
        raise TimeoutError


def test_t482_a_rebooted_gateway_is_back_within_3_s_though_a_dead_roof_parts_it_from_the_other():
    def reports(frame):
        old = LinksFact(2, BOOT_NS // FRAME_NS - 100, 0, (None,), Light.DARK)
        return Report(0, frame, [old, LinksFact(1, frame, 0, (LinkState(1, 9),), Light.LIT)], frame, epoch=1)

    assert leads_after_ns(gateway(5), BOTH, reports=reports) < 2.5e9


@pytest.mark.parametrize(
    "reports",
    [
        lambda frame: Report(0, frame, [LinksFact(1, frame - 40, 0, (), Light.DARK)], frame, epoch=1),
        lambda frame: Report(0, frame, [LinksFact(1, frame - 40, 0, (None,), Light.LIT)], frame, epoch=1),
        lambda frame: Report(0, frame, [], epoch=1),
        lambda frame: frame % 40 and Report(0, frame, [], frame, epoch=1),
    ],
    ids=["a dark relay joins", "a lit one does", "the other is not fed", "reports are missing"],
)
def test_t482_it_still_waits_while_the_others_air_may_be_spreading(reports):
    assert leads_after_ns(gateway(5), BOTH, reports=reports) == leads_after_ns(gateway(5), BOTH)


def roof_joins(*, air_ns=None, stamp_frames=0):
    """Whether one with radio and backhaul ever does, if the air and the stamps are so far ahead of it."""
    precedence, joins = Precedence(replace(CONFIG, gateway=False), {}, BOOT_NS, 0), False
    for frame in range(BOOT_NS // FRAME_NS, BOOT_NS // FRAME_NS + 1000):
        if air_ns is not None and frame % CYCLE == 0:
            precedence.hear(frame * FRAME_NS + air_ns, frame * FRAME_NS)
        precedence.hear_stamp(frame, frame + stamp_frames, frame + stamp_frames + 30)
        joins |= precedence.may_join(frame * FRAME_NS)
    return joins


@pytest.mark.parametrize("sign", [-1, 1])
def test_f2202_a_roof_whose_clock_is_wrong_stays_off_the_air_whether_or_not_it_hears_any(sign):
    assert not roof_joins(air_ns=sign * 10**9) and not roof_joins(stamp_frames=sign * 100)
    assert roof_joins() and roof_joins(air_ns=0, stamp_frames=-100)
