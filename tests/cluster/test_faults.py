"""The conductor's account of faults, with the test standing in for the air."""

from lanterncast.cluster.faults import Faults
from lanterncast.cluster.layout import on_this_machine
from lanterncast.model.mesh import load_mesh
from lanterncast.model.world import Action
from lanterncast.nodes.air_messages import RadioNews, Switch
from lanterncast.nodes.config import LOOPBACK, Settings


def test_a_relay_killed_as_it_attaches_is_booted_only_once_its_next_process_has_attached(ladder):
    mesh, commands = load_mesh(ladder), []
    with on_this_machine(mesh, 3, Settings(), LOOPBACK, 0) as cluster:
        faults = Faults(
            cluster, mesh, to_hub=lambda apply: commands.extend(apply.commands), to_keeper=None, on_event=None
        )
    faults.carry_out([Action("kill", 0, relays=(1,))])
    faults.hear_radios(RadioNews((1,), "attached"))
    faults.carry_out([Action("restart", 1, relays=(1,))])
    assert commands == []
    faults.hear_radios(RadioNews((1,), "attached"))
    assert commands == [Switch(1, "boot")]
