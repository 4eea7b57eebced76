"""S1: borders between machines are small, and no frame waits for them."""

import pytest

from lanterncast.emulator.air import air_messages as air
from lanterncast.emulator.air.district import District
from lanterncast.emulator.air.exchange import Exchange
from lanterncast.model import districts
from tests.air.test_rejoining import play
from tests.cluster.rig import Command, eventually
from tests.cluster.test_lost_air import Viewer
from tests.cluster.test_machines import MACHINES, folder, start_air  # noqa: F401

pytestmark = pytest.mark.real_time

SLOW_BORDERS_THEN_A_HUNG_COPY = """
import asyncio, os, time
from lanterncast.emulator.air import air_messages as air, deputy, shard
from lanterncast.model import districts
districts.DISTRICT_RELAYS = 3
tell, played = shard.Shard.tell, deputy._Copy.played
def tell_borders_late(self, message):
    if isinstance(message, air.Played) and not os.path.exists({mark!r}):
        asyncio.get_running_loop().call_later(2, tell, self, message)
    else:
        tell(self, message)
shard.Shard.tell = tell_borders_late
deputy._Copy.played = lambda self: time.sleep(600) if os.path.exists({mark!r}) else played(self)
import lanterncast.__main__
"""


def test_borders_pass_the_hub_packed_and_arrive_whole(ladder, tmp_path, monkeypatch):
    sizes, given = set(), set()

    def step(self, frame, batch, crossing, retimed):
        given.add(crossing.get(self.number, b""))
        return air.Played(self.number, frame, dict.fromkeys((0, 1), b"from %d" % self.number * 1000))

    def hear(self, played, hear=Exchange.hear):
        sizes.update(map(len, played.borders.values()))
        hear(self, played)

    monkeypatch.setattr(districts, "DISTRICT_RELAYS", 3)
    monkeypatch.setattr(District, "step", step)
    monkeypatch.setattr(Exchange, "hear", hear)
    play(ladder, tmp_path, lambda cast: cast.halt(), far=True)
    assert max(sizes) < 100 and b"from 0" * 1000 + b"from 1" * 1000 in given


def test_a_deputy_waits_neither_for_borders_nor_for_its_own_copy(start, folder, tmp_path):  # noqa: F811
    """At a frame in 2 s, the video would take longer than any test waits."""
    program = "-c", SLOW_BORDERS_THEN_A_HUNG_COPY.format(mark=str(mark := tmp_path / "hang"))
    machines = start("node", folder, *" ".join(MACHINES).split(), kind=Command, program=program)
    first = start_air(start, folder, program=program).until_ready()
    assert (viewer := Viewer(folder, "b2")).watches(1)

    first.close()
    assert viewer.watches(4)

    mark.touch()
    eventually(lambda: "copy of the air has fallen behind" in machines.stderr, "the copy to be let go")
    assert viewer.watches(1)
