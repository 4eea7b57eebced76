# F1242: masts shed their top layer all night

**Found by** charging the lost rate of rough nights 6 and 12 to its causes.

**Cause.** A sender's slots were priced by its worst child alone. Eighty children that lose 12% need 22 slots for a ladder of 15, and the price was 16. So `plan` also promised such cities a rate that they did not get.

**Fix.** The price counts the audience. See [pricing-an-audience.md](../pricing-an-audience.md).

**Test.** `tests/planner/test_headroom.py`.
