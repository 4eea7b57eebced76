"""Writing the record of a run. `audit` reads it; docs/formats.md describes it."""

from collections.abc import Sequence
from pathlib import Path
from types import TracebackType
from typing import Annotated, Any, BinaryIO, Literal, Self

import msgspec
from msgspec import Meta, Struct

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Mesh, mesh_json
from lanterncast.model.plan import Plan, plan_json
from lanterncast.model.scenario import MAX_CONTROLLERS, Cause
from lanterncast.model.tables import TableWriter
from lanterncast.model.world import USABLE_LOSS, Action

PACE_GAP_S = 0.1
LINGER_S = 1.2
"""Air time after the last counted frame: a relay may write a break up to 1 s after it began."""


class RunInfo(Struct, omit_defaults=True):
    """run.json: what `audit` could otherwise only infer."""

    mode: Literal["run", "simulate"] | None = None
    controllers: Annotated[int, Meta(ge=1, le=MAX_CONTROLLERS)] | None = None
    seed: int | None = None
    first_frame: int | None = None
    """The frame of `at` 0; None until the run counts."""
    last_frame: int | None = None
    """The last counted frame; None if the run did not end in good order."""
    usable_loss: Annotated[float, Meta(ge=0, le=1)] = 0.02
    """The most that a usable link could lose. Release 0.1.0 did not say, and the default is its limit."""


def check_unused(directory: Path) -> None:
    """Lets a command refuse before it spends time on anything else."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise UserError(f"{directory} already exists and is not empty; a record is never overwritten")


class RecordWriter:
    """Claims a new directory, and writes one process's share of the record into it.

    Other processes add to the tables through a `TableWriter` of their own, each with its own `part`.
    With `cap_bytes`, the oldest `sent` and `lost` files make way for new ones, and the record says so.
    """

    def __init__(
        self,
        directory: Path | str,
        mesh: Mesh,
        *,
        mode: Literal["run", "simulate"],
        controllers: int = 3,
        seed: int | None = None,
        cap_bytes: int | None = None,
    ) -> None:
        self.directory, self._mesh = Path(directory), mesh
        check_unused(self.directory)
        try:
            (self.directory / "epochs").mkdir(parents=True)
        except OSError as error:
            raise UserError(f"{self.directory}: cannot start a record there: {error.strerror}") from error
        (self.directory / "mesh.json").write_bytes(mesh_json(mesh))
        self.info = RunInfo(mode, controllers, seed, usable_loss=USABLE_LOSS)
        self._save_info()
        self._logs: dict[str, BinaryIO] = {}
        self._log("events")
        self._log("commits")
        self._paced_s = float("-inf")
        self.sent = TableWriter(self.directory, "sent", "main", cap_bytes)
        self.lost = TableWriter(self.directory, "lost", "main")
        self.pictures = TableWriter(self.directory, "pictures", "main")
        self.served = TableWriter(self.directory, "served", "main")

    def start_counting(self, first_frame: int) -> None:
        self.info.first_frame = first_frame
        self._save_info()

    def stop_counting(self, last_frame: int) -> None:
        self.info.last_frame = last_frame
        self._save_info()

    def event(self, frame: int, action: Action, cause: Cause | None = None) -> None:
        """`frame` is the first one played with the action in force."""
        fields = {"frame": frame, **msgspec.to_builtins(action.named(self._mesh))}
        self._append("events", fields | {"cause": cause} if cause else fields)

    def real_viewers(self, frame: int, access_point: int, counts: Sequence[int]) -> None:
        """The viewers really connected to an access point, who add to its scripted ones."""
        name = self._mesh.access_points[access_point].id
        self._append("viewers", {"frame": frame, "ap": name, "counts": list(counts)})

    def commit(self, frame: int, plan: Plan) -> None:
        """Call once for each plan written to the store, in the store's order.

        A second, different plan for one epoch is kept beside the first, for `audit` to find.
        """
        text, path = plan_json(plan, self._mesh), self.directory / "epochs" / f"{plan.epoch}.json"
        if path.exists() and path.read_bytes() != text:
            path = path.with_name(f"{plan.epoch}.again-in-frame-{frame}.json")
        path.write_bytes(text)
        self._append("commits", {"epoch": plan.epoch, "frame": frame})

    def pace(self, frame: int, wall_s: float) -> None:
        """Notes that the air reached `frame` at this monotonic time. Call as often as you like."""
        if wall_s >= self._paced_s + PACE_GAP_S:
            self._paced_s = wall_s
            self._append("pacing", {"frame": frame, "wall_s": round(wall_s, 4)})

    def close(self) -> None:
        for log in self._logs.values():
            log.close()
        for table in (self.lost, self.pictures, self.served, self.sent):
            table.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, trace: TracebackType | None) -> None:
        self.close()

    def _log(self, name: str) -> BinaryIO:
        if name not in self._logs:
            self._logs[name] = (self.directory / f"{name}.jsonl").open("ab", buffering=0)
        return self._logs[name]

    def _append(self, name: str, fields: dict[str, Any]) -> None:
        self._log(name).write(msgspec.json.encode(fields) + b"\n")

    def _save_info(self) -> None:
        unfinished = self.directory / ".run.json"
        unfinished.write_bytes(msgspec.json.encode(self.info) + b"\n")
        unfinished.replace(self.directory / "run.json")
