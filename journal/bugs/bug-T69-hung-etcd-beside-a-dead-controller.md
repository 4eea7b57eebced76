# T69: an etcd that hung beside a dead controller stopped commits for over 3 s

**Found by** following a lead of an independent tester, a model. On real processes, with one etcd stopped, another controller killed and the head-end restarted, the outage was 3.65 s.

**Cause.** A silent etcd was given three probes of a second each ([T36](bug-T36-hung-etcd.md)), even when the one other member could elect no leader without it.

**Fix.** If a controller is missing and nobody has a leader, one missed probe is enough. Stopping a member is always safe, and the model already has it in every state, so no rule of founding changed.
The same outage is now 1.68 s.

**Tests.** Those named T69 in `tests/store/test_rules.py` and `test_etcd_process.py`.

**Cost.** With one controller away, an etcd that is starved of CPU for a second causes a founding. Two hung etcds of three still take 3 s.
