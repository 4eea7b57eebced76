"""Reports that have few packets to go by, or few bytes to say it in."""

import pytest

from lanterncast.model.mesh import MAX_LAYERS, Radio
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.protocol.mac.radio import MAX_FACT_BYTES
from lanterncast.protocol.messages.cable import Light
from lanterncast.protocol.messages.facts import ask_summary, head, read_fact
from lanterncast.protocol.messages.notes import ASKS
from tests.relay.test_neighbours import CYCLE, listen


@pytest.mark.parametrize("layers", range(1, MAX_LAYERS + 1))
def test_l112_asks_fit_a_fact_with_any_number_of_layers(layers):
    body = head(3, 100, 1, Light.LIT, 0) + ask_summary([*range(1, layers + 1), layers], 7, layers)
    assert len(body) <= MAX_FACT_BYTES
    assert read_fact(ASKS, body, 100, layers).asks == (*[1] * (layers - 1), 2)


def test_w102_idle_links_take_their_loss_back_within_120_clear_packets():
    def said(seed):
        neighbours = Neighbours(Radio(), [5])
        for frames, loss in ((range(3000), 0.15), (range(3000, 3000 + 120 * CYCLE), 0)):
            listen(neighbours, frames, lambda frame: frame % CYCLE == 0, loss, promised=0, seed=seed)
        return neighbours.states(0, 1)[0].loss

    assert not [seed for seed in range(40) if said(seed) >= 0.05]
