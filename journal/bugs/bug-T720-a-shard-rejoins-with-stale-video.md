# T720, T721: a large shard that rejoined stopped the air

**Found by** a tester, a model, in cities of about 500 relays in two shards.

**How it showed.** Under a deputy, one shard's death darkened the whole city for 10 to 30 s and more (T720). In a plain `run --delay 10`, the air stood still for 6 s, three times (T721).

**Cause.** A shard's inboxes are not in a snapshot, so each restored radio handed its relay all the video in its rings. Those are sized for whole layers and rounded up to a power of two, so they hold several times the delay.
Sending that to 250 relays held the shard up until the hub gave it up, and it then joined again in the same way.

**Fix.** A radio passes over video that is older than the delay and one nap, which its relay would discard. The same holds after a long pause.

**Test.** `test_t720_...` in tests/mac/test_buffer.py.
