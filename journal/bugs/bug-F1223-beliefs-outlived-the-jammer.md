# F1223: a learnt loss outlived its cause by 15 s or more

**Found by** tracing rough night 12. A link was believed to lose 34% for 22 s after it was back at 18%, and up to 64 relays had only the base layer meanwhile.

**Cause.** A fall had to stand for as long as a drift. The way back from a listener has one packet a turn, so its measurement was slower still.

**Fix.** A learnt loss is taken back within 2 s once it is surely a third lower, and the idle way back goes with it.

**Test.** `test_f1223_*` in tests/controller/test_losses.py.
