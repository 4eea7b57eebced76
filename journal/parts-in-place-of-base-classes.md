# Parts in place of base classes, and four long files

`Faults` inherited from `Healing`, and that from `Bookkeeping`, so any of them could change any field. It now holds the other two.
Callers name the part that they use, as in `faults.books.at`. Forwarding methods would have spared them the change, but hidden who depends on what.

| File | Lines before | After | What left it |
|---|---|---|---|
| `viewers/server.py` | 481 | 308 | `routes.py` answers requests |
| `cluster/conductor.py` | 490 | 436 | `gathering.py` waits for the machines |
| `cluster/live_run.py` | 482 | 450 | `throttle.py` says how far the air may run |
| `audit/report.py` | 542 | 370 | `findings.py` has the promises and collects breaches |

**Wrong guess.** `-m 'not real_time'` leaves out all of tests/faults, so a first pass of the tests missed a mock that the change had broken.

**Left alone.** `relay.py`, `hub.py` and `air.py` were being changed for other reasons.
A search for repeated lines found almost only imports and lists of parameters. The store's reader and the head-end's witness share a loop of six lines that dials again, and the page's two views share six one-line properties. A search for unused names found none that nothing uses.
