"""What the slot table costs at a simulated launch, in generated cities of several sizes.

    python -m benchmarks.tables [RELAYS ...] [--relays-per-gateway 1000]

It prints the most bytes that a relay keeps, the frames for which a change of every row delays a switch, how
long it takes until every relay has its page, and the rescues until every access point has video.
"""

import argparse
import tempfile

from lanterncast.emulator.simulation.simulation import WARM_UP_LIMIT_S, Simulation
from lanterncast.model.scenario import Scenario
from lanterncast.nodes.head_end.dispatch import Dispatch
from lanterncast.record.record import RecordWriter
from lanterncast.tools.maps.generate import generate_city


def measure(mesh):
    with tempfile.TemporaryDirectory() as folder, RecordWriter(folder, mesh, mode="simulate") as record:
        city = Simulation(mesh, Scenario(1), record)
        tables = [city.relay(relay)._table for relay in mesh.hops()]
        while not city.commits:
            city._tick_cables()
        while not all(table.whole_epoch for table in tables) and city.frame < mesh.radio.frames(
            WARM_UP_LIMIT_S
        ):
            city.step()
        paged_s, lit_s = (frames * mesh.radio.frame_ms / 1000 for frames in (city.frame, city.warm_up()))
    kept = max(city.relay(relay)._sync._pieces._size for relay in mesh.hops())
    dispatch = Dispatch(mesh, city.installation.wards)
    dispatch.note(city.commits[1].plan)
    print(
        f"{len(mesh.relays)} relays and {len(mesh.gateways)} gateways: "
        f"{kept} bytes, {dispatch.announce(0, 0, 0)} frames, "
        f"pages in {paged_s} s, video in {lit_s} s, {len(city.rescues)} rescues",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("sizes", nargs="*", type=int, default=(1000, 4000, 10_000))
    parser.add_argument("--relays-per-gateway", type=int, default=1000)
    given = parser.parse_args()
    for relays in given.sizes:
        measure(generate_city(relays, 1, gateways=max(1, relays // given.relays_per_gateway)))


if __name__ == "__main__":
    main()
