# A shard once found its port taken

One of four runs that `benchmarks.viewers` had started together exited with "cannot listen on 127.0.0.1:41607: Address already in use". Another's log shows its page on that very port.

The benchmark had found a free port and let it go. The first run was then given it for a shard, and the second was told to serve on it. The product holds its own ports from the moment that it picks them.

`benchmarks/viewers.py` and `loss_sweep.py` now hold the port until the run ends. No test shows this. `sources.py` still lets its ports go, so run it alone.
