"""Holds the record against what was seen from outside: the scenario, the signals and the viewers."""

import json
import zlib
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import av
import numpy as np

from .figures import STALL_S, dark_access_points
from .hearing import GAP_S, Hearing
from .orders import check_orders
from .record import NEVER, Breach, Record, World, longest, read_lines, stretches, widened
from .service import NOTICE_S, OUTAGE_S, Service
from .sides import Sides
from .takeover import changing_head_end, overlong_freezes

PAGE_LAG_S = 2
STALL_DOUBT_S = 1  # the witness itself may be held up
FRAMING_BYTES = 24  # between a picture's bytes on the air and in WebM
TAG_BYTES, SIGNATURE_BYTES, SIGNED_EVERY = 10, 64, 3  # by journal/signed-video.md; no viewer gets these
REPEATS = {zlib.crc32(bytes([0x88 + buffer])) for buffer in range(8)}  # VP9's "show an existing picture"


def _watched(hearing: Hearing) -> tuple[np.ndarray, np.ndarray]:
    """Each picture's bytes, and the first layer in them, at 1, 2, ... layers.

    They are all the layers at a keyframe, and else the top layer's chain.
    A layer starts a chain (journal/chains.md) if its last keyframe had twice the slots of the one below, and
    as many as that layer's chain.
    """
    keyframe = np.maximum.accumulate(np.arange(len(hearing.keyframe)) * hearing.keyframe)
    sizes, slots = (hearing.bytes - TAG_BYTES).clip(0), hearing.slots[:, keyframe]
    is_signed = (np.arange(len(keyframe)) - keyframe) % SIGNED_EVERY == 0
    sizes[0] -= 1 + SIGNATURE_BYTES * is_signed + TAG_BYTES * hearing.keyframe
    chain_slots, firsts = slots[0], np.zeros_like(sizes)
    for layer in range(1, len(sizes)):
        joins = (slots[layer] < 2 * slots[layer - 1]) | (slots[layer] < chain_slots)
        chain_slots = slots[layer] + chain_slots * joins
        sizes[layer] += sizes[layer - 1] * (joins | hearing.keyframe)
        firsts[layer] = np.where(joins | hearing.keyframe, firsts[layer - 1], layer)
    return sizes, firsts


