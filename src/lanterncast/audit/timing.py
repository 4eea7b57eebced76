"""The counted span, and how well the air kept up with the wall clock."""

from contextlib import suppress
from pathlib import Path

import numpy as np
from msgspec import Struct

from lanterncast.audit.claims import Claims
from lanterncast.audit.history import History
from lanterncast.audit.outages import find_outages
from lanterncast.audit.pictures import Pictures
from lanterncast.audit.quality import WORST_WINDOW_S
from lanterncast.audit.spans import FOREVER, Span, subtract, union
from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json, read_text
from lanterncast.model.mesh import Radio
from lanterncast.model.record import RunInfo
from lanterncast.model.world import USABLE_LOSS


class _Pace(Struct):
    frame: int
    wall_s: float


class _EarlierReport(Struct):
    first_frame: int | None = None
    last_frame: int | None = None
    real_time_factor: float | None = None


def read_run_info(directory: Path, pictures: Pictures) -> RunInfo:
    """From run.json, or else from an earlier report.json and the columns that the record has."""
    path = directory / "run.json"
    if path.exists():
        info = decode_json(read_text(path), RunInfo, path)
    else:
        earlier = _earlier_report(directory)
        info = RunInfo(first_frame=earlier.first_frame, last_frame=earlier.last_frame)
        if (pictures.slots > 0).any():
            info.usable_loss = USABLE_LOSS
    if not all(0 <= (frame or 0) < FOREVER for frame in (info.first_frame, info.last_frame)):
        raise UserError(f"{directory}: the counted span is not within frames 0 to {FOREVER - 1}")
    return info


def infer_first_frame(history: History, claims: Claims, end_frame: int) -> int | None:
    """From an event's `at`, or else the first frame in which every reachable access point had the base."""
    if history.start_frame is not None and 0 <= history.start_frame < end_frame:
        return history.start_frame
    dark = union(span for spans in find_outages(history, claims.steps, end_frame).values() for span in spans)
    return next((start for start, _ in subtract([(0, end_frame)], dark)), None)


def real_time_factor(directory: Path, radio: Radio, counted: Span) -> float | None:
    """Air seconds per wall second over the worst 5 s, or over the whole span if that is shorter."""
    path = directory / "pacing.jsonl"
    if not path.exists():
        return None if (directory / "run.json").exists() else _earlier_report(directory).real_time_factor
    paces = (decode_json(line, _Pace, path) for line in read_text(path).splitlines() if line.strip())
    samples = sorted((pace.wall_s, pace.frame) for pace in paces if counted[0] <= pace.frame <= counted[1])
    if len(samples) < 2 or samples[0][0] == samples[-1][0]:
        return None
    wall_s, frames = np.array(samples).T
    window_s = min(WORST_WINDOW_S, wall_s[-1] - wall_s[0])
    starts = np.concatenate([wall_s, wall_s - window_s]).clip(wall_s[0], wall_s[-1] - window_s)
    fewest = np.min(np.interp(starts + window_s, wall_s, frames) - np.interp(starts, wall_s, frames))
    return round(float(fewest * radio.frame_ms / 1000 / window_s), 3)


def _earlier_report(directory: Path) -> _EarlierReport:
    with suppress(UserError):
        return decode_json(read_text(directory / "report.json"), _EarlierReport, "report.json")
    return _EarlierReport()
