# T220: the air stood still when a replica joined for a district that nobody played

**Found by.** The random faults of machines, in 7 of their first 250 histories.

**How it showed.** A command that joined a city of several districts, while a shard was away, stopped the air.

**Cause.** The hub awaited the new recorder's word on the frame before its snapshot, which nobody had played.

**Fix.** A replica that joins says that its districts were silent in that frame. Whoever did play one has spoken first.

**Tests.** `test_t220_` in `tests/air/test_who_runs_the_air.py`.
