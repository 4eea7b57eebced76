# W1001: the record and a shard played different airs

**Found by** a tester, a model, in 3 of 13 real runs with a jammed district. `audit` said `served-unheard-video`, and a viewer had got those very layers.

**Cause.** The shards and the recorder each play the air from the same orders, and only the recorder's rows are kept. Writing a relay's inbox called two functions that looked like questions, `first_hole` and `next_unsent`. Both also changed the radio: they gave up holes, and skipped a late queue to its next keyframe. Only the shard that owns a relay writes its inbox.
Mostly the other replicas made the same change a frame later, as the radio next sent. But whether a queue is skipped depends on the order in force and on the frame, so with a late queue they could decide otherwise. From then on they sent different packets in the same slots, and met the same bursts with them.
The simulator has one replica of each district, so it could never show this.

**How it was found.** The tester's record has one district, which ruled out the borders. Every packet that it calls unheard was sent late, from a queue near the age at which queues are skipped. Only inboxes differ between replicas, so the code that writes them was read for what it changes.

**Reproduced.** By hand, a queue that grows late just as its relay wakes makes two replicas send different packets in the next frame. The tester's city and jam were also simulated, with a second air that wakes nobody. Its rows differed in 5 of 13 seeds before the fix, and in none of 5 after it, three of which had differed. Those differences healed, and none led to a false verdict. So the step from a difference to the tester's breach rests on the reading above.

**Fix.** A wake only reads the radio. What it used to give up is given up when the relay's answer is taken, which happens in every replica in the same frame. The functions that change a radio now say so in their names.

**Not chosen.** Replicas could compare a digest of each frame, and one that differs could join again. That would find a new fault of this kind in a running show, but only after its relays had heard the wrong air.

**Tests.** tests/air/test_replicas_agree.py. One follows a jammed city with a recorder, and compares every radio's state in every frame. That finds a wake that changes a radio long before any packet differs.
