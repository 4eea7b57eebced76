"""What a run is asked to do."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from lanterncast.model.scenario import Scenario


@dataclass(frozen=True)
class Job:
    scenario: Scenario
    out: Path
    cap_bytes: int | None = None
    on_ready: Callable[[str], None] = lambda url: None
    """Called with the front port's URL when the run begins to count."""
    launched_s: float = field(default_factory=time.monotonic)
