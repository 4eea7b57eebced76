"""What the store tells the head-end, which is its witness, and the operator."""

from msgspec import Struct

WITNESS = "witness"
"""The name under which the head-end dials each controller's store port."""
NO_MAJORITY = "no majority of controllers answers"


class Level(Struct, frozen=True):
    """How far the store has got."""

    revision: int = 0
    generation: int = 0
    """Of the newest etcd cluster."""

    def joined(self, other: "Level") -> "Level":
        return Level(max(self.revision, other.revision), max(self.generation, other.generation))


class Testify(Struct, frozen=True):
    """The witness rises to `level`. The rest applies only to the watermark of that name."""

    level: Level = Level()
    trusts: int = 0
    """Nothing higher had been committed when that name was heard, so the witness may trust itself."""
    forgets: int = 0
    """It is ahead of the working store, so it remembers another."""


class Testimony(Struct, frozen=True):
    level: Level | None
    """None while the watermark is not trusted."""
    name: int


class Awaited(Struct, frozen=True):
    """Those who are missing, and whose return would let the store go on."""

    controllers: tuple[int, ...]
    head_end: bool
    why: str

    def __str__(self) -> str:
        who = f"controller{'s' * (len(self.controllers) > 1)} {', '.join(map(str, self.controllers))}"
        return f"the store waits for {who}{' or the head-end' * self.head_end}: {self.why}"
