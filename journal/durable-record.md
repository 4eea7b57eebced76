# A record that survives its run

## The problem

After SIGKILL of the launcher, `audit` passed a record with no transmissions, or found a breach because `served` ended 20 s
before `sent`. After a power cut every file was empty, since nothing was synced. There were two faults: rows waited in memory
for up to 2,000 frames, and no file said how far it was complete. The second is the harder one. `served` and `lost` hold only
changes and losses, so a table that ends early looks the same as a quiet run.

## Saying what is whole

| Option | Verdict |
|---|---|
| Take the earliest last row of all tables | Kept only for records of 0.1.0. A quiet `served` throws the run away: a storm killed after frame 3,303 was judged to 1,839. |
| Put the span in each Parquet file's metadata | Not built. A tool that joins the files keeps the first one's metadata, and the audit would silently judge less. |
| Append to a log of checkpoints | Not built. It needs free space just when there is none, and its own last line can tear. |
| Rename an empty file after each save | Kept. It is atomic, and a restarted recorder or dropped rows simply begin another mark. |

Three real runs of three-roofs were killed in frames 703, 767 and 923 (the first only the launcher, the others every process).
They were judged to 438, 535 and 646, with no breach: 2.3 to 2.8 s lost. Two of those seconds are not the disk's. A relay reports
a break more than a second after it began, so the end of any record holds claims that would still have been withdrawn. A fourth
run, killed 0.5 s into the count, exits 2. The power cut and the full disk are tested against a model of the disk, not a real one.

## One file a second, or one file rewritten

A new file for each save would be 86,400 a day for each table, and their contents would depend on the wall clock, so a seed would
no longer fix a simulation's bytes. Instead the newest file is rewritten until it has 200,000 rows or 2,000 frames. The price is
writing a slow table's rows about ten times, and encoding at most one file a second.

## What a gap means

Failing a run because its recorder was restarted would blame the mesh for the test rig, and passing it silently would be a lie.
So `ok` is about the frames that are whole, and `whole`, `air_gaps` and the verdict's wording say that there are others. The size
cap already worked like this for the start of a run, and is now one case of it.

## A cap that covers everything

The cap first took only `sent` and `lost`, so that the audit could still give a whole run's rates. The rest grew by about 0.2 GB
a day, and a city left running filled its disk. Starting a new record at the cap would need the audit to judge a run that does not
begin at frame 0 with no state. So the old rows are folded instead: `served` keeps each relay's last row, the logs keep each access
point's last line, and every failure stays, so the world at the mark can still be replayed. The audit only moves the start of its
count. A test simulates one story with and without a cap, and gets the same figures from the mark on.

The process that writes a log is the one that shortens it, in its saving thread. It holds the lock only to copy what was appended
meanwhile, because the air waits for the conductor.
