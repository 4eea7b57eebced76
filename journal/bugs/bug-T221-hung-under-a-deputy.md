# T221: nothing that hung under a deputy was replaced

**Found by.** A developer, a model, who compared what a conductor heals with what a deputy does.

**How it showed.** A relay, head-end or shard that hung stayed so until the air's command returned.

**Cause.** Only the conductor gave the order.

**Fix.** A deputy tells whoever asks which nodes hang, and which shards it hears. Keepers and launchers ask while they have no conductor, and kill those. One that a signal has stopped is left alone.

**Tests.** The test with `t221` in its name, in `tests/cluster/test_deputys_promises.py`.
