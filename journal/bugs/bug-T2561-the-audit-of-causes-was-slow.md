# T2561: the check of each loss's cause made a large audit 3.6 times slower

**Found by** timing 0.5.0 against 4cc6ae3e in turn, on metropolis-4k's festival and a quiet machine. The audit went on for 117 to 125 s after the end, where 0.5.0's took 32 to 37 s.

**Cause.** The check that W2036 added asked the weather about each link that had lost anything, in Python, in every window of the air. The city has more such links than a window has frames.

**Fix.** W2550 had already moved the judging of each loss into compiled code. The weather is now also read for ten seconds ahead, and only again if the record has grown.

**What it gave.** On a record of 24 s of that city, on four shared cores, the check fell from 12.6 to 6.4 s of samples, and the report stayed the same byte for byte. Counting no references in its loop gave a tenth of that at most. What is left is a search and a score for each loss. The whole audit took 27 s, and 0.5.0's 25 s, in one run each.

**Test.** tests/simulation/test_judges_of_causes.py holds the verdicts. No test holds the time.
