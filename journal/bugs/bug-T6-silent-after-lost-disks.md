# T6: after two disks were lost nothing was committed, and the label said Live

**Found by** an independent tester, a model, which followed the documented way out: empty folders, and all three started.

**Cause.** The store went on from the best disk left, which was behind the head-end. A leader that saw this refused to commit, for ever and in silence.

**Fix.** It commits the plan that it has, numbered 1,000 above the head-end's epoch, logs an error, and repairs from there. A leader that is merely deposed sees the
same thing, but its swap is refused, so promise 2 is untouched wherever it applies. The gap is for epochs that were committed and never reached the head-end. It is a
margin, not a proof: with most disks lost there is none.

**Not built:** refusing the founding. The watermarks show the loss, but they also outlive an operator's deliberate fresh start.

**Test.** `tests/controller/test_leadership_faults.py`. An older test held that nothing at all is committed in that state; it now holds that nothing is committed at or
behind the head-end's epoch.

**Cost.** Epochs leap. A restarted head-end does not know the lost numbers; D24 mends that.
