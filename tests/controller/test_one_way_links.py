"""A link counts only while it works both ways."""

from tests.controller.test_beliefs import down_after, hears, lost, surveyed


def test_w2020_a_link_that_one_end_cannot_hear_stays_down_however_often_the_other_end_hears_it():
    beliefs = surveyed()
    for frame in range(100, 5000, 1000):
        assert down_after(beliefs, frame, lost(4, 1, frame)) == {(1, 4)}
        assert down_after(beliefs, frame + 500, hears(1, 4, frame + 500)) == {(1, 4)}
        assert beliefs.links.reported == {(1, 4)}
    down_after(beliefs, 5200, hears(4, 1, 5200))
    assert not beliefs.links.reported


def test_the_word_of_an_end_that_is_cut_off_gives_way_once_the_other_end_hears_it_again():
    beliefs = surveyed()
    assert down_after(beliefs, 30, lost(5, 4, 10), lost(4, 5, 12)) == {(4, 5)}
    assert down_after(beliefs, 200, hears(4, 5, 195)) == set()
