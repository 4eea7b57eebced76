"""Holds the record against what was seen from outside: the scenario, the signals and the viewers."""

import json
import zlib
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import av
import numpy as np

from .hearing import Hearing
from .orders import check_orders
from .record import NEVER, Breach, Record, World, longest, read_lines, widened
from .service import OUTAGE_S, Service

FRAMING_BYTES = 24  # between a picture's bytes on the air and in WebM
REPEATS = {zlib.crc32(bytes([0x88 + buffer])) for buffer in range(8)}  # VP9's "show an existing picture"


class Testimony:
    def __init__(self, folder: Path, record: Record, world: World, hearing: Hearing, service: Service):
        self._folder, self._record, self._world = folder, record, world
        self._hearing, self._service = hearing, service
        self.seen = json.loads((folder / "witness.json").read_text())
        self._wall, self._frame = np.array([(row[0], row[2]) for row in self.seen["status"]], float).T
        self._checksums, self._sizes = {}, hearing.bytes.clip(0).cumsum(0)
        self.figures = {
            "viewer_pictures": 0,
            "decoded": 0,
            "viewer_gap_s": 0.0,
            "signals": len(self.seen["signals"]),
        }

    def breaches(self) -> Iterator[Breach]:
        yield from self._check_command()
        header, *script = read_lines(self._folder / "scenario.jsonl")
        signals = [{**sent, "frame": int(self._frame_at(sent["wall"]))} for sent in self.seen["signals"]]
        yield from check_orders(self._record, self._world, header, script, signals)
        yield from self._check_plans()
        yield from self._check_counts()
        for number, viewer in enumerate(self.seen["viewers"]):
            relay = self._record.names[self._record.home[viewer["ap"]]]
            for clause, detail in self._check_viewer(viewer):
                yield Breach(clause, f"viewer {number} of {viewer['layers']} layers at {relay}: {detail}")
        for path in sorted(self._folder.glob("viewer-*.webm")):
            yield from self._decode(path)
        if not self.figures["decoded"]:
            yield Breach("watch decodes", "no viewer's stream could be sampled")

    def _frame_at(self, wall):
        return np.interp(wall, self._wall, self._frame).astype(int)

    def _check_command(self):
        record, status = self._record, self.seen["status"]
        if self.seen["exit_code"] != 0:
            yield Breach(
                "run exit-code", f"{self.seen['exit_code']}; audit: {record.report.get('breach_counts')}"
            )
        if self.seen["left_behind"]:
            yield Breach("run stops-everything", str(self.seen["left_behind"][:3]))
        if "Traceback" in (self._folder / "record.log").read_text():
            yield Breach("run traceback", "see record.log")
        if any(b[2] < a[2] or (b[3] or 0) < (a[3] or 0) for a, b in pairwise(status)):
            yield Breach("status only-rises", "frame or epoch fell")
        if any(ready and frame < record.first - 1 for _, ready, frame, _ in status):
            yield Breach("status ready", "it was ready before the run counted")
        start, end = np.interp([record.first, record.last], self._frame, self._wall)
        starts = np.arange(start, end - 5, 0.1)
        if len(starts):
            pace = (self._frame_at(starts + 5) - self._frame_at(starts)).min() / (5 * record.second)
            self.figures["real_time_factor"] = pace
            if record.report["real_time_factor"] > pace + 0.03:  # /status is sampled, and late under load
                yield Breach(
                    "report real_time_factor", f"{record.report['real_time_factor']}, but {pace} seen"
                )

    def _check_plans(self):
        for name, checksum in self.seen.get("plans", {}).items():
            path = self._folder / "record" / "epochs" / name
            if not path.exists() or zlib.crc32(path.read_bytes()) != checksum:
                yield Breach("2 commits-stay", f"{name} changed after it was first seen")
        if unknown := {row[3] for row in self.seen["status"] if row[3]} - set(self._record.plans):
            yield Breach("2 commits-stay", f"/status showed epochs {sorted(unknown)}, which the record lacks")

    def _check_counts(self):
        """The record's real viewers, on which its asks rest, are those who were watching."""
        record = self._record
        for ap in {viewer["ap"] for viewer in self.seen["viewers"]} | {
            row["ap"] for row in record.real_viewers
        }:
            surely, perhaps = np.zeros((2, record.top, record.frames), int)
            for viewer in (viewer for viewer in self.seen["viewers"] if viewer["ap"] == ap):
                for connection in viewer["connections"]:
                    opened, closed = self._frame_at([connection["opened"], connection["closed"]])
                    surely[viewer["layers"] - 1, opened + record.second : max(0, closed - record.second)] += 1
                    perhaps[
                        viewer["layers"] - 1, max(0, opened - record.second) : closed + 2 * record.second
                    ] += 1
            counted = self._service.viewers(ap)[1]
            steady = ~widened(~self._world.live[record.home[ap]], record.second, 2 * record.second)
            wrong = np.flatnonzero(
                (((counted < surely) | (counted > perhaps)).any(0) & steady)[: record.last]
            )
            if len(wrong):
                yield Breach("watch counts-as-an-ask", f"{ap} in {len(wrong)} frames from {wrong[0]}")

    def _check_viewer(self, viewer):
        record, relay = self._record, self._record.home[viewer["ap"]]
        joined, left = self._frame_at([viewer["joined"], viewer["left"]])
        waiting = self._service.owed[relay].copy()
        waiting[:joined] = waiting[left:] = False
        for connection in viewer["connections"]:
            wall, stamp_ms, keyframe, size, checksum = np.array(connection["pictures"]).reshape(-1, 5).T
            waiting[self._frame_at(wall).clip(0, record.frames - 1)] = False
            for stamp, length, crc in zip(stamp_ms.tolist(), size.tolist(), checksum.tolist(), strict=True):
                if crc not in REPEATS and self._checksums.setdefault((stamp, length), crc) != crc:
                    yield "watch same-bytes", f"the picture at {stamp} ms differs from another viewer's"
            self.figures["viewer_pictures"] += len(size)
            yield from self._check_pictures(viewer, connection, stamp_ms, keyframe.astype(bool), size)
        frames, start = longest(waiting)
        self.figures["viewer_gap_s"] = max(self.figures["viewer_gap_s"], frames / record.second)
        if frames > OUTAGE_S * record.second:
            yield "4 viewer-base-in-3-s", f"no picture in frames {start} to {start + frames}"

    def _identify(self, stamp_ms, keyframe, size):
        """A keyframe is known by its time and size, and any other picture by its place after one."""
        hearing, column = self._hearing, np.zeros(len(size), int)
        keyframes = np.flatnonzero(hearing.keyframe)
        for place in np.flatnonzero(keyframe):
            due = stamp_ms[place] / self._record.radio["frame_ms"] - 1
            near = keyframes[min(np.searchsorted(hearing.made[keyframes], due), len(keyframes) - 1) :][:4]
            fits = (np.abs(self._sizes[:, near] - size[place]) <= FRAMING_BYTES).any(0)
            column[place:] = near[fits.argmax()] + np.arange(len(size) - place)
        return column.clip(0, len(hearing.numbers) - 1)

    def _check_pictures(self, viewer, connection, stamp_ms, keyframe, size):
        """A picture's size tells how many layers it has: between `fewest` and `most`."""
        record, hearing, relay = self._record, self._hearing, self._record.home[viewer["ap"]]
        column = self._identify(stamp_ms, keyframe, size)
        fits = np.abs(self._sizes[:, column] - size) <= FRAMING_BYTES
        fewest, most = fits.argmax(0) + 1, record.top - fits[::-1].argmax(0)
        chain = np.cumsum(keyframe)
        lowest_yet = np.minimum.accumulate(most - chain * record.top) + chain * record.top
        faults = {
            "watch made-by-the-head-end": ~fits.any(0) | (hearing.keyframe[column] != keyframe),
            "watch up-to-k-layers": fewest > viewer["layers"],
            "watch decodable-order": (np.diff(stamp_ms, prepend=-1) <= 0)
            | (chain == 0)
            | (fewest > lowest_yet),
            "3 viewer-gets-what-was-heard": hearing.ready[relay, fewest - 1, column] == NEVER,
        }
        for clause, wrong in faults.items():
            if wrong.any():
                yield clause, f"{wrong.sum()} pictures from {stamp_ms[wrong][0]:.0f} ms"

        # Wherever the relay says that it served k layers all around a picture, the viewer must have had them.
        got = np.zeros(len(hearing.numbers), int)
        got[column] = most
        opened, closed = self._frame_at([connection["opened"], connection["closed"]])
        for layers in range(1, viewer["layers"] + 1):
            served = self._service.credible[relay] >= layers
            served[:opened] = served[min(closed, record.last) :] = False
            steady = ~widened(~served, record.second, 2 * record.second)
            short = steady[hearing.made.clip(0, record.frames - 1)] & (got < layers)
            if short.any():
                yield (
                    "watch gets-what-is-served",
                    f"{short.sum()} pictures from frame {hearing.made[short][0]}",
                )
                return

    def _decode(self, path):
        try:
            with av.open(str(path)) as stream:
                packets = [packet for packet in stream.demux(video=0) if packet.size]
                pictures = sum(not picture.is_corrupt for packet in packets for picture in packet.decode())
        except av.FFmpegError as error:
            yield Breach("watch decodes", f"{path.name}: {error}")
            return
        self.figures["decoded"] += pictures
        if pictures != len(packets):
            yield Breach("watch decodes", f"{path.name}: {pictures} of {len(packets)} pictures")
