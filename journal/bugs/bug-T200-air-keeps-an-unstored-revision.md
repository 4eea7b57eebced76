# T200: the air kept a revision that was never stored

**Found by** a developer, a model, while reading for other copies of the orders. Shown in the simulator only.

**Cause.** The air grows as an `apply` is taken, before the commit. If the air's command was then lost and the order never stored, the next `apply` had another revision in the same place. The air compared only their number, and kept the old links.

**Fix.** The air gives up revisions that differ from a conductor's. Growing it only after the commit would race the epoch that needs the new links.

**Test.** The one named T200 in tests/simulation/test_removals.py.

**Cost.** In that case every radio loses its memory, as when a district's last shard is lost. In the test that next `apply` cost viewers 2.53 s of the base layer, which the audit reports. Copying the memory back into the smaller mesh would avoid it, and has not been tried.
