# W85: after a head-end's restart, some frames were scored at a wider ladder than the plan had

**A lead**, from an independent tester, a model.

**What was found.** old-town was simulated with 24 seeds and three restarts of the head-end in each. In most runs, 15 to 46 frames had a ladder in the
audit that was wider than the running plan's. In all of them no picture had the wider layer, and no relay served it. The audit still held the ladder of the last picture
from before the restart. So no rate was wrong.

**What remains true.** With a playout delay, each access point is rated by the picture that its relay plays in that frame, at that picture's own `slots`.
That can be wider than the running plan for as long as the delay, and is what was carried.

**Tests.** `test_a_picture_is_rated_at_its_own_slots_when_it_is_played` in tests/audit/test_delay.py.
