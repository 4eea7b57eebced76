# X7: an ordered pause was recorded as a stall after a join

**Found by.** The outside check, by a model. Only its one-line description survives.

**How it showed.** The joined record blamed a relay for a stall, which fails the audit.

**Cause.** This way to it was found in the code and shown in the model, and may not be the one that was seen. A keeper ends ordered pauses as the new conductor comes, and tells its shard up to 50 ms later. Until then the shard gives the relay up in each frame. It then repeated its last five frames' news to the new conductor.

**Fix.** A shard repeats no news of radios to a new conductor. It names them all afresh anyway.

**Tests.** `test_x7_` in `tests/air/test_who_runs_the_air.py`.
