# T22: the audit of a long run ran out of memory

**State:** the large causes are fixed. Memory is much smaller but **still grows with the record**, so that part is open.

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

The last run was ended by my own limit of 270 s in its final step, which works out the video's figures, and I had no time to repeat it.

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

## What still grows

- `TableReader` keeps 16 bytes for each frame that has a row, and takes about 80 while it is built. That is the 668 MB.
- Pacing samples and viewers' counts, packed. `test_a_longer_log_takes_no_more_memory` shows it, and is expected to fail.
- As Python objects: scripted events, commits, rows of `served`, breaks in decoding, raises, the spans in which an access point was
  short, and one access point's stretches. The forged records have few commits, rows of `served` or breaks, so these are not measured.
- Pictures from a span with no transmission at all are decoded in one piece.

A size cap limits the record that these come from; without one nothing does.

## Wrong turns

- Keeping packet keys only near the air that is left would accuse a gateway that sent an older packet. The index finds any part.
- Building `TableReader`'s index with a plain `np.unique` and no inverse took more: 747 MB against 668.
- Two of the tests at first passed on the old code. `read_text` reserves 256 MiB that it never touches, which hid every smaller peak.

## Cost

`pictures` is read about five times, so a long audit is slower: 49 s against 26 for 12 hours. No format changed.
