"""Layers that one plan takes away fall in one change."""

from lanterncast.model.mesh import DEFAULT_LAYERS
from lanterncast.nodes.relay.streams import Flow, Streams
from lanterncast.protocol.mac.radio import NOBODY, VIDEO, item
from lanterncast.video.encoding.synthetic import SyntheticSource
from lanterncast.video.stream.packets import Packetizer
from tests.air.rig import RADIO, Tree
from tests.relay.test_streams import CONFIG, PARENT


def test_f108_layers_that_a_plan_ends_at_different_pictures_fall_together():
    tree, streams, layers = Tree(0), Streams(CONFIG, [], [4]), DEFAULT_LAYERS[:4]
    tree.slots[0], pictures = range(0, 24, 2), streams.pictures
    source, packetizer = SyntheticSource(RADIO, layers, 0), Packetizer(RADIO, layers, 0)
    ends = {1: 800, 2: 450, 3: 440, 4: 430}
    pictures.playout.launch()
    for frame in range(800):
        if frame in (0, 455):
            streams.use([], 0)
            streams.choose_feeders({PARENT: (1 if frame else 4, 0)}, (PARENT, NOBODY))
        for picture in source.pictures(frame):
            packetizer.add(picture)
        tree.orders[1] |= {"ripeness": pictures.ripeness, "patience": pictures.patience}
        inbox = tree.play(*(item(VIDEO, *each) for each in packetizer.take(frame) if frame < ends[each[0]]))[
            1
        ]
        for run in inbox.runs:
            pictures.push(*run)
        streams.tend(frame + 1, [Flow(*flow) for flow in inbox.flows])
    assert [count for _, count, _ in pictures.served] == [4, 1]
