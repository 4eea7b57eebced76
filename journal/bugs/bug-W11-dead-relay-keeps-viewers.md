# W11: a killed relay kept its viewers in the counts

**Found by** an independent tester, a model. The first build of 0.3.0 still had it: 29 viewers with no connection open, even after a restart.

**Cause.** What a node had said was forgotten when its kill was recorded, which is before its process is signalled. Notes that it sent in between set the counts again.
Its layers, and a controller's lead, could come back in the same way.

**Fix.** All of that is forgotten once more when the keeper confirms the kill. A keeper passes on a dead node's last notes before it confirms, and starts no successor until later, so nothing is lost and nothing stale stays.

**Test.** `test_w11_a_killed_relays_last_notes_leave_it_no_viewers_and_no_video`. **Cost.** None.
