"""T2221: an outdated machine neither ends the page nor misleads it."""

from types import SimpleNamespace

import pytest

from lanterncast.model.errors import UserError
from lanterncast.protocol.messages.cable import CONTROLLER, HEAD_END
from lanterncast.protocol.net.bulletins import Bulletin
from lanterncast.tools.web.operator.ailments import Node
from lanterncast.tools.web.operator.reported_view import SILENT_S
from lanterncast.tools.web.operator.run_choice import RunChoice


def page(run_id="new"):
    choice = RunChoice(SimpleNamespace(run_id=run_id, controllers=range(3)), "ours")

    def hear(controller, run_id, mesh="ours", at_s=0):
        if controller is None:
            return choice.hear(Node(HEAD_END, 0), Bulletin(run_id, [], None), at_s)
        bulletin = Bulletin(run_id, [], SimpleNamespace(mesh_digest=mesh))
        return choice.hear(Node(CONTROLLER, controller), bulletin, at_s)

    return hear


@pytest.mark.parametrize("mesh", ["ours", "another"])
def test_outdated_machines_are_passed_over_even_if_they_are_heard_first(mesh):
    (hear := page())(None, "old")
    assert hear(2, "old", mesh) == ("old" if mesh == "ours" else None)
    assert {hear(0, "new"), hear(2, "old", mesh), hear(1, "new"), hear(None, "old")} == {"new"}


def test_a_page_whose_mesh_most_controllers_do_not_run_is_refused():
    (hear := page())(0, "new")
    assert hear(1, "other", "another") == "new"
    with pytest.raises(UserError, match="most controllers run another mesh"):
        hear(2, "other", "another")


def test_an_emulated_run_is_followed_until_it_falls_silent():
    hear = page("")
    assert [hear(0, "first"), hear(1, "second"), hear(1, "second", at_s=2 * SILENT_S)] == [
        "first",
        "first",
        "second",
    ]
