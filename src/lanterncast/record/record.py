"""Writing the record of a run. `audit` reads it; docs/formats.md describes it."""

import dataclasses
import errno
import secrets
import threading
import time
from collections import OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime, timedelta
from pathlib import Path
from types import TracebackType
from typing import Annotated, Any, Literal, Self

import msgspec
from msgspec import Meta, Struct

from lanterncast.model.backhaul import BackhaulEntry, backhaul_entries
from lanterncast.model.errors import UserError
from lanterncast.model.lineage import founding, revised
from lanterncast.model.mesh import USABLE_LOSS, Mesh
from lanterncast.model.mesh_file import mesh_json
from lanterncast.model.plan import Plan, plan_json
from lanterncast.model.reason import Reason
from lanterncast.model.scenario import MAX_CONTROLLERS, MAX_HEAD_ENDS, Cause
from lanterncast.model.world import Action, World
from lanterncast.record.history_cap import HistoryCap
from lanterncast.record.lines import LineChange
from lanterncast.record.tables import FOLDERS, TableWriter
from lanterncast.record.text_files import TextFiles
from lanterncast.system.durable import FOREVER, NO_ROOM, End, Part, Saver, in_time, make_folder

VERSION = 4
"""Of the record. `audit` checks from 2 on that relays take time to forward and to think, and from 3 on that
layers are steady under standing loss. From 4 on an ordered guarantee outlasts a file's lower one."""
RUN_MARK = "whole/run-"
"""Begins the name of an empty file that no other real run makes."""
PACE_GAP_S = 0.1
CLAIM_S = 1
"""For which a real run waits to hear that it cannot have its folder."""
RESENT_PICTURES = 10_000
"""So many are remembered, since a head-end that was paused tells of its last only when it wakes."""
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
    version: int = 1
    head_ends: Annotated[int, Meta(ge=1, le=MAX_HEAD_ENDS)] = 1
    keeps_outages: bool = False
    """Whether its size cap leaves the long outages of the frames that it forgets."""
    delay_s: Annotated[float, Meta(ge=0.5, le=10)] | None = None
    """None in a run from before there was a playout delay. Its `served` is dated by when pictures came."""
    wall_zero: Annotated[datetime, Meta(tz=True)] | None = None
    """When the `wall_s` of pacing.jsonl was 0. Only a real run has one."""
    access_points: Annotated[int, Meta(ge=0)] | None = None
    """How many of those in mesh.json were there at launch. `apply` has added the rest."""
    relays: Annotated[int, Meta(ge=1)] | None = None
    links: Annotated[int, Meta(ge=0)] | None = None
    """The same for each."""
    gateways: tuple[Annotated[int, Meta(ge=0)], ...] | None = None
    """Those at launch, once `apply` has cabled another of the relays."""
    backhaul: list[BackhaulEntry] | None = None
    """The same, once it has added or changed a backhaul link."""
    first_grown: tuple[int, int] | None = None
    """How many relays and links there were after the first change of mesh. One that is taken over from an
    earlier run brings those that it has removed again, which no event names."""
    mesh_epochs: tuple[int, ...] = ()
    """Those that have a file in meshes/, so that one which is lost is missed."""
    mesh_sizes: tuple[tuple[int, int, int], ...] = ()
    """Each of those epochs, with how many relays and links had been added by then, removed or not."""
    backhaul_sizes: tuple[tuple[int, int], ...] = ()
    """The same for backhaul links, in the epochs that have any."""
    joined_at: Annotated[int, Meta(ge=0, lt=FOREVER)] = 0
    """If the show was running already, the first frame that this record can answer for."""
    left_at: Annotated[int, Meta(ge=0, le=FOREVER)] = FOREVER
    """If the show went on without the air's machine, the first frame that this record cannot."""
    method: str | None = None
    """What made the plans: a built-in method, a user's scheduler, or "kept plan" if none was replaced."""


def check_unused(directory: Path) -> None:
    """Lets a command refuse before it spends time on anything else."""
    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise UserError(f"{directory} already exists and is not empty; a record is never overwritten")


