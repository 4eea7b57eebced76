"""F63: a head-end that begins to keep watch knows of the rescue that has just ended."""

from msgspec import structs

from lanterncast.nodes.head_end.alarm import DarknessAlarm
from lanterncast.protocol.messages.cable import Light, LinksFact, Report
from tests.simulation.stories import running, sketch

LADDER = sketch("gab", "gcde", "ad", "be")


def test_f63_darkness_from_before_its_end_calls_for_no_other(tmp_path, monkeypatch):
    def hear_no_more_of_light(darkness_alarm, message, hear=DarknessAlarm.hear):
        """Each relay's last word is that it was dark as the rescue began."""
        if isinstance(message, Report):
            facts = [LinksFact(relay, restarted + 30, 0, (), Light.DARK) for relay in range(1, 6)]
            message = structs.replace(message, facts=facts)
        hear(darkness_alarm, message)

    with running(LADDER, tmp_path) as city:
        city.do("kill", head_end=True)
        city.wait(1)
        city.do("restart", head_end=True)
        while not city.rescuing:
            city.wait(0.01)
        restarted = city.frame
        monkeypatch.setattr(DarknessAlarm, "hear", hear_no_more_of_light)
        while city.rescuing:
            city.wait(0.01)
        city.do("kill", controllers=["leader", "follower"])
        city.wait(2)
        assert len(city.rescues) == 1 and not city.dark()
