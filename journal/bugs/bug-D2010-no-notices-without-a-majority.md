# D2010: a head-end that restarted with no majority aired no notices

**Found by** a tester (a model). The video came back, but a roof that rebooted afterwards never got the notice.

**Cause.** The head-end takes the notices from its commit, and in the fallback rescue it has none.

**Fix.** That rescue already rests on a voucher from every gateway. Each voucher now has the board that the gateway
last heard, with the head-end's own signature. The head-end airs the genuine one with the highest serial until it
ends or a commit comes. 0.5.0 passes over the new field, so this works in both formats.

**Not chosen.** Keeping the notices on the head-end's disk. The other head-end may have aired a withdrawal since,
which a roof that had just rebooted could not know.

**Cost.** Up to 2 kB in a voucher. **Test.** `test_d2010_*` in tests/simulation/test_notices.py.
