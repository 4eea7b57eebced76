"""While nothing fails, all relays switch epoch in the same frame, and no row outgrows its parent's."""

from itertools import groupby
from operator import itemgetter

from lanterncast.tools.audit.claims import Claims
from lanterncast.tools.audit.findings import Clause, Findings
from lanterncast.tools.audit.history import History
from lanterncast.tools.audit.schedule import Suspects, rows_of
from lanterncast.tools.audit.spans import Span, covers

_FRAME = itemgetter(0)


def check_lags(
    suspects: Suspects, history: History, claims: Claims, settled: list[Span], findings: Findings
) -> None:
    """A relay that has lately been unreachable may lag, and so may one that is still starting again."""
    rises = groupby(rows_of(suspects.rises, 5), _FRAME)
    risen_in, risen = next(rises, (None, iter(())))
    for frame, together in groupby(rows_of(suspects.lags, 4), _FRAME):
        lags = list(together) if covers(settled, frame) else []
        away = {relay for _, relay, _, _ in lags if history.is_returning(relay, frame)}
        away.update(relay for _, relay, _, _ in lags if claims.is_starting_again(relay, frame))
        lags = [lag for lag in lags if lag[1] not in away]
        for _, relay, epoch, newest in lags:
            what = f"still sent epoch {epoch} when epoch {newest} was running and the mesh had settled"
            findings.add(Clause.RAGGED_SWITCH, frame, relay, what)
        if risen_in == frame:
            for _, relay, parent, layers, above in risen if lags and findings.room(Clause.ROWS_RISE) else ():
                if away.isdisjoint((relay, parent)):
                    what = f"ran a row with {layers} layers while its parent ran one with {above}"
                    findings.add(Clause.ROWS_RISE, frame, relay, what)
            risen_in, risen = next(rises, (None, iter(())))
