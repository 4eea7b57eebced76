# F2541: a page that restarts while it watches an order does not take it back (open)

**Found by** the model that fixed F2404, in its own design. A test on real controllers with a virtual clock shows it.

**Cause.** Once an order is stored, only the page's memory says that it is being watched. That lasts 4 to 10 s for a drain, and until the old paths have gone for an `apply`.

**Not fixed.** No fix was tried. A file would have to be known not to be stale, or a page that returns days later could undo a drain that another has called safe. The mark belongs in the store, which needs a commit to end it. Until then `undrain`, or the earlier file, brings the picture back.

**Test.** `test_f2541_...` in tests/web/test_take_backs.py is expected to fail.
