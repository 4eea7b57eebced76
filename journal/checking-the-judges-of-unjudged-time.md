# Checking the judges of unjudged time

A model that wrote none of them read the changes since b2881be9 to the audit, the outside checker, the simulator, the benchmarks and existing tests.
A verdict comes from reading, unless it names a run.

## As strict as before, or stricter

- The verdict *not judged* replaces *kept*, and a head-end's word that its line is slow excuses nothing (K4).
- A loss just after a switch no longer excuses it (W522), nor does a moment off the air excuse an `apply` that never runs (W520).
- The audit searches for room at every look (W523). The changes to blame (W527), to guarantees (W521) and to the outside figures (W284) excuse no breach.
- Each expected failure that became a plain test asks as much as before. F54 and the crowded cut (F8) play longer and have gained ceilings.
- No test that passed at b2881be9 became an expected failure. K14's two bring back checks that had been loosened earlier. Each new one names its exception and has a bound.

## Kinder

- **The ladder after a stopgap** (outside checker). Accepted: a head-end that restarts with no majority cannot know the ladder. The contract lets it wait, but does not name this excuse.
  It rests on events and on the epochs on the air. A whole layer that was planted after the rescue is still caught.
