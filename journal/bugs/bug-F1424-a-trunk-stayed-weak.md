# F1424: a trunk was believed weak long after it had recovered

**Found by** charging lost rate to its causes. In rough night 3018 a mast's only trunk returned to 18% after a jammer, and its 47 roofs had only the base layer for another 7 s, or 18 s in another run.

**Cause.** The learnt loss was 28%. A loss is taken back at once only if it has fallen by a third, and this one had to outlast a squall's 15 s.

**Fix.** A link between two senders of the tree is believed usable as soon as it is measured so.

**Test.** `test_f1424_*` in tests/controller.
