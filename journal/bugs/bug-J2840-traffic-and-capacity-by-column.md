# J2840 to J2843: `import` still confused traffic with capacity

**Found by** a tester (a model), with four scripts in `finds/fourth-clients/`. **Fixed.** The fixes of [J2601 and J2602](bug-J2601-a-capacity-hid-other-rows-directions.md) caused or left the first three.

| Id | What it read |
|---|---|
| J2840 | A tunnel with a blank `speed` got its `tx_throughput`, 0.1 Mbps, though the row above had passed that column over as traffic. |
| J2841 | `Bandwidth In` and `Bandwidth Out` beat a `Capacity` of 1000. |
| J2842 | A `capacity` of "unknown" or 0 hid `Down (Mbps)` and `Up (Mbps)`. |
| J2843 | Of `Capacity (A to B)` and `Capacity (B to A)` only the first was read, and `Bandwidth (used)` beat `Bandwidth (total)`. |

**Cause.** It was decided row by row what a column means, and any text counted as a stated capacity. Brackets are dropped from headings, and a tie went to the first.

**What failed before.** Deciding by the headings alone (J2440) lost a line's directions. Deciding by each row (J2601) made one column two things.

**Fix.** `rates.py` decides once for each column, by its values. A column that may be traffic is traffic if any row has it beside a rate that is a whole link's capacity. If it only fills that column's gaps, it is a capacity. Text that is no rate overrules nothing, headings that tie all count, and the command lists both decisions with their remedy.

**Cost.** A table that has `tx_mbps` beside a capacity in one row, and means it as the capacity in another, now gets the assumed 100 Mbps there, marked as assumed, as in 0.5.0. J2601's test said otherwise for that table, and was changed to check both tables.

**Tests.** tests/maps/test_backhaul.py, where 24 cases failed before the fix.

**J2861**, a lead of the same tester, was the same dropping of brackets: `Latency (RTT)` was read as one way, and so doubled. A delay whose heading names a round trip anywhere is now one.

**J2926** was the next tester's find in this fix: traffic still won beside a capacity for each direction, with no column for the whole link. Two sure directions now count as a capacity. `Bandwidth In (Mbps)` reads like `Rate in Mbps`, so it has a direction only if its twin with `Out` is there. A heading with a share or a price, such as `Capacity (%)`, is no rate. Eight cases failed before, and the script passes both ways.
