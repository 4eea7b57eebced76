# F1220: a bad link was answered more slowly than a dead one

**Found by** charging lost rate to its causes in simulated festivals. A link at 40 to 50% cost its listeners 4 to 6 s of their upper layers.

**Cause.** A relay said that it was *short* only once a layer had been late for 2.25 s, and the controller answered once in 2 s for the whole city. A trunk behind such a link got its upper layers only from idle slots.
A listener that missed its feeder's acknowledgements also shunned it, and then gave no loss for that link at all.

**Fix.** A relay says at once that it is [strained](../strain.md), with the loss of its feeder's link whether or not it shuns that. A trunk is owed all that it passes on.

**Tests.** `test_f1220_*` in tests/relay.
