"""G100: nobody believes rows, or a commit, that the plan key has not signed."""

import msgspec
import pytest
from msgspec.structs import replace

from lanterncast.model.mesh import Radio
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row
from lanterncast.nodes.head_end.paired_station import open_station
from lanterncast.protocol.mac.radio import FLOOD_HEAD
from lanterncast.protocol.messages.cable import Commit, Committed, Detour, Message
from lanterncast.protocol.messages.signing import public_key, signed
from lanterncast.protocol.messages.tables import TableRow
from tests.messages.pages import announced, page_of, take
from tests.simulation.stories import sketch

KEY = bytes(range(32))
PLAN = Plan(1, 2, (Row(None, ((0,),), ((0, 119),)), Row(0, ((1,), (2, 3)), ((1, 119),))))


@pytest.mark.parametrize("slot_bytes", [128, 540])
def test_no_bit_of_a_chunk_can_be_changed_and_the_emulators_is_as_long(slot_bytes):
    mesh = sketch("ga", radio=Radio(slot_bytes=slot_bytes))
    pieces, unsigned = (announced(mesh, (0, 0), PLAN, plan_key=key).take() for key in (KEY, None))
    assert [*map(len, pieces)] == [*map(len, unsigned)]
    for place, piece in enumerate(pieces):
        for bit in range(8 * (len(piece) - FLOOD_HEAD.size)):
            changed = (int.from_bytes(piece) ^ 1 << bit).to_bytes(len(piece))
            take(
                table := page_of(mesh, 1, 0, public_key(KEY)),
                [*pieces[:place], changed, *pieces[place + 1 :]],
            )
            assert not (table.whole_epoch or table.most_own_layers(0) or table.layers_of(0)), (place, bit)
    take(table := page_of(mesh, 1, 0, public_key(KEY)), unsigned + pieces)
    assert (table.refused, table.own_row(1)) == (1, TableRow(PLAN.rows[1].slots, 0))


@pytest.mark.parametrize("head_end_count", [1, 2])
def test_a_head_end_takes_only_commits_that_a_controller_signed_though_gateways_share_its_cables(
    head_end_count,
):
    mesh = sketch("ga")
    station = open_station(
        mesh, 7, 0, head_end_index=0, head_end_count=head_end_count, controllers=3, plan_key=KEY
    )

    def held_after(message):
        station.hear(msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=Message))
        return station.head_end.commit if head_end_count == 1 else station._commits.get(1)

    bare = Committed(Commit(PLAN, mesh.fingerprint, 20, 20, down_links=frozenset({(0, 1), (8, 9)})), 7)
    true = signed(bare, KEY)
    altered = replace(true, commit=replace(bare.commit, plan=replace(PLAN, rows=PLAN.rows[::-1])))
    reused = replace(signed(replace(bare, nonce=6), KEY), nonce=7)
    assert not any(map(held_after, [bare, Detour(0, bare), signed(bare, KEY[::-1]), altered, reused]))
    assert held_after(true) == bare.commit
