# F280: a line that turns thin costs up to six layer changes

**Open. Found by** a model, by taking [K4's excuse](bug-K4-a-head-ends-word.md) out of the audit. Simulated only.

At 2.4 Mbps viewers had 4, 1, 2, 3, 1, 2 and 3 layers within 8 s.

**Cause.** head_end/lines.py finds what a line bears by falling to the base and climbing a layer a second, and falls again at the first that is too much.
Going straight back to the last good layer would still make five changes. A probe needs to be hidden from viewers, or to end before it costs the lower layers. Neither was built.

**Test.** `test_f280_...`, expected to fail, with a ceiling of six.
