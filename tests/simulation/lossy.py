"""A row of senders with leaves at its end, under a plan that nobody changes."""

from ast import literal_eval
from dataclasses import dataclass

from lanterncast.model.mesh import DEFAULT_LAYERS, AccessPoint, Mesh, Radio, Site
from lanterncast.model.plan import Plan
from lanterncast.model.row import Row

LAYERS = 3
CYCLE_FRAMES = 16


@dataclass(frozen=True)
class Line:
    hops: int = 1
    """From the gateway to the last sender."""
    leaves: int = 1
    loss: float = 0
    burst_ms: float = 0
    weak_leaves: int = 0
    weak_loss: float = 0
    extra_slots: int = 0
    """In every layer."""

    @staticmethod
    def parse(text):
        return Line(**{key: literal_eval(value) for key, value in (f.split("=") for f in text.split(","))})

    @property
    def size(self):
        return self.hops + 1 + self.leaves

    def parent(self, relay):
        return min(relay - 1, self.hops) if relay else None

    def mesh(self):
        sites = tuple(Site(f"r{relay}", 5000 * relay, 0, relay == 0) for relay in range(self.size))
        links = tuple((self.parent(relay), relay) for relay in range(1, self.size))
        points = tuple(AccessPoint(f"ap{relay}", relay, LAYERS) for relay in range(self.size))
        return Mesh("line", Radio(), DEFAULT_LAYERS[:LAYERS], sites, links, points)

    def plan(self):
        def row(relay):
            free = iter(range(relay % 6 * 18, 112))
            sizes = [layer.slots + self.extra_slots for layer in DEFAULT_LAYERS[:LAYERS]]
            slots = tuple(tuple(next(free) for _ in range(size)) for size in sizes)
            turn = relay % CYCLE_FRAMES, 119 - relay // CYCLE_FRAMES % 8
            return Row(self.parent(relay), slots if relay <= self.hops else (), (turn,))

        return Plan(1, CYCLE_FRAMES, tuple(map(row, range(self.size))))

    def begin(self, city):
        """Stops the controllers, and starts the loss."""
        city.do("kill", controllers=list(range(city.scenario.controllers)))
        city.do("loss", rate=self.loss, **{"burst_ms": self.burst_ms} if self.burst_ms else {})
        if weak := [[f"r{self.hops}", f"r{self.size - 1 - leaf}"] for leaf in range(self.weak_leaves)]:
            city.do("loss", rate=self.weak_loss, links=weak)
