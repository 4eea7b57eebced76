"""The judge of real roofs, on a made-up story of one viewer: sound at first, and then with one breach."""

import pytest

from tests.outside.roofs.judge import Judge
from tests.outside.roofs.truth import NOT_STORED, Orders

NOTICE = {"text": {"en": "Shut"}, "seconds": 600}


def order(sent, answered, code, said="", **what):
    return {"sent": sent, "answered": answered, "code": code, "said": said, **what}


def status(at):
    shown = {"drained": [{"relay": "mill"}] * (at > 2), "notices": [NOTICE | {"aps": None}] * (at > 4)}
    return shown | {
        "ready": True,
        "health": {"text": "Live"},
        "epoch": 3,
        "format": 2,
        "guarantees": [],
        "dark": [],
    }


@pytest.fixture
def seen():
    pictures = [(n / 30, n * 33, n % 30 == 0, 900, n, 2) for n in range(900)]
    texts = [(4.5, {"notices": [NOTICE]}), (12.5, {"captions": [{"text": "Hello"}]})]
    connection = {"opened": 0, "pictures": pictures, "texts": texts}
    viewer = {"roof": "leaf", "layers": 2, "door": "socket", "stays": True, "joined": 0, "left": 30}
    return {
        "events": [(0, "begin", "story", True), (30, "end", "story", True)],
        "viewers": [viewer | {"connections": [connection]}],
        "orders": [
            order(1, 2, 0, words=["drain", "mill"]),
            order(4, 4.1, 200, path="/actions", ask={"do": "notice", **NOTICE}),
            order(10, 10.1, 200, path="/captions", ask={"text": {"en": "Hello"}}),
        ],
        "readings": [(at, at, status(at)) for at in range(30)],
        "boards": [(at, at, "leaf", [NOTICE] * (at > 4)) for at in range(30)],
        "counters": [(at, {"mill_dock": 1000 * at, "mill_dock_video": 0}) for at in range(30)],
        **{"cpu": [], "unmet": [], "ended": [], "logs": {}},
    }


def broken(seen):
    return {promise.split()[0] for promise in Judge(seen).broken}


def test_the_sound_story_is_kept(seen):
    assert not broken(seen)


@pytest.mark.parametrize(
    ("events", "wait_s", "promises"),
    [
        ([], 0.4, set()),
        ([], 0.6, {"P50"}),
        ([(18, "kill", "h0", False)], 1.4, set()),
        ([(18, "kill", "h0", False)], 1.6, {"P49"}),
        ([(18, "kill", "dock", False)], 2.9, set()),
        ([(18, "kill", "dock", False)], 3.1, {"P23"}),
        ([(18, "kill", "pier", False), (21, "start", "pier", True)], 3.2, set()),
        ([(18, "kill", "pier", False), (20.1, "start", "pier", True)], 3.2, {"P23"}),
    ],
)
def test_a_wait_is_held_to_the_limit_for_its_cause(seen, events, wait_s, promises):
    seen["events"][1:1] = events
    pictures = seen["viewers"][0]["connections"][0]["pictures"]
    pictures[:] = [picture for picture in pictures if not 20 < picture[0] < 20 + wait_s - 0.001]
    assert broken(seen) - {"P112"} == promises


@pytest.mark.parametrize(
    ("forged", "promise"),
    [
        ({"epoch": 1}, "P4"),
        ({"drained": []}, "P66"),
        ({"notices": []}, "P66"),
        ({"format": 3}, "P66"),
        ({"dark": [{"count": 1, "access_points": ["at-leaf"]}]}, "P112"),
    ],
)
def test_one_false_status_is_caught(seen, forged, promise):
    seen["readings"][20][2].update(forged)
    assert broken(seen) == {promise}


def test_so_are_a_lost_notice_a_false_one_a_lost_caption_and_video_from_a_drained_roof(seen):
    seen["boards"][20][3].clear()
    seen["boards"][1][3].append(NOTICE)
    seen["viewers"][0]["connections"][0]["texts"].pop()
    seen["counters"][20][1].update(mill_dock=50_000_000, mill_dock_video=1)
    assert broken(seen) == {"N1", "N2", "N4", "B1", "P68"}


