# L104: gateways that started together did not check each other's clocks

**Found.** The manual gave it as a limit. I did not reproduce it on real processes.

**Cause.** Each listened for two cycles, heard nothing, and went on the air.

**Fix.** While another gateway is on the cables, one that finds no air waits for that one's air to cross, and later ones in the mesh file wait longer. One that still comes to hear air ahead of its clock gives way, since no delay or recording can be ahead. A gateway whose clock is as it was on the air a moment ago does not wait.

**Test.** The two `test_l104_` tests in `tests/standalone/test_precedence.py`.

**Cost.** A cold start with several gateways waits four cycles for each hop between them. Gateways that no live roofs join cannot compare clocks, and still need GPS or PTP.