class AirWriter:
    """Writes the air's tables from `first_frame` on. A later one may take over, and the gap is stated."""

    def __init__(
        self,
        directory: Path,
        first_frame: int = 0,
        cap_bytes: int | None = None,
        patient: bool = False,
        claim: Callable[[], None] = lambda: None,
        relays: int = 0,
    ) -> None:
        """The more `relays` there are, the more rows may wait for the disk."""
        part = f"from{first_frame}"
        self.sent = TableWriter(directory, "sent", part, cap_bytes, saved_elsewhere=True)
        self.lost = TableWriter(directory, "lost", part, saved_elsewhere=True)
        self.backhaul = TableWriter(directory, "backhaul", part, cap_bytes, saved_elsewhere=True)
        self._saver = Saver(
            directory,
            "air",
            (self.lost, self.backhaul, self.sent),
            first_frame,
            patient,
            lambda: self.lost.ends | self.backhaul.ends | self.sent.ends,
            claim,
            relays,
        )

    @property
    def trouble(self) -> str | None:
        return self._saver.trouble

    def reached(self, frame: int) -> None:
        """Call after adding each frame's rows, with the number of the next frame."""
        self._saver.reached(frame)

    def close(self) -> None:
        self.lost.close()
        self.backhaul.flush()
        self.sent.close()
        self._saver.close()


