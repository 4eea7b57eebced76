# F26: a plan strips relays to the base seconds after heavy loss has ended

**Found by** `test_the_base_layer_survives_heavy_loss_and_the_others_return_after_it`, which unrelated changes kept upsetting. It passed by its seed's luck.

**How it showed.** Every link of 120 relays lost 30% for 5 s. In 15 seeds of 21, somebody who had the layers back fell below three again, 4 to 10 s after the loss had ended.

**Cause.** While few relays were within reach of usable links, a plan gave those few everything and the rest only the base. Its lowest rate counted only the few, so it was 6.0 Mbps, and it left out no link.
The controllers therefore remembered it as the best plan of all, in place of the good one. Whenever a link turned usable again, a repair set out from it, served what raises it could, and won by the sum of its rates.

**Fix.** A commit's lowest rate, by which plans are remembered, counts everyone whom the plan reaches, unless the mesh file itself puts them beyond an unusable link. With that and a first form of [F28](bug-F28-a-hole-after-bursts.md)'s fix,
nobody was below three layers from 4 s after the loss, in 15 seeds. F28's journal has what the final form leaves. It costs one pass over the access points for each commit.

**Wrong guesses.** Stale beliefs about idle links last up to 10 s, but only thin the ladder. Refusing the other start if it lowered the rate of anyone whom both had served did nothing, since that plan had served nobody.

**Test.** `test_f26_...` in tests/controller/test_controller.py, which failed without the fix.
