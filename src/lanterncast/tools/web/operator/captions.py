"""A captioner's line, as `POST /captions` takes it."""

import time
from typing import Annotated

from msgspec import Meta, Struct

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json
from lanterncast.model.mesh import Mesh
from lanterncast.model.notices import text_problems
from lanterncast.nodes.head_end.captioner import MOST_WAITING
from lanterncast.protocol.messages.cable import Typed
from lanterncast.protocol.net.request_line import RequestLine
from lanterncast.video.encoding.budget import side_bytes_per_s
from lanterncast.video.stream.captions import (
    MAX_CHARACTERS,
    MAX_LANGUAGES,
    MAX_SECONDS,
    TOO_FAST,
    USUAL_SECONDS,
)

LONGEST_WAIT_S, WRAPPING_BYTES = 2, 16
LEAST_LINE_S = 2 * LONGEST_WAIT_S / MOST_WAITING


class _Line(Struct, forbid_unknown_fields=True):
    text: Annotated[dict[str, str], Meta(min_length=1, max_length=MAX_LANGUAGES)]
    seconds: Annotated[float, Meta(gt=0, le=MAX_SECONDS)] = USUAL_SECONDS


class CaptionLine(RequestLine):
    """It refuses a line that would wait too long at the head-ends, so that none is dropped there."""

    def __init__(self, mesh: Mesh) -> None:
        super().__init__()
        self._bytes_per_s, self._aired_s = side_bytes_per_s(mesh.radio, mesh.layers[0]), 0.0

    def send_line(self, line: Typed) -> None:
        if self._aired_s > (now_s := time.monotonic()) + LONGEST_WAIT_S:
            raise UserError(TOO_FAST)
        sizes = (len(f"{tag}{text}".encode()) + WRAPPING_BYTES for tag, text in line.lines)
        takes_s = sum(max(size / self._bytes_per_s, LEAST_LINE_S) for size in sizes)
        self._aired_s = max(self._aired_s, now_s) + takes_s
        self.send(line)


def read_line(body: str) -> Typed:
    line = decode_json(body, _Line, "caption")
    for problem in text_problems(line.text, MAX_CHARACTERS):
        raise UserError(f"caption: {problem}")
    return Typed(tuple((tag, text.strip()) for tag, text in line.text.items()), line.seconds, time.time_ns())
