"""Notes may take a few slots from the base layer at each hop, and along a path that adds up."""

from lanterncast.protocol.mac.radio import ALERT
from lanterncast.protocol.messages.facts import head
from lanterncast.protocol.messages.notes import ASKS
from tests.simulation.stories import quick_line, running
from tests.simulation.watching import play_out


def test_y3_a_storm_of_alerts_along_senders_with_one_slot_darkens_nobody(tmp_path, monkeypatch):
    """As after a mass failure in a crowded frame. These facts are too short for a gateway to read."""
    line, plan = quick_line(30, slots=1)

    def storm(relay):
        return lambda frame: [(ALERT, ASKS, head(relay, frame, page, 0, 0)) for page in range(12)]

    with running(line, tmp_path, first_plan=plan, controllers=1) as city:
        city.do("kill", controllers=[0])
        for relay in range(1, 31):
            monkeypatch.setattr(city.relay(relay)._reports, "take", storm(relay))
        city.wait(4)
        play_out(city)
    assert city.report.dark_ap_s == 0


def test_f60_backlogs_that_one_slot_cannot_clear_keep_nobody_dark(tmp_path):
    """The buffer hides either cut, but together they make the base layer later than the delay."""
    line, plan = quick_line(20, slots=1)
    with running(line, tmp_path, first_plan=plan, controllers=1, keep_plan=True, clean=False) as city:
        city.do("loss", rate=0.1)
        for hop, seconds in ((2, 1.6), (10, 1.2)):
            city.do("cut", links=[[line.relays[hop].id, line.relays[hop + 1].id]])
            city.wait(seconds)
            city.do("mend", links=["all"])
            city.wait(0.3)
        city.wait(12)
    assert not city.report.breaches
