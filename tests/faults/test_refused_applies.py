"""An `apply` that the controllers say that they cannot store is refused, and changes nothing."""

import pytest

from lanterncast.machines.roles import Role
from lanterncast.model.errors import UserError
from lanterncast.net.reporting import Seated, StoreWaits
from lanterncast.wire.store import Awaited
from tests.faults.test_desk import Show, no_wall_clock, story  # noqa: F401
from tests.simulation.test_maintenance import DIAMOND, document


@pytest.mark.parametrize(
    ("note", "words"),
    [
        (lambda _, why: Seated(why, is_disks=bool(why)), "no controller majority"),
        (lambda seat, why: StoreWaits(seat, why and Awaited((2,), True, why)), "waits for controller 2"),
    ],
    ids=["w643 full disks", "w644 no witness"],
)
@story
async def test_an_apply_is_refused_until_the_store_can_go_on(note, words):
    def say(why):
        for seat in (0, 1):
            show.live._notes.hear(Role("controller", seat), note(seat, why), ending=False)

    show, file = Show(), document(DIAMOND, points=[("new", "d")])
    say("trouble")
    with pytest.raises(UserError, match=words):
        await show.order("apply", mesh=file)
    assert show.world.mesh is DIAMOND
    say(None)
    assert (await show.order("apply", mesh=file)).mesh
