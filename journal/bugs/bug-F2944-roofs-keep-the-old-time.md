# F2944: roofs over IP keep the old time after the gateways have followed a step back (partly open)

**Found by** a tester (a model), with `finds/fifth-links/roof-keeps-the-old-time.py`. All clocks are set back by 5 s, and the head-end later stalls or restarts. Two roofs were dark for 34 s.

**Likely cause.** With nobody to confirm the old time, the gateways follow the wall clock. The roofs take new stamps before they would have restarted, and their clocks ease back by only a tenth. The gateways refuse their packets as early.

**What changed.** Since [D2940](bug-D2940-a-cut-cable-after-a-step.md), the last lease confirms the old time too. So the script's stall of 1.2 s and its restart no longer move the gateways, and it passed once with each. That is no cure: with a stall of 2.5 s, one roof was dark for all of the 25 s that were watched.

**Not tried.** A roof with only backhaul could start afresh when it enters a new lap with its clock far ahead of the stamps.

**Test.** tests/test_open_finds.py runs the script with `--stall 2.5`, and expects it to fail.
