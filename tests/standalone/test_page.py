"""What `page` makes of a standalone network's faults."""

from msgspec.structs import replace

from tests.web.test_reported_view import City


def test_l110_the_source_is_not_called_down_while_only_the_gateway_is_away():
    (city := City()).after(4)
    city.survey = replace(city.survey, is_fed=False, is_cabled=False)
    assert city.after(2)["source"] != "none"
