# F1221: the controller believed relays to be short long after they were not

**Found by** a diary of the controller, which once believed 267 relays to be short when none was.

**Cause.** The flag stood until a later fact cleared it. That fact was an ordinary one, and waited behind the others.

**Fix.** Word of a strain lapses by its own date, and a relay that is still strained says so every second.

**Test.** `test_f1221_*` in tests/controller/test_losses.py.
