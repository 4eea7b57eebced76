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
    """The witness rises to `level`. It answers with its own, or with None while that is not trusted."""

    level: Level = Level()
    complete: bool = False
    """Nothing higher had been committed when this connection was made, so the witness may trust itself."""


class Awaited(Struct, frozen=True):
    """Those who are missing, and whose return would let the store go on."""

    controllers: tuple[int, ...]
    head_end: bool
    why: str

    def __str__(self) -> str:
        who = f"controller{'s' * (len(self.controllers) > 1)} {', '.join(map(str, self.controllers))}"
        return f"the store waits for {who}{' or the head-end' * self.head_end}: {self.why}"
