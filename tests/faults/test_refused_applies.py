"""An `apply` that the controllers say that they cannot store is refused, and changes nothing."""

import pytest

from lanterncast.model.errors import UserError
from lanterncast.nodes.hosting.roles import Role
from lanterncast.protocol.messages.store import Awaited
from lanterncast.protocol.net.reporting import MemberState, StoreWaits
from tests.faults.test_order_client import Show, no_wall_clock, story  # noqa: F401
from tests.simulation.test_maintenance import DIAMOND, document


@pytest.mark.parametrize(
    ("note", "words"),
    [
        (lambda _, why: MemberState(why, is_disks=bool(why)), "no controller majority"),
        (
            lambda number, why: StoreWaits(number, why and Awaited((2,), True, why)),
            "waits for controller 2",
        ),
    ],
    ids=["w643 full disks", "w644 no witness"],
)
@story
async def test_an_apply_is_refused_until_the_store_can_go_on(note, words):
    def say(why):
        for number in (0, 1):
            show.live._notes.hear(Role("controller", number), note(number, why), ending=False)

    show, file = Show(), document(DIAMOND, points=[("new", "d")])
    say("trouble")
    with pytest.raises(UserError, match=words):
        await show.order("apply", mesh=file)
    assert show.world.mesh is DIAMOND
    say(None)
    assert (await show.order("apply", mesh=file)).mesh
