# Z100: an air's command that was back before a deputy launched the city anew

**Found by** CI, twice. After the air's command was killed and started again, `test_a_new_gateway_feeds_all_machines_alone_through_any_restart` saw 0 viewers and nobody dark.

**Cause.** The command asks the deputies once whether a show runs. A deputy said yes only after its own hub had begun, which takes 0.7 s for the vote and up to 1 s more for the shards. The command takes about 0.6 s to load. When it won that race it began another run, so every keeper killed its nodes and every viewer was sent away. systemd's restart could do the same to a real city.

**Wrong guesses.** A review had blamed the late reading of the store (D107), or a stall of the test's machine. The first can lose only the viewer at the added roof, and the second leaves somebody dark. Only a new run gives 0 and 0.

**Shown** by making the voters slow to miss their hub, which gave CI's `(0, 0)` at the first try, with "planning, and starting" in the second command's log. CI kept no logs, so that its two failures were this is an inference from the figures.

**Fix.** A shard's vote says whether it holds the air. A deputy that hears one, and enough voters of that run to elect a hub, answers that the show can go on. The command then asks again until a deputy has it, for at most 30 s. It does not wait if a hub still answers at its own address.

**Test.** tests/cluster/test_quick_restart.py. The test that failed is unchanged.

**Cost.** Such a command waits about a second for the deputy.
