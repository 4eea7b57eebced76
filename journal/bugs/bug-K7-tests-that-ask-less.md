# K7, K8, K13, K14, Z104: the product misses limits that its tests once had (open)

**Found by** models that checked the judges. Six of 0.3.0's tests are back with their old limits, as expected failures. No fix has been tried.

- K7: in bursts, the silence behind a cut calls no rescue within 30 frames.
- K8: two links that return with 2% loss delay a later failure by 0.4 s.
- K13: two seconds after a mass failure, a relay that kept its path holds only the base layer.
- K14: loss at a dark relay is planned for up to 3 s later, unless it is overdue, and a rise from 8 to 15% is followed at once only if its sender is strained.
- Z104: an unhurried repair changes more than a median of 10 rows, or 60 at most.

They are in `tests/controller/test_earlier_limits.py`, `tests/simulation/test_rescue_on_the_air.py` and `tests/planner/test_thinned_repairs.py`.

## Not yet restored

- Z104: 8b9d1860 flaps only a last link, e902d4f1 kills a viewer server once, and b47e91fe deleted a test. A model that did not write 7de563e1 read its change, and found it as strict as before. The first and the last were run again for 0.6.0 as they once stood, and both still fail. Their commits give as reasons that a flapping link with a way round is now left out, and that the frame had no room for the base layer. Neither reason was checked.

## What stands in the way

- K8's test and the 2% case of `test_once_two_links_have_come_back_from_bursts_*` play the same reports, and ask for opposite beliefs. Only one of them can pass.
- In a trace of K13, 34 relays hold no fresh upper layer after 2 s, and none after 2.8 s. Those that were looked at were offered and served five layers throughout, so they are probably only making the break good.
