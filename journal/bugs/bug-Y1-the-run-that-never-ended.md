# Y1: the first build's test run did not end, and could pass by luck

**Found by** CI, and by the build's own notes.

**Causes.** There were three.

- Two tests were left when the run stopped, and nothing said which. The likeliest is the browser test that [Z3](bug-Z3-firefox-freezes-with-sound.md) freezes, with one
  queued behind it. That is inferred: the hang did not recur. [Z1](bug-Z1-tests-without-a-deadline.md) would now name it.
- The browser tests tried again after a hang, which hid Z3.
- Expected failures on single seeds were strict, so any change that moved a random draw could fail the run by passing one.

**Fix.** The retry is deleted, and those expected failures are no longer strict. `make test` runs the tests that only need CPU first, and then those that need real time, with
four cores for each. The first part also compiles all that the second uses.

**Test.** `tests/test_deadlines.py`.

**Cost.** None to the product.