class Testimony:
    def __init__(self, folder: Path, record: Record, world: World, hearing: Hearing, service: Service):
        self._folder, self._record, self._world = folder, record, world
        self._hearing, self._service = hearing, service
        self.seen = json.loads((folder / "witness.json").read_text())
        self._wall, self._frame = np.array([(row[0], row[2]) for row in self.seen["status"]], float).T
        self._checksums, (self._sizes, self._firsts) = defaultdict(set), _watched(hearing)
        lines = [(int(self._frame_at(line["wall"])), line["text"]) for line in self.seen.get("captions", ())]
        self._sides = Sides(record, hearing.made, hearing.keyframe, lines)
        self.figures = {
            "viewer_pictures": 0,
            "pictures_with_sides": 0,
            "decoded": 0,
            "viewer_gap_s": 0.0,
            "viewer_wall_gap_s": 0.0,
            "requests": sum(len(viewer["requests"]) for viewer in self.seen["viewers"]),
            "signals": len(self.seen["signals"]),
        }

    def breaches(self) -> Iterator[Breach]:
        yield from self._check_command()
        header, *script = read_lines(self._folder / "scenario.jsonl")
        signals = [{**sent, "frame": int(self._frame_at(sent["wall"]))} for sent in self.seen["signals"]]
        yield from check_orders(self._record, self._world, header, script, signals)
        yield from self._check_plans()
        yield from self._check_stalls()
        yield from self._check_darkness()
        yield from self._check_source()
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

    def _check_stalls(self):
        """The air stood still if /status did, and no viewer was sent a picture."""
        record = self._record
        start, end = np.interp([record.first, record.last], self._frame, self._wall)
        connections = [each for viewer in self.seen["viewers"] for each in viewer["connections"]]
        moved = np.sort([*self._wall, *(picture[0] for each in connections for picture in each["pictures"])])
        seen_s = self.figures["stall_seen_s"] = np.diff(moved[(moved >= start) & (moved <= end)]).max()
        if seen_s > STALL_S:
            yield Breach("4 air-moves", f"nothing moved for {seen_s:.2f} s of wall time")
        if seen_s > record.report["longest_stall_s"] + STALL_DOUBT_S:
            yield Breach("report longest_stall_s", f"{record.report['longest_stall_s']}, but {seen_s} seen")

    def _check_darkness(self):
        """The pages may learn of a change late, but must show what was true of each relay just before."""
        record, dark = self._record, self._service.dark
        late, known = (
            PAGE_LAG_S * record.second,
            dark & ~(self._service.unreported & self._world.live),
        )
        fewest = dark_access_points(
            record, np.array([~widened(~row, record.second // 5, late) for row in known])
        )
        most = dark_access_points(record, np.array([widened(row, record.second // 5, late) for row in dark]))
        for page in ("status", "metrics"):
            shown = [row[1:] for row in self.seen["dark"] if row[0] == page]
            shown = [(frame, count) for frame, count in shown if record.first <= frame < record.last - late]
            wrong = [(f, count) for f, count in shown if count is None or not fewest[f] <= count <= most[f]]
            for frame, count in wrong[:1]:
                detail = f"{len(wrong)} times; {count} in frame {frame}, not {fewest[frame]} to {most[frame]}"
                yield Breach(f"{page} dark-access-points", detail)

    def _check_source(self):
        """The built-in picture never fails, so it is up while the head-end is. `commands` stops a source."""
        record, late = self._record, PAGE_LAG_S * self._record.second
        steady = ~widened(~self._world.head_end_live | changing_head_end(record, self._world), late, 2 * late)
        shown = [row for row in self.seen["source_up"] if record.first + late <= row[0] < record.last - late]
        if wrong := [(frame, up) for frame, up in shown if up is None or (steady[frame] and up != 1)]:
            yield Breach("metrics source-up", f"{len(wrong)} times; (frame, value) from {wrong[0]}")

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
            steady = ~widened(self._world.struck[record.home[ap]], record.second, 2 * record.second)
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
            self.figures["viewer_pictures"] += len(size)
            yield from self._check_pictures(
                viewer, connection, stamp_ms, keyframe.astype(bool), size, checksum
            )
        yield from self._check_answers(viewer)
        for start, end in stretches(waiting):
            if end - start > record.second // 5:
                wall_s = np.ptp(np.interp([start, end], self._frame, self._wall))
                self.figures["viewer_wall_gap_s"] = max(self.figures["viewer_wall_gap_s"], wall_s)
        for detail in overlong_freezes(record, self._world, relay, waiting):
            yield "takeover viewer-freeze", detail
        frames, start = longest(waiting)
        self.figures["viewer_gap_s"] = max(self.figures["viewer_gap_s"], frames / record.second)
        if frames > OUTAGE_S * record.second:
            yield "4 viewer-base-in-3-s", f"no picture in frames {start} to {start + frames}"

    def _check_answers(self, viewer):
        """A relay that is up refuses nobody, and hangs up on nobody who keeps reading."""
        record, relay = self._record, self._record.home[viewer["ap"]]
        down = ~self._world.live[relay]
        down[record.last :] = True
        for frame in self._world.frames_of("restart", relay):
            down[frame : frame + 1] = True
        down = widened(down, record.second, record.second)
        for asked, path, answered, outcome in viewer["requests"]:
            start, end = self._frame_at([asked, answered]).clip(0, record.frames - 1)
            if outcome != 200 and not down[start : end + 1].any():
                yield "watch is-answered", f"{path} got {outcome} in frame {start}"
        for connection in viewer["connections"]:
            closed = min(self._frame_at(connection["closed"]), record.frames - 1)
            if connection["hung_up"] and not down[closed]:
                yield "watch stays-connected", f"it was dropped in frame {closed}"

    def _identify(self, stamp_ms, keyframe, size):
        """A keyframe is known by its time and the sizes from it on, and any other picture by its place."""
        hearing, column = self._hearing, np.zeros(len(size), int)
        keyframes = np.flatnonzero(hearing.keyframe)
        for place in np.flatnonzero(keyframe):
            due = stamp_ms[place] / self._record.radio["frame_ms"] - 1
            after = np.searchsorted(keyframes, column[place - 1], side="right") if place else 0
            soonest = max(after, np.searchsorted(hearing.made[keyframes], due))
            near = keyframes[min(soonest, len(keyframes) - 1) :][:4]
            ahead = size[place : place + 4]
            columns = (near[:, None] + np.arange(len(ahead))).clip(0, len(hearing.numbers) - 1)
            fits = self._fits(columns, ahead).any(0).cumprod(1).sum(1)
            column[place:] = near[fits.argmax()] + np.arange(len(size) - place)
        return column.clip(0, len(hearing.numbers) - 1)

    def _fits(self, column, size, with_sides=True):
        """By layer count and picture, whether it has that size. Only a chain with the base can have sides."""
        lacks = self._sizes[:, column] - size
        may_lack = self._sides.most_bytes[column] * (self._firsts[:, column] == 0) * with_sides
        return (lacks >= -FRAMING_BYTES) & (lacks <= FRAMING_BYTES + may_lack)

    def _check_pictures(self, viewer, connection, stamp_ms, keyframe, size, checksum):
        """A picture's size tells how many layers it has: between `fewest` and `most`."""
        record, hearing, relay = self._record, self._hearing, self._record.home[viewer["ap"]]
        column = self._identify(stamp_ms, keyframe, size)
        fits = self._fits(column, size)
        had_side = fits.any(0) & ~self._fits(column, size, with_sides=False).any(0)
        self.figures["pictures_with_sides"] += had_side.sum()
        too_often = had_side.copy()
        too_often[had_side] = self._sides.are_too_many(column[had_side])
        fewest, most = fits.argmax(0) + 1, record.top - fits[::-1].argmax(0)
        chain = np.cumsum(keyframe)
        lowest_yet = np.minimum.accumulate(most - chain * record.top) + chain * record.top
        faults = {
            "watch made-by-the-head-end": ~fits.any(0) | (hearing.keyframe[column] != keyframe) | too_often,
            "watch same-bytes": self._differs(stamp_ms, size, checksum, self._firsts[:, column], fits),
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
        got, due = np.zeros(len(hearing.numbers), int), self._service.due[relay]
        got[column] = most
        opened, closed = self._frame_at([connection["opened"], connection["closed"]])
        if len(column) and connection["closed"] - connection["pictures"][-1][0] < GAP_S:
            # It left while pictures were still coming.
            on_the_way = due >= closed - (NOTICE_S + STALL_DOUBT_S) * record.second
            got[on_the_way & (np.arange(len(got)) > column[-1])] = record.top
        for layers in range(1, viewer["layers"] + 1):
            served = self._service.credible[relay] >= layers
            served[:opened] = served[min(closed, record.last) :] = False
            steady = ~widened(~served, round(NOTICE_S * record.second), 2 * record.second)
            short = steady[due] & (due >= 0) & (got < layers)
            if short.any():
                yield (
                    "watch gets-what-is-served",
                    f"{short.sum()} pictures from frame {hearing.made[short][0]}",
                )
                return

    def _differs(self, stamp_ms, size, checksum, firsts, fits):
        """By picture, whether viewers have now had more versions of that size than there are chains of it."""
        differs = np.zeros(len(size), bool)
        for place, crc in enumerate(checksum.tolist()):
            if crc not in REPEATS:
                (versions := self._checksums[stamp_ms[place], size[place]]).add(crc)
                differs[place] = len(versions) > 1 and len(versions) > len({*firsts[fits[:, place], place]})
        return differs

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
