"""Thinned layers. Layer 2 is worth 0.8 Mbps in two slots here, and 1,500 frames are counted."""

from dataclasses import replace

import pytest
from msgspec import structs

from lanterncast.model.mesh import Layer
from lanterncast.tools.audit import examine
from lanterncast.tools.web.report.night_page import Chapter
from tests.audit.stage import FIRST_PLAN, revised

WHOLE = revised(
    FIRST_PLAN, 1, **{f"r{r}": {"slots": ((r % 4,), (10 + r % 4, 20 + r % 4))} for r in (0, 1, 2, 4)}
)
THIN = structs.replace(FIRST_PLAN, epoch=2, ladder=(1, 1, 1))


@pytest.fixture
def wide(ring):
    ring.mesh = replace(ring.mesh, layers=(Layer(0.4, 1), Layer(1.2, 2), Layer(2.0, 1)))
    ring.commits, ring.starts = [(0, WHOLE)], {0: WHOLE}
    return ring


def thin_from(stage, frame):
    stage.pictures = [(*row[:7], 1 if row[0] >= frame else row[7], 0) for row in stage.pictures]
    return stage


def test_a_thinned_layer_is_worth_its_share_and_is_no_layer_change(wide):
    wide.event(100, "viewers", ap="ap1", counts=[0, 1, 0])
    wide.commit(1090, THIN)
    report = thin_from(wide.play(), 1100).audit()
    assert report.ok and report.unasked_switches_per_min_max == 0
    assert report.worst_served_mbps == pytest.approx((2 * 2.0 + 0.8) / 3)
    assert report.viewer_mean_mbps == pytest.approx((2 * 1.2 + 0.8) / 3, abs=1e-4)


def test_the_report_page_draws_thinned_layers(wide):
    wide.commit(1090, THIN)
    assert "where layers are thinned" in Chapter("run", examine(thin_from(wide.play(), 1100).write())).details


def test_whoever_asks_only_for_whole_layers_keeps_the_top_rate(wide):
    for point in wide.mesh.access_points:
        wide.event(100, "viewers", ap=point.id, counts=[1, 0, 0])
    wide.commit(500, THIN)
    assert thin_from(wide.play(), 500).audit().worst_served_mbps == 2.0


def test_pictures_that_claim_more_slots_than_the_plan_gives_are_believed_for_a_second(wide):
    wide.commit(950, THIN)
    assert wide.play().audit().worst_served_mbps == pytest.approx((2 * 2.0 + 0.8) / 3)


def test_a_slot_given_up_to_the_ladder_is_no_changed_row_and_nor_is_getting_it_back(wide):
    wide.event(700, "cut", links=[["r1", "r2"]])
    wide.commit(720, structs.replace(revised(THIN, 2, r2={"parent": 0}), ladder=THIN.ladder))
    wide.commit(1200, revised(WHOLE, 3, r2={"parent": 0}))
    (repair,) = wide.play().audit().repairs
    assert (repair.relays_changed, repair.floor_back_s, repair.bystanders) == (1, 0, 0)


def test_rows_moved_to_win_back_the_ladder_count_but_are_told_apart_from_the_repair(wide):
    wide.event(700, "cut", links=[["r1", "r2"]])
    wide.commit(720, structs.replace(revised(THIN, 2, r2={"parent": 0}), ladder=THIN.ladder))
    wide.commit(820, revised(WHOLE, 3, r2={"parent": 0}, r5={"turns": ((2, 119),)}))
    (repair,) = wide.play().audit().repairs
    assert (repair.relays_changed, repair.relays_changed_by_repairs) == (2, 1)


@pytest.mark.parametrize(("mended", "rows"), [(1400, 2), (1100, 1)])
def test_the_rebuilt_reserve_is_charged_to_the_failure_until_the_next_event(ring, mended, rows):
    ring.event(700, "cut", links=[["r1", "r2"]])
    ring.event(mended, "mend", links=["all"])
    ring.commit(720, revised(FIRST_PLAN, 2, r2={"parent": 0}))
    ring.commit(1200, revised(ring.commits[-1][1], 3, r1={"slots": ((5,), (15,))}))
    assert ring.play().audit().repairs[0].relays_changed == rows
