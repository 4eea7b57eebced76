"""Which of an epoch's changes is charged with its cost."""

from lanterncast.model.reason import Change
from lanterncast.tools.web.causes import Causes


def test_a_failure_is_all_that_failed_and_a_search_answers_it_only_until_it_is_over():
    causes, search = Causes(), (Change("demand", relays=("z",)), Change("search", after=3))
    failed = Change("failure", relays=("a",)), Change("failure", links=(("b", "c"),))
    cause = causes.take(3, (Change("more loss", links=(("x", "y"),)), *failed))
    assert cause == (3, Change("failure", relays=("a",), links=(("b", "c"),)))
    assert causes.take(5, (Change("recovery", relays=("a",)),)) is None
    assert causes.take(7, search) == cause
    causes.take(9, (Change("recovery", relays=("c",)),))
    assert causes.take(11, search) is None


def test_only_a_guarantee_that_rises_is_a_cause():
    causes = Causes()
    orders = [Change("guarantee", aps=("a",), mbps=mbps) for mbps in (2, 6, 3.6, 0, 1.2)]
    assert [bool(causes.take(epoch, (order,))) for epoch, order in enumerate(orders)] == [1, 1, 0, 0, 1]