def test_an_order_that_waits_may_take_effect_until_a_later_one_is_confirmed():
    orders = Orders(
        [order(1, 8, 2, NOT_STORED, words=["drain", "mill"]), order(20, 21, 0, words=["undrain", "mill"])]
    )
    allowed = [orders.allowed(("drain", "mill"), at, at) for at in (0, 15, 22)]
    assert allowed == [{None}, {None, True}, {None}]


def wait(seen, since, until):
    pictures = seen["viewers"][0]["connections"][0]["pictures"]
    pictures[:] = [picture for picture in pictures if not since < picture[0] < until - 0.001]


@pytest.mark.parametrize(
    ("events", "until", "is_late"),
    [
        ([], 24.9, False),
        ([], 25.2, True),
        ([(27, "kill", "leaf", False)], 30, True),
        ([(14.5, "stop", "leaf", True)], 30, False),
    ],
    ids=["in time", "late", "late and then lost", "off by the launch"],
)
def test_w2036_a_roof_is_owed_video_10_s_after_a_launch_whatever_befalls_it_later(
    seen, events, until, is_late
):
    seen["events"][1:1] = sorted([(15, "launch", "all", False), *events])
    wait(seen, 14, until)
    assert ("P23" in broken(seen)) == is_late


@pytest.mark.parametrize(
    ("since", "wait_s", "is_true"), [(19, 0.2, False), (19, 0.4, True), (15, 0.4, False)]
)
def test_w2036_only_a_recent_wait_lets_the_page_list_a_roof_as_dark(seen, since, wait_s, is_true):
    wait(seen, since, since + wait_s)
    seen["readings"][20][2].update(dark=[{"count": 1, "access_points": ["at-leaf"]}])
    assert broken(seen) == (set() if is_true else {"P112"})


@pytest.mark.parametrize(
    ("blind_until", "unknown", "is_kept"),
    [(29, ["at-leaf"], True), (26, ["at-leaf"], True), (25, ["at-leaf"], False), (29, [], False)],
)
def test_a_dark_roof_may_be_called_not_known_only_within_3_s_of_a_page_that_no_controller_answers(
    seen, blind_until, unknown, is_kept
):
    seen["events"][1:1] = [(20, "kill", name, False) for name in ("leaf", "c0", "c1", "c2")]
    wait(seen, 20, 31)
    for at, _, status in seen["readings"][21:]:
        text = "No controller answers, so who is dark is not known" if at <= blind_until else "Live"
        status.update(health={"text": text}, unknown={"access_points": unknown})
    assert ("P112" not in broken(seen)) == is_kept


@pytest.mark.parametrize(
    ("lost", "is_kept"), [((), False), (("c0", "c1"), False), (("c0", "c1", "c2"), True), (("page",), True)]
)
def test_w2552_a_page_cannot_excuse_itself_by_saying_that_no_controller_answers(seen, lost, is_kept):
    seen["events"][1:1] = [(20, "kill", "leaf", False), *((20, "unplug", name, False) for name in lost)]
    wait(seen, 20, 31)
    for _, _, status in seen["readings"][21:]:
        status.update(health={"text": "No controller answers"}, unknown={"access_points": ["at-leaf"]})
    assert ("P112" not in broken(seen)) == is_kept


@pytest.mark.parametrize(("cut_at", "is_kept"), [(None, False), (19, True)])
def test_w2552_nor_may_it_call_a_lit_roof_not_known_while_all_is_well(seen, cut_at, is_kept):
    if cut_at:
        seen["events"].insert(1, (cut_at, "link", ("leaf-pier", 1), False))
    seen["readings"][20][2].update(unknown={"access_points": ["at-leaf"]})
    assert ("P112" not in broken(seen)) == is_kept


@pytest.mark.parametrize(
    ("said", "code", "afterwards"),
    [("The drain has been taken back", 2, {None}), ("another order has undrained", 2, {True})],
)
def test_a_drain_that_ends_without_being_safe_is_held_to_what_it_said(said, code, afterwards):
    orders = Orders([order(1, 8, code, said, words=["drain", "mill"])])
    allowed = [orders.allowed(("drain", "mill"), at, at) for at in (0, 5, 9)]
    assert allowed == [{None}, {None, True}, afterwards]
