# J2601, J2602: `import` passed over a line's directions, and took traffic for a capacity

**Found by** a tester (a model), with `blank-capacity-hides-directions.py` and `out-rate-read-as-capacity.py` in `finds/third-orders-and-air/`. **Fixed.** The fixes of J2440 and J2442 caused both.

One radio link's `Speed` made a line of 16 and 1 Mbps under `Downstream` and `Upstream` count as 100. A fibre of 100 Mbps became 0.4, from its `out_rate`.

**Cause.** Whether a direction counted was decided once for the table, by the headings alone. "Rate" and "throughput" were taken to call a figure a capacity.

**Fix.** A heading either names a line's direction or its capacity, and always counts, or may be traffic (`may_be_traffic`). The second kind yields only in rows that state a capacity. `in` is a direction, except before a unit.

**Cost.** `tx_rate` still counts beside a capacity, since radios call their modulation's rate that. The command lists it among the headings that it read.

**Test.** tests/maps/test_backhaul.py. Eight cases failed before the fix.

**Checked later** with 130 variants of two such tables, as people and spreadsheets save them. None that kept the content was misread or refused.
