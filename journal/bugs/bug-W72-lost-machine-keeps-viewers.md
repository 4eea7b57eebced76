# W72: a lost machine kept its viewers in the counts

**Found by** an independent tester, a model. 20 viewers moved from a dead machine to another access point, and `/status` said 40. The report's mean rate was halved.

**Cause.** A relay's viewers were forgotten only when it was killed ([W11](bug-W11-dead-relay-keeps-viewers.md)), and a lost machine's relays count as paused.

**Fix.** What a relay last said is kept apart from what is counted. Nobody is counted while its keeper is out of reach. Forgetting would not do: a relay that was only cut off tells of changes, and would not repeat itself.

**Test.** `test_w72_a_lost_machines_viewers_count_again_only_if_its_relays_lived`. **Cost.** None.
