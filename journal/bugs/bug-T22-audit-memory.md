# T22: the audit of a long run ran out of memory

**State:** fixed. Memory grows only with what the report lists, and with what is named at the end.

**Found by:** it is on the list of known bugs, which gives 15 GB at 72 hours. The record's cap is in bug-T22-long-runs.md.

## How it showed

I forged records of 105 relays and 100 access points, with 25 pictures a second in five layers, 10 pacing samples and 10
`viewers` lines a second, one scripted viewers event a second and a change of ladder each minute. As after a cap, the air was kept only
for the last 6 s. The 72-hour record is 608 MB. The figures are the peak resident memory of `examine` and its wall time, from one run
each on a shared machine. Imports alone take 155 MB.

| Hours | Before | After | Report |
|---|---|---|---|
| 2 | 533 MB, 10 s | 330 MB, 11 s | the same |
| 12 | 2,143 MB, 26 s | 332 MB, 49 s | the same |
| 72 | 11,770 MB, 200 s | 668 MB when stopped | not compared |

The last run was stopped at 270 s. The second pass, below, finished one.

## Causes and fixes

- **`pictures` was read whole**, as 64-bit columns with several copies: about 10 GB of the 11.8. `Footage` now checks it once, keeps
  an index, and reads a part again when the decoding, the layers' worth or the video's figures ask for it.
- **Logs were read whole**, and each `viewers` line was kept as tuples: 850 MB at 72 hours. They are read a line at a time, and counts are packed.
- **Pacing samples** were tuples in several lists. They are one array.
- **Every access point's stretches were held at once.** They are made for one at a time, and only a `Tally` is kept.
- Each frame with a loss became a tuple. Losses with no time to settle between them are now joined first.

## Tests

`tests/audit/test_long_runs.py` counts bytes with tracemalloc. Its four tests of memory failed before the fix:

| Growth of the peak, in bytes, for each | Before | After |
|---|---|---|
| picture | 801 | 20 |
| pacing sample | 181 | 31 |
| `viewers` line | 220 | 17 |
| stretch | 87 | 0 |

The old and new code gave the same report and the same page for nine simulated records (lossy, bursty and capped ones among them) and
the three released ones. They gave the same report and page, or the same error, for 320 small records: those that the audit's tests
write, and 40 spoilt at random. Those 320 agreed again with parts of only 7 pictures.

From reading, the two can differ only where `pictures` itself is impossible or its seqs go back. The example of an impossible row is now from
the earliest part, not the first file, and a packet that several contradictory rows claim may be matched with another of them.
Such a record is judged broken either way.

## A second pass

All that follows the air's replay is done for one relay or access point at a time. So their histories now wait in a `Spool`, a temporary file of numbers by key, which is made only past 8 MB:
viewers' counts, rows of `served`, what could be decoded, and what was served. Raises are counted by their wait, and an access point's shortfalls are kept only around failures.
`TableReader` lists frames for a block at a time, pacing is read in blocks, and pictures are decoded in parts even where nothing was sent.

`python -m benchmarks.long_audit` repeats a simulated minute of festival on 100 relays. One run each, on a shared machine:

| Hours | Record | Before | After |
|---|---|---|---|
| 1 | 23 MB | 600 MB, 14 s | 609 MB, 16 s |
| 6 | 99 MB | 655 MB, 70 s | 610 MB, 49 s |
| 72 | 1,111 MB | not run | 794 MB, 646 s |

`test_a_longer_log_or_table_takes_no_more_memory` allows 8 bytes a line. Before, a pacing sample took 43, a `viewers` line 104, a scripted one 372, a row of `lost` 35 and one of `served` 243.
With every block and spool made tiny, the old and new code gave the same report and page, or the same error, for 341 records: those that the audit's tests write, and some simulated and real ones.

## A third pass

Each commit took about 450 bytes. The commits and the epochs that ran are now on a `RowShelf`, a temporary file that can be searched, and `Blame` is told only of the plans that ran near a failure or
in darkness that a plan could explain. `test_more_commits_take_no_more_memory` was an expected failure, and passes with its limit of 8 bytes. With blocks of two rows, the old and new code gave the same
report and page, or the same error, for 565 records: those that the tests write, eight simulated nights of the outside checker, and one real one. The three days were not audited again.

## What still grows

- Each change of ladder, and each plan that ran near a failure. The report's page also draws every plan that ran.
- Each failure, outage and spell of darkness, of which the report is made; and a little for each file.
- The history of the one relay or access point in hand.

A size cap limits all but the failures.

## Wrong turns

- Keeping packet keys only near the air that is left would accuse a gateway that sent an older packet. The index finds any part.
- Building `TableReader`'s index with a plain `np.unique` and no inverse took more: 747 MB against 668.
- Two of the tests at first passed on the old code. `read_text` reserves 256 MiB that it never touches, which hid every smaller peak.

## Cost

`pictures` is read about five times, so a long audit is slower: 49 s against 26 for 12 hours. No format changed. A long audit needs room in TMPDIR, about 24 bytes for each line of viewers, and keeps in memory what does not fit.
