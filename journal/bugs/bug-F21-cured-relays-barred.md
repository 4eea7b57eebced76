# F21: relays that a rescue had lit could call no other

**Found by** an independent tester, a model, on real processes. Beside [F17](bug-F17-unfed-gateway.md), a district stayed dark for good.

**Cause.** So that one faulty relay cannot hold the city on the base layer, every relay that called a rescue was barred until it had had video a second after its end. Whatever darkened it again before that got no rescue, ever.

**Fix.** Only relays that the rescue left dark are barred outright. One that it lit is ignored only while it is overdue alone, and no link has failed or returned since.

**Tests.** The two `test_f21_...` in tests/controller/test_rescue.py. The test that one faulty relay cannot keep calling is unchanged.

**Cost.** Two faulty relays that only the rescue lights can now call one after another. And one alone still stays dark, if nothing that the controllers can see explains why.
