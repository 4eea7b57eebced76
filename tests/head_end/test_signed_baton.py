"""G2013: a baton may come by way of a gateway, which may be stolen."""

from msgspec.structs import replace

from lanterncast.nodes.head_end.paired_station import PairedStation
from lanterncast.protocol.messages.cable import Baton
from lanterncast.protocol.messages.signing import is_signed, signed
from tests.simulation.stories import running, sketch
from tests.stream.signed import new_signer

KEY, MESH = b"k" * 32, sketch("ga")


def digest_after(baton):
    """That which the successor's first signature would cover."""
    station = PairedStation(MESH, 7, 0, head_end_index=1, controllers=3, plan_key=KEY)
    station.signer, station._offered = new_signer(), baton
    station._take_over(baton.frame + 1)
    return station.signer.unsigned


def test_a_successor_signs_only_a_digest_that_its_predecessor_has_signed():
    own, none = b"o" * len(new_signer().unsigned), new_signer().unsigned
    baton = Baton(500, 498, 150, (1, 1, 1, 1), MESH.whole_ladder, own)
    assert digest_after(signed(baton, KEY)) == own
    assert digest_after(baton) == digest_after(signed(baton, b"x" * 32)) == none
    assert digest_after(replace(signed(baton, KEY), unsigned=own.upper())) == none


def test_a_head_end_signs_the_baton_that_it_gives(tmp_path):
    with running(MESH, tmp_path, head_ends=2, clean=False) as city:
        city.wait(2)
        giver = city.head_ends._nodes[city.head_ends.active].running[0]
        giver._plan_key = KEY
        city.do("hand_over")
        city.wait(2)
    assert is_signed(giver._given, KEY)
