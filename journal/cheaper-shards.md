# Cheaper shards

At 4,000 relays a shard took 3.7 ms of CPU a frame, and only a third of that was its radios.
A shard now sleeps until the next frame, and the radios are compiled without tests for negative indices, which takes 11% from `play`. The records are the same.
