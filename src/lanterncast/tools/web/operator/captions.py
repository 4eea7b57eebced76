"""A captioner's line, as `POST /captions` takes it."""

import time
from typing import Annotated

from msgspec import Meta, Struct

from lanterncast.model.errors import UserError
from lanterncast.model.files import decode_json
from lanterncast.model.notices import text_problems
from lanterncast.protocol.messages.cable import Typed
from lanterncast.video.stream.captions import MAX_CHARACTERS, MAX_LANGUAGES, MAX_SECONDS, USUAL_SECONDS


class _Line(Struct, forbid_unknown_fields=True):
    text: Annotated[dict[str, str], Meta(min_length=1, max_length=MAX_LANGUAGES)]
    seconds: Annotated[float, Meta(gt=0, le=MAX_SECONDS)] = USUAL_SECONDS


def read_line(body: str) -> Typed:
    line = decode_json(body, _Line, "caption")
    for problem in text_problems(line.text, MAX_CHARACTERS):
        raise UserError(f"caption: {problem}")
    return Typed(tuple((tag, text.strip()) for tag, text in line.text.items()), line.seconds, time.time_ns())
