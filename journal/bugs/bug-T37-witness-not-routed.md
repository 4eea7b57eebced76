# T37: one failed line between two sites stopped every commit

**Found by** an independent tester, a model, on real processes: everyone stayed dark after a head-end's restart, with a majority up.

**Cause.** A commit needs a head-end as its witness, or else every controller. [The routes](bug-T3-leader-deaf-to-a-gateway.md) left the witness's line out, so a majority that reached the head-end only through a gateway had neither.

**Fix.** If no line has answered in 50 ms, the controller also asks on the cables, by any path. The head-end raises its watermark and sends the question back. Each question has a nonce, so only its own answer counts, and that proves
the same as a slow answer on a line. Nothing on this path reads a watermark or makes one trusted.

**Test.** tests/head_end/test_witness_round.py.

**Cost.** One more message on the cables. Such a commit takes 50 ms longer. A founding still needed a direct line (T52). `benchmarks/store_witness_model.py` has these questions.
