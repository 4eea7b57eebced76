from types import SimpleNamespace

import numpy as np

from lanterncast.tools.audit.ladders import worth_over_time
from lanterncast.tools.maps.generate import generate_city


def test_a_layer_that_the_encoder_left_out_keeps_the_worth_of_its_last_picture():
    slots = np.array([[1, 2, 2, 4, 1], [1, 2, 2, 4, 0], [1, 2, 2, 4, 5]])
    pictures = SimpleNamespace(slots=slots, frame=np.array([10, 13, 16]))
    footage = SimpleNamespace(parts=lambda: [pictures], late_frames=100)
    worths = worth_over_time(generate_city(2), footage, SimpleNamespace(ladders={}), [])
    assert [(frame, worth.ladder[4]) for frame, worth in worths] == [(0, 6), (10, 1), (16, 5)]
