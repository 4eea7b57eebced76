"""The records of `protocol.radio`, as sizes and fields that compiled code can use."""

import re
from itertools import accumulate
from struct import Struct, calcsize

import numpy as np

from lanterncast.mac.radio import (
    BEACON,
    ECHO_BYTES,
    ENTRY,
    HEARD,
    INBOX,
    NOTE,
    NOTE_LENGTH_BITS,
    ORDER,
    RUN,
)
from lanterncast.testbed.air.octets import Field


def fields(layout: Struct) -> list[Field]:
    sizes = [calcsize("<" + code) for code in re.findall(r"\d*[A-Za-z]", layout.format)]
    starts = accumulate(sizes, initial=0)
    return [(np.int64(start), np.int64(size)) for start, size in zip(starts, sizes, strict=False)]


ORDER_BYTES, ENTRY_BYTES, NOTE_BYTES, BEACON_BYTES = ORDER.size, ENTRY.size, NOTE.size, BEACON.size
INBOX_BYTES, HEARD_BYTES, RUN_BYTES = INBOX.size, HEARD.size, RUN.size
NOTE_LENGTH_MASK = (1 << NOTE_LENGTH_BITS) - 1

ORDER_START, ORDER_LENGTH, ORDER_EPOCH, ORDER_SLEEP, ORDER_MODE, ORDER_ENTRIES, _ = fields(ORDER)
ENTRY_SLOT, ENTRY_LAYER, ENTRY_ACTION, ENTRY_SEQ, ENTRY_NOTES, ENTRY_VIDEO = fields(ENTRY)
NOTE_ADDRESSEE, NOTE_TAG = fields(NOTE)
INBOX_CLOCK, INBOX_HEARD, INBOX_RUNS, INBOX_LEAD = fields(INBOX)
HEARD_SENDER, HEARD_BEACONS, HEARD_PACKETS, HEARD_ARRIVAL, HEARD_NOMINAL = fields(HEARD)[:5]
HEARD_EPOCH, HEARD_REPEAT = fields(HEARD)[5:7]
RUN_LAYER, RUN_FORWARDED, RUN_SENDER, RUN_SEQ, RUN_SIZE = fields(RUN)

(NOTE_OPENING,) = fields(Struct(f"{ECHO_BYTES}s"))
(BATCH_RELAY,) = fields(Struct("H"))
"""In a batch, before each order."""
RELAY_BYTES = int(BATCH_RELAY[1])
ORDER_REPEAT = ORDER_SLEEP
"""In a batch, this field counts the frames for which the order has stood."""
