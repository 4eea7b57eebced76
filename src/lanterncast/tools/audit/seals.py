"""The breaches of frames that a size cap has made the record forget altogether.

While a capped show runs, its older frames are judged from time to time. A file `whole/audit-sealed-A-B` keeps
the breaches of frames A to B - 1, apart from those that the chapters have. It counts only once the record has
forgotten some of those frames.
"""

import math
from pathlib import Path

from lanterncast.record.tables import AUDITS_FILES
from lanterncast.tools.audit.chapters import read, spanned, write
from lanterncast.tools.audit.findings import Found

SEALED = AUDITS_FILES + "sealed"


class Seals:
    def __init__(self, directory: Path, forgotten_before: int) -> None:
        self._directory, self.found, self.end, self._counted_end = directory, Found(), 0, 0
        self._counted: list[Path] = []
        for start, end, path in spanned(directory, SEALED):
            if start == self.end and (found := read(path, Found)):
                self.end = end
                if start < forgotten_before:
                    self.found, self._counted_end = self.found.then(found), end
                    self._counted.append(path)

    @property
    def unsealed(self) -> tuple[float, float]:
        """The frames that must be judged from the record."""
        return self._counted_end or -math.inf, math.inf

    def add(self, end: int, found: Found) -> None:
        """It also joins those that count into one."""
        write(self._directory / f"{SEALED}-{self.end}-{end}", Found(found.counts, found.examples))
        if self._counted[1:]:
            write(self._directory / f"{SEALED}-0-{self._counted_end}", self.found)
            for path in self._counted:
                path.unlink()
