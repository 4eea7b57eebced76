"""A small, correct run written out by hand, for tests to spoil.

    r0 (gateway) - r1 - r2 - r3          r4 (gateway) - r5, far away
            \\______________/ (a spare link, on request)

Each layer has one packet a frame, numbered by its frame. A picture leaves every 4 frames and shares its last
packet with the next; every 100 frames it is a keyframe. No product code but the record's writer takes part.
"""

import json
from dataclasses import dataclass, replace

from msgspec import structs

from lanterncast.model.mesh_file import parse_mesh
from lanterncast.model.plan import Plan
from lanterncast.model.resolving import resolve
from lanterncast.model.row import Row
from lanterncast.model.scenario import parse_event
from lanterncast.model.world import State, World
from lanterncast.record.record import RecordWriter
from lanterncast.tools.audit import run_audit

FIRST_FRAME = 100
LAST_FRAME = 1599
END = LAST_FRAME + 101
CYCLE = 4


def city(spare_link=False):
    places = [0, 300, 600, 900, 9000, 9300]
    return parse_mesh(
        json.dumps(
            {
                "name": "stage",
                "radio": {
                    "frame_ms": 10,
                    "slots": 120,
                    "slot_bytes": 540,
                    "guard_us": 8,
                    "interference_m": 400,
                },
                "layers": [{"mbps": 0.4, "slots": 1}, {"mbps": 1.2, "slots": 1}, {"mbps": 2.0, "slots": 1}],
                "relays": [
                    {"id": f"r{i}", "x": x, "y": 0, "gateway": i in (0, 4)} for i, x in enumerate(places)
                ],
                "links": [["r0", "r1"], ["r1", "r2"], ["r2", "r3"], ["r4", "r5"]]
                + [["r0", "r2"]] * spare_link,
                "access_points": [{"id": f"ap{i}", "relay": f"r{i}", "asks": 2} for i in (1, 2, 3, 5)],
            }
        ),
        recorded=True,
    )


FIRST_PLAN = Plan(
    1,
    CYCLE,
    (
        Row(None, ((0,), (10,)), ((0, 119),)),
        Row(0, ((1,), (11,)), ((1, 119),)),
        Row(1, ((2,), (12,)), ((2, 119),)),
        Row(2, (), ((3, 119),)),
        Row(None, ((0,), (10,)), ((0, 119),)),
        Row(4, (), ((1, 119),)),
    ),
)


def revised(plan, epoch, **rows):
    """The plan with another epoch, and new fields for some rows, as in r2={"slots": ...}."""
    changed = [structs.replace(row, **rows.get(f"r{i}", {})) for i, row in enumerate(plan.rows)]
    return Plan(epoch, plan.cycle_frames, tuple(changed))


WITH_SPARE_SLOT = revised(FIRST_PLAN, 1, r2={"slots": ((2, 3), (12,))})


@dataclass
class Packet:
    frame: int
    slot: int
    relay: int
    epoch: int
    layer: int
    seq: int
    seq_from: int = -1
    bytes: int = 540
    error_ns: int = 0
    covers: tuple = (-1,) * 4


class Stage:
    """Script events and commits, call `play`, then spoil `sent`, `served` or `pictures` and `audit`."""

    def __init__(self, directory, spare_link=False):
        self.directory, self.mesh = directory, city(spare_link)
        self.events, self.commits, self.starts = [], [(0, FIRST_PLAN)], {0: FIRST_PLAN}
        self.sent, self.lost, self.pictures, self.actions = [], [], [], []
        self.served = [(5, relay, 2) for relay in range(6)]
        self.delay_s, self.version = None, 1
        """Its relays forward in the very next slot, which records of version 2 may not show."""

    def event(self, frame, do, **fields):
        fields = {"at": (frame - FIRST_FRAME) / 100, "do": do, **fields}
        self.events.append((frame, parse_event(fields, self.mesh, 3, "test")))

    def commit(self, frame, plan):
        """It starts to run 50 frames later."""
        self.commits.append((frame, plan))
        self.starts[frame + 50] = plan

    def serve(self, relays, *changes):
        self.served += [(frame, relay, layers) for relay in relays for frame, layers in changes]

    def play(self):
        world, plan, lost = World(self.mesh), FIRST_PLAN, set(self.lost)
        for frame in range(END):
            for action in (resolve(world, event) for when, event in self.events if when == frame):
                world.apply(action)
                self.actions.append((frame, action))
            plan = self.starts.get(frame, plan)
            live = [relay for relay, state in enumerate(world.relays) if state is State.LIVE]
            for layer in (1, 2, 3):
                has = set(self.mesh.gateways if world.head_end is State.LIVE else ())
                if has and frame % 4 == 0:
                    self.pictures.append(
                        (
                            frame,
                            frame // 4,
                            layer,
                            frame,
                            frame + 4,
                            2000,
                            frame % 100 == 0,
                            self.mesh.layers[layer - 1].slots,
                            0,
                        )
                    )
                for relay in (
                    relay for relay in live if relay in has and len(plan.rows[relay].slots) >= layer
                ):
                    slot = plan.rows[relay].slots[layer - 1][0]
                    self.sent.append(Packet(frame, slot, relay, plan.epoch, layer, frame))
                    has |= {
                        other
                        for other in self.mesh.neighbours[relay]
                        if tuple(sorted((relay, other))) not in world.cut
                        and (frame, slot, other, relay) not in lost
                    }
            turns = (relay for relay in live if plan.rows[relay].turns[0][0] == frame % CYCLE)
            self.sent += [Packet(frame, 119, relay, plan.epoch, 0, -1) for relay in turns]
        return self

    def packet(self, frame, relay, layer=1):
        return next(p for p in self.sent if (p.frame, p.relay, p.layer) == (frame, relay, layer))

    def also_send(self, like, **changes):
        self.sent.append(replace(like, **changes))

    def write(self):
        with RecordWriter(self.directory, self.mesh, mode="simulate", delay_s=self.delay_s) as record:
            record.info.version = self.version
            record.start_counting(FIRST_FRAME)
            record.stop_counting(LAST_FRAME)
            for frame, plan in self.commits:
                record.commit(frame, plan)
            for frame, action in self.actions:
                record.event(frame, action)
            for start in range(0, END, 400):
                rows = (tuple(vars(p).values()) for p in self.sent if start <= p.frame < start + 400)
                record.sent.add(rows if self.delay_s else (row[:-1] for row in rows))
                record.sent.flush()
            record.lost.add(self.lost)
            record.pictures.add(self.pictures)
            record.served.add(self.served)
        return self.directory

    def audit(self):
        return run_audit(self.write())


def verdict_on(promise, report):
    """It is "unchecked" if the report's only doubt is that a size cap took air before it was checked."""
    only_doubt = f"a size cap removed transmissions before frame {report.air_checked_from_frame} unchecked"
    is_unchecked = report.verdicts[promise] == "not shown" and report.not_shown == only_doubt
    return "unchecked" if is_unchecked else report.verdicts[promise]
