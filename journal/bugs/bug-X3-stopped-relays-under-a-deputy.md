# X3: under a deputy, each stopped relay held the air for 2 s

The outside check stopped two relays a second apart, and viewers of others froze for 4.4 s. A keeper told only the conductor of a stop, and the conductor told the shard not to wait.

The keeper now also tells its shard, on the tether that they had already. Under a deputy the shard gives up on such a relay at once. Test: `test_x3_` in `tests/cluster/test_lost_air.py`, whose shards would otherwise wait for ever.
