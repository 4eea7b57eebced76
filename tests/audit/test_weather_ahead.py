"""The weather that the audit reads ahead for the causes of losses is what it would read for each window."""

import random

import numpy as np
import pytest

from lanterncast.model.world import World
from lanterncast.tools.audit.causes import CauseCheck
from lanterncast.tools.audit.weather import LinkLoss, Weather
from tests.simulation.stories import sketch

MESH = sketch("gacd", "gbc")


def rates(read, frames):
    periods, firsts = read
    return [
        own[np.searchsorted(own[:, 0], frames, "right") - 1, 1].tolist()
        for own in np.split(periods, firsts[1:])
    ]


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("is_followed", [False, True])
def test_it_holds_whichever_way_windows_move_and_while_a_followed_record_grows(seed, is_followed):
    chance, weather, noted, start = random.Random(seed), Weather(World(MESH)), 0, 0
    (check := CauseCheck())._take_mesh(MESH)
    for _ in range(200):
        while noted < (start + 400 if is_followed else 50_000):
            noted += chance.randint(1, 900)
            weather.note(noted, chance.choice(MESH.links), LinkLoss(chance.random(), 0, 0, 0))
        start = max(0, start + chance.choice([-700, 50, 50, 300, 1500]))
        frames, span = np.arange(start, start + 301), (start, start + 300)
        true = [[weather.loss_of(link, frame) for frame in frames[::10]] for link in MESH.links]
        assert rates(check._periods(weather, span, 1000), frames[::10]) == true
