# W2781: playing roofs were listed as dark for 0.5 s after a power cut

**Found by** the roofs' outside checker, in two runs of its `notices` story by testers that are models. In one, three roofs were listed for one reading and `dark_ap_s` rose by 1.5 s, though no viewer waited for over 0.17 s.

**Cause.** This was traced in the code and the testers' figures, since neither record was kept. A roof that has just started plays sooner than the delay. If a picture is then late, it stops, and goes on 0.15 s later with a longer lag. It gave an account of no layers at once, and another when it went on. A survey that fell between the two stood for 0.5 s, which for three roofs is those 1.5 s.

**Fix.** A roof gives no account in the first 0.3 s of a break. Its totals count the break all the same.

**Cost.** A roof's own word that it is dark comes 0.3 s later.

**Test.** `test_w2781_...` in tests/standalone/test_accounts.py.
