"""What a run is asked to do."""

import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from lanterncast.model.mesh import Radio
from lanterncast.model.scenario import MAX_SECONDS, Scenario
from lanterncast.protocol.net.config import Cluster
from lanterncast.protocol.net.hub_voting import hub_addresses
from lanterncast.system.durable import FOREVER


@dataclass(frozen=True)
class Job:
    scenario: Scenario
    out: Path
    cap_bytes: int | None = None
    on_ready: Callable[[str], None] = lambda url: None
    """Called with the front port's URL when the run begins to count."""
    is_service: bool = False
    """SIGTERM leaves the other machines waiting for the next run, and the record for that run to audit."""
    continues: bool = False
    """It follows at once on another run of the same command."""
    may_join: bool = True
    """False after a run that went on for as long as one can."""
    port_of: Callable[[int, str], int] | None = None
    """In place of `Cluster.added_port`, where the run chooses its own ports."""
    launched_s: float = field(default_factory=time.monotonic)
    run_id: str = field(default_factory=lambda: secrets.token_hex(8))
    on_record: Callable[[Path], None] = lambda path: None
    """Called with a path that will lead to each record, until the next call."""
    term: int = 0
    """Of its hub. It is 0 unless it joins a show that is running."""

    @property
    def open_ended(self) -> bool:
        """It has no scenario, and runs until it is interrupted."""
        return self.scenario.seconds == MAX_SECONDS and not self.scenario.events

    def looks_for_a_show(self, cluster: Cluster) -> bool:
        """A scenario is played from a launch of its own, and without a deputy no show outlives its run."""
        return self.may_join and self.open_ended and len(hub_addresses(cluster)) > 1

    def sequel(self, *, may_join: bool) -> "Job":
        return Job(
            self.scenario,
            self.out,
            self.cap_bytes,
            is_service=self.is_service,
            continues=True,
            may_join=may_join,
            port_of=self.port_of,
            on_record=self.on_record,
        )


def last_frame_of_any_run(radio: Radio) -> int:
    """A minute before an event's time or a frame's number would pass its limit."""
    return min(radio.frames(MAX_SECONDS), FOREVER) - radio.frames(60)
