from lanterncast.model.mesh import Radio
from lanterncast.nodes.relay.neighbours import Neighbours
from lanterncast.protocol.mac.radio import HEARD


def test_a_sender_whose_lease_runs_out_raises_no_alarm():
    """It counts down the frames that it promises, and then keeps only its turn."""
    neighbours = Neighbours(Radio(), [5])
    for frame in range(1000):
        if frame < 200 or frame % 8 == 0:
            neighbours.hear(HEARD.pack(5, 1, 0, frame, min(15, max(0, 199 - frame)), 1, 0, 0), frame + 1)
        neighbours.judge(frame + 1, 8, frame < 200, lambda relay: 1)
        assert neighbours.heard() == [5]