class RecordWriter:
    """Claims a new directory, and writes the main share of the record into it. No later error is raised.

    A simulation writes the air's share through it too, as `sent` and `lost`. With `cap_bytes`, the oldest
    rows make way for new ones, and the record says so. A real run has an `AirWriter` in another process.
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
        head_ends: int = 1,
        take_folder: Callable[[], None] | None = None,
        was_writable: bool = False,
        delay_s: float | None = None,
    ) -> None:
        """`take_folder` raises unless the directory is this writer's to fill. By default, if it is unused.

        `was_writable`: a read-only disk is then a fault to wait out, as a full one is, and no mistake.
        """
        self.directory, self._mesh, self._is_altered = Path(directory), mesh, False
        self.info = RunInfo(
            mode, controllers, seed, usable_loss=USABLE_LOSS, version=VERSION, head_ends=head_ends
        )
        self.info.keeps_outages, self.info.delay_s = bool(cap_bytes), delay_s
        self.info.access_points, self._ever = len(mesh.access_points), mesh
        self.info.relays, self.info.links = len(mesh.relays), len(mesh.links)
        self._texts = TextFiles(self.directory)
        self._plans: dict[int, int] = {}
        """A hash of the first plan of each epoch."""
        self._last_served = defaultdict[int, deque[tuple[int, ...]]](lambda: deque(maxlen=len(mesh.layers)))
        self._log_ends: dict[str, End] = {}
        self._source, self._drained = 1, frozenset[int]()
        self._paced_s = float("-inf")
        self._unwritten_pace: dict[str, float] | None = None
        self._take_folder = take_folder or (lambda: None)
        self._claiming, self._is_claimed = threading.Lock(), False
        if not take_folder:
            check_unused(self.directory)
        for name in ("commits.jsonl", "events.jsonl"):
            self._texts.append(name, b"")
        self._texts.replace("run.json", msgspec.json.encode(self.info) + b"\n")
        self._texts.replace("mesh.json", mesh_json(self._mesh))
        simulated = mode == "simulate"
        if not simulated:
            self.mark(RUN_MARK + secrets.token_hex(8))
        try:
            self._claim() if simulated else in_time(self._claim, CLAIM_S)
        except OSError as error:
            if simulated or error.errno not in (*NO_ROOM, *[errno.EROFS] * was_writable):
                raise UserError(f"{self.directory}: cannot start a record there: {error.strerror}") from error
        self.pictures = TableWriter(self.directory, "pictures", "main", saved_elsewhere=True)
        self._recent_pictures: OrderedDict[tuple[int, ...], None] = OrderedDict()
        self.served = TableWriter(self.directory, "served", "main", saved_elsewhere=True)
        world = World(mesh, controllers, head_ends=head_ends)
        self._cap = HistoryCap(self.directory, self._texts, cap_bytes, world) if cap_bytes else None
        parts: list[Part] = [self._texts, self.pictures, self.served, *filter(None, [self._cap])]
        self._saver = Saver(
            self.directory,
            "main",
            parts,
            0,
            simulated,
            lambda: self._log_ends | self.pictures.ends | self.served.ends,
            self._claim,
        )
        self._air = AirWriter(self.directory, 0, cap_bytes, patient=True) if simulated else None
        if self._air:
            self.sent, self.lost, self.backhaul = self._air.sent, self._air.lost, self._air.backhaul

    def add_pictures(self, rows: Iterable[Sequence[int]]) -> None:
        """A head-end that resends its predecessor's last base pictures cannot know which are on record."""
        new = [row for row in map(tuple, rows) if row[2] > 1 or row not in self._recent_pictures]
        self._recent_pictures.update((row, None) for row in new if row[2] == 1)
        while len(self._recent_pictures) > RESENT_PICTURES:
            self._recent_pictures.popitem(last=False)
        self.pictures.add(new)

    def _claim(self) -> None:
        """Each save begins with this, so a disk that is full or frozen only puts it off."""
        with self._claiming:
            if self._is_claimed:
                return
            self._take_folder()
            make_folder(self.directory)
            for name in FOLDERS:
                (self.directory / name).mkdir(exist_ok=True)
            self._texts.save()
            if self.info.mode == "run":
                self._texts.write_promptly()
            self._is_claimed = True

    def mark(self, name: str) -> None:
        """Adds an empty file."""
        self._texts.append(name, b"")

    def written(self) -> Callable[[], bool]:
        """In a real run, gives a test of whether the lines added so far can be read from their files."""
        return self._texts.written() if self._is_claimed else lambda: True

    @property
    def trouble(self) -> str | None:
        return self._saver.trouble

    def reached(self, frame: int) -> None:
        """Call in every frame, or call `pace`: all that is known of earlier frames has been added."""
        self._saver.reached(frame)
        if self._air:
            self._air.reached(frame)

    def start_counting(self, first_frame: int) -> None:
        self.info.first_frame = first_frame
        if self.info.mode == "run":
            self.info.wall_zero = datetime.now().astimezone() - timedelta(seconds=time.monotonic())
        self._save_info()

    def stop_counting(self, last_frame: int) -> None:
        self.info.last_frame = last_frame
        self._save_info()

    def join_show(self, frame: int) -> None:
        self.info.joined_at = frame
        self._save_info()

    def leave_show(self, frame: int) -> None:
        self.info.left_at = frame
        self._save_info()

    def event(self, frame: int, action: Action, cause: Cause | None = None) -> None:
        """`frame` is the first one played with the action in force."""
        fields = {"frame": frame, **msgspec.to_builtins(action.named(self._mesh))}
        if action.refusal:
            fields["refused"] = action.refusal[1]
            if action.taken_back is not None:
                fields["taken_back"] = action.taken_back
        elif action.mesh:
            self._take_mesh(action.mesh)
        for relay in action.relays if action.do == "restart" else ():
            # Rows are dated ahead, and those of its last life must not pass for the next one's.
            void = [
                (row[0], relay, 0, *row[3:])
                for row in self._last_served.pop(relay, ())
                if row[0] >= frame and row[2]
            ]
            if void:
                self.served.add(void)
        self._append("events", fields | {"cause": cause} if cause else fields)
        if self._cap:
            self._cap.note_event(frame, action)

    def serve(self, rows: Sequence[tuple[int, ...]]) -> None:
        """Of `served`."""
        self.served.add(rows)
        for row in rows:
            self._last_served[row[1]].append(row)

    def _take_mesh(self, mesh: Mesh) -> None:
        is_first, self._is_altered = not self._is_altered, True
        self._mesh, ever = mesh, self._ever
        if self.info.backhaul is None and mesh.backhaul != founding(mesh).backhaul:
            self.info.backhaul = backhaul_entries(founding(mesh).backhaul, list(mesh.relay_index))
            self._save_info()
        new = tuple(point for point in mesh.access_points if point.id not in ever.access_point_index)
        if new or mesh.revisions != ever.revisions:
            whole = revised(mesh, mesh.revisions)
            self._ever = dataclasses.replace(whole, access_points=ever.access_points + new)
            if self.info.gateways is None and any(revision.cabled for revision in mesh.revisions):
                self.info.gateways = founding(mesh).gateways
                self._save_info()
            replace = self._texts.replace_first if self._is_claimed else self._texts.replace
            replace("mesh.json", mesh_json(self._ever))
            if is_first and mesh.revisions:
                self.info.first_grown = len(whole.relays), len(whole.links)
                self._save_info()

    def mesh_from(self, epoch: int, mesh: Mesh) -> None:
        if len(mesh.revisions) > len(self._mesh.revisions):  # An earlier run has grown it.
            self._take_mesh(mesh)
        self._texts.append(f"meshes/{epoch}.json", mesh_json(mesh))
        self.info.mesh_epochs += (epoch,)
        self.info.mesh_sizes += ((epoch, len(mesh.relays), len(mesh.links)),)
        self.info.backhaul_sizes += ((epoch, len(mesh.backhaul)),) * bool(mesh.backhaul)
        self._save_info()

    def real_viewers(self, frame: int, access_point: int | str, counts: Sequence[int]) -> None:
        """The viewers really connected to an access point, who add to its scripted ones."""
        name = access_point if isinstance(access_point, str) else self._mesh.access_points[access_point].id
        self._append("viewers", {"frame": frame, "ap": name, "counts": list(counts)})

    def unserved(self, frame: int, relays: Sequence[int], *, is_over: bool) -> None:
        """From this frame no viewer server takes these relays' pictures, or one does again."""
        names = [self._mesh.relays[relay].id for relay in relays]
        self._append("unserved", {"frame": frame, "relays": names, "unserved": not is_over})

    def disk(self, frame: int, controller: int, trouble: str | None) -> None:
        """From this frame a controller's disk takes no writes, or does again."""
        self._append("disks", {"frame": frame, "controller": controller, "trouble": trouble})

    def line(self, head_end: int, change: LineChange) -> None:
        gateway, lag_ms = self._mesh.relays[change.gateway].id, change.lag_frames * self._mesh.radio.frame_ms
        fields = {"frame": change.frame, "head_end": head_end, "gateway": gateway, "state": change.state}
        self._append("lines", fields | {"lag_ms": lag_ms})

    def takeover(self, frame: int, head_end: int) -> None:
        """From this frame it is active in place of the other."""
        self._append("takeovers", {"frame": frame, "head_end": head_end})

    def source_on_air(self, frame: int, source: int) -> None:
        """Sources are numbered from 1, in order of preference. Only a change is written."""
        if source != self._source:
            self._source = source
            self._append("sources", {"frame": frame, "source": source})

    def source_chosen(self, frame: int, chosen: int | None) -> None:
        """The operator has put a source first, or with None has undone that."""
        self._append("sources", {"frame": frame, "source": self._source, "chosen": chosen})

    def commit(self, frame: int, plan: Plan, reason: Reason = ()) -> None:
        """Call once for each plan written to the store, in the store's order.

        A second, different plan for one epoch is kept beside the first, for `audit` to find.
        """
        text, name = plan_json(plan, self._mesh), f"epochs/{plan.epoch}"
        if plan.epoch not in self._plans:
            self._plans[plan.epoch] = hash(text)
            self._texts.append(f"{name}.json", text)
        elif self._plans[plan.epoch] != hash(text):
            self._texts.append(f"{name}.again-in-frame-{frame}.json", text)
        fields: dict[str, Any] = {"epoch": plan.epoch, "frame": frame}
        if reason and plan.epoch % 2:  # A rescue has none of its own.
            fields["reason"] = reason
        if self._cap and plan.epoch % 2 and (drained := plan.drained) != self._drained:
            self._drained, fields["drained"] = drained, sorted(drained)
        self._append("commits", fields)
        if self._cap:
            self._cap.note_commit(plan.epoch)

    def pace(self, frame: int, wall_s: float) -> None:
        """Call in every frame, with the monotonic time at which it began. Both ends of a stall are kept."""
        sample, before = {"frame": frame, "wall_s": round(wall_s, 4)}, self._unwritten_pace
        self._unwritten_pace = sample
        if wall_s >= self._paced_s + PACE_GAP_S:
            if before and wall_s >= before["wall_s"] + PACE_GAP_S:
                self._append("pacing", before)
            self._append("pacing", sample)
            self._paced_s, self._unwritten_pace = wall_s, None
        self.reached(frame)

    def close(self) -> None:
        self.pictures.close()
        self.served.close()
        self.reached(FOREVER)
        if self._air:
            self._air.close()
        self._texts.close()
        self._saver.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: object, error: object, trace: TracebackType | None) -> None:
        self.close()

    def _append(self, name: str, fields: dict[str, Any]) -> None:
        self._texts.append(f"{name}.jsonl", msgspec.json.encode(fields) + b"\n")
        if name in ("events", "commits"):
            self._log_ends = self._log_ends | {f"{name}.jsonl": End(fields["frame"])}

    def _save_info(self) -> None:
        self._texts.replace("run.json", msgspec.json.encode(self.info) + b"\n")
        self._saver.save_soon()
