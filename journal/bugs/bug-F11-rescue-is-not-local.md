# F11: repairs are not local

**Narrowed by** [patching the dark](../patching-the-dark.md), **and still open.** With no majority no patch can be committed, so one failure that no standby covers puts the whole city on the base layer.
With a majority, [trouble in under a tenth of the city](../the-size-of-the-trouble.md) no longer calls the rescue.

Without one, promise 1 allows only plans that were committed before the failure was known, and promise 2 only in rising order. Today there are two. That is no proof that the rest must pay:
a third could lie between them, with the running plan's layers and a base slot for every relay that has a free one. It was not built. `test_f11_*` in tests/simulation/test_known_costs.py shows the first, and is expected to fail.

The rest of this entry is from before the patch.

**Found by** the project's own scenarios.

**What is mended.** Harbor-district's rolling reboot has no bystander, where it had 114, and nor have 100 single failures. Rescues are no longer called [on a guess](bug-Y5-rescue-on-a-guess.md).

**What is open.** A rescue takes the upper layers from the whole city, where only a dark district and its rim should fall back.
That was the price of [F2](bug-F2-disasters.md), and promise 4 comes before locality.

**Tried, on paper plans.** A relay could go on using those of its ordinary slots that no rescue slot nearby takes. It would stay safe, since one with no table would use only its rescue slots.
So I counted what a first plan keeps beside rescue plans of three widths:

| Rescue slots for each relay, up to | Old-town: slots kept of 199, and relays of 60 that keep a second layer | Harbor-district: of 592, and of 200 |
|---|---|---|
| Four times the base layer, as now | 4, and 1 | 8, and 1 |
| Twice | 69, and 60 | 144, and 57 |
| Once | 130, and 60 | 358, and 200 |

Only the narrowest leaves a second layer everywhere, and even it takes 35 to 40% of the slots, so the far side of town would still lose its top layers. And the rescue needs its width:
with one slot, reports [starve the base layer](bug-Y3-notes-starve-the-base.md), and a clock cannot be measured in one frame, so deep cities light more slowly. That would trade promise 4 for locality, and it was not built.

**Single failures.** Cities of 120 and 150 relays of all six shapes, half of them with 1% loss, each lost one trunk relay or link at a time: killed, cut, paused or rebooted. Each failure started from the same warm state.

| Code | With a majority: failures, and rescues | Without |
|---|---|---|
| Before [F31](bug-F31-facts-multiply.md) was fixed | 148, 3 | 36, 4 |
| After, in other cities | 150, 1 | 36, 2 |

- The first three were one relay, and were F31.
- With no majority, each rescue lit 33 to 103 access points that the running plan had left dark. No other plan is committed then, so it is the only cure.
- One is open. A relay that is the only way to 110 others reboots, under 1% loss. They wait 0.75 s for a gap that nobody holds, and say that they are dark for long enough to call a rescue.
  It was traced and not fixed. A rebooted sender could say that it has no history.

**Tests.** Those named F11 in tests/simulation/test_patches.py and tests/planner/test_patch.py.
