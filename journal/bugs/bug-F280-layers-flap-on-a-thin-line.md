# F280: a line that turned thin cost up to ten layer changes

**Found by** a model, by taking [K4's excuse](bug-K4-a-head-ends-word.md) out of the audit. Simulated only.

**Cause.** head_end/lines.py finds what a line bears by falling to the base and climbing a layer a second, and viewers saw every step. Each minute's new try repeated that.

**Fix.**

- The gateway drops the layers that are on trial. Viewers get them together, after 3 s with no queue, and only while the minute has room for the change (head_end/offering.py).
- A trial that fails goes back to what viewers have, and not to the base.
- A trial's traffic doubles in 0.6 s. All of layer 2 at once had tripled it, and flooded a line that only just carries the base.
- Each layer has its own queue at the head-end, so one cut ends them at different pictures. A relay now lets all that have stopped coming fall with the first.

| Line | Layers before | Now |
|---|---|---|
| 2.4 Mbps | 4, 1, 2, 3, 1, 2, 3, and 1, 2, 3 a minute later | 4, 1, 3 |
| 4.5 Mbps | 5, 3, 1, 2, 3, 4, 2, 1, 2, 3, 4, and 1, 2, 3, 4 a minute later | 5, 1, 4 |
| 0.48 Mbps | 4, 1, 0, 1, 0, 1, and 0, 1 a minute later | 4, 1, 0, 1 |

The proof would have held layers back too long where the fall was a false alarm, and a first version failed F35's test for that. So a lag that the lowest step has not shortened in 3 s is taken for the line's length,
where that took 10 s, and a line whose wander explains its fall goes straight back to its step.

**Two floods in a minute** still cost seven changes, since each also broke the base layer. [T686's valve](bug-T686-a-very-thin-line-starves.md) keeps that, so they cost three.
Three smaller causes of an extra change showed on the way. Arrears now go in the order of their pictures, with the second layer last. Layers that rise begin with one picture. And a layer whose last packets came late counts as stopped.

**Cost.** Viewers have only the base layer for 8 to 10 s after the fall, where the second came back after 3 s.

**Tests.** `test_f280_…` in tests/head_end/test_steadiness_on_slow_lines.py and test_dips.py.
