# F684: two dips of a line hold a guaranteed screen on the base layer (open)

**Found by** an independent tester, a model, on real processes. A gateway's line fell to 1 Mbps for 0.6 s, twice in 15 s. A guaranteed screen still lacked its layers 30 s later.

**Cause.** [F280's fix](bug-F280-layers-flap-on-a-thin-line.md) lets layers rise only while the minute's four changes have room. `Offering.rise` knows nothing of guarantees.

**No fix was tried.** The offering is the whole gateway's, so an early rise for one screen would cost the other viewers a fifth change.

**Test.** `test_f684_…` in tests/head_end/test_dips.py is a strict expected failure. The screen has one layer 55 s after the second dip, and must have all five after 75 s.
