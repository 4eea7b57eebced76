"""All that the check of the air has found, put together from its chapters."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from heapq import merge

from lanterncast.model.errors import UserError
from lanterncast.model.mesh import Link
from lanterncast.tools.audit.chapters import Chapter, Watched, unpacked
from lanterncast.tools.audit.decoding import Chains
from lanterncast.tools.audit.evidence import Evidence
from lanterncast.tools.audit.findings import Found
from lanterncast.tools.audit.schedule import Suspects
from lanterncast.tools.audit.shelf import Running
from lanterncast.tools.audit.spans import Span, covers, union
from lanterncast.tools.audit.viewing import Viewed


class Aired:
    def __init__(
        self,
        evidence: Evidence,
        chapters: Iterable[Chapter],
        decoded: Sequence[tuple[Span, Chains, int | None]] = (),
    ) -> None:
        self._evidence, self.found, self.transmissions = evidence, Found(), 0
        self.suspects, self.blocks = Suspects.none(), defaultdict[Link, list[Span]](list)
        self._ran, self._passes = Running(2), dict[tuple[int, int], tuple[Viewed, Watched]]()
        for chapter in chapters:
            try:
                self._add(chapter)
            except ValueError as error:
                raise UserError(
                    f"{evidence.extent.directory}: an earlier check of it is damaged: {error}"
                ) from error
        passes, delays = list[tuple[Span, Chains | Viewed]](), [delay for _, _, delay in decoded]
        for viewed, last in self._passes.values():
            viewed.add(last.last_played, last.last_meals)
            passes.append(((last.start, last.end), viewed))
            delays.append(last.delay_frames)
        passes += ((span, chains) for span, chains, _ in decoded)
        forgotten = evidence.extent.start
        passes = [
            ((max(start, forgotten), end), chains)
            for (start, end), chains in passes
            if end > max(start, forgotten)
        ]
        self.spans, self.chains = [span for span, _ in passes], [chains for _, chains in passes]
        """In each span the air was followed without a break, which gave its chains. They may overlap."""
        self.delay_frames = max((delay for delay in delays if delay is not None), default=None)
        """Encoder to relay, for the slowest picture served in the counted span."""
        seen = union(self.spans)
        unseen = (step for step in evidence.commits.planned() if not covers(seen, step[0]))
        self.running, newest = Running(2), None
        for frame, epoch in merge(unseen, (step for step in self._ran if covers(seen, step[0]))):
            if newest is None or epoch > newest:
                self.running.append((frame, newest := epoch))

    def _add(self, chapter: Chapter) -> None:
        mesh = self._evidence.mesh
        self.found, self.transmissions = (
            self.found.then(chapter.found),
            self.transmissions + chapter.transmissions,
        )
        for step in chapter.running:
            self._ran.append(step)
        for ends, spans in chapter.blocks.items():
            self.blocks[ends] += spans
        for table, rows, width in zip(
            self.suspects, (chapter.lags, chapter.rises, chapter.drained), (4, 5, 3), strict=True
        ):
            if ((numbers := unpacked(rows, width))[:, 1].view("u8") >= len(mesh.relays)).any():
                raise ValueError("it names a relay that the mesh lacks")
            table.extend(numbers.ravel().tolist())
        for frame, had in chapter.unrecorded.items():
            self._evidence.unrecorded.note_had(frame, unpacked(had, 1)[:, 0])
        for watched in chapter.watched:
            known = self._passes.get(key := (watched.start, watched.resumed_at))
            viewed = known[0] if known else Viewed.empty(len(mesh.relays), len(mesh.layers))
            viewed.add(watched.played, watched.meals)
            self._passes[key] = viewed, watched
