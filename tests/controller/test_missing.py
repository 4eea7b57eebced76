"""F2055, T1682: no plan leans on the inside of a dead district, which nobody can report."""

import dataclasses

from msgspec.structs import replace

from lanterncast.model.mesh import link
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from tests.controller.facts import CLEAR, about
from tests.controller.test_rescue import LEASE, LOSSY, Watch
from tests.simulation.stories import sketch

# The gateway feeds a and b, which both hear the district's rim: r, s, t and u. Inside it r feeds i, and i
# feeds j. Beside j stand v and w, which the gateway feeds too.
PATHS = "gab", "gb", "rstu", *(f"a{rim}b" for rim in "rstu"), "rij", "gvjwg"
FEEDERS = {"r": "a", "s": "a", "t": "b", "u": "b", "i": "r", "j": "i"}


class District(Watch):
    def __init__(self, lossy=()):
        mesh = sketch(*PATHS)
        self.at = {site.id: relay for relay, site in enumerate(mesh.relays)}
        losses = tuple(sorted((link(*self.of(pair)), 0.5) for pair in lossy))
        rows = (Row(self.at[FEEDERS.get(name, "g")] if r else None, ((r,),)) for name, r in self.at.items())
        plan = Plan(1, 1, tuple(rows))
        super().__init__(dataclasses.replace(mesh, link_loss=losses), plan, led=True)

    def page(self, relay, **how):
        fact, lossy = super().page(relay, **how), dict(self.mesh.link_loss)
        said = zip(self.mesh.neighbours[relay], fact.links, strict=True)
        return replace(fact, links=tuple(LOSSY if link(relay, near) in lossy else s for near, s in said))

    def of(self, names):
        return [self.at[name] for name in names]

    def lose(self, rim, frames=1):
        self.after(frames, *(self.page(witness, lost=self.of(rim)) for witness in self.of("ab")))

    def say(self, listener, speaker, state):
        self.after(20, about(self.mesh, *self.of(listener + speaker), self.frame, state))

    def doubted(self):
        """Those of the inside on which the next repair may not lean."""
        self.darkness.begin_patch(self.frame, LEASE)
        return [name for name in "ij" if self.at[name] in self.darkness.unheard]


def test_f2055_those_below_several_dead_neighbours_get_only_the_patch_until_they_speak():
    district = District()
    district.lose("rstu")
    assert district.doubted() == ["i", "j"] and district.darkness.to_patch >= set(district.of("ij"))
    district.say("j", "i", CLEAR)
    assert district.doubted() == ["i"]


def test_fewer_deaths_leave_nobody_in_doubt():
    district = District()
    district.lose("rst")
    assert district.doubted() == []


def test_one_that_two_neighbours_still_hear_keeps_its_layers():
    district = District()
    district.lose("rstu")
    district.say("v", "j", CLEAR)
    assert district.doubted() == ["i", "j"]
    district.say("w", "j", CLEAR)
    assert district.doubted() == ["i"]


def test_f2055_a_district_that_lossy_links_kept_within_reach_is_doubted_when_its_first_roof_returns():
    district = District(lossy=("vj", "wj"))
    district.lose("rstu", frames=500)
    assert set(district.of("ij")) <= district.reach.reachable and district.doubted() == []
    district.after(1, district.page(district.at["r"]))
    district.lose("stu")
    assert district.doubted() == ["i", "j"]
