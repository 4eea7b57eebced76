# W1034: a roof that only a dish feeds stays lit when its feeder dies

**Open.** Video does not cross backhaul, so a run makes such a roof a gateway. Killing the hub that really feeds it then darkens the hub alone.

**So far.** The roof is marked as a stand-in. Whatever starts a run says what that leaves out, and `plan`, `explain` and `advise` judge the network as it is built.

**What ends it.** Carrying video over backhaul, as ../backhaul.md sets out. `model/stand_ins.py` then loses all but `as_built`.

**Test.** `test_a_roof_that_only_a_dish_feeds_goes_dark_with_its_feeder` is expected to fail.
