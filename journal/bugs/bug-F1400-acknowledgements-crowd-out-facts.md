# F1400: a mast sent only acknowledgements, and never the facts

**Found by** `lanterncast compare`: rough nights 3021, 3033, 3063 and 3114 starved the roofs of a mast that had just come back, for 3.2 to 4.1 s.

**Cause.** A packet holds 32 notes, and acknowledgements go before facts. Eighty roofs caused 40 between two of the mast's packets of notes. The queue grew until each came after its fact had been sent again, and so counted for nothing.
The mast held over 100 facts for 3 s and passed none on. The leader took the roofs for possibly dead, and so left them to [a patch of one slot](bug-F1402-roofs-take-their-masts-slots.md).

**Fix.** Only the newest 16 acknowledgements wait. They are then fresh, and half of each packet is left for facts.

**Test.** `test_f1400_...` in tests/mac/test_facts.py.
