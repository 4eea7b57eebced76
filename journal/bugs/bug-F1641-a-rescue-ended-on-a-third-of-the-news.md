# F1641: a downpour's rescue ended on a third of the news

**Found by** tracing [F1408](bug-F1408-the-heaviest-downpour.md). The plan that ended the rescue left 387 relays dark.

**Cause.** A rescue ended after 3 s, whatever was still being reported. The leader then knew of 948 of the 2,550 spoilt links.

**Fix.** It goes on, for up to 12 s, while each second brings word of half as many spoilt links as make a downpour.

**Test.** `test_f1641_...` in tests/controller/test_large_downpours.py.
