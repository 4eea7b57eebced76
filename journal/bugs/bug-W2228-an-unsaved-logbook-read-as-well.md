# W2228 and W2231: a full disk or a wrong clock hid darkness from `report`

**Found by** a model as tester. While the logbook's disk was full the label was Live, nothing alerted, and `report` said that nobody was dark (W2228). After the page restarted with its clock 40 s behind, `report` dropped what it saw (W2231).

**Cause.** A stretch that could not be written was dropped. Stretches were dated by the page's clock, and one that overlaps another is taken for a second page's.

**Fix.** Stretches wait in memory, for up to a night, and the page lists the record as not being saved. They are dated by the network's time.

**Cost.** None. If the whole network's clocks are set back and the page then restarts, `report` still takes the repeated time for a second page's.

**Test.** The one named W2228 in `tests/standalone/test_night_report.py`.
