# D540: a machine of a new set-up revived the last one's show

**Found by** a developer, a model, by reading. A tester had listed it as a lead. Shown on virtual machines.

After `setup` with the same mesh and, say, a second head-end, a relay machine's deputy went on from its old `.show` file. It gave the show its own set-up's name, so the air's command would join it, with old nodes that count other quorums.

**Fix.** The air's parameters name the set-up that launched it. A shard offers its remains only for its own, and a deputy tells inquirers that of the air.

**Test.** The one named D540 in `tests/air/test_who_runs_the_air.py`.
